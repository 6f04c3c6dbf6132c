//! How a keeper answers writers.
//!
//! Each handler decides and changes memory without waiting, and only then waits for the file. So
//! requests take effect in one order, and no answer outruns its fsync.

use std::rc::Rc;

use kelpie_env::sabotage::{Rule, broken};
use kelpie_types::{Life, LogId, NodeId, Position};
use kelpie_wal::{Key, ReadError, Room};

use super::Keeper;
use super::kept::{Grant, Kept, MARK};
use crate::LEASE;
use crate::messages::*;
use crate::record::{Generation, Mark, Payload, Record};
use crate::roster::{Roster, Seat};

impl Keeper {
    pub(super) async fn ask(self: Rc<Self>, from: NodeId, ask: Ask) -> Standing {
        let standing = self.standing(from, &ask);
        if ask.durable || standing.holdings.is_some() {
            self.wal.sync().await;
        }
        standing
    }

    fn standing(&self, from: NodeId, ask: &Ask) -> Standing {
        let mut logs = self.logs.borrow_mut();
        let Some(kept) = logs.get_mut(&ask.log) else { return Standing::default() };
        let lease = self.lease(kept, ask.taker);
        let fence = ask.fence.filter(|&generation| {
            kept.duty.tenure.is_some() && lease == Lease::Free && generation >= kept.duty.promised
        });
        let holdings = fence.map(|generation| {
            kept.promise(&self.wal, generation);
            self.grant(kept, generation, from, false);
            let records = kept.records.iter().map(|(&position, stub)| Held {
                position,
                author: stub.author,
                accepted: stub.accepted,
                weight: stub.weight,
            });
            Holdings { mark: kept.mark.map(|mark| mark.through), records: records.collect() }
        });
        // Usually the roster names this very life, and the asker has no use for earlier ones.
        let is_seated = |set: &[Seat]| set.iter().any(|seat| seat.life == self.identity.life);
        let lineage_matters = !kept.duty.roster.as_ref().is_some_and(|roster| roster.sets().all(is_seated));
        Standing {
            promised: kept.duty.promised,
            roster: kept.duty.roster.clone(),
            seat: kept.duty.tenure.map(|tenure| self.seat(tenure)),
            lineage: if lineage_matters { self.identity.lineage.clone() } else { Vec::new() },
            lease,
            resting: kept.grant.filter(|grant| grant.resting).map(|grant| grant.holder),
            holdings,
        }
    }

    /// Whose lease stands in the way of the process `asker`.
    pub(super) fn lease(&self, kept: &Kept, asker: Option<Life>) -> Lease {
        let now = self.peers.rt().now();
        match kept.grant {
            Some(grant) if now < grant.until && Some(grant.generation.life) != asker => {
                Lease::HeldBy(grant.holder)
            }
            _ if kept.inherited && now < self.started + LEASE => Lease::Unknown,
            _ => Lease::Free,
        }
    }

    fn grant(&self, kept: &mut Kept, generation: Generation, holder: NodeId, resting: bool) {
        if generation > kept.released && kept.grant.is_none_or(|grant| generation >= grant.generation) {
            kept.grant = Some(Grant { generation, holder, until: self.peers.rt().now() + LEASE, resting });
        }
    }

    pub(super) async fn install(self: Rc<Self>, _: NodeId, install: Install) -> Result<Seat, Refusal> {
        let tenure = {
            let mut logs = self.logs.borrow_mut();
            if !logs.contains_key(&install.log) && self.wal.room(0) == Room::None {
                return Err(Refusal::NoRoom);
            }
            let kept = logs.entry(install.log).or_insert_with(|| Kept::new(install.log));
            if install.stamp.generation < kept.duty.promised {
                return Err(Refusal::Fenced(kept.duty.promised));
            }
            let tenure = kept.duty.tenure.unwrap_or_else(|| kept.begin_tenure(self.peers.rt().random()));
            kept.duty.promised = install.stamp.generation;
            kept.duty.invited = kept.duty.invited.max(Some(install.stamp));
            kept.save_duty(&self.wal);
            tenure
        };
        self.touch(install.log);
        self.wal.sync().await;
        Ok(self.seat(tenure))
    }

    /// Runs `action` on the log, if the speaker has the right to.
    fn obey<T>(&self, authority: Authority, action: impl FnOnce(&mut Kept) -> T) -> Result<T, Refusal> {
        let mut logs = self.logs.borrow_mut();
        let kept = logs.get_mut(&authority.log).ok_or(Refusal::WrongSeat)?;
        if authority.generation < kept.duty.promised && !broken(Rule::IgnoreFence) {
            return Err(Refusal::Fenced(kept.duty.promised));
        }
        let seat = kept.duty.tenure.map(|tenure| self.seat(tenure)).ok_or(Refusal::WrongSeat)?;
        if seat != authority.seat
            && !(broken(Rule::TrustRestartedKeeper) && seat.tenure == authority.seat.tenure)
        {
            return Err(Refusal::WrongSeat);
        }
        Ok(action(kept))
    }

    pub(super) async fn brief(self: Rc<Self>, _: NodeId, brief: Brief) -> Result<(), Refusal> {
        let Brief { authority, roster, mark } = brief;
        if self.wal.room(mark.as_ref().map_or(0, |mark| mark.state.len())) == Room::None {
            return Err(Refusal::NoRoom);
        }
        self.obey(authority, |kept| {
            kept.promise(&self.wal, authority.generation);
            // The mark goes first: a keeper that a crash leaves with a roster must have a mark too.
            if let Some(mark) = mark {
                kept.set_mark(&self.wal, mark);
            }
            if kept.duty.roster.as_ref().is_none_or(|mine| mine.stamp < roster.stamp) {
                kept.duty.roster = Some(roster);
                kept.save_duty(&self.wal);
            }
        })?;
        self.touch(authority.log);
        self.wal.sync().await;
        Ok(())
    }

    pub(super) async fn append(self: Rc<Self>, from: NodeId, append: Append) -> Result<(), Refusal> {
        let Append { authority, records, renews, .. } = append;
        if renews {
            self.renew_one(from, authority, Wish::Extend)?;
        }
        // What a takeover inherited must fit, or a full drive would keep the disk from being deleted.
        let has_guest_data =
            || records.iter().any(|record| record.author == authority.generation && record.carries_bulk());
        let is_new =
            |record: &&Record| !self.logs.borrow().get(&authority.log).is_some_and(|kept| kept.holds(record));
        match self.wal.room(records.iter().filter(is_new).map(Record::weight).sum()) {
            Room::Plenty => {}
            Room::ReserveOnly if !has_guest_data() => {}
            Room::ReserveOnly | Room::None => return Err(Refusal::NoRoom),
        }
        let was_empty = self.obey(authority, |kept| {
            let was_empty = kept.records.is_empty();
            kept.appended_at = Some(self.peers.rt().now());
            kept.promise(&self.wal, authority.generation);
            kept.accept_all(&self.wal, records, authority.generation);
            was_empty
        })?;
        if was_empty {
            self.touch(authority.log);
        }
        self.wal.sync().await;
        Ok(())
    }

    pub(super) async fn renew(self: Rc<Self>, from: NodeId, renew: Renew) -> Vec<Result<(), Refusal>> {
        renew.0.into_iter().map(|(authority, wish)| self.renew_one(from, authority, wish)).collect()
    }

    fn renew_one(&self, from: NodeId, authority: Authority, wish: Wish) -> Result<(), Refusal> {
        let latest = self.obey(authority, |kept| {
            if wish != Wish::Hear {
                self.grant(kept, authority.generation, from, wish == Wish::Rest);
            }
            kept.grant.map_or(authority.generation, |grant| grant.generation)
        })?;
        match latest > authority.generation && !broken(Rule::IgnoreFence) {
            true => Err(Refusal::Fenced(latest)),
            false => Ok(()),
        }
    }

    pub(super) async fn recall(self: Rc<Self>, _: NodeId, recall: Recall) -> Vec<Record> {
        let log = recall.log;
        let stub_at = |position| self.logs.borrow().get(&log)?.records.get(&position).cloned();
        let reads = recall.positions.iter().map(async |&position| {
            let stub = stub_at(position)?;
            let body = self.read(Key { log, position }).await?;
            // The body may be of a record that replaced this one during the read.
            let payload = Payload { head: stub.head, body };
            (stub_at(position)?.accepted == stub.accepted).then_some(Record {
                position,
                author: stub.author,
                kind: stub.kind,
                payload,
            })
        });
        futures::future::join_all(reads).await.into_iter().flatten().collect()
    }

    pub(super) async fn read_mark(self: Rc<Self>, _: NodeId, ReadMark(log): ReadMark) -> Option<Mark> {
        let head_now = || self.logs.borrow().get(&log)?.mark;
        loop {
            let head = head_now()?;
            let state = self.read(Key { log, position: MARK }).await?;
            if head_now()?.through == head.through {
                return Some(Mark { head, state });
            }
        }
    }

    async fn read(&self, key: Key) -> Option<bytes::Bytes> {
        let damage = match self.wal.read(key).await {
            Ok(body) => return body,
            Err(damage) => damage,
        };
        tracing::warn!(log = %key.log, position = %key.position, "a kept record is unreadable: {damage}");
        // The same may be happening on every keeper that has it, so only what is surely ruined is dropped.
        if damage == ReadError::Damaged {
            self.lose(key.log, key.position);
        }
        None
    }

    fn lose(&self, log: LogId, position: Position) {
        if let Some(kept) = self.logs.borrow_mut().get_mut(&log) {
            kept.lose(&self.wal, position, self.peers.rt().random());
        }
        self.touch(log);
    }

    pub(super) async fn dismiss(self: Rc<Self>, _: NodeId, dismiss: Dismiss) {
        match dismiss {
            Dismiss::Release(log, generation) => {
                // A taker whose fence was refused releases too. That must not end the leases of the
                // earlier generation, which is still the writer and counts on them.
                let mut logs = self.logs.borrow_mut();
                if let Some(kept) = logs.get_mut(&log).filter(|kept| generation <= kept.duty.promised) {
                    kept.released = kept.released.max(generation);
                    kept.appended_at.take_if(|_| generation == kept.duty.promised);
                    kept.grant.take_if(|grant| grant.generation == generation);
                }
            }
            Dismiss::Retire(log, roster) => self.retire(log, roster),
            Dismiss::Destroy(log) => self.destroy(log),
        }
    }

    /// `roster` is one set, and a majority of it has stored it.
    pub(super) fn retire(&self, log: LogId, roster: Roster) {
        let mut logs = self.logs.borrow_mut();
        let Some(kept) = logs.get_mut(&log) else { return };
        let is_news = kept.duty.roster.as_ref().is_none_or(|mine| mine.stamp <= roster.stamp);
        if is_news && kept.duty.invited < Some(roster.stamp) && !roster.nodes().contains(&self.identity.node)
        {
            kept.retire(&self.wal, roster);
        }
    }
}
