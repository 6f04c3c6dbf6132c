//! How a keeper answers the messages that change what it holds.
//!
//! Once it has room, each handler decides and changes memory without waiting, and only then waits for the file. So
//! requests take effect in one order, and no answer outruns its fsync.

use std::rc::Rc;

use kelpie_env::sabotage::{Rule, broken};
use kelpie_types::{LogId, NodeId};

use super::Keeper;
use super::kept::Kept;
use crate::claim::Claim;
use crate::forks::may_miss_forks;
use crate::messages::{Ask, AskWithEnd, Authority, Brief, Dismiss, Holdings, Install, Refusal, Standing};
use crate::record::Generation;
use crate::roster::{Roster, Seat};

impl Kept {
    fn check_install(&self, install: &Install) -> Result<(), Refusal> {
        // A shard starts again under its old id, so a pointer to its lost keepers isn't in the way.
        let exists =
            if install.log.disk().is_some() { self.duty.roster.is_some() } else { self.mark.is_some() };
        if install.is_creation && exists {
            return Err(Refusal::Exists);
        }
        if install.stamp.generation < self.duty.promised {
            return Err(Refusal::Fenced(self.duty.promised));
        }
        self.check_rank(install.branch, install.stamp.generation)
    }
}

impl Keeper {
    pub(super) async fn ask(self: Rc<Self>, from: NodeId, ask: Ask) -> Standing {
        let mut standing = self.standing(from, &ask);
        if broken(Rule::ReportLastRound) {
            standing.promised.round = u64::MAX;
        }
        if ask.durable || standing.holdings.is_some() {
            self.sync().await;
        }
        standing
    }

    pub(super) async fn ask_with_end(
        self: Rc<Self>,
        from: NodeId,
        AskWithEnd(ask): AskWithEnd,
    ) -> (Standing, bool) {
        let is_in_doubt = self.logs.borrow().get(&ask.log).is_some_and(|kept| kept.duty.is_end_in_doubt);
        (self.ask(from, ask).await, is_in_doubt)
    }

    fn standing(&self, from: NodeId, ask: &Ask) -> Standing {
        let mut logs = self.logs.borrow_mut();
        let view = self.peers.view();
        let (epoch, room) = (view.number, self.wal.room_for_guests());
        let is_unlisted =
            view.member(self.peers.me()).is_none_or(|me| me.keeper_incarnation != self.incarnation);
        let Some(kept) = logs.get_mut(&ask.log) else {
            return Standing { epoch, is_unlisted, room, ..Standing::default() };
        };
        // 0.3.0 heeds no refusal in a salvage, but waits for the silent, and takes an impossible answer for silence.
        // A note is enough, since no look may have found the fork since this keeper's start, or its last roster.
        let may_be_forked = kept.fork().is_some() || kept.duty.stranding.is_some();
        if ask.fence.is_some() && may_be_forked && may_miss_forks(&view, from, self.peers.me()) {
            return Standing {
                promised: Generation { round: u64::MAX, ..kept.duty.promised },
                ..Standing::default()
            };
        }
        let fence =
            ask.fence.filter(|&generation| kept.duty.tenure.is_some() && generation >= kept.duty.promised);
        let holdings = fence.map(|generation| {
            kept.promise(&self.wal, generation, from);
            self.hear_fence(kept, &view);
            Holdings { mark: kept.mark.map(|mark| mark.through), records: kept.held() }
        });
        Standing {
            promised: kept.duty.promised,
            roster: kept.duty.roster.clone(),
            joining: kept.duty.joining,
            seat: kept.duty.tenure.map(|tenure| self.seat(tenure)),
            has_mark: kept.mark.is_some(),
            end: kept.end(),
            stranding: kept.note(),
            epoch,
            is_unlisted,
            started_on_copy: self.may_be_restored(kept),
            is_attested: (self.is_attested)() && !kept.duty.is_end_in_doubt,
            writer: kept.duty.writer,
            room,
            holdings,
        }
    }

    pub(super) fn may_be_restored(&self, kept: &Kept) -> bool {
        self.started_on_copy || kept.is_from_copy()
    }

    pub(super) async fn install(self: Rc<Self>, from: NodeId, install: Install) -> Result<Seat, Refusal> {
        // First, since a writer that has been replaced must be told so, whether or not its keepers answer.
        if let Some(kept) = self.logs.borrow().get(&install.log) {
            kept.check_install(&install)?;
        }
        if !self.may_install(from, &install).await {
            return Err(Refusal::Exists);
        }
        let is_new = !self.logs.borrow().contains_key(&install.log);
        if is_new && !self.make_room(0, || Claim::Grow).await {
            return Err(Refusal::NoRoom);
        }
        let tenure = {
            let mut logs = self.logs.borrow_mut();
            let kept = logs.entry(install.log).or_insert_with(|| Kept::new(install.log));
            kept.check_install(&install)?;
            let tenure = kept.join(&self.wal, install.branch, || self.peers.rt().random());
            (kept.duty.promised, kept.duty.writer) = (install.stamp.generation, Some(from));
            kept.hear_writer(self.peers.rt().now());
            kept.note_move(install.optional_move);
            kept.duty.invited = kept.duty.invited.max(Some(install.stamp));
            kept.save_duty(&self.wal);
            tenure
        };
        self.touch(install.log);
        self.sync().await;
        Ok(self.seat(tenure))
    }

    /// Runs `action` on the log, if the speaker has the right to.
    pub(super) fn obey<T>(
        &self,
        authority: Authority,
        action: impl FnOnce(&mut Kept) -> T,
    ) -> Result<T, Refusal> {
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
        kept.hear_writer(self.peers.rt().now());
        Ok(action(kept))
    }

    pub(super) async fn brief(self: Rc<Self>, from: NodeId, brief: Brief) -> Result<(), Refusal> {
        let Brief { authority, roster, mark, optional_move } = brief;
        if !self.make_room_for_brief(authority.log, mark.as_ref()).await {
            return Err(Refusal::NoRoom);
        }
        self.obey(authority, |kept| {
            // The writer is behind. Its roster would be the newest, and yet pass for an old one.
            let is_new_move = kept.duty.roster.as_ref().is_none_or(|mine| mine.next != roster.next);
            if is_new_move && roster.has_outdated_proposal(&self.peers.view()) {
                return Err(Refusal::OutdatedMove);
            }
            kept.promise(&self.wal, authority.generation, from);
            kept.note_move(optional_move);
            kept.join_late(&self.wal, &roster);
            // The mark goes first: a keeper that a crash leaves with a roster must have a mark too.
            if let Some(mark) = mark {
                kept.set_mark(&self.wal, mark);
            }
            let is_seated = !roster.provisional && roster.seats.contains(&authority.seat);
            kept.store_roster(&self.wal, roster);
            if is_seated {
                kept.doubt_end(&self.wal, false);
            }
            Ok(())
        })??;
        self.touch(authority.log);
        self.sync().await;
        Ok(())
    }

    pub(super) async fn dismiss(self: Rc<Self>, _: NodeId, dismiss: Dismiss) {
        match dismiss {
            Dismiss::Release(log, generation) => self.release(log, generation),
            Dismiss::Retire(log, roster) => {
                if self.may_retire(log, &roster).await {
                    self.retire(log, roster);
                }
            }
            // The tombstone may have been undone. Such a log is an orphan, so this keeper will ask the catalog itself.
            Dismiss::Destroy(log) if self.may_hold_backup(log) => {}
            Dismiss::Destroy(log) => self.destroy(log),
            Dismiss::Withdraw(log, generation) => self.withdraw(log, generation),
            Dismiss::Strand(log, generation, note) => self.strand(log, generation, note).await,
        }
    }

    /// Only a seat that holds nothing goes, since after a salvage the id may be that of an older log too.
    fn withdraw(&self, log: LogId, generation: Generation) {
        let is_empty =
            |kept: &Kept| kept.duty.roster.is_none() && kept.mark.is_none() && kept.records.is_empty();
        if self.logs.borrow().get(&log).is_some_and(|kept| kept.duty.promised == generation && is_empty(kept))
        {
            self.destroy(log);
        }
    }

    fn release(&self, log: LogId, generation: Generation) {
        let mut logs = self.logs.borrow_mut();
        if let Some(kept) = logs.get_mut(&log).filter(|kept| kept.duty.promised == generation)
            && kept.duty.writer.take().is_some()
        {
            kept.save_duty(&self.wal);
        }
    }

    /// `roster` is one set, and a quorum of it has stored it.
    pub(super) fn retire(&self, log: LogId, roster: Roster) {
        let mut logs = self.logs.borrow_mut();
        let Some(kept) = logs.get_mut(&log) else { return };
        let is_news = kept.duty.roster.as_ref().is_none_or(|mine| mine.stamp <= roster.stamp);
        if is_news && kept.duty.invited < Some(roster.stamp) && self.is_left_out(kept, &roster) {
            kept.retire(&self.wal, roster);
        }
    }

    /// Retires whatever its own stamps are, if those are of another branch than `roster`. That has had a quorum of
    /// trusted seats since this keeper last changed, so any other branch is over or undone.
    pub(super) fn leave_other_branch(&self, log: LogId, roster: &Roster) {
        let mut logs = self.logs.borrow_mut();
        let Some(kept) = logs.get_mut(&log).filter(|kept| !kept.is_on(roster.ancestry.branch())) else {
            return;
        };
        // Keepers that a salvage gave up may still be running, and trust each other. But a salvage may have been
        // given up in its turn.
        let (seat, view) = (kept.duty.tenure.map(|tenure| self.seat(tenure)), self.peers.view());
        let is_salvaged = |mine: &Roster| {
            mine.ancestry.salvages() > roster.ancestry.salvages()
                && !seat.is_some_and(|seat| mine.had_as_a_removed_node(seat, &view))
        };
        if !kept.duty.roster.as_ref().is_some_and(is_salvaged) && self.is_left_out(kept, roster) {
            kept.duty.invited = None;
            kept.retire(&self.wal, roster.clone());
        }
    }

    /// A folder that was replaced, and is back, may still have a seat under its former id.
    fn is_left_out(&self, kept: &Kept, roster: &Roster) -> bool {
        let tenure = kept.duty.tenure.map(|tenure| self.seat(tenure).tenure);
        roster.all_seats().all(|seat| seat.node != self.peers.me() && Some(seat.tenure) != tenure)
    }
}
