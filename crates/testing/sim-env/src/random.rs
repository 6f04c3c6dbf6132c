//! The source of every choice.

use std::cell::Cell;
use std::ops::RangeInclusive;
use std::time::Duration;

/// SplitMix64. It is written out here so that no library upgrade can change what a seed means.
pub struct Random(Cell<u64>);

pub(crate) fn mix(mut value: u64) -> u64 {
    value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

impl Random {
    pub fn new(seed: u64) -> Self {
        Self(Cell::new(mix(seed)))
    }

    pub fn u64(&self) -> u64 {
        self.0.set(self.0.get().wrapping_add(0x9e37_79b9_7f4a_7c15));
        mix(self.0.get())
    }

    /// From `0..bound`.
    pub fn below(&self, bound: u64) -> u64 {
        ((u128::from(self.u64()) * u128::from(bound)) >> 64) as u64
    }

    pub fn chance(&self, probability: f64) -> bool {
        probability > 0.0 && (self.u64() as f64) <= probability * u64::MAX as f64
    }

    pub fn pick<'a, T>(&self, items: &'a [T]) -> &'a T {
        &items[self.below(items.len() as u64) as usize]
    }

    pub fn duration(&self, range: &RangeInclusive<Duration>) -> Duration {
        let spread = (*range.end() - *range.start()).as_nanos() as u64;
        *range.start() + Duration::from_nanos(self.below(spread + 1))
    }

    pub fn bytes(&self, length: usize) -> Vec<u8> {
        let mut bytes = vec![0; length.next_multiple_of(8)];
        for word in bytes.chunks_exact_mut(8) {
            word.copy_from_slice(&self.u64().to_le_bytes());
        }
        bytes.truncate(length);
        bytes
    }
}
