//! Which partition each slot of a disk is in. `journal/disk-layout.md` has the designs that were raced.
//!
//! Holders see only ids, so the layout is part of the disk's id, and a partition follows from that and the slot alone.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{DiskId, OBJECT_SIZE, Partition, Slot};

/// How a disk's slots fall into partitions. It is fixed when the disk is made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DiskLayout {
    /// Each slot hashes by itself, so a large disk is on every host. All that format 11 has.
    Scattered,
    /// Each span of 100 GiB has 32 partitions of its own, and deals its slots out to them.
    Striped,
}

/// Bits 0 to 3 of an id are its catalog shard, 4 and 5 its layout, and 6 and 7 are kept for a class of drive.
/// Format 11 has no id with any of bits 4 to 7 set.
const LAYOUT_SHIFT: u32 = 4;
pub(crate) const LAYOUT_MASK: u64 = 0b11 << LAYOUT_SHIFT;

/// Set in the partitions of striped disks. Below it come a hash of the span, and then the stripe's number.
const STRIPED: u32 = 1 << 31;

impl DiskLayout {
    pub const ALL: [Self; 2] = [Self::Scattered, Self::Striped];
    pub const SLOTS_PER_SPAN: u32 = ((100 << 30) / OBJECT_SIZE as u64) as u32;
    pub const STRIPES: u32 = 32;

    /// The bits that tell it in a disk's id.
    pub const fn id_bits(self) -> u64 {
        (self as u64) << LAYOUT_SHIFT
    }
}

impl DiskId {
    pub fn layout(self) -> DiskLayout {
        if self.0 & LAYOUT_MASK == DiskLayout::Striped.id_bits() {
            DiskLayout::Striped
        } else {
            DiskLayout::Scattered
        }
    }

    pub(crate) fn partition_of(self, slot: Slot) -> Partition {
        match self.layout() {
            DiskLayout::Scattered => Partition::of(&self.key(slot.0)),
            DiskLayout::Striped => {
                // Whatever a checkpoint stores of the inode goes to the same few hosts, however large the disk is.
                let span = if slot.is_inode() { 0 } else { slot.0 / DiskLayout::SLOTS_PER_SPAN };
                // Neighbours are in different stripes. The carries spread slots that are a power of two apart too,
                // as a file system's own tables are.
                let (row, square) = (slot.0 / DiskLayout::STRIPES, slot.0 / DiskLayout::STRIPES.pow(2));
                self.stripe(span, slot.0.wrapping_add(row + square))
            }
        }
    }

    /// All that a striped disk can have objects in, if it has never been larger than `size`.
    pub fn partitions(self, size: u64) -> Option<impl Iterator<Item = Partition>> {
        let spans = size.div_ceil(u64::from(DiskLayout::SLOTS_PER_SPAN) * OBJECT_SIZE as u64).max(1) as u32;
        let of_span = move |span| (0..DiskLayout::STRIPES).map(move |number| self.stripe(span, number));
        (self.layout() == DiskLayout::Striped).then(|| (0..spans).flat_map(of_span))
    }

    fn stripe(self, span: u32, number: u32) -> Partition {
        let first = (xxh3_64(&self.key(span)) as u32).wrapping_mul(DiskLayout::STRIPES);
        Partition(STRIPED | first | (number % DiskLayout::STRIPES))
    }

    fn key(self, number: u32) -> [u8; 12] {
        let mut key = [0; 12];
        key[..8].copy_from_slice(&self.0.to_le_bytes());
        key[8..].copy_from_slice(&number.to_le_bytes());
        key
    }
}

impl Partition {
    /// How many there are for logs and scattered disks: enough for 600 hosts to fill evenly. See `journal/placement.md`.
    pub const COUNT: u32 = 1 << 18;

    pub(crate) fn of(key: &[u8]) -> Self {
        Self((xxh3_64(key) % u64::from(Self::COUNT)) as u32)
    }

    pub fn is_stripe(self) -> bool {
        self.0 & STRIPED != 0
    }

    /// The first partition of its span, and its own number there. One that is no stripe is alone in its span.
    pub fn split(self) -> (Self, u32) {
        let number = if self.is_stripe() { self.0 % DiskLayout::STRIPES } else { 0 };
        (Self(self.0 - number), number)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use super::*;

    const SCATTERED: DiskId = DiskId(0x001f_3a5c_77e9_4203);
    const STRIPED: DiskId = DiskId(SCATTERED.0 | DiskLayout::Striped.id_bits());

    fn count(slots: impl Iterator<Item = u32>) -> BTreeMap<Partition, u32> {
        let mut counts = BTreeMap::new();
        slots.for_each(|slot| *counts.entry(STRIPED.partition_of(Slot(slot))).or_default() += 1);
        counts
    }

    /// Stored data is found by these.
    #[test]
    fn partitions_never_change() {
        let partitions = |disk: DiskId| [0, 33, 25_600, u32::MAX].map(|slot| disk.partition_of(Slot(slot)).0);
        assert_eq!(
            [SCATTERED, STRIPED].map(partitions),
            [
                [105_327, 195_848, 71_626, 260_289],
                [2_817_671_680, 2_817_671_682, 3_960_164_761, 2_817_671_709]
            ]
        );
    }

    #[test]
    fn each_100_gib_has_32_equal_partitions_and_the_inode_no_more() {
        let data = count(0..3 * DiskLayout::SLOTS_PER_SPAN);
        assert!(data.values().eq(&[800; 96]));
        assert!(data.keys().eq(&BTreeSet::from_iter(STRIPED.partitions(300 << 30).unwrap())));
        assert_eq!(STRIPED.partitions((300 << 30) + 512).unwrap().count(), 128);
        let inode = count((Slot::FIRST_PAGE.0..Slot::ROOT.0).step_by(65_537).chain([Slot::ROOT.0]));
        assert!(inode.keys().eq(&BTreeSet::from_iter(STRIPED.partitions(512).unwrap())));
        assert!(SCATTERED.partitions(512).is_none());
    }

    #[test]
    fn neighbours_and_slots_a_power_of_two_apart_are_spread() {
        assert!((0..60_000).all(|slot| count(slot..slot + 2).len() == 2));
        for stride in (0..10).map(|power| 1 << power) {
            assert_eq!(count((0..32).map(|nth| nth * stride)).len(), 32, "{stride}");
        }
    }
}
