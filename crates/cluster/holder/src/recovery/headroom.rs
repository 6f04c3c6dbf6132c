//! How much of this node's own drive guests leave for recovery.
//!
//! A drive that is nearly full with guests' writes is tipped over by a little more, and their queue then
//! grows for as long as the repair lasts. That shows in how long the drive takes over single operations, and in how
//! long recovery's own blocks wait behind write-back.

use std::time::Duration;

use kelpie_env::Instant;

use super::pace::{RATE_UNMEASURED, RATE_WITH_GUESTS};

/// The queue may be all the guests' own, so repair always keeps this much.
const RATE_MIN: u64 = 10 << 20;
const STEP_UP: u64 = 1 << 20;
/// A batch waits behind the other fetches' and all write-back, which takes 50 to 100 ms on a drive with room to spare.
const STORING_TIME_MAX: Duration = Duration::from_millis(250);

pub(super) struct Headroom {
    rate: u64,
    last_cut: Instant,
}

impl Default for Headroom {
    fn default() -> Self {
        Self { rate: RATE_UNMEASURED, last_cut: Instant::default() }
    }
}

impl Headroom {
    /// Bytes a second.
    pub fn rate(&self) -> u64 {
        self.rate
    }

    /// Notes that one batch of blocks has been stored. Those that waited through the same stall count once.
    pub fn record(&mut self, began: Instant, now: Instant, last_stall: Option<Instant>) {
        if now - began <= STORING_TIME_MAX && last_stall.is_none_or(|at| at < began) {
            self.rate = (self.rate + STEP_UP).min(RATE_WITH_GUESTS);
        } else if began >= self.last_cut {
            (self.rate, self.last_cut) = ((self.rate * 3 / 4).max(RATE_MIN), now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The rate in MiB/s after some rounds of eight batches that each take `ms`.
    fn after(headroom: &mut Headroom, now: &mut Instant, rounds: u32, ms: u64) -> u64 {
        for _ in 0..rounds {
            let began = std::mem::replace(now, *now + Duration::from_millis(ms));
            (0..8).for_each(|_| headroom.record(began, *now, None));
        }
        headroom.rate() >> 20
    }

    #[test]
    fn a_queue_slows_recovery_to_a_floor_and_only_while_it_lasts() {
        let (mut headroom, mut now) = Default::default();
        assert_eq!([2, 300, 80].map(|ms| after(&mut headroom, &mut now, 40, ms)), [320, 10, 320]);
        assert_eq!(after(&mut headroom, &mut now, 1, 300), 240, "one stall counted several times");
        let later = now + Duration::from_millis(16);
        headroom.record(now, later, Some(later));
        assert_eq!(headroom.rate() >> 20, 180, "a stall of the drive didn't count");
    }
}
