//! A load that has little data, but in as many places as a large disk's.
//!
//! What a large disk costs depends on how many of its objects are in use, far more than on how full each is.

use crate::arrivals::disk_rates;
use crate::block::{BLOCK_SIZE, GOLDEN, scramble};
use crate::mix::{REQUEST_BLOCKS_MAX, scattering_stride};
use crate::{Pace, Plan};

/// The blocks of one object, in Kelpie and in Ceph.
const SLOT_BLOCKS: u64 = (4 << 20) / BLOCK_SIZE as u64;
const USED_IN_SLOT: u64 = 2;

/// Where the blocks that a load uses are on one disk. It depends on no seed, so that runs can follow one another.
#[derive(Clone, Copy)]
pub struct Scatter {
    /// How many it uses.
    pub blocks: u64,
    slots: u64,
    slot_blocks: u64,
    stride: u64,
    salt: u64,
}

impl Scatter {
    /// The disks share the plan's blocks as they share its rate, within what each has room for.
    pub fn planned(plan: &Plan, index: usize, disk_blocks: u64) -> Option<Self> {
        let skew = if let Pace::Open { disk_skew, .. } = plan.pace { disk_skew } else { 0.0 };
        let share = disk_rates(plan.overrides.scattered_blocks? as f64, plan.uris.len(), skew)[index];
        Some(Self::new(index, disk_blocks, (share as u64).max(REQUEST_BLOCKS_MAX)))
    }

    fn new(index: usize, disk_blocks: u64, wanted: u64) -> Self {
        let slot_blocks = SLOT_BLOCKS.min(disk_blocks);
        let slots = disk_blocks / slot_blocks;
        let (stride, salt) = (scattering_stride(slots), scramble(GOLDEN.wrapping_mul(index as u64 + 1)));
        Self { blocks: wanted.min(USED_IN_SLOT * slots), slots, slot_blocks, stride, salt }
    }

    pub fn place(&self, block: u64) -> u64 {
        let slot =
            (u128::from(block / USED_IN_SLOT) * u128::from(self.stride) % u128::from(self.slots)) as u64;
        let part = self.slot_blocks / USED_IN_SLOT;
        slot * self.slot_blocks + block % USED_IN_SLOT * part + scramble(self.salt ^ block) % part
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn blocks_have_places_of_their_own_two_to_a_slot_all_over_the_disk() {
        for (slots, wanted, used) in [(25_600, 1000, 1000), (25_600, 1 << 20, 51_200), (3, 256, 6)] {
            let scatter = Scatter::new(5, slots * SLOT_BLOCKS + 7, wanted);
            let places: BTreeSet<_> = (0..scatter.blocks).map(|block| scatter.place(block)).collect();
            let touched: BTreeSet<_> = places.iter().map(|place| place / SLOT_BLOCKS).collect();
            assert_eq!((places.len(), touched.len()), (used, used / 2));
            assert!((slots * 9 / 10..slots).contains(touched.last().unwrap()));
        }
    }
}
