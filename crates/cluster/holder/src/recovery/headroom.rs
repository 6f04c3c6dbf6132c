//! How much of this node's own drive guests leave for recovery.
//!
//! A drive that is nearly full with guests' writes is tipped over by a little more, and their queue then
//! grows for as long as the repair lasts. That shows in how long recovery's own blocks take to store.

use std::time::Duration;

use super::pace::RATE_WITH_GUESTS;

/// The queue may be all the guests' own, so repair always keeps this much.
const RATE_MIN: u64 = RATE_WITH_GUESTS / 6;
const STEP_UP: u64 = RATE_WITH_GUESTS / 60;
/// A drive with room to spare stores a batch in a fraction of this.
const STORING_TIME_MAX: Duration = Duration::from_millis(20);

pub(super) struct Headroom {
    rate: u64,
}

impl Default for Headroom {
    fn default() -> Self {
        Self { rate: RATE_WITH_GUESTS }
    }
}

impl Headroom {
    /// Bytes a second, if the drive has lately had a queue.
    pub fn rate(&self) -> Option<u64> {
        (self.rate < RATE_WITH_GUESTS).then_some(self.rate)
    }

    /// Notes how long one batch of blocks took to store.
    pub fn record(&mut self, took: Duration) {
        let rate = if took > STORING_TIME_MAX { self.rate * 7 / 8 } else { self.rate + STEP_UP };
        self.rate = rate.clamp(RATE_MIN, RATE_WITH_GUESTS);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The rate in MiB/s after a hundred batches that each take `ms`.
    fn after(headroom: &mut Headroom, ms: u64) -> Option<u64> {
        (0..100).for_each(|_| headroom.record(Duration::from_millis(ms)));
        headroom.rate().map(|rate| rate >> 20)
    }

    #[test]
    fn a_queue_slows_recovery_to_a_floor_and_only_while_it_lasts() {
        let mut headroom = Headroom::default();
        assert_eq!([2, 80, 5].map(|ms| after(&mut headroom, ms)), [None, Some(10), None]);
    }
}
