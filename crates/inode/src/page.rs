//! The inode: a root that lists pages, and pages that say which object has each block.

use std::ops::Range;

use kelpie_types::{BLOCKS_PER_OBJECT, BlockMask, DiskId, ObjectId, Position, Slot};
use serde::{Deserialize, Serialize};

/// A page maps 512 MiB. Even with every block in a different object it fits in one object itself.
pub const SLOTS_PER_PAGE: u32 = 128;

/// Some blocks of a slot, and where they are.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layer {
    pub object: ObjectId,
    pub version: Position,
    pub blocks: BlockMask,
}

/// The layers of some slots, in slot order. The layers of one slot have no block in common.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<Layer>")]
pub struct Page(pub(crate) Vec<Layer>);

impl TryFrom<Vec<Layer>> for Page {
    type Error = &'static str;

    fn try_from(layers: Vec<Layer>) -> Result<Self, Self::Error> {
        Some(Self(layers)).filter(Self::is_possible).ok_or("an impossible page")
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PageRef {
    pub id: ObjectId,
    /// How many blocks the page itself takes.
    pub length: u16,
    /// How many blocks it maps, and how many of those are in objects of the disk that wrote it.
    pub mapped: u32,
    pub own: u32,
}

/// The pages that aren't empty, in order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<PageRef>")]
pub struct Root(pub(crate) Vec<PageRef>);

impl TryFrom<Vec<PageRef>> for Root {
    type Error = &'static str;

    fn try_from(pages: Vec<PageRef>) -> Result<Self, Self::Error> {
        let is_possible = pages.is_sorted_by(|one, next| one.id.slot < next.id.slot)
            && pages.iter().all(|page| page.id.slot.is_inode() && page.own <= page.mapped);
        if is_possible { Ok(Self(pages)) } else { Err("an impossible root") }
    }
}

/// The number that the page which maps `slot` is stored under. For a page's own number, that number.
pub fn page_of(slot: Slot) -> Slot {
    if slot.is_inode() { slot } else { Slot(Slot::FIRST_PAGE.0 + slot.0 / SLOTS_PER_PAGE) }
}

/// Splits a range of a disk's blocks by slot.
pub fn slot_runs(blocks: Range<u64>) -> impl Iterator<Item = (Slot, Range<u16>)> {
    const PER_SLOT: u64 = BLOCKS_PER_OBJECT as u64;
    let slots = if blocks.is_empty() { 0..0 } else { blocks.start / PER_SLOT..blocks.end.div_ceil(PER_SLOT) };
    slots.map(move |slot| {
        let within = |block: u64| block.saturating_sub(slot * PER_SLOT).min(PER_SLOT) as u16;
        (Slot(slot as u32), within(blocks.start)..within(blocks.end))
    })
}

impl Layer {
    /// The stretches of the disk's blocks that it has, in order.
    pub fn runs(&self) -> impl Iterator<Item = Range<u64>> {
        let slot = self.object.slot;
        self.blocks.runs().map(move |run| slot.block(run.start)..slot.block(run.end))
    }
}

impl Page {
    pub fn layers(&self) -> &[Layer] {
        &self.0
    }

    pub fn layers_of(&self, slot: Slot) -> &[Layer] {
        &self.0[self.span_of(slot)]
    }

    pub(crate) fn span_of(&self, slot: Slot) -> Range<usize> {
        let start = self.0.partition_point(|layer| layer.object.slot < slot);
        start..start + self.0[start..].iter().take_while(|layer| layer.object.slot == slot).count()
    }

    /// Roughly how much memory it takes.
    pub fn weight(&self) -> usize {
        let bitmap =
            |layer: &Layer| if layer.blocks.len() == BLOCKS_PER_OBJECT { 0 } else { BLOCKS_PER_OBJECT / 8 };
        self.0.iter().map(|layer| size_of::<Layer>() + bitmap(layer)).sum()
    }
}

impl PageRef {
    /// The disk's blocks that it is for.
    pub fn blocks(&self) -> Range<u64> {
        let span = u64::from(SLOTS_PER_PAGE) * BLOCKS_PER_OBJECT as u64;
        let start = u64::from(self.id.slot.0 - Slot::FIRST_PAGE.0) * span;
        start..start + span
    }

    /// How many of the blocks that it maps come from ancestors of `disk`.
    pub fn inherited(&self, disk: DiskId) -> u32 {
        if self.id.disk == disk { self.mapped - self.own } else { self.mapped }
    }
}

impl Root {
    pub fn pages(&self) -> &[PageRef] {
        &self.0
    }

    /// The page that maps `slot`, or that is stored under it.
    pub fn page_for(&self, slot: Slot) -> Option<&PageRef> {
        self.0.binary_search_by_key(&page_of(slot), |page| page.id.slot).ok().map(|index| &self.0[index])
    }
}

#[cfg(test)]
mod tests {
    use kelpie_types::codec;

    use super::*;

    #[test]
    fn a_page_that_gives_a_block_two_homes_does_not_decode() {
        let layer = |slot, blocks| Layer {
            object: ObjectId { slot: Slot(slot), ..ObjectId::default() },
            version: Position(1),
            blocks: BlockMask::of_range(blocks),
        };
        let decodes =
            |layers: [Layer; 2]| codec::decode::<Page>(&codec::encode(&Page(layers.into()))).is_ok();
        assert!(decodes([layer(0, 0..2), layer(0, 2..4)]) && decodes([layer(0, 0..2), layer(1, 0..2)]));
        assert!(!decodes([layer(0, 0..2), layer(0, 1..4)]) && !decodes([layer(1, 0..2), layer(0, 0..2)]));
    }

    #[test]
    fn a_root_that_would_mislead_look_ups_does_not_decode() {
        let page =
            |slot, own| PageRef { id: ObjectId { slot, ..ObjectId::default() }, length: 1, mapped: 1, own };
        let decodes =
            |pages: &[PageRef]| codec::decode::<Root>(&codec::encode(&Root(pages.to_vec()))).is_ok();
        let good = page(Slot::FIRST_PAGE, 1);
        assert!(decodes(&[good]) && !decodes(&[good, good]));
        assert!(!decodes(&[page(Slot(0), 1)]) && !decodes(&[page(Slot::FIRST_PAGE, 2)]));
    }
}
