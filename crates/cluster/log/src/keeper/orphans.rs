//! Noticing logs that need a writer and have none.
//!
//! An idle writer sends nothing, so its silence means little. The epoch says which processes are alive,
//! once for all their logs, and a writer that it vouches for is asked only now and then.

use std::time::Duration;

use kelpie_epoch::{Sickness, View};
use kelpie_peers::{Call, WhileAlive};
use kelpie_types::{COPIES, DiskId, LogId};

use super::Keeper;
use super::kept::Kept;
use super::stranded::Finding;
use crate::Logs;
use crate::messages::{IsWriting, Writing};
use crate::poll::Purpose;

/// After a writer vanishes, its client gets this long to reconnect before a keeper steps in.
const GRACE: Duration = Duration::from_secs(3);
/// A process that is alive may have given a log up unheard, and the epoch may be unable to change.
const ASK_WRITER_AFTER: Duration = Duration::from_secs(8);
/// The same, for a log with nothing in it to write back. Its writer may stay idle for months.
const ASK_IDLE_WRITER_AFTER: Duration = Duration::from_secs(120);
/// Nothing is at risk in such a log, so its guest gets this much longer to come back, here or elsewhere.
const HOMECOMING_DELAY: Duration = Duration::from_secs(5);
/// Each keeper waits this much longer than the one before it, so that they don't all step in.
const STAGGER: Duration = Duration::from_millis(1500);
/// A writer that is marked down for its network keeps its logs for this long after data has got through to it.
const SICK_WRITER_TRUSTED_FOR: Duration = Duration::from_secs(10);

#[derive(PartialEq)]
pub(super) enum Need {
    None,
    /// In order, as long as it has a writer.
    Writer,
    /// It has no records, but it follows a gateway. Only a writer keeps its homes pointing to it.
    Pointers,
    /// Safe, but its state calls for work.
    Chores,
    /// Its keepers aren't the right ones, or this one isn't properly seated.
    Move,
}

impl Keeper {
    fn need(&self, kept: &Kept, view: &View) -> Need {
        if kept.is_set_aside(view) {
            return Need::None;
        }
        let Some(tenure) = kept.duty.tenure else {
            // Without its duty, what is left of a log can only be dropped or installed anew.
            return if kept.duty.roster.is_some() { Need::None } else { Need::Move };
        };
        match (&kept.duty.roster, kept.mark) {
            (Some(roster), Some(mark))
                if roster.seats.contains(&self.seat(tenure)) && roster.fits(kept.log, view) =>
            {
                match (kept.records.is_empty(), mark.chores, roster.follows) {
                    (false, _, _) | (true, true, Some(_)) => Need::Writer,
                    (true, true, None) => Need::Chores,
                    (true, false, Some(_)) => Need::Pointers,
                    (true, false, None) => Need::None,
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

    /// Whether the epoch shows the very process that this keeper has made its promise to as up.
    fn epoch_vouches_for_writer(&self, kept: &Kept, view: &View) -> bool {
        let writer = kept.duty.writer.filter(|&node| view.is_up(node)).and_then(|node| view.member(node));
        writer.is_some_and(|writer| writer.life == kept.duty.promised.life)
    }

    fn heard_writer_within(&self, kept: &Kept, period: Duration) -> bool {
        let view = self.peers.view();
        let can_write = |writer| {
            view.sickness(writer) != Some(Sickness::Network)
                || kept.log.disk().is_some()
                    && self.peers.has_exchanged_data_with(writer, SICK_WRITER_TRUSTED_FOR)
        };
        kept.duty.writer.is_some_and(can_write)
            && self.peers.rt().now() - kept.heard_at.max(self.started) < period
    }

    pub(super) fn has_writer(&self, kept: &Kept, view: &View) -> bool {
        self.heard_writer_within(kept, GRACE) || self.epoch_vouches_for_writer(kept, view)
    }

    /// A fence says that a writer is on its way, but it also reaches keepers that the log has left. So for one that
    /// may be among those only the first counts, or a log that often changes hands would never let it find out.
    pub(super) fn hear_fence(&self, kept: &mut Kept, view: &View) {
        if !std::mem::replace(&mut kept.is_only_fenced, true) || self.need(kept, view) != Need::Move {
            kept.heard_at = self.peers.rt().now();
        }
    }

    /// Whether the need can be left to the log's writer for now.
    fn is_attended(&self, kept: &Kept, need: &Need, view: &View) -> bool {
        let period = match need {
            _ if !self.epoch_vouches_for_writer(kept, view) => GRACE,
            Need::Move => GRACE,
            Need::Pointers => ASK_IDLE_WRITER_AFTER,
            Need::None | Need::Writer | Need::Chores => ASK_WRITER_AFTER,
        };
        self.heard_writer_within(kept, period)
    }

    /// How many other keepers get to adopt the log first. `None` if too few hosts are up for anybody to.
    fn adoption_rank(&self, kept: &Kept, view: &View) -> Option<usize> {
        let mut order = view.first_up(kept.log.partition(), COPIES);
        if order.len() < COPIES {
            return None;
        }
        if let Some(roster) = kept.duty.roster.as_ref().filter(|roster| roster.follows.is_some()) {
            order = roster.nodes().into_iter().filter(|&node| view.is_up(node)).collect();
            // All of a dead gateway's logs have these keepers, which share the work.
            let first = kept.log.partition().0 as usize % order.len().max(1);
            order.rotate_left(first);
        }
        Some(order.iter().take(COPIES).position(|&node| node == self.peers.me()).unwrap_or(COPIES))
    }

    /// The logs whose turn it is for this node to adopt.
    pub fn orphans(&self) -> Vec<LogId> {
        let (view, now) = (self.peers.view(), self.peers.rt().now());
        let mut orphans = Vec::new();
        self.examine(&view, |kept, need| {
            if self.is_attended(kept, &need, &view) {
                kept.orphaned_since = None;
                return;
            }
            let since = *kept.orphaned_since.get_or_insert(now);
            let Some(rank) = self.adoption_rank(kept, &view) else { return };
            // A writer that is alive sees the same epochs, and puts its log in order by itself.
            let head_start = if self.epoch_vouches_for_writer(kept, &view) { GRACE } else { Duration::ZERO };
            let delay = if need == Need::Pointers { HOMECOMING_DELAY } else { Duration::ZERO };
            if now - since >= head_start + delay + self.peers.pause(STAGGER) * rank as u32 {
                orphans.push(kept.log);
            }
        });
        orphans
    }

    /// Whether a log that [`orphans`](Self::orphans) gave still is one.
    pub fn is_orphan(&self, log: LogId) -> bool {
        let view = self.peers.view();
        self.logs.borrow().get(&log).is_some_and(|kept| {
            let need = self.need(kept, &view);
            need != Need::None && !self.is_attended(kept, &need, &view)
        })
    }

    /// Asks an orphan's writer, if the epoch vouches for it, and says whether the log can be left to it.
    pub async fn is_left_to_writer(&self, log: LogId) -> bool {
        let view = self.peers.view();
        let writer = self.logs.borrow().get(&log).and_then(|kept| kept.duty.writer);
        if let Some(writer) = writer.filter(|&node| view.sickness(node) == Some(Sickness::Network)) {
            // Its data may get through by a detour, and then its guest would only take the log back.
            return log.disk().is_some()
                && self.peers.exchanges_data_with(writer).await
                && !self.is_orphan(log);
        }
        let writer_and_need = self.logs.borrow().get(&log).and_then(|kept| {
            let is_this_process = kept.duty.promised.life == self.life;
            let is_alive = is_this_process || self.epoch_vouches_for_writer(kept, &view);
            Some((kept.duty.writer.filter(|_| is_alive)?, self.need(kept, &view)))
        });
        let Some((writer, need)) = writer_and_need else { return false };
        // An idle writer may not know that a keeper has lost its seat, until it calls on them.
        let question = IsWriting { log, check_keepers: need == Need::Move };
        // Nobody is waiting, and a cluster that is merely slow has no use for takeovers.
        let reply =
            self.peers.call(writer, question.with(WhileAlive { timeout: 2 * GRACE, silence: GRACE })).await;
        // After a move the writer is there all right, but this keeper may have been left out.
        let is_left_to_writer = reply == Ok(Writing::Yes) && need != Need::Move;
        if let Some(kept) = self.logs.borrow_mut().get_mut(&log).filter(|_| is_left_to_writer) {
            kept.heard_at = self.peers.rt().now();
        }
        is_left_to_writer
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
            let own = || {
                let logs = self.logs.borrow();
                logs.get(&log).map(|kept| (kept.duty.roster.as_ref().map(|it| it.stamp), kept.duty.invited))
            };
            let before = own();
            let answers = logs.poll(log, Purpose::Verify).await;
            if let Some(kept) = self.logs.borrow_mut().get_mut(&log) {
                kept.finding = Finding::of(&answers, before.and_then(|(stamp, _)| stamp));
            }
            self.note_if_stranded(logs, log, &answers, || own() == before).await;
            if let Some(roster) = answers.standing_roster() {
                if own() == before && answers.is_strong() {
                    self.leave_other_branch(log, &roster);
                }
                self.retire(log, roster);
            }
        }
        is_retired()
    }
}
