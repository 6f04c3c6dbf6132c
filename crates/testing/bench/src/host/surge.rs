//! Tells the writes of a guest that is surging from the rest, by the schedule alone and so alike for every server.
//!
//! No server can spare a guest the wait for its own bytes to cross a link. A fair one spares all the others.

use std::time::{Duration, Instant};

use super::SMALL_WRITE_MAX;
use crate::tally::Measure;

/// A leaky bucket of this rate and depth holds a calm guest's writes. The rate is half a whole host's mean.
const CALM_BYTES_PER_SECOND: f64 = 30e6;
const CALM_BURST_BYTES: u64 = 256 << 10;

#[derive(Default)]
pub struct SurgeMeter {
    /// When the bucket will be empty.
    empty_at: Option<Instant>,
}

impl SurgeMeter {
    /// Counts one disk's next write, and says what it will be measured as once it is durable.
    pub fn classify(&mut self, due: Instant, bytes: u64) -> Measure {
        let time_for = |bytes| Duration::from_secs_f64(bytes as f64 / CALM_BYTES_PER_SECOND);
        let empty_at = self.empty_at.map_or(due, |at| at.max(due)) + time_for(bytes);
        self.empty_at = Some(empty_at);
        if bytes > SMALL_WRITE_MAX {
            Measure::LargeDurableWrite
        } else if empty_at - due > time_for(CALM_BURST_BYTES) {
            Measure::DurableWrite
        } else {
            Measure::CalmDurableWrite
        }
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
}
