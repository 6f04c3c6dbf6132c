//! Noticing logs that need a writer and have none.

use std::time::Duration;

use kelpie_epoch::View;
use kelpie_types::{COPIES, DiskId, LogId};

use super::Keeper;
use super::grants::Grant;
use super::kept::Kept;
use crate::Logs;
use crate::poll::Purpose;

/// After a writer vanishes, its client gets this long to reconnect before a keeper steps in.
const GRACE: Duration = Duration::from_secs(3);
/// Each keeper waits this much longer than the one before it, so that they don't all step in.
const STAGGER: Duration = Duration::from_millis(1500);

#[derive(PartialEq)]
pub(super) enum Need {
    None,
    /// In order, as long as it has a writer.
    Writer,
    /// Safe, but its state calls for work.
    Chores,
    /// Its keepers aren't the right ones, or this one isn't properly seated.
    Move,
}

impl Keeper {
    fn need(&self, kept: &Kept, view: &View) -> Need {
        let Some(tenure) = kept.duty.tenure else {
            // Without its duty, what is left of a log can only be dropped or installed anew.
            return if kept.duty.roster.is_some() { Need::None } else { Need::Move };
        };
        match (&kept.duty.roster, kept.mark) {
            (Some(roster), Some(mark))
                if roster.seats.contains(&self.seat(tenure)) && roster.fits(kept.log, view) =>
            {
                match (kept.records.is_empty(), mark.chores) {
                    (false, _) => Need::Writer,
                    (true, true) => Need::Chores,
                    (true, false) => Need::None,
                }
            }
            _ => Need::Move,
        }
    }

    /// Calls `visit` for each log that has a need, and forgets about the others until they change.
    pub(super) fn examine(&self, view: &View, mut visit: impl FnMut(&mut Kept, Need)) {
        let (mut logs, mut to_examine) = (self.logs.borrow_mut(), self.to_examine.borrow_mut());
        if self.examined_epoch.replace(view.number) != view.number {
            to_examine.extend(logs.keys());
        }
        to_examine.retain(|log| {
            let Some(kept) = logs.get_mut(log) else { return false };
            let need = self.need(kept, view);
            let needy = need != Need::None;
            if needy {
                visit(kept, need);
            } else {
                kept.orphaned_since = None;
            }
            needy
        });
    }

    /// The logs whose turn it is for this node to adopt.
    pub fn orphans(&self) -> Vec<LogId> {
        let (view, now) = (self.peers.view(), self.peers.rt().now());
        let mut orphans = Vec::new();
        self.examine(&view, |kept, _| {
            if self.is_leased(kept) {
                kept.orphaned_since = None;
                return;
            }
            let since = *kept.orphaned_since.get_or_insert(now);
            let up = view.first_up(kept.log.partition(), COPIES);
            let rank = up.iter().position(|&node| node == self.identity.node).unwrap_or(COPIES);
            // A resting writer sees the same epochs, and wakes to put its log in order.
            let may_wake = |grant: &Grant| grant.resting && view.is_up(grant.holder) && now - since < GRACE;
            let grace_over = kept.grant.is_none_or(|grant| now > grant.until + GRACE && !may_wake(&grant));
            if up.len() == COPIES && grace_over && now - since >= STAGGER * rank as u32 {
                orphans.push(kept.log);
            }
        });
        orphans
    }

    /// Whether a log that [`orphans`](Self::orphans) gave still is one.
    pub fn is_orphan(&self, log: LogId) -> bool {
        self.logs
            .borrow()
            .get(&log)
            .is_some_and(|kept| self.need(kept, &self.peers.view()) != Need::None && !self.is_leased(kept))
    }

    /// The disks whose logs are kept here. One whose maker didn't get as far as a mark isn't a disk yet.
    pub fn disks(&self) -> Vec<DiskId> {
        let logs = self.logs.borrow();
        logs.values().filter(|kept| kept.mark.is_some()).filter_map(|kept| kept.log.disk()).collect()
    }

    /// The next disk's log in a circle. It goes downwards, so that new disks can't keep it from coming round.
    pub fn disk_log_below(&self, previous: LogId) -> Option<LogId> {
        let logs = self.logs.borrow();
        let lower = logs.range(..previous).rev().map(|(log, _)| log);
        lower.chain(logs.keys().rev()).copied().find(|log| log.disk().is_some())
    }

    /// Retires from a log that has moved on without this node, and says whether it now has no part in it.
    /// The same look shows whether the log is stranded.
    pub async fn retire_if_left_out(&self, logs: &Logs, log: LogId) -> bool {
        let is_retired = || {
            let kept = self.logs.borrow();
            kept.get(&log).is_none_or(|kept| kept.duty.tenure.is_none() && kept.duty.roster.is_some())
        };
        if !is_retired() {
            let answers = logs.poll(log, Purpose::Verify).await;
            if let Some(kept) = self.logs.borrow_mut().get_mut(&log) {
                let view = self.peers.view();
                let roster = answers.roster.as_ref().filter(|_| answers.is_hopeless(&view));
                kept.hopeless_under = roster.map(|roster| (view.number, roster.stamp));
            }
            if let Some(roster) = answers.standing_roster() {
                self.retire(log, roster);
            }
        }
        is_retired()
    }
}
