//! What the load is like, worked out from its schedule alone.

use std::fmt::{self, Display, Formatter};

use serde::Serialize;

use super::{Operation, PERIOD_US, Recorded, Replay, disks};
use crate::block::{BLOCK_SIZE, SECTOR_SIZE};

const SECONDS: f64 = PERIOD_US as f64 / 1e6;
const SIZES_KIB: [u64; 6] = [4, 8, 16, 64, 256, 4096];
const WINDOWS_MS: [u64; 3] = [10, 100, 1000];
const BUSIEST: [usize; 5] = [1, 2, 3, 7, 33];

/// An I/O is a read or a write. Shares are by count, unless they say otherwise.
#[derive(Debug, Serialize)]
pub struct Statistics {
    pub ios_per_second: f64,
    pub mb_per_second: f64,
    pub flushes_per_second: f64,
    pub fua_writes_per_second: f64,
    pub trims_per_second: f64,
    pub write_share: f64,
    pub write_share_of_bytes: f64,
    /// Of writes that don't begin and end on a multiple of 4 KiB.
    pub unaligned_write_share: f64,
    /// Of the bytes read in the first two minutes, those that a trim may have emptied. The rest hold data.
    pub trimmed_share_of_reading: f64,
    pub reads: Spread,
    pub writes: Spread,
    /// The busiest window over the mean: its length in ms, and the ratios for I/Os and for bytes.
    pub peak_to_mean: Vec<(u64, f64, f64)>,
}

#[derive(Debug, Serialize)]
pub struct Spread {
    /// Sizes in KiB, each with the share that is no larger.
    pub sizes: Vec<(u64, f64)>,
    /// Numbers of disks, each with the share that so many of the busiest make.
    pub busiest: Vec<(usize, f64)>,
}

type Requests<'a> = Vec<&'a (usize, Recorded)>;

fn bytes(request: &Recorded) -> u64 {
    (request.sectors.end - request.sectors.start) * SECTOR_SIZE as u64
}

fn share(requests: &Requests, counts: impl Fn(&Recorded) -> bool) -> f64 {
    requests.iter().filter(|(_, request)| counts(request)).count() as f64 / requests.len() as f64
}

impl Statistics {
    pub fn of(seed: u64) -> Self {
        use Operation::*;
        let period = |index: usize| {
            Replay::new(index, disks()[index].bytes, seed).laps(1).map(move |one| (index, one))
        };
        let all: Vec<_> = (0..disks().len()).flat_map(period).collect();
        let only = |operations: &[Operation]| -> Requests {
            all.iter().filter(|(_, request)| operations.contains(&request.operation)).collect()
        };
        let (ios, writes) = (only(&[Read, Write, FuaWrite]), only(&[Write, FuaWrite]));
        let total_bytes =
            |requests: &Requests| requests.iter().map(|(_, one)| bytes(one)).sum::<u64>() as f64;
        let per_second = |operation| only(&[operation]).len() as f64 / SECONDS;
        let is_aligned = |sector: u64| (sector * SECTOR_SIZE as u64).is_multiple_of(BLOCK_SIZE as u64);
        Self {
            ios_per_second: ios.len() as f64 / SECONDS,
            mb_per_second: total_bytes(&ios) / 1e6 / SECONDS,
            flushes_per_second: per_second(Flush),
            fua_writes_per_second: per_second(FuaWrite),
            trims_per_second: per_second(Trim),
            write_share: writes.len() as f64 / ios.len() as f64,
            write_share_of_bytes: total_bytes(&writes) / total_bytes(&ios),
            unaligned_write_share: share(&writes, |one| {
                !is_aligned(one.sectors.start) || !is_aligned(one.sectors.end)
            }),
            trimmed_share_of_reading: trimmed_share_of_reading(seed),
            reads: Spread::of(&only(&[Read])),
            writes: Spread::of(&writes),
            peak_to_mean: WINDOWS_MS
                .map(|ms| (ms, peak_to_mean(&ios, ms, |_| 1), peak_to_mean(&ios, ms, bytes)))
                .into(),
        }
    }
}

fn peak_to_mean(requests: &Requests, window_ms: u64, weight: fn(&Recorded) -> u64) -> f64 {
    let mut windows = vec![0; (PERIOD_US / 1000 / window_ms) as usize];
    for (_, request) in requests {
        windows[(request.at_us / 1000 / window_ms) as usize] += weight(request);
    }
    let peak = windows.iter().max().expect("a period has windows");
    (peak * windows.len() as u64) as f64 / windows.iter().sum::<u64>() as f64
}

fn trimmed_share_of_reading(seed: u64) -> f64 {
    let (mut read, mut empty) = (0, 0);
    for (index, disk) in disks().iter().enumerate() {
        let mut is_trimmed = vec![false; disk.bytes as usize / SECTOR_SIZE];
        for request in Replay::new(index, disk.bytes, seed).laps(4) {
            let sectors = &mut is_trimmed[request.sectors.start as usize..request.sectors.end as usize];
            if request.operation == Operation::Read {
                read += sectors.len();
                empty += sectors.iter().filter(|is_trimmed| **is_trimmed).count();
            } else {
                sectors.fill(request.operation == Operation::Trim);
            }
        }
    }
    empty as f64 / read as f64
}

impl Spread {
    fn of(requests: &Requests) -> Self {
        let mut counts = vec![0_usize; disks().len()];
        requests.iter().for_each(|(index, _)| counts[*index] += 1);
        counts.sort_by(|a, b| b.cmp(a));
        let made_by = |disks: usize| counts[..disks].iter().sum::<usize>() as f64 / requests.len() as f64;
        Self {
            sizes: SIZES_KIB.map(|kib| (kib, share(requests, |request| bytes(request) <= kib << 10))).into(),
            busiest: BUSIEST.map(|disks| (disks, made_by(disks))).into(),
        }
    }
}

impl Display for Statistics {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let percent = |share: f64| format!("{:.1}%", 100.0 * share);
        writeln!(
            f,
            "{} disks: {:.0} I/Os a second, {:.1} MB/s",
            disks().len(),
            self.ios_per_second,
            self.mb_per_second
        )?;
        writeln!(
            f,
            "Writes: {} of I/Os, {} of bytes",
            percent(self.write_share),
            percent(self.write_share_of_bytes)
        )?;
        writeln!(f, "Writes not aligned to 4 KiB: {}", percent(self.unaligned_write_share))?;
        let Self { flushes_per_second: flushes, fua_writes_per_second: fua, trims_per_second: trims, .. } =
            self;
        writeln!(f, "Each second: {flushes:.0} flushes, {fua:.0} writes with FUA, {trims:.1} trims")?;
        write!(f, "Bytes read from trimmed space: {}", percent(self.trimmed_share_of_reading))?;
        for (name, spread) in [("Reads", &self.reads), ("Writes", &self.writes)] {
            let sizes: Vec<_> =
                spread.sizes.iter().map(|(kib, share)| format!("{kib} KiB {}", percent(*share))).collect();
            write!(f, "\n{name} of up to: {}", sizes.join(", "))?;
            let busiest: Vec<_> =
                spread.busiest.iter().map(|(n, share)| format!("{n} make {}", percent(*share))).collect();
            write!(f, "\n{name} by the busiest disks: {}", busiest.join(", "))?;
        }
        self.peak_to_mean.iter().try_for_each(|(ms, ios, bytes)| {
            write!(f, "\nPeak over mean in {ms} ms: {ios:.1} for I/Os, {bytes:.1} for bytes")
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_load_is_one_hosts_peak_with_the_published_skew() {
        let load = Statistics::of(1);
        let is_near = |value: f64, aim: f64, tolerance: f64| (value / aim - 1.0).abs() < tolerance;
        assert_eq!((disks().len(), disks().iter().filter(|disk| disk.image.is_some()).count()), (67, 33));
        assert!(
            is_near(load.ios_per_second, 3300.0, 0.02) && is_near(load.mb_per_second, 83.0, 0.02),
            "{load}"
        );
        assert!(is_near(load.write_share, 0.7, 0.02), "{load}");
        assert!(
            is_near(load.writes.busiest[0].1, 0.49, 0.1) && is_near(load.reads.busiest[0].1, 0.8, 0.1),
            "{load}"
        );
        assert!(load.fua_writes_per_second > 1.0 && load.trims_per_second > 1.0, "{load}");
        assert!(load.unaligned_write_share > 0.02 && load.trimmed_share_of_reading < 0.1, "{load}");
    }
}
