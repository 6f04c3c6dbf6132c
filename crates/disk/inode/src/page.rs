//! A page: the layers of 128 slots. It stays encoded in memory, so that a host's inodes fit in its cache.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use kelpie_types::{BLOCKS_PER_OBJECT, BlockMask, Branch, Slot};
use serde::{Deserialize, Serialize};

use crate::layer::{self, Branches, Layer, Layers};

/// A page maps 512 MiB.
pub const SLOTS_PER_PAGE: u32 = 128;
pub const BLOCKS_PER_PAGE: u64 = SLOTS_PER_PAGE as u64 * BLOCKS_PER_OBJECT as u64;

/// A stored page, or a patch to one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Unchecked")]
pub struct Page {
    number: Slot,
    /// How many slots have layers. Then a byte for each, its place in the page, in order. Then two for each,
    /// the length of its layers. Then the layers, and last their [`Branches`].
    bytes: Bytes,
}

#[derive(Deserialize)]
struct Unchecked {
    number: Slot,
    bytes: Bytes,
}

impl TryFrom<Unchecked> for Page {
    type Error = &'static str;

    fn try_from(Unchecked { number, bytes }: Unchecked) -> Result<Self, Self::Error> {
        Some(Self { number, bytes }).filter(Self::is_possible).ok_or("an impossible page")
    }
}

/// The number that the page which maps `slot` is stored under. For a page's own number, that number.
pub fn page_of(slot: Slot) -> Slot {
    if slot.is_inode() { slot } else { Slot(Slot::FIRST_PAGE.0 + slot.0 / SLOTS_PER_PAGE) }
}

/// The disk's blocks that the page with this number maps.
pub fn blocks_of_page(number: Slot) -> Range<u64> {
    let start = u64::from(number.0 - Slot::FIRST_PAGE.0) * BLOCKS_PER_PAGE;
    start..start + BLOCKS_PER_PAGE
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

pub(crate) fn place_in_page(slot: Slot) -> u8 {
    (slot.0 % SLOTS_PER_PAGE) as u8
}

/// The parts of a page's bytes.
struct Parts<'a> {
    places: &'a [u8],
    lengths: &'a [[u8; 2]],
    /// The branches follow them.
    layers: &'a [u8],
}

fn length_of(encoded: &[u8; 2]) -> usize {
    u16::from_le_bytes(*encoded).into()
}

impl Parts<'_> {
    fn layers_length(&self) -> usize {
        self.lengths.iter().map(length_of).sum()
    }
}

impl Page {
    pub(crate) fn empty(number: Slot) -> Self {
        Self { number, bytes: Bytes::from_static(&[0]) }
    }

    pub fn number(&self) -> Slot {
        self.number
    }

    pub fn is_empty(&self) -> bool {
        self.bytes[0] == 0
    }

    /// Its size, stored or in memory.
    pub fn weight(&self) -> usize {
        self.bytes.len()
    }

    pub fn layers_of(&self, slot: Slot) -> Layers {
        let Parts { places, lengths, layers } = self.parts();
        let Ok(nth) = places.binary_search(&place_in_page(slot)) else { return Layers::new() };
        let start: usize = lengths[..nth].iter().map(length_of).sum();
        decoded(slot, &layers[start..start + length_of(&lengths[nth])], self.branches())
    }

    /// All its layers, in slot order.
    pub fn layers(&self) -> impl Iterator<Item = Layer> {
        self.decoded().flat_map(|(_, layers)| layers)
    }

    /// A guess at this page in 15 bytes a slot: each slot's largest layer, as if it had all the blocks.
    pub fn outline(&self) -> Self {
        Self::empty(self.number).with(self.decoded().map(|(slot, layers)| {
            let largest = layers.into_iter().max_by_key(|layer| layer.blocks.len());
            (slot, largest.into_iter().map(|layer| Layer { blocks: BlockMask::full(), ..layer }).collect())
        }))
    }

    /// The slots that have layers, a bit for each.
    pub(crate) fn places(&self) -> u128 {
        self.parts().places.iter().fold(0, |all, place| all | 1 << place)
    }

    pub(crate) fn slots(&self) -> impl Iterator<Item = Slot> {
        self.entries().map(|(slot, _)| slot)
    }

    /// A copy in which these slots, which are in order, have these layers.
    pub(crate) fn with(&self, edits: impl Iterator<Item = (Slot, Layers)>) -> Self {
        let (edits, branches): (Vec<_>, _) = (edits.collect(), self.branches());
        if edits.iter().flat_map(|(_, layers)| layers).all(|layer| layer::is_listed(layer, branches)) {
            return self.with_listed(edits, branches);
        }
        // The list is made anew for each new branch, so that it doesn't keep those that are no longer used.
        let all: BTreeMap<_, _> = self.decoded().chain(edits).collect();
        let branches: BTreeSet<_> =
            all.values().flatten().map(|it| it.object.branch.0.to_le_bytes()).collect();
        Self::empty(self.number).with_listed(all, &Vec::from_iter(branches))
    }

    /// The other slots aren't decoded, so `branches` must be this page's, if it has any slots.
    fn with_listed(&self, edits: impl IntoIterator<Item = (Slot, Layers)>, branches: Branches) -> Self {
        let mut builder =
            Builder { layers: Vec::with_capacity(self.bytes.len() + 256), ..Builder::default() };
        let mut old = self.entries().peekable();
        for (slot, layers) in edits {
            assert_eq!(page_of(slot), self.number, "an edit names exactly its slot");
            while let Some((earlier, bytes)) = old.next_if(|&(other, _)| other < slot) {
                builder.add(earlier, |out| out.extend_from_slice(bytes));
            }
            old.next_if(|&(other, _)| other == slot);
            builder.add(slot, |out| layer::encode(&layers, branches, out));
        }
        old.for_each(|(later, bytes)| builder.add(later, |out| out.extend_from_slice(bytes)));
        let Builder { places, lengths, layers } = builder;
        Self {
            number: self.number,
            bytes: [&[places.len() as u8], &places[..], &lengths, &layers, branches.as_flattened()]
                .concat()
                .into(),
        }
    }

    /// What a stored page maps once `patch` is applied.
    pub(crate) fn patched(&self, patch: &Page) -> Self {
        self.with(patch.decoded().map(|(slot, change)| {
            let mut layers = self.layers_of(slot);
            layer::apply(&mut layers, change);
            (slot, layers)
        }))
    }

    fn decoded(&self) -> impl Iterator<Item = (Slot, Layers)> {
        let branches = self.branches();
        self.entries().map(move |(slot, bytes)| (slot, decoded(slot, bytes, branches)))
    }

    fn branches(&self) -> Branches<'_> {
        let parts = self.parts();
        parts.layers[parts.layers_length()..].as_chunks().0
    }

    fn entries(&self) -> impl Iterator<Item = (Slot, &[u8])> {
        let Parts { places, lengths, mut layers } = self.parts();
        let first = Slot::of_block(blocks_of_page(self.number).start);
        places.iter().zip(lengths).map(move |(&place, length)| {
            let bytes = layers.split_off(..length_of(length)).expect("a page is checked as it is decoded");
            (Slot(first.0 + u32::from(place)), bytes)
        })
    }

    fn parts(&self) -> Parts<'_> {
        let count = usize::from(self.bytes[0]);
        let (places, rest) = self.bytes[1..].split_at(count);
        let (lengths, layers) = rest.split_at(2 * count);
        Parts { places, lengths: lengths.as_chunks().0, layers }
    }

    /// Whether its slots are data slots, in order, and no block is in two layers.
    pub(crate) fn is_possible(&self) -> bool {
        let numbers = Slot::FIRST_PAGE..=page_of(Slot(Slot::FIRST_PAGE.0 - 1));
        let has_header = self.bytes.first().is_some_and(|&count| self.bytes.len() > 3 * usize::from(count));
        if !has_header || !numbers.contains(&self.number) {
            return false;
        }
        let parts @ Parts { places, layers, .. } = self.parts();
        let branches_length = layers.len().checked_sub(parts.layers_length());
        places.is_sorted_by(|one, next| one < next)
            && places.last().is_none_or(|&last| u32::from(last) < SLOTS_PER_PAGE)
            && branches_length.is_some_and(|length| length.is_multiple_of(size_of::<Branch>()))
            && self.entries().all(|(slot, bytes)| layer::decode(slot, bytes, self.branches()).is_some())
    }
}

fn decoded(slot: Slot, bytes: &[u8], branches: Branches) -> Layers {
    layer::decode(slot, bytes, branches).expect("no block is in two layers")
}

#[derive(Default)]
struct Builder {
    places: SmallBytes,
    lengths: SmallBytes,
    layers: Vec<u8>,
}

type SmallBytes = smallvec::SmallVec<[u8; 2 * SLOTS_PER_PAGE as usize]>;

impl Builder {
    fn add(&mut self, slot: Slot, write: impl FnOnce(&mut Vec<u8>)) {
        let start = self.layers.len();
        write(&mut self.layers);
        let length =
            u16::try_from(self.layers.len() - start).expect("even a layer for each block takes less");
        if length > 0 {
            self.places.push(place_in_page(slot));
            self.lengths.extend(length.to_le_bytes());
        }
    }
}

#[cfg(test)]
mod tests {
    use kelpie_types::{DiskId, ObjectId, Position, codec};

    use super::*;

    fn layer(slot: u32, birth: u64, blocks: BlockMask) -> Layer {
        let object = ObjectId { birth: Position(birth), ..ObjectId::first_in(DiskId(1 << 20), Slot(slot)) };
        Layer { object, version: Position(2 * birth), blocks }
    }

    fn in_branch(branch: u64, layer: Layer) -> Layer {
        Layer { object: ObjectId { branch: Branch(branch), ..layer.object }, ..layer }
    }

    fn page(slots: impl IntoIterator<Item = Vec<Layer>>) -> Page {
        let edits = slots.into_iter().map(|layers| (layers[0].object.slot, layers.into()));
        Page::empty(Slot::FIRST_PAGE).with(edits)
    }

    #[test]
    fn a_page_that_gives_a_block_two_homes_does_not_decode() {
        let layer = |slot, blocks: Range<u16>| layer(slot, blocks.end.into(), BlockMask::of_range(blocks));
        let decodes = |slots: Vec<Vec<Layer>>| codec::decode::<Page>(&codec::encode(&page(slots))).is_ok();
        assert!(decodes(vec![vec![layer(0, 0..2), layer(0, 2..4)]]));
        assert!(decodes(vec![vec![layer(0, 0..2)], vec![layer(1, 0..2)]]));
        assert!(!decodes(vec![vec![layer(0, 0..2), layer(0, 1..4)]]));
        assert!(!decodes(vec![vec![layer(1, 0..2)], vec![layer(0, 0..2)]]));
    }

    #[test]
    fn every_kind_of_mask_survives_encoding() {
        for (runs, stride) in [(1, 1), (40, 2), (41, 2), (7, 130), (512, 2)] {
            let (mut own, mut inherited) = (BlockMask::default(), BlockMask::full());
            (0..runs).for_each(|run| own.insert(run * stride..run * stride + 1));
            inherited.subtract(&own);
            let layers = vec![layer(5, 1, inherited), layer(5, 300, own)];
            assert_eq!(page([layers.clone()]).layers_of(Slot(5))[..], layers);
        }
    }

    #[test]
    fn a_page_with_any_byte_changed_is_refused_or_can_be_used() {
        let mut scattered = BlockMask::default();
        (0..50).for_each(|run| scattered.insert(3 * run + 9..3 * run + 10));
        let two = vec![layer(1, 1, BlockMask::of_range(2..7)), in_branch(7, layer(1, 200, scattered))];
        let good = codec::encode(&page([two, vec![layer(127, 9, BlockMask::full())]]));
        let mut refused = 0;
        for (at, value) in (0..good.len()).flat_map(|at| (0..=u8::MAX).map(move |value| (at, value))) {
            let mut bytes = good.to_vec();
            bytes[at] = value;
            let Ok(page) = codec::decode::<Page>(&bytes) else {
                refused += 1;
                continue;
            };
            assert!(page.layers().all(|layer| page.layers_of(layer.object.slot).contains(&layer)));
            assert!(Page::empty(page.number()).patched(&page).is_possible());
        }
        assert!(refused > 0);
    }

    #[test]
    fn a_page_lists_only_the_branches_that_it_had_when_the_last_one_came() {
        let old = layer(0, 1, BlockMask::full());
        let mut page = page([vec![old.clone()]]);
        assert_eq!(page.bytes[..], [1, 0, 6, 0, 0x80, 0x80, 0x40, 1, 1, 255], "format 9's page has changed");
        for branch in (1..50).map(|it| u64::MAX / it) {
            let new = in_branch(branch, layer(1, 1, BlockMask::full()));
            page = page.with([(Slot(1), [new.clone()].into())].into_iter());
            assert_eq!(Vec::from_iter(page.layers()), [old.clone(), new]);
            assert_eq!(page.branches().len(), 2);
        }
    }

    #[test]
    fn a_host_s_full_disks_fit_in_32_mib() {
        // Each has had a hundred million writes.
        let full = page((0..SLOTS_PER_PAGE).map(|slot| vec![layer(slot, 100_000_000, BlockMask::full())]));
        let pages = 67 * 100_000_000_000 / (BLOCKS_PER_PAGE * 4096);
        assert!(full.weight() as u64 * pages < 26 << 20, "a page takes {}", full.weight());
    }
}
