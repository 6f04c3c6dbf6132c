//! A distribution of waits. Its JSON holds the whole histogram, so that runs can be merged exactly.

use std::time::Duration;

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

/// A day. Allocating for it at the start keeps the histogram from growing during a run.
const WAIT_MAX_US: u64 = 86_400_000_000;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(from = "Stored", into = "Stored")]
pub struct Waits(Histogram<u64>);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Summary {
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
}

#[derive(Serialize, Deserialize)]
struct Stored {
    count: u64,
    p50_ms: f64,
    p99_ms: f64,
    p999_ms: f64,
    max_ms: f64,
    /// Waits in microseconds, to three figures, each with its count.
    histogram_us: Vec<(u64, u64)>,
}

impl Default for Waits {
    fn default() -> Self {
        Self(Histogram::new_with_max(WAIT_MAX_US, 3).expect("the bounds are valid"))
    }
}

impl Waits {
    /// To two figures, in an eighth of the memory, for when each of thousands of disks needs one.
    pub(crate) fn coarse() -> Self {
        Self(Histogram::new_with_max(WAIT_MAX_US, 2).expect("the bounds are valid"))
    }

    pub(crate) fn record(&mut self, wait: Duration) {
        self.0.saturating_record(wait.as_micros() as u64);
    }

    pub(crate) fn merge(&mut self, other: &Self) {
        self.0.add(&other.0).expect("all histograms have the same bounds");
    }

    pub fn count(&self) -> u64 {
        self.0.len()
    }

    pub fn summary(&self) -> Summary {
        let ms = |quantile| self.0.value_at_quantile(quantile) as f64 / 1e3;
        Summary { p50_ms: ms(0.5), p99_ms: ms(0.99), p999_ms: ms(0.999), max_ms: ms(1.0) }
    }
}

impl From<Waits> for Stored {
    fn from(waits: Waits) -> Self {
        let Summary { p50_ms, p99_ms, p999_ms, max_ms } = waits.summary();
        let buckets = waits.0.iter_recorded().map(|step| (step.value_iterated_to(), step.count_at_value()));
        Self { count: waits.count(), p50_ms, p99_ms, p999_ms, max_ms, histogram_us: buckets.collect() }
    }
}

impl From<Stored> for Waits {
    fn from(stored: Stored) -> Self {
        let mut waits = Self::default();
        for (wait, count) in stored.histogram_us {
            waits.0.saturating_record_n(wait, count);
        }
        waits
    }
}
