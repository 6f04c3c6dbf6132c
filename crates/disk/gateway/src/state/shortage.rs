//! Keepers that have no free space. What would make some must not wait for it.
//!
//! A record that they refuse holds up all that follows it in the log, even a trim, a delete or a checkpoint that would
//! free space. So a takeover takes such records out again, and the writes among them are **withheld**: kept in memory,
//! and appended again when there is space. None of them has been answered, so they are given up once nobody waits for them.
//! Trims of other blocks pass them.

use std::ops::Range;

use kelpie_inode::Step;

use super::DiskState;
use super::memory::weight;
use crate::io::order::overlap;

/// Keepers with this much free space take any message of ordinary records.
pub(crate) const AMPLE_SPACE: u64 = 1 << 20;
/// Its whole blocks, and each of its edges.
const RECORDS_OF_A_TRIM: u64 = 3;

#[derive(Default)]
pub(super) struct Shortage {
    /// While there is one: the free space that the keepers last had, less what has been appended since.
    free_space: Option<u64>,
    /// Trims have used up their part of the keepers' reserve.
    bars_trims: bool,
    /// In the order in which they were made.
    withheld: Vec<Step>,
    has_abandoned: bool,
}

impl Shortage {
    /// Keeps writes out of the log until the keepers say that they have space. Each refusal costs a takeover, and each
    /// of those leaves a record, so a guest that kept trying would use up the keepers' reserves.
    pub fn begin(&mut self) {
        self.free_space = Some(0);
    }

    pub fn spend(&mut self, bytes: u64) {
        self.free_space = self.free_space.map(|free| free - bytes);
    }

    pub fn withheld(&self) -> &[Step] {
        &self.withheld
    }
}

impl DiskState {
    pub fn is_short_of_log_space(&self) -> bool {
        self.shortage.free_space.is_some()
    }

    /// Whether the session ended by giving up records that the keepers had no space for.
    pub fn has_abandoned(&self) -> bool {
        self.shortage.has_abandoned
    }

    pub fn note_abandonment(&mut self) {
        self.shortage.has_abandoned = true;
    }

    pub fn withholds_writes(&self) -> bool {
        !self.shortage.withheld.is_empty()
    }

    /// If writes are withheld, the serials that lie between the log's last and their first.
    pub(super) fn serials_before_withheld(&self) -> Option<Range<u64>> {
        let first = self.shortage.withheld.first()?.op.serial();
        Some(self.head.attached.map_or(first, |attached| attached.serial + 1)..first)
    }

    /// Whether a read of `blocks` must wait for a withheld write. Its client may have left, and then the read would show
    /// that it never happened, which it still may. But a reader knows, by their serials, which of its own are unanswered.
    pub fn withholds_from_read(&self, blocks: &Range<u64>, is_own: impl Fn(u64) -> bool) -> bool {
        let is_in_the_way =
            |step: &Step| step.blocks().is_some_and(|it| overlap(&it, blocks)) && !is_own(step.op.serial());
        self.shortage.withheld.iter().any(is_in_the_way)
    }

    /// Whether the keepers may be sent a change with this many bytes. `passing` is as in [`super::GuestChange`].
    pub fn has_log_space(&self, bytes: u64, passing: Option<&Range<u64>>) -> bool {
        let may_pass = |gap: Range<u64>| {
            gap.start + RECORDS_OF_A_TRIM <= gap.end
                && passing.is_some_and(|blocks| !self.withholds_from_read(blocks, |_| false))
        };
        !self.log.lacks_room()
            && self.shortage.free_space.is_none_or(|free| free >= bytes && !self.shortage.bars_trims)
            && self.serials_before_withheld().is_none_or(may_pass)
    }

    pub(super) fn withhold(&mut self, step: Step) {
        assert!(self.is_short_of_log_space(), "something must end the wait of a withheld write");
        let withheld = &mut self.shortage.withheld;
        assert!(withheld.last().is_none_or(|last| last.op.serial() < step.op.serial()), "serials only grow");
        self.memory.share.take(weight(&step));
        withheld.push(step);
    }

    fn take_withheld_writes(&mut self) -> Vec<Step> {
        let withheld = std::mem::take(&mut self.shortage.withheld);
        self.memory.share.give_back(withheld.iter().map(weight).sum());
        self.signals.shortage_changed.notify();
        withheld
    }

    /// For when nobody waits for them any more, or their attachment has ended.
    pub fn give_up_withheld_writes(&mut self) {
        if self.withholds_writes() {
            self.take_withheld_writes();
        }
    }

    /// Takes the keepers' answer. If that allows, it appends the withheld writes, and ends the shortage.
    pub fn note_log_space(&mut self, mut free: u64, bars_trims: bool, is_attached: bool) {
        self.shortage.bars_trims = bars_trims;
        let weights = self.shortage.withheld.iter().map(weight);
        let (total, largest) = (weights.clone().sum::<u64>(), weights.max().unwrap_or(0));
        // Enough for some to commit, so that each further takeover is earned.
        if is_attached && free >= total.min(AMPLE_SPACE + largest) && !self.log.is_deposed() {
            free = free.saturating_sub(total);
            for Step { op, body, .. } in self.take_withheld_writes() {
                self.append(op, body);
            }
        }
        self.shortage.free_space = (free < AMPLE_SPACE || self.withholds_writes()).then_some(free);
        self.signals.shortage_changed.notify();
    }
}
