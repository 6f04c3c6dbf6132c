//! Choosing how a small write is synced: by `RWF_DSYNC`, or by a second operation.
//!
//! The flag saves two wake-ups and most of the CPU. But on a drive that needs a flush, it leaves that
//! to a kernel thread tied to one core, which waits for milliseconds if a guest is busy there. Nothing
//! tells us so beforehand, so the flag is used for as long as it works, and tried again ever more rarely.

use std::time::{Duration, Instant};

/// The flag stalls if writes with it have lately taken this much longer than twice those without.
/// One slow write is no sign: a busy drive has those either way.
const STALL: Duration = Duration::from_micros(500);
const PAUSE_MIN: Duration = Duration::from_millis(20);
const PAUSE_MAX: Duration = Duration::from_secs(10);
/// This many prompt writes halve the pause that a stall doubled, so few in as many may stall.
const WRITES_TO_FORGIVE: u32 = 1000;

#[derive(Default)]
pub struct Dsync {
    /// What a write and a separate sync have lately taken.
    separate: Duration,
    flagged: Duration,
    pause: Duration,
    paused_until: Option<Instant>,
    prompt_writes: u32,
}

/// One write that is being timed.
#[derive(Clone, Copy)]
pub struct Trial {
    pub with_flag: bool,
    began: Instant,
}

impl Dsync {
    /// Chooses the way for a write that begins now.
    pub fn begin(&self, now: Instant) -> Trial {
        Trial { with_flag: self.is_usable(now), began: now }
    }

    fn is_usable(&self, now: Instant) -> bool {
        self.paused_until.is_none_or(|until| now >= until)
    }

    pub fn end(&mut self, Trial { with_flag, began }: Trial, now: Instant) {
        let took = now - began;
        if !with_flag {
            self.separate = (self.separate * 15 + took) / 16;
            return;
        }
        self.flagged = (self.flagged * 7 + took) / 8;
        if self.flagged < STALL + 2 * self.separate {
            self.prompt_writes = (self.prompt_writes + 1) % WRITES_TO_FORGIVE;
            if self.prompt_writes == 0 {
                self.pause /= 2;
            }
        } else if self.is_usable(now) {
            self.pause = (self.pause * 2).clamp(PAUSE_MIN, PAUSE_MAX);
            (self.paused_until, self.flagged) = (Some(now + self.pause), self.separate);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of a run of writes use the flag, if those that do take `flagged` microseconds.
    fn flagged(dsync: &mut Dsync, now: &mut Instant, flagged: u64) -> usize {
        let writes = (0..200_000).filter(|_| {
            let trial = dsync.begin(*now);
            *now += Duration::from_micros(if trial.with_flag { flagged } else { 250 });
            dsync.end(trial, *now);
            trial.with_flag
        });
        writes.count()
    }

    #[test]
    fn the_flag_is_dropped_while_it_stalls_and_taken_up_again_afterwards() {
        let (mut dsync, mut now) = (Dsync::default(), Instant::now());
        assert_eq!(flagged(&mut dsync, &mut now, 150), 200_000);
        assert!(flagged(&mut dsync, &mut now, 4000) < 40);
        assert!(flagged(&mut dsync, &mut now, 150) > 150_000);
    }
}
