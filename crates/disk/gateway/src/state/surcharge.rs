//! What a record will cost in memory at its checkpoint, beyond its own size.
//!
//! A trim is a few bytes in the log, but becomes an entry for each block that it takes out of an object
//! that lives on. A 4 KiB write far from all others may have a whole inode page copied and encoded. A guest
//! can send either at will, so the disk is charged for them as they are appended, and slowed as for data.

use std::collections::VecDeque;
use std::ops::Range;

use futures::FutureExt;
use kelpie_inode::{Action, BLOCKS_PER_PAGE, Inode, Layer, Op, Step, page_of, slot_runs};
use kelpie_types::{BLOCK_SIZE, BLOCKS_PER_OBJECT, Position, Set, Slot};

use super::Base;
use crate::inode_cache::InodeCache;

/// A trimmed block's entries in the fold, in the change, and in the messages that carry that.
const BLOCK_COST: u64 = 256;
/// An object that is trimmed away whole, from the fold to the message that frees it.
const OBJECT_COST: u64 = 512;
/// Every writer and every fold looks at each slot that a trim spans, even at a hole. This bounds how many a tail has.
const SLOT_COST: u64 = 8;
/// A page that is rewritten is in memory as it is to be cached, and as it is to be sent.
const COPIES_OF_A_PAGE: u64 = 2;
/// So are a root and a directory.
const ROOT_COST: u64 = 2 * COPIES_OF_A_PAGE * BLOCK_SIZE as u64;
/// So much of a checkpoint's inode pages is free. Charging for the few that every checkpoint has would
/// only make checkpoints more frequent.
const FREE_PAGE_BYTES: u64 = 1 << 20;

#[derive(Default)]
pub(super) struct Surcharges {
    /// Of the records in the tail that have one.
    owed: VecDeque<(Position, u64)>,
    /// The pages that are already paid for, since the inode was last due to be stored.
    edited: Set<Slot>,
    /// What pages have cost since the last checkpoint began, the free ones included.
    page_bytes: u64,
}

impl Surcharges {
    /// Works out the record's surcharge, which is owed until a checkpoint covers it.
    pub fn charge(&mut self, step: &Step, base: &Base, rolled_back: Position, cache: &InodeCache) -> u64 {
        let inode = (rolled_back <= base.through).then_some(&base.meta.inode);
        let cost = match (step.blocks(), step.op.action()) {
            (Some(blocks), _) => {
                let edits = split_by_page(blocks).map(|blocks| self.edit(&step.op, blocks, inode, cache));
                edits.sum::<u64>() + SLOT_COST * whole_slots_trimmed(step)
            }
            // The pages that are edited after this are rewritten again. For those that earlier checkpoints have patched,
            // the checkpoint takes a loan.
            (_, Some(action)) if action.stores_inode() => {
                let root = if std::mem::take(&mut self.edited).is_empty() { 0 } else { ROOT_COST };
                self.pay_for_pages(root)
            }
            _ => 0,
        };
        self.owed.extend((cost > 0).then_some((step.position, cost)));
        cost
    }

    /// Later records are for the next checkpoint, which copies their pages again.
    pub fn begin_checkpoint(&mut self) {
        self.edited = Set::default();
        self.page_bytes = 0;
    }

    pub fn owed(&self) -> u64 {
        self.owed.iter().map(|(_, cost)| cost).sum()
    }

    /// Gives the sum for the records up to `through`, which is no longer owed.
    pub fn settle(&mut self, through: Position) -> u64 {
        let count = self.owed.partition_point(|&(position, _)| position <= through);
        let sum = self.owed.drain(..count).map(|(_, cost)| cost).sum();
        self.owed.shrink_to_fit();
        sum
    }

    /// A write or a trim within one page. Only what is cached is looked at: a write must never wait for a holder.
    fn edit(&mut self, op: &Op, blocks: Range<u64>, inode: Option<&Inode>, cache: &InodeCache) -> u64 {
        let (number, is_trim) = (page_of(Slot::of_block(blocks.start)), matches!(op, Op::Zero { .. }));
        if !is_trim && self.edited.contains(&number) {
            return 0;
        }
        let stored = inode.and_then(|inode| inode.find(cache, number).now_or_never()?.ok());
        if is_trim && stored == Some(None) && inode.is_some_and(|inode| inode.patch(number).is_none()) {
            return 0;
        }
        let length = u64::from(stored.flatten().map_or(1, |page| page.length)) * BLOCK_SIZE as u64;
        let copying =
            if self.edited.insert(number) { self.pay_for_pages(COPIES_OF_A_PAGE * length) } else { 0 };
        copying + if is_trim { trimming_cost(blocks, inode, cache) } else { 0 }
    }

    fn pay_for_pages(&mut self, bytes: u64) -> u64 {
        self.page_bytes += bytes;
        self.page_bytes.saturating_sub(FREE_PAGE_BYTES).min(bytes)
    }
}

/// What it takes to fold these records, beyond their surcharges: any that stores the inode rewrites every page that earlier
/// checkpoints have patched. It comes in one lump, and for all of a node's disks at once if they are in a group.
pub(crate) fn rewriting_cost(base: &Base, steps: &[Step]) -> u64 {
    let stores = steps.iter().any(|step| step.op.action().is_some_and(Action::stores_inode));
    if stores { COPIES_OF_A_PAGE * base.meta.inode.rewrite_bytes() } else { 0 }
}

/// How many slots' worth of blocks the record trims.
pub(crate) fn whole_slots_trimmed(step: &Step) -> u64 {
    if let Op::Zero { count, .. } = step.op { count / BLOCKS_PER_OBJECT as u64 } else { 0 }
}

/// Blocks that only the tail has aren't seen here, but have been charged far more as data.
fn trimming_cost(blocks: Range<u64>, inode: Option<&Inode>, cache: &InodeCache) -> u64 {
    let in_slot = |(slot, indices): (Slot, Range<u16>)| {
        let Some(layers) = inode.and_then(|inode| inode.layers_of(cache, slot).now_or_never()?.ok()) else {
            let is_whole = indices.len() == BLOCKS_PER_OBJECT;
            return if is_whole { OBJECT_COST } else { BLOCK_COST * indices.len() as u64 };
        };
        let in_layer = |layer: &Layer| match layer.blocks.count_in(indices.clone()) {
            trimmed if trimmed == layer.blocks.len() => OBJECT_COST,
            trimmed => BLOCK_COST * trimmed as u64,
        };
        layers.iter().map(in_layer).sum()
    };
    slot_runs(blocks).map(in_slot).sum()
}

fn split_by_page(blocks: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let pages = blocks.start / BLOCKS_PER_PAGE..blocks.end.div_ceil(BLOCKS_PER_PAGE);
    pages.map(move |page| {
        blocks.start.max(page * BLOCKS_PER_PAGE)..blocks.end.min((page + 1) * BLOCKS_PER_PAGE)
    })
}
