//! Keepers that have no free space. What would make some must not wait for it.
//!
//! A record that they refuse holds up all that follows it in the log, even a trim, a delete or a checkpoint that would
//! free space. So a takeover takes such records out again, and the writes among them are **withheld**: kept in memory,
//! and [made again](super::remake) when there is space. None of them has been committed, so only those that somebody
//! still waits for ever land. Trims of other blocks pass them.
//!
//! Writes are also withheld, with no lack of space, while a block is read to make them again.

use std::collections::BTreeSet;
use std::ops::Range;

use kelpie_inode::Step;

use super::memory::weight;
use super::remake::{edges_within, remake};
use super::{DiskState, EdgeBlocks};
use crate::io::order::overlap;
use crate::ownership::attachment::Attachment;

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
        let withheld = &mut self.shortage.withheld;
        assert!(withheld.last().is_none_or(|last| last.op.serial() < step.op.serial()), "serials only grow");
        self.memory.share.take(weight(&step));
        withheld.push(step);
    }

    /// For when nobody waits for them any more, or their attachment has ended.
    pub fn give_up_withheld_writes(&mut self) {
        if self.withholds_writes() {
            let withheld = std::mem::take(&mut self.shortage.withheld);
            self.memory.share.give_back(withheld.iter().map(weight).sum());
            self.signals.shortage_changed.notify();
        }
    }

    fn remade(&self, attachment: &Attachment, found: &EdgeBlocks) -> Option<Vec<Step>> {
        remake(&self.shortage.withheld, &attachment.awaited_writes.borrow(), found)
    }

    /// Whether a block must be read, besides those `found`, before the withheld writes can be made again.
    pub fn lacks_an_edge(&self, attachment: &Attachment, found: &EdgeBlocks) -> bool {
        self.remade(attachment, found).is_none()
    }

    pub fn withheld_edges(&self, attachment: &Attachment) -> BTreeSet<u64> {
        edges_within(&self.shortage.withheld, &attachment.awaited_writes.borrow())
    }

    fn replace_withheld_writes(&mut self, remade: Vec<Step>) {
        self.give_up_withheld_writes();
        for Step { op, body, .. } in remade {
            self.append(op, body);
        }
    }

    /// Appends the withheld writes that are still awaited, unless some block is yet to be read for that.
    pub fn release_withheld_writes(&mut self, attachment: &Attachment, found: &EdgeBlocks) {
        if let Some(remade) = self.remade(attachment, found)
            && (remade.is_empty() || !self.log.is_deposed())
        {
            self.replace_withheld_writes(remade);
        }
    }

    /// Takes the keepers' answer. If that allows, it appends the withheld writes, and ends the shortage.
    pub fn note_log_space(
        &mut self,
        mut free: u64,
        bars_trims: bool,
        attachment: Option<&Attachment>,
        found: &EdgeBlocks,
    ) {
        self.shortage.bars_trims = bars_trims;
        if let Some(remade) = attachment.and_then(|attachment| self.remade(attachment, found)) {
            let weights = remade.iter().map(weight);
            let (total, largest) = (weights.clone().sum::<u64>(), weights.max().unwrap_or(0));
            // Enough for some to commit, so that each further takeover is earned.
            if free >= total.min(AMPLE_SPACE + largest) && !self.log.is_deposed() {
                free = free.saturating_sub(total);
                self.replace_withheld_writes(remade);
            }
        }
        self.shortage.free_space = (free < AMPLE_SPACE || self.withholds_writes()).then_some(free);
        self.signals.shortage_changed.notify();
    }
}
