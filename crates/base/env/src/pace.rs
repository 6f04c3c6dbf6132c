//! Spreading work over time.

use std::cell::Cell;
use std::time::Duration;

use crate::{Instant, Rt};

/// A token bucket: lets work through at a rate, with a burst saved up from idle time.
pub struct Pacer {
    rt: Rt,
    burst: Duration,
    /// When the work let through so far will have been paid for.
    paid_until: Cell<Instant>,
}

impl Pacer {
    /// `burst` is how much idle time can be saved up.
    pub fn new(rt: Rt, burst: Duration) -> Self {
        Self::owing_until(rt, burst, Instant::default())
    }

    /// Carries on from the last [`charge`](Self::charge) of another, which may be on another thread.
    pub fn owing_until(rt: Rt, burst: Duration, paid_until: Instant) -> Self {
        Self { rt, burst, paid_until: Cell::new(paid_until) }
    }

    /// Charges for `amount` at `per_second`, and says when the next work may start.
    pub fn charge(&self, amount: u64, per_second: u64) -> Instant {
        self.charge_with_burst(amount, per_second, self.burst)
    }

    /// The same, for a burst that can change.
    pub fn charge_with_burst(&self, amount: u64, per_second: u64, burst: Duration) -> Instant {
        let earliest = Instant(self.rt.now().0.saturating_sub(burst.as_nanos() as u64));
        let cost = Duration::from_secs_f64(amount as f64 / per_second.max(1) as f64);
        self.paid_until.set(self.paid_until.get().max(earliest) + cost);
        self.paid_until.get()
    }

    /// When the work let through so far will have been paid for.
    pub fn paid_until(&self) -> Instant {
        self.paid_until.get()
    }

    /// Forgets what is still owed, for when the rate that it was charged at no longer holds.
    pub fn forgive(&self) {
        self.forgive_beyond(self.rt.now());
    }

    pub fn forgive_beyond(&self, time: Instant) {
        self.paid_until.update(|paid_until| paid_until.min(time));
    }

    /// Takes away whatever was saved up before `time`.
    pub fn forfeit_until(&self, time: Instant) {
        self.paid_until.update(|paid_until| paid_until.max(time));
    }

    /// Charges for `amount`, and waits until it is paid for.
    pub async fn pay(&self, amount: u64, per_second: u64) {
        let due = self.charge(amount, per_second);
        if due > self.rt.now() {
            self.rt.sleep_until(due).await;
        }
    }
}
