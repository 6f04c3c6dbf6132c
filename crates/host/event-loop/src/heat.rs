//! Telling a thread that one hot disk keeps busy from one that only meets a surge.

use std::time::{Duration, Instant};

/// Guests' surges are shorter.
const PERIOD: Duration = Duration::from_millis(250);
/// A thread becomes hot if it sleeps for less than this share of a period. It stays so up to the second, since it
/// then has help.
const ASLEEP_MAX: [f32; 2] = [0.2, 0.4];

pub struct Heat {
    period_began: Instant,
    asleep: Duration,
    has_polled: bool,
    is_hot: bool,
}

impl Heat {
    pub fn new(now: Instant) -> Self {
        Self { period_began: now, asleep: Duration::ZERO, has_polled: false, is_hot: false }
    }

    pub fn note_sleep(&mut self, time: Duration) {
        self.asleep += time;
    }

    /// A thread that polls is awake for want of work.
    pub fn note_polling(&mut self) {
        self.has_polled = true;
    }

    /// By the last whole period.
    pub fn is_hot(&mut self, now: Instant) -> bool {
        let period = now - self.period_began;
        if period >= PERIOD {
            let is_hot =
                !self.has_polled && self.asleep < period.mul_f32(ASLEEP_MAX[usize::from(self.is_hot)]);
            *self = Self { is_hot, ..Self::new(now) };
        }
        self.is_hot
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_whole_period_of_work_makes_a_thread_hot() {
        let mut now = Instant::now();
        let mut heat = Heat::new(now);
        assert!(!heat.is_hot(now + PERIOD / 2));
        let mut after = |asleep: f32, polls: bool| {
            heat.note_sleep(PERIOD.mul_f32(asleep));
            polls.then(|| heat.note_polling());
            now += PERIOD;
            heat.is_hot(now)
        };
        let periods = [(0.3, false), (0.1, false), (0.3, false), (0.5, false), (0.0, true), (0.0, false)];
        assert_eq!(
            periods.map(|(asleep, polls)| after(asleep, polls)),
            [false, true, true, false, false, true]
        );
    }
}
