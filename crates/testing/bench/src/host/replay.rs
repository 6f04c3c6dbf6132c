//! Turns each disk's part of a recording into an endless schedule of requests that fit the disk.

use std::ops::Range;
use std::time::{Duration, Instant};

use super::{PERIOD_US, Recorded, disks, draw, storms, trace};
use crate::Plan;
use crate::block::{BLOCK_SIZE, SECTOR_SIZE};

const BLOCK_SECTORS: u64 = (BLOCK_SIZE / SECTOR_SIZE) as u64;

/// One disk's requests, timed from the start of the load.
pub struct Replay {
    /// One period's, in order.
    requests: Vec<Recorded>,
    sectors: u64,
    played: u64,
}

impl Replay {
    /// The seed decides how far through its period the guest is when the load starts.
    pub fn new(index: usize, bytes: u64, seed: u64) -> Self {
        let disk = &disks()[index];
        let from_us = disk.from_second * 1_000_000;
        let phase_us = draw(seed, index) % PERIOD_US;
        let mut requests: Vec<_> = trace::requests(disk.recording)
            .filter(|request| (from_us..from_us + PERIOD_US).contains(&request.at_us))
            .map(|request| Recorded { at_us: (request.at_us - from_us + phase_us) % PERIOD_US, ..request })
            .collect();
        requests.sort_by_key(|request| request.at_us);
        assert!(!requests.is_empty(), "every disk of the host does something");
        Self { requests, sectors: bytes / SECTOR_SIZE as u64, played: 0 }
    }

    /// With the plan's seed, and its storms if it has any.
    pub fn planned(plan: &Plan, index: usize, bytes: u64) -> Self {
        let replay = Self::new(index, bytes, plan.seed);
        match plan.overrides.storm_rate {
            Some(rate) => replay.with_storms(index, plan.seed, rate),
            None => replay,
        }
    }

    fn with_storms(mut self, index: usize, seed: u64, bytes_per_second: u64) -> Self {
        if !disks()[index].recording.ends_with("sector-63") {
            for Recorded { sectors, .. } in &mut self.requests {
                *sectors = sectors.start + storms::FIRST_SECTOR..sectors.end + storms::FIRST_SECTOR;
            }
        }
        self.requests.extend(storms::requests(index, seed, bytes_per_second));
        self.requests.sort_by_key(|request| request.at_us);
        self
    }

    fn place(&self) -> (u64, &Recorded) {
        let count = self.requests.len() as u64;
        (self.played / count, &self.requests[(self.played % count) as usize])
    }

    fn next_at_us(&self) -> u64 {
        let (lap, request) = self.place();
        lap * PERIOD_US + request.at_us
    }

    fn take(&mut self) -> Recorded {
        let (lap, request) = self.place();
        let request =
            Recorded { at_us: self.next_at_us(), sectors: self.fit(&request.sectors, lap), ..*request };
        self.played += 1;
        request
    }

    /// Wraps addresses round the disk, and moves them on in each lap, so that a cache gains nothing from the
    /// repetition. Every move is by whole 4 KiB blocks, so a request stays as aligned, or not, as it was.
    fn fit(&self, sectors: &Range<u64>, lap: u64) -> Range<u64> {
        if sectors.is_empty() {
            return 0..0;
        }
        // The golden section, whose multiples keep furthest from one another.
        let stride = self.sectors / BLOCK_SECTORS * 618 / 1000 * BLOCK_SECTORS;
        let start = (sectors.start + lap * stride) % self.sectors;
        let length = (sectors.end - sectors.start).min(self.sectors - BLOCK_SECTORS);
        let overhang = (start + length).saturating_sub(self.sectors);
        let start = start - overhang.next_multiple_of(BLOCK_SECTORS);
        start..start + length
    }

    /// The requests of the first so many periods.
    pub(super) fn laps(mut self, laps: u64) -> impl Iterator<Item = Recorded> {
        std::iter::from_fn(move || (self.place().0 < laps).then(|| self.take()))
    }
}

/// The disks of one thread, against the clock.
pub struct Replays {
    disks: Vec<Replay>,
    speed: f64,
    during: Range<Instant>,
}

impl Replays {
    pub fn new(disks: Vec<Replay>, speed: f64, during: Range<Instant>) -> Self {
        Self { disks, speed, during }
    }

    pub fn next_due(&self) -> Option<Instant> {
        self.first().map(|(due, _)| due)
    }

    /// The next request, if it is due, with its time and its disk's place.
    pub fn take_due(&mut self, now: Instant) -> Option<(Instant, usize, Recorded)> {
        let (due, place) = self.first().filter(|(due, _)| *due <= now)?;
        Some((due, place, self.disks[place].take()))
    }

    fn first(&self) -> Option<(Instant, usize)> {
        let (at_us, place) = self.disks.iter().map(Replay::next_at_us).zip(0..).min()?;
        let due = self.during.start + Duration::from_micros(at_us).div_f64(self.speed);
        (due < self.during.end).then_some((due, place))
    }
}

#[cfg(test)]
mod tests {
    use super::super::Operation;
    use super::super::setup::snapshot_order;
    use super::*;

    /// Results can be compared only while the load stays the same. If this fails, undo the change.
    #[test]
    fn the_load_has_not_changed() {
        let mut digest = xxhash_rust::xxh3::Xxh3::new();
        let mut add =
            |numbers: &[u64]| numbers.iter().for_each(|number| digest.update(&number.to_le_bytes()));
        for (index, disk) in disks().iter().enumerate() {
            add(&[disk.bytes, disk.image.map_or(u64::MAX, |image| image as u64)]);
            for Recorded { at_us, operation, sectors } in Replay::new(index, disk.bytes, 1).laps(3) {
                add(&[at_us, operation as u64, sectors.start, sectors.end]);
            }
        }
        snapshot_order(1).into_iter().for_each(|index| add(&[index as u64]));
        assert_eq!(format!("{:016x}", digest.digest()), "5435717380584e53");
    }

    #[test]
    fn with_storms_nearly_every_write_is_off_the_grid_and_all_fit() {
        let replay = |index| Replay::new(index, 1 << 20, 2).with_storms(index, 2, 10_000_000).laps(2);
        let all = (0..disks().len()).flat_map(replay);
        let writes: Vec<_> = all.filter(|request| request.operation == Operation::Write).collect();
        assert!(writes.iter().all(|write| write.sectors.end <= 2048));
        let on_grid = writes.iter().filter(|write| write.sectors.start % 8 == 0).count();
        assert!(on_grid < writes.len() / 50, "{on_grid} of {}", writes.len());
    }

    #[test]
    fn requests_fit_even_the_smallest_disk_and_keep_their_alignment() {
        for index in 0..disks().len() {
            let replay = Replay::new(index, 1 << 20, 2);
            let recorded = replay.requests.clone();
            for (played, recorded) in replay.laps(2).zip(recorded.iter().cycle()) {
                assert!(played.sectors.end <= 2048, "{played:?}");
                assert_eq!(played.sectors.start % 8, recorded.sectors.start % 8);
            }
        }
    }

    #[test]
    fn half_the_speed_takes_twice_as_long_over_the_same_requests() {
        let start = Instant::now();
        let play = |speed, seconds| {
            let end = start + Duration::from_secs(seconds);
            let mut replays =
                Replays::new([3, 4].map(|index| Replay::new(index, 1 << 26, 1)).into(), speed, start..end);
            std::iter::from_fn(|| replays.take_due(end)).collect::<Vec<_>>()
        };
        let (full, half) = (play(1.0, 40), play(0.5, 80));
        assert!(full.is_sorted_by_key(|(due, ..)| *due) && full.len() > 1000);
        let slowed = full.into_iter().map(|(due, place, request)| (due + (due - start), place, request));
        assert!(slowed.eq(half));
    }
}
