//! The kinds of load, and the stream of requests that each makes of a disk.

use std::fmt;
use std::ops::Range;
use std::str::FromStr;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Zipf;

use crate::block::{BLOCK_SIZE, SECTOR_SIZE};
use crate::scatter::Scatter;

/// 1 MiB: the largest request, and so the smallest disk.
pub const REQUEST_BLOCKS_MAX: u64 = 256;

const USUAL_WRITE: Kind = Kind::Write { flush_at: 8 };
const FLUSHED_WRITE: Kind = Kind::Write { flush_at: 1 };
/// It prompts no flush, and is covered by those that others prompt.
const LAZY_WRITE: Kind = Kind::Write { flush_at: usize::MAX };

const WRITE_SHARE: f64 = 0.7;
const APPEND_READ_SHARE: f64 = 0.05;
const BOOT_WRITE_SHARE: f64 = 0.1;
/// Sizes in blocks, with their shares in thousandths. Three quarters are 16 KiB or less, as in
/// Alibaba's and Tencent's published traces, and the mean is 25 KiB.
const MIXED_SIZES: [(u64, u32); 8] =
    [(1, 510), (2, 120), (4, 150), (8, 80), (16, 80), (32, 35), (64, 20), (128, 5)];
/// In those traces the median disk jumps for about two requests in five.
const MIXED_JUMP_SHARE: f64 = 0.4;
const DATABASE_PAGE_BLOCKS: u64 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mix {
    Small,
    Mixed,
    MixedWrite,
    Commit,
    Boot,
    Write,
    WriteFlush,
    Read,
    SeqWrite,
    SeqRead,
    Append,
}

const NAMES: [(&str, Mix); 11] = [
    ("4k", Mix::Small),
    ("mixed", Mix::Mixed),
    ("mixed-write", Mix::MixedWrite),
    ("commit", Mix::Commit),
    ("boot", Mix::Boot),
    ("write", Mix::Write),
    ("write-flush", Mix::WriteFlush),
    ("read", Mix::Read),
    ("seq-write", Mix::SeqWrite),
    ("seq-read", Mix::SeqRead),
    ("append", Mix::Append),
];

#[derive(Debug, thiserror::Error)]
#[error("the mixes are {}", NAMES.map(|(name, _)| name).join(", "))]
pub struct UnknownMix;

impl FromStr for Mix {
    type Err = UnknownMix;

    fn from_str(text: &str) -> Result<Self, UnknownMix> {
        NAMES.iter().find(|(name, _)| *name == text).map(|(_, mix)| *mix).ok_or(UnknownMix)
    }
}

impl fmt::Display for Mix {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(NAMES.iter().find(|(_, mix)| mix == self).expect("every mix is named").0)
    }
}

impl Mix {
    pub(crate) fn reads(self) -> bool {
        !matches!(self, Self::MixedWrite | Self::Write | Self::WriteFlush | Self::SeqWrite)
    }

    pub(crate) fn has_one_size(self) -> bool {
        !matches!(self, Self::Mixed | Self::MixedWrite | Self::Commit | Self::Boot)
    }
}

/// Departures from a mix, or from the recordings.
#[derive(Clone, Copy, Debug, Default)]
pub struct Overrides {
    /// In bytes. Only for a mix whose requests have one size.
    pub request_size: Option<u64>,
    /// No flushes at all, as in most of fio's jobs.
    pub no_flushes: bool,
    /// Requests begin this many bytes past a multiple of 4 KiB. Even with 0, each sector is stamped and checked.
    pub misalignment: Option<u64>,
    /// Only so many blocks of all the disks are used, two in each 4 MiB. Requests must be of one block.
    pub scattered_blocks: Option<u64>,
    /// Recorded guests are off the 4 KiB grid, and a few now and then write this many bytes a second.
    pub storm_rate: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Read,
    /// Its answer prompts a flush if it leaves this many writes answered and not yet flushed.
    Write {
        flush_at: usize,
    },
    UnflushedWrite,
}

pub struct Request {
    pub kind: Kind,
    pub blocks: Range<u64>,
    /// Moves it towards the start of the disk, where it is cut short, so that it can't overhang the end.
    pub sectors_early: u64,
}

pub struct Requests {
    mix: Mix,
    overrides: Overrides,
    rng: SmallRng,
    disk_blocks: u64,
    ranks: Zipf<f64>,
    /// Rank r is at block (r * stride + shift) modulo the size, which scatters the hot blocks.
    stride: u64,
    shift: u64,
    /// Where the last sequential read, and the last sequential write, ended.
    read_cursor: u64,
    write_cursor: u64,
    scatter: Option<Scatter>,
}

impl Requests {
    pub fn new(mix: Mix, disk_blocks: u64, skew: f64, seed: u64) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        Self {
            mix,
            overrides: Overrides::default(),
            disk_blocks,
            ranks: Zipf::new(disk_blocks as f64, skew).expect("the size and the skew were checked"),
            stride: scattering_stride(disk_blocks),
            shift: rng.random_range(0..disk_blocks),
            read_cursor: 0,
            write_cursor: 0,
            scatter: None,
            rng,
        }
    }

    /// Draws from the scatter's blocks, as if they were the whole disk.
    pub fn scattered(mix: Mix, scatter: Scatter, skew: f64, seed: u64) -> Self {
        Self { scatter: Some(scatter), ..Self::new(mix, scatter.blocks, skew, seed) }
    }

    pub fn with(self, overrides: Overrides) -> Self {
        Self { overrides, ..self }
    }

    pub fn draw(&mut self) -> Request {
        let length = self.overrides.request_size.map(|bytes| bytes / BLOCK_SIZE as u64);
        let (small, large) = (length.unwrap_or(1), length.unwrap_or(REQUEST_BLOCKS_MAX));
        let usual = if self.rng.random_bool(WRITE_SHARE) { USUAL_WRITE } else { Kind::Read };
        let (kind, blocks) = match self.mix {
            Mix::Small => (usual, self.skewed(small)),
            Mix::Mixed => (usual, self.mixed(usual)),
            Mix::MixedWrite => {
                let length = self.mixed_length();
                let start = self.rng.random_range(0..=self.disk_blocks - length);
                (USUAL_WRITE, start..start + length)
            }
            Mix::Commit => match self.rng.random_range(0..4) {
                0 => (Kind::Read, self.database_page()),
                1 => (LAZY_WRITE, self.database_page()),
                _ => (FLUSHED_WRITE, self.log_append()),
            },
            Mix::Boot if self.rng.random_bool(BOOT_WRITE_SHARE) => (USUAL_WRITE, self.log_append()),
            Mix::Boot => (Kind::Read, self.mixed(Kind::Read)),
            Mix::Write => (USUAL_WRITE, self.uniform(small)),
            Mix::WriteFlush => (FLUSHED_WRITE, self.uniform(small)),
            Mix::Read => (Kind::Read, self.uniform(small)),
            Mix::SeqWrite => (USUAL_WRITE, self.onward(USUAL_WRITE, large, self.disk_blocks)),
            Mix::Append if self.rng.random_bool(APPEND_READ_SHARE) => (Kind::Read, self.uniform(1)),
            Mix::Append => (USUAL_WRITE, self.onward(USUAL_WRITE, small, self.disk_blocks)),
            Mix::SeqRead => (Kind::Read, self.onward(Kind::Read, large, self.disk_blocks)),
        };
        let blocks = self.scatter.map(|scatter| scatter.place(blocks.start)).map_or(blocks, |at| at..at + 1);
        let is_unflushed = self.overrides.no_flushes && kind != Kind::Read;
        let bytes_early =
            self.overrides.misalignment.map_or(0, |past| past.next_multiple_of(BLOCK_SIZE as u64) - past);
        let sectors_early = bytes_early / SECTOR_SIZE as u64;
        Request { kind: if is_unflushed { Kind::UnflushedWrite } else { kind }, blocks, sectors_early }
    }

    fn uniform(&mut self, length: u64) -> Range<u64> {
        let start = self.rng.random_range(0..self.disk_blocks / length) * length;
        start..start + length
    }

    fn skewed(&mut self, length: u64) -> Range<u64> {
        let rank = self.rng.sample(self.ranks) as u128;
        let block = (rank * u128::from(self.stride) + u128::from(self.shift)) % u128::from(self.disk_blocks);
        let start = (block as u64).min(self.disk_blocks - length);
        start..start + length
    }

    fn cursor(&mut self, kind: Kind) -> &mut u64 {
        if kind == Kind::Read { &mut self.read_cursor } else { &mut self.write_cursor }
    }

    /// Carries on from the last request of this kind, stopping short at `limit` and then starting over.
    fn onward(&mut self, kind: Kind, length: u64, limit: u64) -> Range<u64> {
        let cursor = self.cursor(kind);
        let start = *cursor % limit;
        *cursor = limit.min(start + length);
        start..*cursor
    }

    fn mixed_length(&mut self) -> u64 {
        let (draw, mut total) = (self.rng.random_range(0..1000), 0);
        let size = MIXED_SIZES.iter().find(|(_, share)| {
            total += share;
            draw < total
        });
        size.expect("the shares add up to 1000").0
    }

    fn mixed(&mut self, kind: Kind) -> Range<u64> {
        let length = self.mixed_length();
        if self.rng.random_bool(MIXED_JUMP_SHARE) {
            // A boot reads each file once, and so has no hot blocks.
            let target = if self.mix == Mix::Boot { self.uniform(length) } else { self.skewed(length) };
            *self.cursor(kind) = target.start;
        }
        self.onward(kind, length, self.disk_blocks)
    }

    fn database_page(&mut self) -> Range<u64> {
        let start = self.skewed(DATABASE_PAGE_BLOCKS).start / DATABASE_PAGE_BLOCKS * DATABASE_PAGE_BLOCKS;
        start..start + DATABASE_PAGE_BLOCKS
    }

    /// The log goes round the first sixteenth of the disk.
    fn log_append(&mut self) -> Range<u64> {
        let length = self.rng.random_range(1..=4);
        self.onward(FLUSHED_WRITE, length, self.disk_blocks / 16)
    }
}

/// How many requests of the mixed sizes move this many blocks.
pub fn mixed_requests_for(blocks: u64) -> u64 {
    1000 * blocks / MIXED_SIZES.iter().map(|&(length, share)| length * u64::from(share)).sum::<u64>()
}

/// Its multiples, modulo `count`, take every value once, and keep far from one another.
pub fn scattering_stride(count: u64) -> u64 {
    let golden_section = (count as f64 * 0.618_033_988_749_895) as u64;
    (golden_section..).find(|stride| gcd(*stride, count) == 1).expect("the count plus one is coprime to it")
}

fn gcd(a: u64, b: u64) -> u64 {
    if b == 0 { a } else { gcd(b, a % b) }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    const DRAWS: usize = 100_000;

    fn sample(mix: Mix, disk_blocks: u64) -> Vec<Request> {
        let mut requests = Requests::new(mix, disk_blocks, 1.1, 1);
        (0..DRAWS).map(|_| requests.draw()).collect()
    }

    #[test]
    fn requests_stay_on_the_disk() {
        for (name, mix) in NAMES {
            for size in [REQUEST_BLOCKS_MAX, 1001, 1 << 40] {
                let fits = |request: &Request| !request.blocks.is_empty() && request.blocks.end <= size;
                assert!(sample(mix, size).iter().all(fits), "{name} on {size}");
            }
            assert_eq!(sample(mix, 1001).iter().any(|request| request.kind == Kind::Read), mix.reads());
        }
    }

    #[test]
    fn the_mixed_load_has_its_advertised_shape() {
        let requests = sample(Mix::Mixed, 1 << 18);
        let kib: u64 = requests.iter().map(|request| 4 * (request.blocks.end - request.blocks.start)).sum();
        assert!((24.0..26.5).contains(&(kib as f64 / DRAWS as f64)));
        let reads = requests.iter().filter(|request| request.kind == Kind::Read).count();
        assert!((29_000..31_000).contains(&reads));
    }

    #[test]
    fn hot_blocks_are_hot_and_far_apart() {
        let mut counts = BTreeMap::<u64, usize>::new();
        for request in sample(Mix::Small, 1 << 18) {
            *counts.entry(request.blocks.start).or_default() += 1;
        }
        // Zipf 1.1 over 2^18 gives the first rank 13%, and each of the first ten over 1%.
        assert!((12_000..14_000).contains(counts.values().max().unwrap()));
        let hot: Vec<u64> = counts.into_iter().filter(|(_, n)| *n > 900).map(|(block, _)| block).collect();
        assert!(hot.len() >= 10 && hot.windows(2).all(|pair| pair[1] - pair[0] > 1024), "{hot:?}");
    }
}
