//! Keeping all of a node's polling to half a core, since hosts share their cores with guests.
//!
//! Its threads poll until they have used a period's allowance between them, and then sleep as usual until the next.
//! Cutting every wait short instead would pay for the polling, and for the sleep too. See `journal/polling.md`.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use crate::vigil::ORIGIN;

const PERIOD: Duration = Duration::from_millis(20);
const ALLOWANCE: Duration = Duration::from_millis(10);

static BUDGET: Budget = Budget(AtomicU64::new(0));

/// In nanoseconds: the start of the last period in which any thread polled, plus what has been spent in it.
struct Budget(AtomicU64);

impl Budget {
    /// Charges for `spent`, and says whether there is more.
    fn spend(&self, spent: Duration, now: Duration) -> bool {
        let [period, allowance, spent, now] = [PERIOD, ALLOWANCE, spent, now].map(|it| it.as_nanos() as u64);
        let start = now - now % period;
        // What a thread that was preempted seems to have spent mustn't reach into later periods.
        let add = |total: u64| total.max((total.max(start) + spent).min(start + allowance));
        let (Ok(before) | Err(before)) = self.0.fetch_update(Relaxed, Relaxed, |total| Some(add(total)));
        add(before) < start + allowance
    }
}

/// One thread's polling for one kind of wait.
pub struct Spin {
    budget: &'static Budget,
    /// What it has polled since then is yet to be charged.
    since: Option<Instant>,
}

impl Default for Spin {
    fn default() -> Self {
        Self { budget: &BUDGET, since: None }
    }
}

impl Spin {
    /// For a test with a clock of its own.
    #[cfg(test)]
    pub fn apart() -> Self {
        Self { budget: Box::leak(Box::new(Budget(0.into()))), since: None }
    }

    /// For each time that it would like to poll. Says whether it may.
    pub fn go_on(&mut self, now: Instant) -> bool {
        let spent = self.since.map_or(Duration::ZERO, |since| now - since);
        self.since = self.budget.spend(spent, now - *ORIGIN).then_some(now);
        self.since.is_some()
    }

    /// Says whether it was polling.
    pub fn stop(&mut self, now: Instant) -> bool {
        self.since.take().map(|since| self.budget.spend(now - since, now - *ORIGIN)).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_micros(10);

    #[test]
    fn any_number_of_threads_poll_for_half_of_the_time_between_them() {
        for threads in [1, 3] {
            let (budget, mut are_polling, mut polled) =
                (Budget(0.into()), vec![false; threads], Duration::ZERO);
            for step in 0..100_000 {
                for is_polling in &mut are_polling {
                    let spent = if *is_polling { STEP } else { Duration::ZERO };
                    (polled, *is_polling) = (polled + spent, budget.spend(spent, STEP * step));
                }
            }
            assert!((499..=502).contains(&polled.as_millis()), "{polled:?} in a second");
        }
    }
}
