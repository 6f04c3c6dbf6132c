//! The time limit of a request that had to queue in its front end.
//!
//! A volume times a request from when it is given it. In an outage, those behind a front end's limit would
//! get their turn only as the ones in front fail, and would then wait all over again. But a queue can also
//! be due to the disk's limits, or to mere load. So it counts against a request only if another has timed
//! out since that one came.

use std::cell::Cell;
use std::time::Duration;

use tokio::time::{Instant, sleep, sleep_until};

const LOOK_EVERY: Duration = Duration::from_secs(1);

/// What one client's requests have shown of an outage. `E` is how they failed.
pub struct Outage<E> {
    patience: Duration,
    last_timeout: Cell<Option<(Instant, E)>>,
    has_succeeded_since: Cell<bool>,
}

impl<E: Copy> Outage<E> {
    pub fn new(patience: Duration) -> Self {
        Self { patience, last_timeout: Cell::new(None), has_succeeded_since: Cell::new(false) }
    }

    pub fn note_success(&self) {
        self.has_succeeded_since.set(true);
    }

    pub fn note_timeout(&self, error: E) {
        self.last_timeout.set(Some((Instant::now(), error)));
        self.has_succeeded_since.set(false);
    }

    /// Runs a request until it ends, or has waited out an outage for as long as any may.
    pub async fn limit<T, F: From<E>>(
        &self,
        queued_since: Instant,
        request: impl Future<Output = Result<T, F>>,
    ) -> Result<T, F> {
        tokio::select! {
            biased;
            result = request => result,
            error = self.until_overdue(queued_since) => Err(error.into()),
        }
    }

    async fn until_overdue(&self, queued_since: Instant) -> E {
        sleep_until(queued_since + self.patience).await;
        loop {
            if let Some((_, error)) = self.last_timeout.get().filter(|&(at, _)| at > queued_since) {
                // In a long outage no request may get as far as the volume's own limit. But on a disk that
                // is only slow, one of these failures mustn't lead to the next for ever.
                if !self.has_succeeded_since.get() {
                    self.note_timeout(error);
                }
                return error;
            }
            sleep(LOOK_EVERY).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// When a request that came `ago` fails, if it does in the next 100 s.
    async fn fails_after(outage: &Outage<()>, ago: u32) -> Option<u64> {
        let since = Instant::now() - ago * SECOND;
        let slow = async {
            sleep(100 * SECOND).await;
            Ok::<(), ()>(())
        };
        outage.limit(since, slow).await.err().map(|()| since.elapsed().as_secs())
    }

    #[tokio::test(start_paused = true)]
    async fn a_queue_counts_only_if_a_request_times_out_after_it_began() {
        let outage = Outage::new(25 * SECOND);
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
        let outage = Outage::new(25 * SECOND);
        outage.note_timeout(());
        assert_eq!(fails_after(&outage, 10).await, Some(25));
        assert_eq!(fails_after(&outage, 10).await, Some(25));
        outage.note_success();
        assert_eq!(fails_after(&outage, 10).await, Some(25));
        assert_eq!(fails_after(&outage, 10).await, None);
    }
}
