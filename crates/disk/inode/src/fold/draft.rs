//! The edits that a fold makes to one page, and the changes that its objects are to get.
//!
//! Edits are queued, and then applied a page at a time. Scattered writes would otherwise miss the CPU's cache
//! at every step.

use std::ops::Range;
use std::rc::Rc;

use bytes::Bytes;
use kelpie_env::sabotage::{Rule, broken};
use kelpie_types::{
    BLOCK_SIZE, BLOCKS_PER_OBJECT, Block, BlockData, BlockMask, Change, Content, Coverage, MASK_WORDS,
    ObjectId, Origin, Position, Slot,
};
use smallvec::SmallVec;

use super::YieldBudget;
use crate::layer::{self, Layer, Layers};
use crate::page::{blocks_of_page, page_of, place_in_page};
use crate::{Allocation, Meta, Page, SLOTS_PER_PAGE};

/// What some blocks are to hold.
#[derive(Clone, Copy)]
pub enum Source<'a> {
    Bytes {
        body: &'a Bytes,
        offset: usize,
    },
    /// What the staged object with this origin does. They have these fingerprints.
    Staged(Origin, &'a [u32]),
    Zeros,
}

/// One record's part in one slot.
#[derive(Clone)]
pub struct Write<'a> {
    pub indices: Range<u16>,
    pub position: Position,
    pub floor: Position,
    pub source: Source<'a>,
}

pub struct PageDraft<'a> {
    stored: Page,
    pub stored_length: u16,
    patch: Page,
    /// The slots that may map something, a bit for each.
    in_use: u128,
    /// In log order, each with the index of the next to the same slot, or zero.
    writes: Vec<(Write<'a>, u32)>,
    /// For each slot that has some, the indices of its first and last.
    chains: Box<[Option<(u32, u32)>; SLOTS_PER_PAGE as usize]>,
}

/// What closing drafts gives, besides their patches.
#[derive(Default)]
pub struct Effects {
    pub data: Vec<Rc<Change>>,
    pub growth: Allocation,
    /// The disk's objects that have lost blocks which no snapshot is known to have.
    pub shrunk: Vec<ObjectId>,
    /// As in [`Folded::room_taken`](super::Folded::room_taken).
    pub room_taken: i64,
}

struct SlotDraft<'a> {
    slot: Slot,
    layers: Layers,
    /// The slot's writable object, and its version before `writes`.
    target: (ObjectId, Position),
    writes: SmallVec<[Write<'a>; 2]>,
}

impl<'a> PageDraft<'a> {
    pub fn new(stored: Page, stored_length: u16, patch: Option<&Page>) -> Self {
        let patch = patch.cloned().unwrap_or_else(|| Page::empty(stored.number()));
        Self {
            in_use: stored.places() | patch.places(),
            stored,
            stored_length,
            patch,
            writes: Vec::new(),
            chains: Box::new([None; _]),
        }
    }

    pub fn push(&mut self, slot: Slot, write: Write<'a>) {
        let bit = 1 << place_in_page(slot);
        let is_trim = matches!(write.source, Source::Zeros);
        if self.in_use & bit != 0 || !is_trim {
            // Later trims of an emptied slot change nothing, and a guest can send any number for next to no charge.
            let empties = is_trim && write.indices.len() == BLOCKS_PER_OBJECT;
            self.in_use = if empties { self.in_use & !bit } else { self.in_use | bit };
            let nth = self.writes.len() as u32;
            match &mut self.chains[usize::from(place_in_page(slot))] {
                Some((_, last)) => self.writes[std::mem::replace(last, nth) as usize].1 = nth,
                empty => *empty = Some((nth, nth)),
            }
            self.writes.push((write, 0));
        }
    }

    /// Returns its new patch. No snapshot, rollback or freeze lies between its writes and `meta`.
    pub async fn close(mut self, meta: &Meta, effects: &mut Effects, budget: &mut YieldBudget) -> Page {
        if broken(Rule::StaleInodeRange) {
            self.write_stale_range(meta);
        }
        let mut edits = Vec::with_capacity(self.writes.len().min(SLOTS_PER_PAGE as usize));
        for (slot, first) in self.chain_starts() {
            let next = |(_, next): &&(Write, u32)| self.writes.get(*next as usize).filter(|_| *next != 0);
            let writes = std::iter::successors(self.writes.get(first as usize), next);
            let stored = self.stored.layers_of(slot);
            let layers = stored.iter().cloned().collect();
            let mut draft = SlotDraft { slot, layers, target: Default::default(), writes: SmallVec::new() };
            layer::apply(&mut draft.layers, self.patch.layers_of(slot));
            for (write, _) in writes {
                draft.edit(meta, write, effects);
                budget.spend(1).await;
            }
            if let Some(change) = draft.change(budget).await {
                assert_eq!(change.object.disk, meta.disk, "an ancestor's object is never written");
                effects.data.push(Rc::new(change));
            }
            edits.push((slot, layer::diff(slot, &stored, &draft.layers)));
        }
        budget.spend(1 + edits.len() / 4 + self.patch.weight() / 256).await;
        self.patch.with(edits.into_iter())
    }

    fn chain_starts(&self) -> impl Iterator<Item = (Slot, u32)> {
        let slots = (Slot::of_block(blocks_of_page(self.stored.number()).start).0..).map(Slot);
        slots.zip(self.chains.iter()).filter_map(|(slot, chain)| Some((slot, chain.as_ref()?.0)))
    }

    /// Sheepdog's bug, on purpose: the last request writes its neighbours' entries too, from an image
    /// taken before they were filled in.
    fn write_stale_range(&mut self, meta: &Meta) {
        let is_last = |(write, _): &&(Write, u32)| meta.root.is_some_and(|root| root.birth == write.position);
        let Some((write, _)) = self.writes.last().filter(is_last).cloned() else { return };
        let ends_with_it = |slot: &Slot| {
            self.chains[usize::from(place_in_page(*slot))]
                .is_some_and(|(_, last)| last as usize + 1 == self.writes.len())
        };
        let Some(last) = self.chain_starts().map(|(slot, _)| slot).find(ends_with_it) else { return };
        let is_recent = |layer: &Layer| layer.object.birth.0 + 256 > write.position.0;
        for slot in [last.0.wrapping_sub(1), last.0 + 1]
            .map(Slot)
            .into_iter()
            .filter(|&it| page_of(it) == page_of(last))
        {
            let layers = [self.stored.layers_of(slot), self.patch.layers_of(slot)];
            if layers.iter().flatten().all(is_recent) {
                self.push(
                    slot,
                    Write { indices: 0..BLOCKS_PER_OBJECT as u16, source: Source::Zeros, ..write },
                );
            }
        }
    }
}

impl<'a> SlotDraft<'a> {
    /// Writes or trims some blocks.
    fn edit(&mut self, meta: &Meta, write: &Write<'a>, effects: &mut Effects) {
        let &Write { ref indices, position, floor, source } = write;
        let is_trim = matches!(source, Source::Zeros);
        assert!(floor < position, "{position} of {} would replace blocks of a snapshot", meta.disk);
        if !is_trim && !self.layers.iter().any(|layer| meta.is_writable(layer.object)) {
            let object = meta.object_born_at(self.slot, position);
            self.layers.push(Layer { object, version: Position::ZERO, blocks: BlockMask::default() });
        }
        for layer in &mut self.layers {
            let (is_own, is_writable) = (layer.object.disk == meta.disk, meta.is_writable(layer.object));
            let had = layer.blocks.count_in(indices.clone()) as i64;
            if is_writable && self.writes.is_empty() {
                self.target = (layer.object, layer.version);
            }
            if is_writable && !is_trim {
                effects.growth.add(indices.len() as i64 - had, 0);
                effects.room_taken += indices.len() as i64 - had;
                layer.blocks.insert(indices.clone());
                layer.version = position;
                self.writes.push(write.clone());
                continue;
            }
            if had == 0 {
                continue;
            }
            let lives_on = had < layer.blocks.len() as i64;
            if is_writable && lives_on {
                let trimmed =
                    layer.blocks.runs().map(|run| run.start.max(indices.start)..run.end.min(indices.end));
                self.writes
                    .extend(trimmed.filter(|run| !run.is_empty()).map(|indices| Write { indices, ..*write }));
                layer.version = position;
            } else if is_own && layer.version > meta.ancestry.since {
                effects.shrunk.extend((effects.shrunk.last() != Some(&layer.object)).then_some(layer.object));
            }
            if is_writable && !lives_on {
                self.writes.clear();
            }
            effects.room_taken -= if is_own && layer.object.birth > meta.ancestry.since { had } else { 0 };
            effects.growth.add(-had, if is_own { 0 } else { -had });
            layer.blocks.remove(indices.clone());
        }
        self.layers.retain(|layer| !layer.blocks.is_empty());
    }

    /// The newest write to each block. Those that were overwritten are never looked at.
    async fn change(&self, budget: &mut YieldBudget) -> Option<Change> {
        let ((object, from), to) = (self.target, self.writes.last()?.position);
        let count: usize = self.writes.iter().map(|write| write.indices.len()).sum();
        let mut blocks = Vec::with_capacity(count.min(BLOCKS_PER_OBJECT));
        let mut seen = [0u64; MASK_WORDS];
        for write in self.writes.iter().rev() {
            for index in write.indices.clone().rev() {
                let (word, bit) = (&mut seen[usize::from(index / 64)], 1 << (index % 64));
                if *word & bit == 0 {
                    *word |= bit;
                    blocks.push(write.block(object, index));
                    budget.spend(1).await;
                }
            }
            budget.spend(write.indices.len() / 128).await;
        }
        blocks.sort_unstable_by_key(|block| block.index);
        Some(Change { object, coverage: Coverage::span(from, to), blocks })
    }
}

impl Write<'_> {
    fn block(&self, object: ObjectId, index: u16) -> Block {
        let content = match self.source {
            Source::Bytes { body, offset } => {
                let start = offset + usize::from(index - self.indices.start) * BLOCK_SIZE;
                Content::Data(BlockData::new(object, index, body.slice(start..start + BLOCK_SIZE)))
            }
            Source::Staged(origin, fingerprints) => {
                Content::Staged { origin, checksum: fingerprints[usize::from(index - self.indices.start)] }
            }
            Source::Zeros => Content::Discarded,
        };
        Block { index, position: self.position, floor: self.floor, content }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn trims_of_a_slot_that_is_already_empty_take_no_memory() {
        let slot = Slot(0);
        let mut draft = PageDraft::new(Page::empty(page_of(slot)), 1, None);
        let whole = 0..BLOCKS_PER_OBJECT as u16;
        let mut push = |indices, source| {
            draft.push(slot, Write { indices, position: Position(1), floor: Position::ZERO, source });
            draft.writes.len()
        };
        assert_eq!(push(0..2, Source::Staged(Origin::default(), &[0; 2])), 1);
        assert_eq!(push(0..1, Source::Zeros), 2);
        assert_eq!(push(whole.clone(), Source::Zeros), 3);
        assert_eq!(push(whole.clone(), Source::Zeros), 3);
        assert_eq!(push(0..1, Source::Staged(Origin::default(), &[0])), 4);
        assert_eq!(push(whole, Source::Zeros), 5);
    }
}
