//! What a record will cost in memory at its checkpoint, beyond its own size.
//!
//! A trim is a few bytes in the log, but becomes an entry for each block that it takes out of an object
//! that lives on. A 4 KiB write far from all others has a whole inode page copied and encoded. A guest
//! can send either at will, so the disk is charged for them as they are appended, and slowed as for data.

use std::collections::VecDeque;
use std::ops::Range;
use std::rc::Rc;

use kelpie_inode::{Action, Op, Page, PageRef, Root, SLOTS_PER_PAGE, Step, page_of, slot_runs};
use kelpie_types::{BLOCK_SIZE, BLOCKS_PER_OBJECT, BlockMask, Position, Set, Slot};

use super::session::Base;
use crate::cache::Cache;

/// A trimmed block's entries in the fold, in the change, and in the messages that carry that.
const BLOCK_COST: u64 = 256;
/// An object that is trimmed away whole, from the fold to the message that frees it.
const OBJECT_COST: u64 = 512;
/// A page in memory takes up to this many times its stored size.
const PAGE_EXPANSION: u64 = 8;
/// So much of a checkpoint's inode pages is free. Charging for the few that every checkpoint has would
/// only make checkpoints more frequent.
const FREE_PAGE_BYTES: u64 = 1 << 20;
const BLOCKS_PER_PAGE: u64 = SLOTS_PER_PAGE as u64 * BLOCKS_PER_OBJECT as u64;

#[derive(Default)]
pub(super) struct Surcharges {
    /// Of the records in the tail that have one.
    owed: VecDeque<(Position, u64)>,
    /// The pages that are already paid for, since the inode was last due to be stored.
    edited: Set<Slot>,
    /// What pages have cost since the last checkpoint began, the free ones included.
    page_bytes: u64,
}

/// What is known of one page without waiting. A write must never wait for a holder.
enum Known {
    Empty,
    Cached(PageRef, Rc<Page>),
    Stored { blocks: u16 },
}

impl Surcharges {
    /// Works out the record's surcharge, which is owed until a checkpoint covers it.
    pub fn charge(&mut self, step: &Step, base: &Base, rolled_back: Position, cache: &Cache) -> u64 {
        let root = || match base.meta.root {
            _ if rolled_back > base.through => None,
            Some(root) => cache.peek_root(root),
            None => Some(Rc::default()),
        };
        let cost = match step.blocks() {
            Some(blocks) => {
                let parts = split_by_page(blocks);
                parts.map(|blocks| self.edit(&step.op, blocks, root, cache)).sum()
            }
            // Each snapshot gets its own root, and its own copy of every page that is edited after it.
            None if matches!(step.op.action(), Some(Action::Snapshot { .. })) && !self.edited.is_empty() => {
                self.edited.clear();
                self.pay_for_pages(root().map_or(0, |root| 2 * size_of_val(root.pages()) as u64))
            }
            None => 0,
        };
        self.owed.extend((cost > 0).then_some((step.position, cost)));
        cost
    }

    /// Later records are for the next checkpoint, which copies their pages again.
    pub fn begin_checkpoint(&mut self) {
        self.edited = Set::default();
        self.page_bytes = 0;
    }

    /// Gives the sum for the records up to `through`, which is no longer owed.
    pub fn settle(&mut self, through: Position) -> u64 {
        let count = self.owed.partition_point(|&(position, _)| position <= through);
        let sum = self.owed.drain(..count).map(|(_, cost)| cost).sum();
        self.owed.shrink_to_fit();
        sum
    }

    /// A write or a trim within one page.
    fn edit(
        &mut self,
        op: &Op,
        blocks: Range<u64>,
        root: impl Fn() -> Option<Rc<Root>>,
        cache: &Cache,
    ) -> u64 {
        let (number, is_trim) = (page_of(Slot::of_block(blocks.start)), matches!(op, Op::Zero { .. }));
        if !is_trim && self.edited.contains(&number) {
            return 0;
        }
        let page = Known::look_up(root(), number, cache);
        if is_trim && matches!(page, Known::Empty) {
            return 0;
        }
        let copying = if self.edited.insert(number) { self.pay_for_pages(page.copying_cost()) } else { 0 };
        copying + if is_trim { page.trimming_cost(blocks) } else { 0 }
    }

    fn pay_for_pages(&mut self, bytes: u64) -> u64 {
        self.page_bytes += bytes;
        self.page_bytes.saturating_sub(FREE_PAGE_BYTES).min(bytes)
    }
}

impl Known {
    fn look_up(root: Option<Rc<Root>>, number: Slot, cache: &Cache) -> Self {
        let Some(root) = root else { return Self::Stored { blocks: 1 } };
        let Some(&stored) = root.page_for(number) else { return Self::Empty };
        cache
            .peek_page(stored.id)
            .map_or(Self::Stored { blocks: stored.length }, |page| Self::Cached(stored, page))
    }

    fn copying_cost(&self) -> u64 {
        let bytes = |blocks: u16| u64::from(blocks) * BLOCK_SIZE as u64;
        match self {
            Self::Empty => 2 * bytes(1),
            Self::Cached(stored, page) => page.weight() as u64 + 2 * bytes(stored.length),
            Self::Stored { blocks } => PAGE_EXPANSION * bytes(*blocks),
        }
    }

    /// Blocks that only the tail has aren't seen here, but have been charged far more as data.
    fn trimming_cost(&self, blocks: Range<u64>) -> u64 {
        let in_slot = |(slot, indices): (Slot, Range<u16>)| {
            let is_whole = indices.len() == BLOCKS_PER_OBJECT;
            let Self::Cached(_, page) = self else {
                return if is_whole { OBJECT_COST } else { BLOCK_COST * indices.len() as u64 };
            };
            let in_layer = |layer: &kelpie_inode::Layer| {
                let mut trimmed = BlockMask::of_range(indices.clone());
                trimmed.intersect(&layer.blocks);
                if trimmed == layer.blocks { OBJECT_COST } else { BLOCK_COST * trimmed.len() as u64 }
            };
            page.layers_of(slot).iter().map(in_layer).sum()
        };
        slot_runs(blocks).map(in_slot).sum()
    }
}

fn split_by_page(blocks: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let pages = blocks.start / BLOCKS_PER_PAGE..blocks.end.div_ceil(BLOCKS_PER_PAGE);
    pages.map(move |page| {
        blocks.start.max(page * BLOCKS_PER_PAGE)..blocks.end.min((page + 1) * BLOCKS_PER_PAGE)
    })
}
