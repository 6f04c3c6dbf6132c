//! A set of pages that can name its longest run.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use crate::pages::Run;

/// Pages to a bitmap. A longer run counts as several, which come out in order.
const REGION: u64 = u128::BITS as u64;
/// A write of this many pages spreads the cost of an operation thinly enough.
const LONG: u64 = 32;

#[derive(Default)]
pub struct Spare {
    /// Each region's bitmap, and the length of its longest run.
    regions: BTreeMap<u64, (u128, u8)>,
    by_longest: BTreeSet<(u8, Reverse<u64>)>,
    pages: u64,
    long_pages: u64,
}

impl Spare {
    pub fn pages(&self) -> u64 {
        self.pages
    }

    /// At least this many pages lie in long runs.
    pub fn long_pages(&self) -> u64 {
        self.long_pages
    }

    /// Memory is proportional to this.
    pub fn regions(&self) -> usize {
        self.regions.len()
    }

    pub fn insert(&mut self, run: Run) {
        run.split(REGION).for_each(|piece| self.change(piece, |bits, mask| bits | mask));
    }

    pub fn remove(&mut self, run: Run) {
        run.split(REGION).for_each(|piece| self.change(piece, |bits, mask| bits & !mask));
    }

    pub fn pop_longest(&mut self) -> Option<Run> {
        let &(longest, Reverse(region)) = self.by_longest.last()?;
        let run = runs_of(region, self.regions[&region].0).find(|run| run.length == u64::from(longest))?;
        self.remove(run);
        Some(run)
    }

    /// Takes all of the region that is of least use for writing.
    pub fn pop_worst_region(&mut self) -> Vec<Run> {
        let Some(&(_, Reverse(region))) = self.by_longest.first() else { return Vec::new() };
        let runs = runs_of(region, self.regions[&region].0).collect();
        self.remove(Run { start: region * REGION, length: REGION });
        runs
    }

    pub fn runs(&self) -> impl Iterator<Item = Run> {
        self.regions.iter().flat_map(|(&region, &(bits, _))| runs_of(region, bits))
    }

    fn change(&mut self, piece: Run, operation: impl Fn(u128, u128) -> u128) {
        let region = piece.start / REGION;
        let slot = self.regions.entry(region).or_default();
        let (old, old_longest) = *slot;
        let new = operation(old, u128::MAX >> (REGION - piece.length) << (piece.start % REGION));
        let longest = longest_run(new);
        *slot = (new, longest);
        if new == 0 {
            self.regions.remove(&region);
        }
        self.pages = self.pages + u64::from(new.count_ones()) - u64::from(old.count_ones());
        if longest != old_longest {
            let long = |length: u8| Some(u64::from(length)).filter(|&length| length >= LONG).unwrap_or(0);
            self.long_pages = self.long_pages + long(longest) - long(old_longest);
            self.by_longest.remove(&(old_longest, Reverse(region)));
            if longest > 0 {
                self.by_longest.insert((longest, Reverse(region)));
            }
        }
    }
}

fn longest_run(mut bits: u128) -> u8 {
    let mut length = 0;
    while bits != 0 {
        bits &= bits >> 1;
        length += 1;
    }
    length
}

fn runs_of(region: u64, mut bits: u128) -> impl Iterator<Item = Run> {
    std::iter::from_fn(move || {
        let start = bits.trailing_zeros();
        let length = bits.checked_shr(start)?.trailing_ones();
        bits &= u128::MAX.checked_shl(start + length).unwrap_or(0);
        Some(Run { start: region * REGION + u64::from(start), length: length.into() })
    })
}
