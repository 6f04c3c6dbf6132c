//! Tells the requests of a guest that is surging from the rest, by the schedule alone and so alike for every server.
//!
//! No server can spare a guest the wait for its own bytes to cross a link. A fair one spares all the others.

use std::time::{Duration, Instant};

use super::SMALL_REQUEST_MAX;
use crate::tally::Measure;

/// A leaky bucket of this rate and depth holds a calm guest's writes, and another its reads.
/// The rate is half a whole host's mean.
const CALM_BYTES_PER_SECOND: f64 = 30e6;
const CALM_BURST_BYTES: u64 = 256 << 10;

#[derive(Default)]
pub struct SurgeMeter {
    writes: Bucket,
    reads: Bucket,
}

#[derive(Default)]
struct Bucket {
    empty_at: Option<Instant>,
}

impl Bucket {
    /// Adds a request's bytes, and says whether the bucket then overflows.
    fn overflows_with(&mut self, due: Instant, bytes: u64) -> bool {
        let time_for = |bytes| Duration::from_secs_f64(bytes as f64 / CALM_BYTES_PER_SECOND);
        let empty_at = self.empty_at.map_or(due, |at| at.max(due)) + time_for(bytes);
        self.empty_at = Some(empty_at);
        empty_at - due > time_for(CALM_BURST_BYTES)
    }
}

impl SurgeMeter {
    /// Counts one disk's next write, and says what it will be measured as once it is durable.
    pub fn classify(&mut self, due: Instant, bytes: u64) -> Measure {
        let is_surging = self.writes.overflows_with(due, bytes);
        if bytes > SMALL_REQUEST_MAX {
            Measure::LargeDurableWrite
        } else if is_surging {
            Measure::DurableWrite
        } else {
            Measure::CalmDurableWrite
        }
    }

    /// The same for a read, which may queue behind its own guest's reads or writes.
    pub fn classify_read(&mut self, due: Instant, bytes: u64) -> Measure {
        let is_surging = self.reads.overflows_with(due, bytes) || self.writes.overflows_with(due, 0);
        if is_surging || bytes > SMALL_REQUEST_MAX { Measure::Read(bytes) } else { Measure::CalmRead(bytes) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_guest_surges_until_its_burst_has_leaked_away() {
        let (mut meter, start) = (SurgeMeter::default(), Instant::now());
        let mut write = |ms, bytes| meter.classify(start + Duration::from_millis(ms), bytes);
        assert!(matches!(write(0, 4096), Measure::CalmDurableWrite));
        assert!(matches!(write(0, 3_000_000), Measure::LargeDurableWrite));
        assert!(matches!(write(85, 4096), Measure::DurableWrite));
        assert!(matches!(write(95, 4096), Measure::CalmDurableWrite));
    }

    #[test]
    fn a_read_is_calm_only_if_it_is_small_and_its_guest_surges_in_neither_way() {
        let (mut meter, start) = (SurgeMeter::default(), Instant::now());
        meter.classify(start, 3_000_000);
        let reads = [(85, 4096), (95, 4096), (100, 128 << 10), (200, 3_000_000), (285, 4096), (295, 4096)];
        let measures = reads.map(|(ms, bytes)| meter.classify_read(start + Duration::from_millis(ms), bytes));
        let are_calm = measures.map(|measure| matches!(measure, Measure::CalmRead(_)));
        assert_eq!(are_calm, [false, true, false, false, false, true]);
    }
}
