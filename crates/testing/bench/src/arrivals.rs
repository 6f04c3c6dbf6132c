//! When, and on which disk, an open loop's requests fall due: a Poisson process with bursts.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Exp1;
use rand_distr::weighted::WeightedIndex;

/// With bursts of up to 32, this puts a quarter of all requests in one.
const BURST_CHANCE: f64 = 0.02;

pub struct Arrival {
    pub due: Instant,
    pub disk: usize,
    pub requests: u32,
}

pub struct Arrivals {
    rng: SmallRng,
    disks: WeightedIndex<f64>,
    burst_max: u32,
    gap_mean_seconds: f64,
    /// Of the rates that it was made with.
    multiple: f64,
    /// The multiples that are yet to come, each with its time.
    changes: VecDeque<(Instant, f64)>,
    next: Instant,
    end: Instant,
}

/// Shares `rate` out among `disks` by Zipf's law.
pub fn disk_rates(rate: f64, disks: usize, skew: f64) -> Vec<f64> {
    let weight = |rank: usize| (rank as f64).powf(-skew);
    let total: f64 = (1..=disks).map(weight).sum();
    (1..=disks).map(|rank| rate * weight(rank) / total).collect()
}

impl Arrivals {
    /// From the time of each of `changes`, the rates are that multiple of `rates`.
    pub fn new(
        rates: &[f64],
        changes: VecDeque<(Instant, f64)>,
        burst_max: u32,
        during: std::ops::Range<Instant>,
        seed: u64,
    ) -> Self {
        let requests_mean = 1.0 + BURST_CHANCE * f64::from(burst_max - 1) / 2.0;
        let mut arrivals = Self {
            rng: SmallRng::seed_from_u64(seed),
            disks: WeightedIndex::new(rates).expect("every thread has a disk, and every disk a rate"),
            burst_max,
            gap_mean_seconds: requests_mean / rates.iter().sum::<f64>(),
            multiple: 1.0,
            changes,
            next: during.start,
            end: during.end,
        };
        arrivals.advance();
        arrivals
    }

    pub fn next_due(&self) -> Option<Instant> {
        (self.next < self.end).then_some(self.next)
    }

    pub fn take_due(&mut self, now: Instant) -> Option<Arrival> {
        let due = self.next_due().filter(|due| *due <= now)?;
        let burst = self.rng.random_bool(BURST_CHANCE);
        let requests = if burst { self.rng.random_range(1..=self.burst_max) } else { 1 };
        self.advance();
        Some(Arrival { due, disk: self.rng.sample(&self.disks), requests })
    }

    fn advance(&mut self) {
        loop {
            let gap = self.gap_mean_seconds / self.multiple * self.rng.sample::<f64, _>(Exp1);
            let left = self.end - self.next;
            let due = self.next + Duration::try_from_secs_f64(gap).map_or(left, |gap| gap.min(left));
            // The process has no memory, so a gap that reaches past a change can be drawn afresh from there.
            let Some((at, multiple)) = self.changes.pop_front_if(|(at, _)| *at <= due) else {
                self.next = due;
                return;
            };
            (self.next, self.multiple) = (self.next.max(at), multiple);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_rate_changes_on_time_even_from_a_crawl() {
        let start = Instant::now();
        let at = |seconds| start + Duration::from_secs(seconds);
        let changes = [(at(100), 1e6), (at(200), 3e6)].into();
        let mut arrivals = Arrivals::new(&[1e-3], changes, 1, start..at(300), 1);
        let mut counts = [0_u32; 3];
        while let Some(arrival) = arrivals.take_due(at(300)) {
            counts[(arrival.due - start).as_secs() as usize / 100] += arrival.requests;
        }
        for (count, expected) in counts.into_iter().zip([0, 100_000, 300_000]) {
            assert!(count.abs_diff(expected) <= 2 + expected / 50, "{counts:?}");
        }
    }

    #[test]
    fn each_disk_gets_its_rate_bursts_included() {
        let start = Instant::now();
        let end = start + Duration::from_secs(1000);
        let mut arrivals = Arrivals::new(&disk_rates(1100.0, 3, 1.0), VecDeque::new(), 32, start..end, 1);
        let (mut counts, mut largest) = ([0; 3], 0);
        while let Some(arrival) = arrivals.take_due(end) {
            counts[arrival.disk] += arrival.requests;
            largest = largest.max(arrival.requests);
        }
        assert_eq!(largest, 32);
        for (count, rate) in counts.into_iter().zip([600.0, 300.0, 200.0]) {
            assert!((f64::from(count) / 1000.0 / rate - 1.0).abs() < 0.03, "{counts:?}");
        }
    }
}
