//! A distribution of waits. Its JSON holds the whole histogram, so that runs can be merged exactly.

use std::time::Duration;

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

/// A day. Allocating for it at the start keeps the histogram from growing during a run.
const WAIT_MAX_US: u64 = 86_400_000_000;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(from = "Stored", into = "Stored")]
pub struct Waits(Histogram<u64>);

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
    pub fn record(&mut self, wait: Duration) {
        self.0.saturating_record(wait.as_micros() as u64);
    }

    pub fn merge(&mut self, other: &Self) {
        self.0.add(&other.0).expect("all histograms have the same bounds");
    }

    pub fn count(&self) -> u64 {
        self.0.len()
    }

    /// The median, p99, p99.9 and longest wait, in milliseconds.
    pub fn summary_ms(&self) -> [f64; 4] {
        [0.5, 0.99, 0.999, 1.0].map(|quantile| self.0.value_at_quantile(quantile) as f64 / 1e3)
    }
}

impl From<Waits> for Stored {
    fn from(waits: Waits) -> Self {
        let [p50_ms, p99_ms, p999_ms, max_ms] = waits.summary_ms();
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
