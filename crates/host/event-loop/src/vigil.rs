//! Staying awake for something that has lately always come within microseconds.
//!
//! Going to sleep and being woken costs two threads about 25 µs of CPU on a virtual machine, and adds
//! 35 µs to the wait. A thread that polls instead pays for the whole wait, on a core that guests
//! share. So only short waits are polled, and only while nearly all of them are short.

use std::time::{Duration, Instant};

/// It takes this many more short waits than four times the long ones to begin polling.
const CREDIT_NEEDED: u8 = 8;
const CREDIT_MAX: u8 = 24;
const LONG_WAIT_COST: u8 = 4;

/// A wait that was slept through includes being woken, which takes up to this long.
const WAKING: Duration = Duration::from_micros(100);

/// Whether CPU time may be spent on shortening waits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Polling {
    #[default]
    On,
    Off,
}

/// One kind of wait, which comes again and again.
pub struct Vigil {
    polling: Polling,
    limit: Duration,
    since: Option<Instant>,
    credit: u8,
}

impl Vigil {
    /// No wait is polled for longer than `limit`.
    pub fn new(polling: Polling, limit: Duration) -> Self {
        Self { polling, limit, since: None, credit: 0 }
    }

    /// Whether its waits have lately been short.
    pub fn is_kept(&self) -> bool {
        self.credit >= CREDIT_NEEDED && self.polling == Polling::On
    }

    /// Begins a wait, unless one is under way, and says whether it is worth polling.
    pub fn wait(&mut self, now: Instant) -> bool {
        let since = *self.since.get_or_insert(now);
        self.is_kept() && now - since < self.limit
    }

    /// The wait, if one was under way, has ended.
    pub fn end(&mut self, now: Instant) {
        let limit = if self.is_kept() { self.limit } else { self.limit + WAKING };
        match self.since.take() {
            Some(since) if now - since < limit => self.credit = (self.credit + 1).min(CREDIT_MAX),
            Some(_) => self.credit = self.credit.saturating_sub(LONG_WAIT_COST),
            None => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of the waits, given in microseconds, were polled.
    fn polled(polling: Polling, waits: impl Iterator<Item = u64>) -> usize {
        let (mut vigil, mut now) = (Vigil::new(polling, Duration::from_micros(100)), Instant::now());
        let polled = waits.filter(|&micros| {
            let polls = vigil.wait(now);
            now += Duration::from_micros(micros);
            assert!(!vigil.wait(now) || micros < 100, "it polls past its limit");
            vigil.end(now);
            polls
        });
        polled.count()
    }

    #[test]
    fn only_waits_that_are_nearly_always_short_are_polled() {
        assert_eq!(polled(Polling::On, (0..100).map(|n| if n % 20 == 19 { 900 } else { 40 })), 92);
        assert_eq!(polled(Polling::On, (0..100).map(|n| if n % 4 == 3 { 900 } else { 40 })), 0);
    }

    #[test]
    fn nothing_is_polled_when_polling_is_off() {
        assert_eq!(polled(Polling::Off, (0..100).map(|_| 40)), 0);
    }
}
