//! Staying awake for something that has lately always come within microseconds.
//!
//! Going to sleep and being woken costs two threads about 25 µs of CPU on a virtual machine, and adds
//! 35 µs to the wait. A thread that polls instead pays for the whole wait, on a core that guests
//! share. So only short waits are polled, and only while nearly all of them are short.

use std::cell::Cell;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use crate::Spin;

/// It takes this many more short waits than four times the long ones to begin polling.
const CREDIT_NEEDED: u8 = 8;
const CREDIT_MAX: u8 = 24;
const LONG_WAIT_COST: u8 = 4;

/// A wait that was slept through includes being woken, which takes up to this long.
const WAKING: Duration = Duration::from_micros(100);

/// A thread counts as polling for this long after it last did.
const LATELY: Duration = Duration::from_millis(1);

pub(crate) static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);
/// In microseconds after [`ORIGIN`].
static ANY_POLLS_UNTIL: AtomicU64 = AtomicU64::new(0);

thread_local! {
    static LAST_POLLED: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// Whether a [`Vigil`] has lately kept this thread awake for a guest.
pub fn is_polling() -> bool {
    LAST_POLLED.set(LAST_POLLED.get().filter(|at| at.elapsed() < LATELY));
    LAST_POLLED.get().is_some()
}

/// The same, of any of the process's threads.
pub fn is_any_thread_polling() -> bool {
    (ORIGIN.elapsed().as_micros() as u64) < ANY_POLLS_UNTIL.load(Relaxed)
}

fn note_polling(now: Instant) {
    // Seldom, since other cores read this.
    if LAST_POLLED.get().is_none_or(|at| now - at >= LATELY / 2) {
        LAST_POLLED.set(Some(now));
        ANY_POLLS_UNTIL.store((now + LATELY - *ORIGIN).as_micros() as u64, Relaxed);
    }
}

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
    is_for_guest: bool,
    spin: Spin,
}

impl Vigil {
    /// For a guest's connection. No wait is polled for longer than `limit`.
    pub fn new(polling: Polling, limit: Duration) -> Self {
        Self { polling, limit, since: None, credit: 0, is_for_guest: true, spin: Spin::default() }
    }

    /// Its polling is no sign of a guest, so [`is_polling`] doesn't count it.
    pub fn for_drive(polling: Polling, limit: Duration) -> Self {
        Self { is_for_guest: false, ..Self::new(polling, limit) }
    }

    /// Whether its waits have lately been short.
    pub fn is_kept(&self) -> bool {
        self.credit >= CREDIT_NEEDED && self.polling == Polling::On
    }

    /// Begins a wait, unless one is under way, and says whether it is worth polling.
    pub fn wait(&mut self, now: Instant) -> bool {
        let since = *self.since.get_or_insert(now);
        if !self.is_kept() || now - since >= self.limit {
            self.spin.stop(now);
            return false;
        }
        let polls = self.spin.go_on(now);
        // Other threads poll on the strength of this, so it takes a longer run of short waits.
        if polls && self.is_for_guest && self.credit >= CREDIT_MAX - LONG_WAIT_COST {
            note_polling(now);
        }
        polls
    }

    /// The wait, if one was under way, has ended.
    pub fn end(&mut self, now: Instant) {
        let limit = if self.spin.stop(now) { self.limit } else { self.limit + WAKING };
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
        vigil.spin = Spin::apart();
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
    fn only_a_long_run_of_a_guests_short_waits_has_others_poll() {
        let (mut drive, now) = (Vigil::for_drive(Polling::On, Duration::from_micros(100)), Instant::now());
        drive.spin = Spin::apart();
        for _ in 0..100 {
            drive.wait(now);
            drive.end(now);
        }
        assert!(drive.wait(now) && polled(Polling::On, (0..15).map(|_| 40)) > 0);
        assert_eq!(LAST_POLLED.get(), None);
        polled(Polling::On, (0..30).map(|_| 40));
        assert!(LAST_POLLED.get().is_some());
    }

    #[test]
    fn a_guest_that_never_pauses_is_polled_for_half_of_the_time() {
        assert!((4800..5300).contains(&polled(Polling::On, (0..10_000).map(|_| 40))));
    }

    #[test]
    fn nothing_is_polled_when_polling_is_off() {
        assert_eq!(polled(Polling::Off, (0..100).map(|_| 40)), 0);
    }
}
