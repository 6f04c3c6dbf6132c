//! The time limit of a request that had to queue in its front end.
//!
//! A volume times a request from when it is given it. In an outage, those behind a front end's limit would
//! get their turn only as the ones in front fail, and would then wait all over again. But a queue can also
//! be due to the disk's limits. So a request that has waited for long enough fails if another has timed out
//! since it came, or if the limits aren't at work. While others succeed, it gets a little longer.

use std::cell::Cell;
use std::time::Duration;

use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// With no success for this long, an outage is back. It has to be well under the 5 s that may follow the limit.
pub const STANDSTILL: Duration = Duration::from_secs(3);
/// For a request whose queue is still moving. Of the 5 s that may follow the limit, 2 can go on noticing that it came.
const GRACE: Duration = Duration::from_secs(2);

/// What one client's requests have shown of an outage. `E` is how they fail.
pub struct Outage<E> {
    patience: Duration,
    timed_out: E,
    successes: Cell<u64>,
    last_timeout: Cell<Option<Timeout<E>>>,
    /// When the disk's limits were last seen holding an overdue request back.
    last_throttled: Cell<Option<Instant>>,
    expiry: Notify,
}

#[derive(Clone, Copy)]
struct Timeout<E> {
    at: Instant,
    error: E,
    successes: u64,
}

/// A request that had to queue.
pub struct Queued<F> {
    pub since: Instant,
    /// Says whether its disk's limits are at work just then. They can space requests out by any amount.
    pub is_throttled: F,
}

impl<E: Copy> Outage<E> {
    pub fn new(patience: Duration, timed_out: E) -> Self {
        Self {
            patience,
            timed_out,
            successes: Cell::new(0),
            last_timeout: Cell::new(None),
            last_throttled: Cell::new(None),
            expiry: Notify::new(),
        }
    }

    pub fn note_success(&self) {
        self.successes.update(|count| count + 1);
    }

    pub fn note_timeout(&self, error: E) {
        self.last_timeout.set(Some(Timeout { at: Instant::now(), error, successes: self.successes.get() }));
    }

    /// Fails every request that is running under [`Self::limit`], whenever it came.
    pub fn expire(&self, error: E) {
        self.note_timeout(error);
        self.expiry.notify_waiters();
    }

    /// Runs a request until it ends, or has waited out an outage for as long as any may.
    pub async fn limit<T>(
        &self,
        queued: Queued<impl Fn() -> bool>,
        request: impl Future<Output = T>,
    ) -> Result<T, E> {
        tokio::select! {
            biased;
            outcome = request => Ok(outcome),
            error = self.until_overdue(queued) => Err(error),
            () = self.expiry.notified() => Err(self.last_timeout.get().expect("an expiry notes its error").error),
        }
    }

    async fn until_overdue(&self, Queued { since, is_throttled }: Queued<impl Fn() -> bool>) -> E {
        let due = since + self.patience;
        sleep_until(due - STANDSTILL).await;
        let (mut successes, mut still_since) = (self.successes.get(), Instant::now());
        sleep_until(due).await;
        loop {
            if let Some(timeout) = self.last_timeout.get().filter(|timeout| timeout.at > since) {
                // In a long outage no request may get as far as the volume's own limit. But on a disk that
                // is only slow, one of these failures mustn't lead to the next for ever.
                if timeout.successes == self.successes.get() {
                    self.note_timeout(timeout.error);
                }
                return timeout.error;
            }
            let now = Instant::now();
            if self.successes.get() != successes {
                (successes, still_since) = (self.successes.get(), now);
            }
            if is_throttled() {
                self.last_throttled.set(Some(now));
            } else if now - still_since >= STANDSTILL {
                self.note_timeout(self.timed_out);
                return self.timed_out;
            }
            // Or lifting the limits would fail the queue that they had built up.
            let unthrottled_since = self.last_throttled.get().map_or(since, |at| at.max(since));
            let deadline = unthrottled_since + self.patience + GRACE;
            if now >= deadline {
                return self.timed_out;
            }
            sleep_until(deadline.min(now + LOOK_EVERY)).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// When a request that came `ago` to a disk with limits fails, if it does in the next 100 s.
    async fn fails_after(outage: &Outage<()>, ago: u32) -> Option<u64> {
        fails_after_if(outage, ago, true).await
    }

    async fn fails_after_if(outage: &Outage<()>, ago: u32, is_throttled: bool) -> Option<u64> {
        let since = Instant::now() - ago * SECOND;
        let slow = sleep(100 * SECOND);
        outage
            .limit(Queued { since, is_throttled: || is_throttled }, slow)
            .await
            .err()
            .map(|()| since.elapsed().as_secs())
    }

    #[tokio::test(start_paused = true)]
    async fn a_queue_counts_only_if_a_request_times_out_after_it_began() {
        let outage = Outage::new(25 * SECOND, ());
        outage.note_timeout(());
        sleep(30 * SECOND).await;
        assert_eq!(fails_after(&outage, 24).await, None);

        let timeout_comes_later = async {
            sleep(SECOND / 2).await;
            outage.note_timeout(());
        };
        assert_eq!(tokio::join!(fails_after(&outage, 24), timeout_comes_later).0, Some(25));
    }

    #[tokio::test(start_paused = true)]
    async fn overdue_requests_show_an_outage_only_until_one_succeeds() {
        let outage = Outage::new(25 * SECOND, ());
        outage.note_timeout(());
        assert_eq!(fails_after(&outage, 10).await, Some(25));
        assert_eq!(fails_after(&outage, 10).await, Some(25));
        outage.note_success();
        assert_eq!(fails_after(&outage, 10).await, Some(25));
        assert_eq!(fails_after(&outage, 10).await, None);
    }

    #[tokio::test(start_paused = true)]
    async fn without_limits_a_standstill_is_an_outage_and_slow_progress_gets_only_a_little_longer() {
        let new = || Outage::new(25 * SECOND, ());
        assert_eq!(fails_after_if(&new(), 20, false).await, Some(25));
        assert!(matches!(fails_after_if(&new(), 24, false).await, Some(27..=28)));

        let outage = new();
        let crawl = async {
            for _ in 0..50 {
                sleep(2 * SECOND).await;
                outage.note_success();
            }
        };
        assert_eq!(tokio::join!(fails_after_if(&outage, 20, false), crawl).0, Some(27));
    }

    #[tokio::test(start_paused = true)]
    async fn a_queue_that_the_limits_built_up_is_served_once_they_are_lifted() {
        let outage = Outage::new(25 * SECOND, ());
        assert_eq!(fails_after(&outage, 20).await, None);
        let queued = Queued { since: Instant::now() - 100 * SECOND, is_throttled: || false };
        assert_eq!(outage.limit(queued, sleep(2 * SECOND)).await, Ok(()));
    }
}
