//! Whether this node is filling, and how fast it then may.
//!
//! The pace of a repair suits work that every host shares. A new host has all of its data to fetch alone, so it
//! also takes whatever else is to spare. As in LEDBAT, it speeds up for as long as that builds no queue: on the way
//! from its sources' drives, as single blocks show, or at its own drive. It never goes slower than a repair would.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use kelpie_env::Instant;
use kelpie_types::BLOCK_SIZE;

/// A node counts as filling until it has had no backlog for this long. The longer it has been at it, the longer.
const LULL_MIN: Duration = Duration::from_secs(10);
const LULL_MAX: Duration = Duration::from_secs(120);
const WINDOW: Duration = Duration::from_millis(50);
/// How much longer than the quickest a single block may take, and storing a batch in all.
const QUEUE_MAX: Duration = Duration::from_millis(1);
const STORING_TIME_MAX: Duration = Duration::from_millis(8);
const RATE_MAX: u64 = 4 << 30;

#[derive(Default)]
pub(crate) struct Filling {
    /// When it began, and until when it lasts if no more backlog shows.
    period: Cell<Option<(Instant, Instant)>>,
    is_after_loss: Cell<bool>,
    rate: RefCell<Rate>,
}

#[derive(Default)]
struct Rate {
    bytes_per_second: u64,
    quickest: Option<Duration>,
    window: Window,
}

#[derive(Default)]
struct Window {
    began: Instant,
    bytes: u64,
    single_blocks: Tally,
    batches: Tally,
}

#[derive(Default)]
struct Tally {
    count: u32,
    slow: u32,
}

impl Tally {
    fn add(&mut self, is_slow: bool) {
        self.count += 1;
        self.slow += u32::from(is_slow);
    }

    /// If none has ended, they may all be in one.
    fn shows_a_queue(&self) -> bool {
        self.count == 0 || 4 * self.slow > self.count
    }
}

impl Filling {
    /// Any node that starts may have much to fetch, or have been stopped in the middle of that.
    pub fn begin(&self, now: Instant) {
        self.is_after_loss.set(self.makes_up_for_loss(now));
        self.period.set(Some((now, now + LULL_MIN)));
    }

    pub(super) fn begin_after_loss(&self, now: Instant) {
        self.begin(now);
        self.is_after_loss.set(true);
    }

    pub(super) fn makes_up_for_loss(&self, now: Instant) -> bool {
        self.is_after_loss.get() && self.lasts(now)
    }

    pub(super) fn lasts(&self, now: Instant) -> bool {
        self.period.get().is_none_or(|(_, until)| now < until)
    }

    pub(super) fn note_backlog(&self, now: Instant) {
        if let Some((began, _)) = self.period.get().filter(|_| self.lasts(now)) {
            self.period.set(Some((began, now + ((now - began) / 4).clamp(LULL_MIN, LULL_MAX))));
        }
    }

    /// The bytes a second that there has lately been room for.
    pub(super) fn rate(&self) -> u64 {
        self.rate.borrow().bytes_per_second
    }

    pub(super) fn record_storing(&self, took: Duration) {
        self.rate.borrow_mut().window.batches.add(took > STORING_TIME_MAX);
    }

    pub(super) fn record_chunk(&self, now: Instant, bytes: u64, round_trip: Duration) {
        let rate = &mut *self.rate.borrow_mut();
        rate.window.bytes += bytes;
        if bytes != BLOCK_SIZE as u64 {
            return;
        }
        let quickest = *rate.quickest.insert(rate.quickest.map_or(round_trip, |old| old.min(round_trip)));
        rate.window.single_blocks.add(round_trip > quickest + QUEUE_MAX);
        if now - rate.window.began < WINDOW {
            return;
        }
        let window = std::mem::replace(&mut rate.window, Window { began: now, ..Window::default() });
        let achieved = (window.bytes as f64 / (now - window.began).as_secs_f64()) as u64;
        // A rate that isn't used hasn't been tested, so both steps start from what was achieved.
        rate.bytes_per_second = match window.single_blocks.shows_a_queue() || window.batches.shows_a_queue() {
            true => achieved.min(rate.bytes_per_second) / 4 * 3,
            false => (achieved / 4 * 5).min(RATE_MAX),
        };
    }
}
