//! A set of pages that can find a run of a given length.

use std::collections::{BTreeMap, BTreeSet};

use crate::pages::{MIB, Run};
use crate::record::Record;

/// Pages to a bitmap. No run reaches from one region into the next.
pub const REGION: u64 = 1024;
pub const REGION_BYTES: usize = REGION as usize / 8;
const WORDS: usize = REGION as usize / 64;
/// The memory that a region takes, with its places in both trees.
const REGION_MEMORY: u64 = 200;
/// A run of this many pages takes any one write whole.
const LONG: u64 = MIB;
/// A region with more runs than this is shorter as a bitmap.
const LOGGED_RUNS_MAX: usize = 16;

#[derive(Default)]
pub struct Spare {
    /// Only those that have a spare page.
    regions: BTreeMap<u64, Box<Region>>,
    /// The length of each region's longest run, and its number.
    by_longest: BTreeSet<(u64, u64)>,
    pages: u64,
    long_pages: u64,
}

#[derive(Default)]
struct Region {
    bits: [u64; WORDS],
    longest: u64,
}

impl Spare {
    pub fn pages(&self) -> u64 {
        self.pages
    }

    /// At least this many pages lie in long runs.
    pub fn long_pages(&self) -> u64 {
        self.long_pages
    }

    pub fn memory(&self) -> u64 {
        self.regions.len() as u64 * REGION_MEMORY
    }

    pub fn insert(&mut self, run: Run) {
        for piece in run.split(REGION) {
            self.change(piece.start / REGION, |region| {
                let (start, end) = (piece.start % REGION, piece.start % REGION + piece.length);
                let added = region.set(start, end, true);
                region.longest = region.longest.max(region.next(end, false) - region.start_of_run(start));
                added
            });
        }
    }

    pub fn remove(&mut self, run: Run) {
        for piece in run.split(REGION) {
            self.change(piece.start / REGION, |region| {
                let (start, end) = (piece.start % REGION, piece.start % REGION + piece.length);
                let may_cut_longest = region.next(end, false) - region.start_of_run(start) >= region.longest;
                let removed = region.set(start, end, false);
                if may_cut_longest {
                    region.measure();
                }
                removed
            });
        }
    }

    /// Takes in a [`Record::SpareBits`].
    pub fn insert_bits(&mut self, number: u64, bits: &[u8]) {
        self.change(number, |region| {
            let mut added = 0;
            for (word, bytes) in region.bits.iter_mut().zip(bits.as_chunks().0) {
                added += i64::from((u64::from_le_bytes(*bytes) & !*word).count_ones());
                *word |= u64::from_le_bytes(*bytes);
            }
            region.measure();
            added
        });
    }

    /// Takes `length` pages from about the shortest run that has them, or else all of the longest.
    pub fn pop_best_fit(&mut self, length: u64) -> Option<Run> {
        let &(longest, number) = self.by_longest.range((length, 0)..).next().or(self.by_longest.last())?;
        let length = length.min(longest);
        let fits = self.regions[&number].runs(number).filter(|run| run.length >= length);
        let run = Run { length, ..fits.min_by_key(|run| run.length).expect("the longest is one") };
        self.remove(run);
        Some(run)
    }

    /// Takes at most `length` pages of the longest run in the region that is of least use for writing.
    pub fn pop_scrap(&mut self, length: u64) -> Option<Run> {
        self.pop_best_fit(length.min(self.by_longest.first()?.0))
    }

    /// Takes at most `length` pages of the longest run.
    pub fn pop_longest(&mut self, length: u64) -> Option<Run> {
        let &(longest, number) = self.by_longest.last()?;
        let run = self.regions[&number].runs(number).find(|run| run.length == longest)?;
        let run = Run { length: length.min(longest), ..run };
        self.remove(run);
        Some(run)
    }

    /// Takes all of the region that is of least use for writing.
    pub fn pop_worst_region(&mut self) -> Vec<Run> {
        let Some(&(_, number)) = self.by_longest.first() else { return Vec::new() };
        let runs = self.regions[&number].runs(number).collect();
        self.remove(Run { start: number * REGION, length: REGION });
        runs
    }

    /// Logs up to `count` regions from the one numbered `from` on, and gives the number of the next.
    pub fn restate(&self, from: u64, count: usize, commit: &mut Vec<u8>) -> Option<u64> {
        let (mut regions, mut runs) = (self.regions.range(from..), Vec::new());
        for (&number, region) in regions.by_ref().take(count) {
            if region.runs(number).nth(LOGGED_RUNS_MAX).is_some() {
                let bits = region.bits.map(u64::to_le_bytes);
                Record::SpareBits { region: number, bits: bits.as_flattened() }.append_to(commit);
            } else {
                runs.extend(region.runs(number));
            }
        }
        Record::Spare(runs).append_to(commit);
        regions.next().map(|(&number, _)| number)
    }

    /// `change` returns by how many its pages have grown.
    fn change(&mut self, number: u64, change: impl FnOnce(&mut Region) -> i64) {
        let region = self.regions.entry(number).or_default();
        let old_longest = region.longest;
        self.pages = self.pages.strict_add_signed(change(region));
        let longest = region.longest;
        if longest == 0 {
            self.regions.remove(&number);
        }
        if longest != old_longest {
            let long = |length: u64| if length >= LONG { length } else { 0 };
            self.long_pages = self.long_pages + long(longest) - long(old_longest);
            self.by_longest.remove(&(old_longest, number));
            if longest > 0 {
                self.by_longest.insert((longest, number));
            }
        }
    }
}

impl Region {
    /// Returns by how many its pages have grown.
    fn set(&mut self, start: u64, end: u64, is_spare: bool) -> i64 {
        let mut growth = 0;
        for piece in Run::between(start, end).split(64) {
            let word = &mut self.bits[piece.start as usize / 64];
            let (old, mask) = (*word, u64::MAX >> (64 - piece.length) << (piece.start % 64));
            *word = if is_spare { old | mask } else { old & !mask };
            growth += i64::from(word.count_ones()) - i64::from(old.count_ones());
        }
        growth
    }

    /// The first page from `from` on that is spare, or that isn't. Without one, the region's end.
    fn next(&self, mut from: u64, is_spare: bool) -> u64 {
        while let Some(&word) = self.bits.get(from as usize / 64) {
            let matches = if is_spare { word } else { !word } >> (from % 64);
            if matches != 0 {
                return from + u64::from(matches.trailing_zeros());
            }
            from = (from + 1).next_multiple_of(64);
        }
        REGION
    }

    /// The first of the spare pages that lie just before `page`, or else `page`.
    fn start_of_run(&self, mut page: u64) -> u64 {
        while let Some(last) = page.checked_sub(1) {
            let spare = u64::from((self.bits[last as usize / 64] << (63 - last % 64)).leading_ones());
            page -= spare;
            if spare <= last % 64 {
                break;
            }
        }
        page
    }

    fn runs(&self, number: u64) -> impl Iterator<Item = Run> {
        let mut end = 0;
        std::iter::from_fn(move || {
            let start = Some(self.next(end, true)).filter(|&start| start < REGION)?;
            end = self.next(start, false);
            Some(Run { start: number * REGION + start, length: end - start })
        })
    }

    fn measure(&mut self) {
        self.longest = self.runs(0).map(|run| run.length).max().unwrap_or(0);
    }
}

#[cfg(test)]
mod tests {
    use kelpie_sim_env::Random;

    use super::*;

    #[test]
    fn it_behaves_like_a_set_of_pages() {
        let (random, mut spare, mut pages) = (Random::new(1), Spare::default(), BTreeSet::new());
        for _ in 0..3000 {
            let length = 1 + random.below(*random.pick(&[3, 70, 1500]));
            let run = Run { start: random.below(4 * REGION), length };
            let follows = |a: &u64, b: &u64| a + 1 == *b && !b.is_multiple_of(REGION);
            let longest = Vec::from_iter(pages.iter().copied()).chunk_by(follows).map(<[u64]>::len).max();
            match random.below(3) {
                0 => {
                    spare.insert(run);
                    pages.extend(run.pages());
                }
                1 => {
                    spare.remove(run);
                    run.pages().for_each(|page| _ = pages.remove(&page));
                }
                _ => {
                    let found = spare.pop_best_fit(length);
                    assert_eq!(
                        found.map(|run| run.length),
                        longest.map(|longest| length.min(longest as u64))
                    );
                    found.into_iter().flat_map(Run::pages).for_each(|page| assert!(pages.remove(&page)));
                }
            }
            assert_eq!(spare.pages(), pages.len() as u64);
        }
    }
}
