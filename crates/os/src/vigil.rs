//! Staying awake for something that has lately always come within microseconds.
//!
//! Going to sleep and being woken costs two threads about 25 µs of CPU on a virtual machine, and adds
//! 35 µs to the wait. A thread that polls instead pays for the whole wait, on a core that guests
//! share. So only short waits are polled, and only while nearly all of them are short.

use std::pin::pin;
use std::sync::LazyLock;
use std::task::Context;
use std::time::{Duration, Instant};

/// It takes this many more short waits than four times the long ones to begin polling.
const CREDIT_NEEDED: u8 = 8;
const CREDIT_MAX: u8 = 24;
const LONG_WAIT_COST: u8 = 4;

/// A wait that was slept through includes being woken, which takes up to this long.
const WAKING: Duration = Duration::from_micros(100);

static IS_ALLOWED: LazyLock<bool> =
    LazyLock::new(|| std::env::var_os("KELPIE_POLLING").is_none_or(|value| value != "off"));

/// One kind of wait, which comes again and again.
pub struct Vigil {
    limit: Duration,
    since: Option<Instant>,
    credit: u8,
}

impl Vigil {
    pub fn new(limit: Duration) -> Self {
        Self { limit, since: None, credit: 0 }
    }

    /// Whether its waits have lately been short.
    pub fn is_kept(&self) -> bool {
        self.credit >= CREDIT_NEEDED && *IS_ALLOWED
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

/// Has the task run again, but only after the event loop has looked at its sockets. Simply waking it
/// would give it dozens of turns first.
pub fn yield_turn(context: &mut Context<'_>) {
    let _ = pin!(tokio::task::yield_now()).poll(context);
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of the waits, given in microseconds, were polled.
    fn polled(waits: impl Iterator<Item = u64>) -> usize {
        let (mut vigil, mut now) = (Vigil::new(Duration::from_micros(100)), Instant::now());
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
        assert_eq!(polled((0..100).map(|n| if n % 20 == 19 { 900 } else { 40 })), 92);
        assert_eq!(polled((0..100).map(|n| if n % 4 == 3 { 900 } else { 40 })), 0);
    }
}
