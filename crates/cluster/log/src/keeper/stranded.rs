//! Which logs no takeover can have, and whom they wait for. A takeover goes only by the notes that are made here.

use kelpie_epoch::View;
use kelpie_types::{LogId, NodeId};

use super::Keeper;
use super::kept::Kept;
use crate::ancestry::Stranding;
use crate::answers::{Answers, Obstacle, Trust};
use crate::forks::LogEnd;
use crate::poll::Purpose;
use crate::record::Generation;
use crate::roster::{Roster, Seat, Stamp};
use crate::{Fork, Logs};

/// What a look at a log's keepers showed of them, when it allowed no takeover. The epoch can't show as
/// much: it knows nothing of damage, and after a power cut it may itself be waiting.
pub(super) struct Finding {
    /// Of this keeper's own roster, as the look began. If that has changed, the log has had a writer since,
    /// and keepers that seemed to have lost it may only have been asked before they were given it.
    own_stamp: Option<Stamp>,
    roster: Roster,
    trusts: Vec<(Seat, Trust)>,
    further_witnesses: Vec<NodeId>,
    fork: Option<Fork>,
}

impl Finding {
    pub fn of(answers: &Answers, own_stamp: Option<Stamp>) -> Option<Self> {
        let roster = answers.obstacle().and(answers.roster.clone())?;
        Some(Self {
            own_stamp,
            trusts: roster.all_seats().map(|seat| (seat, answers.trust(seat))).collect(),
            further_witnesses: answers.further_witnesses(),
            fork: answers.fork(),
            roster,
        })
    }
}

/// What held when a log was set aside. A change to either may have given it a future.
#[derive(PartialEq)]
pub(super) struct SetAside {
    promised: Generation,
    losses_accepted: u64,
}

impl Kept {
    fn premises(&self, view: &View) -> SetAside {
        SetAside { promised: self.duty.promised, losses_accepted: view.losses_accepted }
    }

    pub(super) fn is_set_aside(&self, view: &View) -> bool {
        self.set_aside.as_ref().is_some_and(|it| *it == self.premises(view))
    }

    pub(super) fn note(&self) -> Option<Stranding<LogEnd>> {
        self.duty.stranding.or(self.has_heard_writer.then(|| Stranding::of_unstopped(LogEnd::default())))
    }

    pub(super) fn is_from_copy(&self) -> bool {
        self.duty.stranding.is_some_and(|note| note.is_of_copy())
    }

    fn current_finding(&self) -> Option<&Finding> {
        let mine = self.duty.roster.as_ref().filter(|_| self.duty.tenure.is_some())?;
        self.finding.as_ref().filter(|it| it.own_stamp == Some(mine.stamp) && it.roster.is_at_least(mine))
    }

    pub(super) fn fork(&self) -> Option<&Fork> {
        self.current_finding()?.fork.as_ref()
    }

    fn obstacle(&self, view: &View, absent: &[NodeId]) -> Option<Obstacle> {
        let mine = self.duty.roster.as_ref().filter(|_| self.duty.tenure.is_some())?;
        (!self.is_set_aside(view)).then_some(())?;
        let finding = self.current_finding();
        let roster = finding.map_or(mine, |finding| &finding.roster);
        let is_silent = |node| !view.is_up(node) || absent.contains(&node);
        let found = |seat| finding?.trusts.iter().find(|it| it.0 == seat).map(|&(_, trust)| trust);
        let is_lost = |seat: Seat| match found(seat) {
            _ if self.fork().is_some() => true,
            // Its folder is back, under another id.
            Some(Trust::Unproven) if view.is_replaced(seat.node) => false,
            trust => seat.is_given_up(view) || trust.is_some_and(Trust::is_loss),
        };
        let is_trusted = |seat: Seat| {
            let is_unproven = !seat.is_current(view) || found(seat) == Some(Trust::Unproven);
            !is_silent(seat.node) && !is_lost(seat) && !is_unproven && !roster.was_done_without(seat, view)
        };
        if !roster.provisional && roster.has_quorum(is_trusted) {
            return None;
        }
        // Removing a silent keeper makes it a lost one. One removal must be enough, so look that far ahead.
        let may_be_lost = |seat: Seat| found(seat) == Some(Trust::Lost) || is_silent(seat.node);
        let mut witnesses = roster.witnesses(self.log, view, may_be_lost);
        let further = finding.iter().flat_map(|finding| &finding.further_witnesses);
        witnesses.extend(further.filter(|&&node| view.member(node).is_some()));
        Obstacle::find(roster, view, witnesses, is_silent, is_lost, finding.is_some())
    }
}

impl Keeper {
    /// Nodes in `absent` are taken to be down.
    pub(super) fn obstacles(&self, absent: &[NodeId]) -> Vec<(LogId, Obstacle)> {
        let (logs, view) = (self.logs.borrow(), self.peers.view());
        logs.values().filter_map(|kept| Some((kept.log, kept.obstacle(&view, absent)?))).collect()
    }

    /// The folder stops looking like a copy once an epoch lists this start, but its logs may wait for longer than that.
    pub async fn note_if_copied(&self) {
        if !self.started_on_copy {
            return;
        }
        for kept in self.logs.borrow_mut().values_mut() {
            if kept.mark.is_some() && kept.duty.stranding.is_none() && !self.is_seated(kept) {
                kept.duty.stranding = Some(Stranding::of_copy(kept.end()));
                kept.save_duty(&self.wal);
            }
        }
        self.sync().await;
    }

    /// Stores how far the log went, if the `answers` of a look show that it needs a salvage.
    pub(super) async fn note_if_stranded(
        &self,
        logs: &Logs,
        log: LogId,
        answers: &Answers,
        is_unchanged: impl Fn() -> bool,
    ) {
        let Some(stranding) = answers.stranding() else { return };
        let lacks_it = |kept: &Kept| kept.is_on(stranding.branch) && kept.duty.stranding != Some(stranding);
        if !self.logs.borrow().get(&log).is_some_and(lacks_it) {
            return;
        }
        // The first look may have asked a roster's keepers before they were given the log. The second can't have.
        let again = logs.poll(log, Purpose::Verify).await;
        if again.roster != answers.roster || again.stranding() != Some(stranding) || !is_unchanged() {
            return;
        }
        self.store_note(log, stranding).await;
    }

    pub(super) async fn strand(&self, log: LogId, generation: Generation, stranding: Stranding<LogEnd>) {
        // Other takers may have fenced since, but none may have gone on.
        let is_current = |kept: &Kept| {
            kept.is_on(stranding.branch)
                && kept.duty.roster.as_ref().is_some_and(|it| it.stamp.generation < generation)
        };
        if self.logs.borrow().get(&log).is_some_and(is_current) {
            self.store_note(log, stranding).await;
        }
    }

    async fn store_note(&self, log: LogId, stranding: Stranding<LogEnd>) {
        if let Some(kept) = self.logs.borrow_mut().get_mut(&log) {
            kept.duty.stranding = Some(stranding);
            kept.save_duty(&self.wal);
        }
        self.sync().await;
    }

    /// Whether the last look found that a salvage of the log would have to choose between two histories.
    pub fn is_forked(&self, log: LogId) -> bool {
        self.logs.borrow().get(&log).is_some_and(|kept| kept.fork().is_some())
    }

    /// For a log whose id the catalog has never issued. If every member has answered and too little of it is left, it is
    /// of a disk that a restore undid. That is no loss to report, but no proof that it may be freed either, so it
    /// stays and asks for nothing. Says whether that is so.
    pub fn set_aside_if_hopeless(&self, log: LogId) -> bool {
        let (mut logs, view) = (self.logs.borrow_mut(), self.peers.view());
        let Some(kept) = logs.get_mut(&log) else { return true };
        let is_final = |it: Obstacle| it.too_many_lost && it.silent.is_empty();
        if kept.duty.roster.is_none()
            || (kept.finding.is_some() && kept.obstacle(&view, &[]).is_some_and(is_final))
        {
            kept.set_aside = Some(kept.premises(&view));
        }
        kept.is_set_aside(&view)
    }

    /// Whether the last look found the log lost on keepers that are still the same nodes, as this one is. They have gone
    /// back in time, or this one has come from another. A folder that returns to hosts which were emptied is no such case.
    pub fn is_lost_to_a_rollback(&self, log: LogId) -> bool {
        let (logs, view) = (self.logs.borrow(), self.peers.view());
        logs.get(&log).and_then(Kept::current_finding).is_some_and(|Finding { roster, .. }| {
            roster.nodes().contains(&self.peers.me()) && roster.survives(|seat| seat.is_given_up(&view))
        })
    }

    pub fn is_set_aside(&self, log: LogId) -> bool {
        self.logs.borrow().get(&log).is_some_and(|kept| kept.is_set_aside(&self.peers.view()))
    }

    /// Whether a writer has seated this keeper in the log since it last rebooted.
    pub fn has_seat_in(&self, log: LogId) -> bool {
        self.logs.borrow().get(&log).is_some_and(|kept| self.is_seated(kept))
    }

    /// The logs kept here that no takeover can have.
    pub fn stranded(&self) -> Vec<LogId> {
        self.obstacles(&[]).into_iter().map(|(log, _)| log).collect()
    }
}
