//! Reading records and marks back from the file.

use std::rc::Rc;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kelpie_env::sabotage::{Rule, broken};
use kelpie_peers::{Call, Once};
use kelpie_types::{LogId, NodeId, Position};
use kelpie_wal::{Key, ReadError};

use super::Keeper;
use super::kept::{Kept, MARK};
use crate::PATIENCE;
use crate::forks::acts_as_older;
use crate::messages::{Ask, ReadMark, Recall};
use crate::record::{Mark, Payload, Record};
use crate::roster::Roster;

impl Keeper {
    pub(super) async fn recall(self: Rc<Self>, _: NodeId, recall: Recall) -> Vec<Record> {
        let log = recall.log;
        let stub_at = |position| self.logs.borrow().get(&log)?.records.get(&position).cloned();
        // No taker asks for more than a batch, or one record, so the rest of a longer list is left out.
        let (bounds, mut weight) = (self.peers.rt().bounds(), 0);
        let fitting = recall.positions.iter().take_while(|&&position| {
            let fits = weight <= bounds.batch_bytes;
            weight += stub_at(position).map_or(0, |stub| stub.weight as usize);
            fits
        });
        let (positions, stubs): (Vec<_>, Vec<_>) =
            fitting.filter_map(|&position| Some((position, stub_at(position)?))).unzip();
        let bodies = self.drive_time.measure(self.peers.rt(), self.wal.read_all(log, &positions)).await;
        let records = positions.into_iter().zip(stubs).zip(bodies).filter_map(|((position, stub), body)| {
            let payload = Payload { head: stub.head, body: self.check(Key { log, position }, body)? };
            // The body may be of a record that replaced this one during the read.
            let is_unchanged = stub_at(position)?.accepted == stub.accepted;
            is_unchanged.then_some(Record { position, author: stub.author, kind: stub.kind, payload })
        });
        records.collect()
    }

    pub(super) async fn read_mark(self: Rc<Self>, _: NodeId, read: ReadMark) -> Option<Mark> {
        let ReadMark { log, only_if_seated } = read;
        if only_if_seated && !self.rule_out_restore(log).await {
            return None;
        }
        // Ghosts seat each other, and their mark would prove the real history's blocks to be garbage.
        let may_be_ghosts = |roster: &Roster| roster.may_be_of_ghosts(&self.peers.view());
        let is_sure = |it: &Kept| self.is_seated(it) && !it.duty.roster.as_ref().is_some_and(may_be_ghosts);
        let head_now = || self.logs.borrow().get(&log).filter(|it| !only_if_seated || is_sure(it))?.mark;
        loop {
            let mut head = head_now()?;
            let key = Key { log, position: MARK };
            let state =
                self.check(key, self.drive_time.measure(self.peers.rt(), self.wal.read(key)).await)?;
            if head_now().map(|now| (now.through, now.author))? == (head.through, head.author) {
                if broken(Rule::ReportLastPosition) {
                    head.through.0 = u64::MAX;
                }
                return Some(Mark { head, state });
            }
        }
    }

    /// A host that is left out of a restore, and isn't rebooted, still has its seats. What its marks no longer name, the
    /// restored disks need. So after each start it asks once whether enough other keepers have their seats too.
    /// One that has never stopped asks again in each era, since no restored holder is listed before a new one, and while
    /// the epoch shows that they have rebooted, or are down.
    async fn rule_out_restore(&self, log: LogId) -> bool {
        let view = self.peers.view();
        let is_listed = view.keeper_incarnation(self.peers.me()) == Some(self.incarnation);
        let is_outlived = |roster: &Roster| {
            is_listed && !roster.survives(|seat| !seat.is_current(&view) || !view.is_up(seat.node))
        };
        let era = view.id().era;
        let is_sure = |kept: &Kept| {
            if acts_as_older(&self.peers) {
                return kept.has_heard_writer || kept.heard_peers_in.is_some();
            }
            // The writer may be this node's own, and have run on too.
            ((kept.has_heard_writer && era == self.first_era) || kept.heard_peers_in == Some(era))
                && !kept.duty.roster.as_ref().is_some_and(is_outlived)
        };
        let roster = match self.logs.borrow().get(&log).filter(|kept| self.is_seated(kept)) {
            Some(kept) if is_sure(kept) => return true,
            kept => kept.and_then(|kept| kept.duty.roster.clone()),
        };
        let Some(roster) = roster else { return false };
        let ask =
            |node| self.peers.call(node, Ask { log, fence: None, durable: false }.with(Once(PATIENCE / 2)));
        let mut calls: FuturesUnordered<_> = roster.nodes().into_iter().map(ask).collect();
        let mut seats = Vec::new();
        while !roster.survives(|seat| !seats.contains(&seat)) {
            let Some(reply) = calls.next().await else { return false };
            seats.extend(reply.ok().and_then(|standing| standing.seat));
        }
        self.logs.borrow_mut().get_mut(&log).map(|kept| kept.heard_peers_in = Some(era)).is_some()
    }

    fn check(&self, key: Key, read: Result<Option<Bytes>, ReadError>) -> Option<Bytes> {
        let damage = match read {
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
}
