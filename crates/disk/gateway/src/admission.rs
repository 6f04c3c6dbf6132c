//! Which missed blocks a full cache takes in: those that were missed a short while before too.
//!
//! Keeping a block costs a copy and an eviction, and most that a guest reads once it never reads again.

use std::cell::Cell;
use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;
use xxhash_rust::xxh3::xxh3_64;

use crate::cache::BlockKey;

/// Fingerprints of recent misses. Each overwrites whichever had its place, which is how they age.
pub(crate) struct Admission(Box<[Cell<u16>]>);

impl Admission {
    /// It remembers about `count` misses.
    pub fn new(count: usize) -> Self {
        Self(vec![Cell::new(0); count.max(1)].into())
    }

    /// Also notes this miss. It errs once in 65,536 times, which costs one needless copy.
    pub fn was_missed_lately(&self, key: &BlockKey) -> bool {
        // Fx alone is linear, so the regular keys of a scan would crowd into a few places.
        let hash = xxh3_64(&FxBuildHasher.hash_one(key).to_le_bytes());
        let fingerprint = (hash >> 48) as u16;
        self.0[hash as u32 as usize % self.0.len()].replace(fingerprint) == fingerprint
    }
}

#[cfg(test)]
mod tests {
    use kelpie_types::{ObjectId, Slot};

    use super::*;
    use crate::cache::Vintage;

    #[test]
    fn a_scan_is_kept_out_and_blocks_that_come_again_are_let_in() {
        let admission = Admission::new(4096);
        let admitted = |slots: std::ops::Range<u32>| {
            let object = |slot| ObjectId { slot: Slot(slot), ..ObjectId::default() };
            let keys =
                slots.flat_map(|slot| (0..100).map(move |index| (object(slot), Vintage::Live(1), index)));
            keys.filter(|key| admission.was_missed_lately(key)).count()
        };
        assert!(admitted(0..500) < 10);
        assert!(admitted(496..500) > 320);
        assert!(admitted(0..4) < 10);
    }
}
