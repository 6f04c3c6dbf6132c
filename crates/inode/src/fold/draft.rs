//! The slots that a fold is editing, and the writes that their objects are to get.

use std::collections::BTreeSet;
use std::ops::Range;
use std::rc::Rc;

use bytes::Bytes;
use kelpie_types::{
    BLOCK_SIZE, Block, BlockData, BlockMask, Change, Content, Coverage, DiskId, ObjectId, Position, Slot,
};
use smallvec::SmallVec;

use super::YieldBudget;
use crate::layer::{self, Layer, Layers};
use crate::page::place_in_page;
use crate::{Allocation, Meta, Page, SLOTS_PER_PAGE};

/// What some blocks are to hold.
#[derive(Clone, Copy)]
pub enum Source<'a> {
    Bytes {
        body: &'a Bytes,
        offset: usize,
    },
    /// What the staged object with this birth does.
    Staged(Position),
    Zeros,
}

/// One record's part in one object.
struct Write<'a> {
    indices: Range<u16>,
    position: Position,
    floor: Position,
    source: Source<'a>,
}

pub struct SlotDraft<'a> {
    slot: Slot,
    /// As the stored page has it, without the patch.
    stored: Layers,
    layers: Layers,
    growth: Allocation,
    /// The slot's writable object, and its version before `writes`.
    target: (ObjectId, Position),
    writes: SmallVec<[Write<'a>; 1]>,
}

pub struct PageDraft<'a> {
    stored: Page,
    pub stored_length: u16,
    patch: Page,
    /// For each of the page's slots, which of `slots` it is.
    index: [u8; SLOTS_PER_PAGE as usize],
    slots: Vec<SlotDraft<'a>>,
}

const UNOPENED: u8 = u8::MAX;

impl<'a> PageDraft<'a> {
    pub fn new(stored: Page, stored_length: u16, patch: Option<&Page>) -> Self {
        let patch = patch.cloned().unwrap_or_else(|| Page::empty(stored.number()));
        Self { stored, stored_length, patch, index: [UNOPENED; _], slots: Vec::new() }
    }

    pub fn may_map(&self, slot: Slot) -> bool {
        self.index[usize::from(place_in_page(slot))] != UNOPENED
            || self.stored.has(slot)
            || self.patch.has(slot)
    }

    pub fn slot(&mut self, slot: Slot) -> &mut SlotDraft<'a> {
        let nth = &mut self.index[usize::from(place_in_page(slot))];
        if *nth == UNOPENED {
            *nth = self.slots.len() as u8;
            let stored = self.stored.layers_of(slot);
            let mut layers: Layers = stored.iter().cloned().collect();
            layer::apply(&mut layers, self.patch.layers_of(slot));
            let (growth, target, writes) = Default::default();
            self.slots.push(SlotDraft { slot, stored, layers, growth, target, writes });
        }
        &mut self.slots[usize::from(*nth)]
    }

    /// Adds its objects' changes to `data`, and returns its new patch.
    pub async fn close(
        self,
        disk: DiskId,
        growth: &mut Allocation,
        data: &mut Vec<Rc<Change>>,
        budget: &mut YieldBudget,
    ) -> Page {
        let in_order = self.index.iter().filter_map(|&nth| self.slots.get(usize::from(nth)));
        for draft in in_order.clone() {
            growth.add(draft.growth.mapped, draft.growth.inherited);
            if let Some(change) = draft.change(budget).await {
                assert_eq!(change.object.disk, disk, "an ancestor's object is never written");
                data.push(Rc::new(change));
            }
        }
        budget.spend(1 + self.slots.len() + self.patch.weight() / 256).await;
        self.patch
            .with(in_order.map(|draft| (draft.slot, layer::diff(draft.slot, &draft.stored, &draft.layers))))
    }

    /// Sheepdog's bug, on purpose: the last request writes its neighbours' entries too, from an image
    /// taken before they were filled in.
    pub fn write_stale_range(&mut self, last: Position) {
        let is_last = |draft: &&SlotDraft| draft.layers.iter().any(|layer| layer.version == last);
        let Some(slot) = self.slots.iter().find(is_last).map(|draft| draft.slot) else { return };
        let known: Vec<_> = self.stored.slots().chain(self.patch.slots()).collect();
        known.into_iter().for_each(|other| _ = self.slot(other));
        for neighbour in self.slots.iter_mut().filter(|draft| draft.slot.0.abs_diff(slot.0) == 1) {
            neighbour.layers.retain(|layer| layer.object.birth.0 + 256 <= last.0);
        }
    }
}

impl<'a> SlotDraft<'a> {
    /// Writes or trims some blocks. `shrunk` gets the objects that may have garbage as a result.
    pub fn edit(
        &mut self,
        meta: &Meta,
        position: Position,
        indices: Range<u16>,
        source: Source<'a>,
        shrunk: &mut BTreeSet<ObjectId>,
    ) {
        let (writes, floor) = (!matches!(source, Source::Zeros), meta.floor());
        assert!(floor < position, "{position} of {} would replace blocks of a snapshot", meta.disk);
        if writes && !self.layers.iter().any(|layer| meta.is_writable(layer.object)) {
            let object = ObjectId { disk: meta.disk, slot: self.slot, birth: position };
            self.layers.push(Layer { object, version: Position::ZERO, blocks: BlockMask::default() });
        }
        for layer in &mut self.layers {
            let (is_own, is_writable) = (layer.object.disk == meta.disk, meta.is_writable(layer.object));
            let had = layer.blocks.count_in(indices.clone()) as i64;
            let write = |indices| Write { indices, position, floor, source };
            if is_writable && self.writes.is_empty() {
                self.target = (layer.object, layer.version);
            }
            if is_writable && writes {
                self.growth.add(indices.len() as i64 - had, 0);
                layer.blocks.insert(indices.clone());
                layer.version = position;
                self.writes.push(write(indices.clone()));
                continue;
            }
            if had == 0 {
                continue;
            }
            let lives_on = had < layer.blocks.len() as i64;
            if is_writable && lives_on {
                let trimmed =
                    layer.blocks.runs().map(|run| run.start.max(indices.start)..run.end.min(indices.end));
                self.writes.extend(trimmed.filter(|run| !run.is_empty()).map(write));
                layer.version = position;
            } else if is_own && layer.version > meta.ancestry.since {
                shrunk.insert(layer.object);
            }
            if is_writable && !lives_on {
                self.writes.clear();
            }
            self.growth.add(-had, if is_own { 0 } else { -had });
            layer.blocks.remove(indices.clone());
        }
        self.layers.retain(|layer| !layer.blocks.is_empty());
    }

    /// The newest write to each block. Those that were overwritten are never looked at.
    async fn change(&self, budget: &mut YieldBudget) -> Option<Change> {
        let ((object, from), to) = (self.target, self.writes.last()?.position);
        let count: usize = self.writes.iter().map(|write| write.indices.len()).sum();
        let mut blocks = Vec::with_capacity(count.min(kelpie_types::BLOCKS_PER_OBJECT));
        let mut seen = [0u64; kelpie_types::MASK_WORDS];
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
            Source::Staged(birth) => Content::Staged { birth, checksum: 0 },
            Source::Zeros => Content::Discarded,
        };
        Block { index, position: self.position, floor: self.floor, content }
    }
}
