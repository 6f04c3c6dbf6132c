//! The time limit of a request that had to queue in its front end.
//!
//! A volume times a request from when it is given it. In an outage, those behind a front end's limit would
//! get their turn only as the ones in front fail, and would then wait all over again. So there is one rule:
//!
//! **A request fails once it has waited 25 s by the [`WaitClock`], or its disk is out of service.** The clock leaves
//! out the time spent waiting for the client and for the operator's limits. A disk is *out of service* when a
//! request has timed out, and none has succeeded for 25 s.
//!
//! The rule is applied as late as the promise of an answer in 30 s allows. While other requests succeed, one gets
//! a little longer. And a disk that is out of service fails only requests that are 25 s old, unless the front end
//! can't tell their age, and so calls [`Outage::expire`].

use std::cell::{Cell, RefCell};
use std::time::Duration;

use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until};

use crate::wait_clock::WaitClock;

const LOOK_EVERY: Duration = Duration::from_millis(250);
/// With no success for this long, a queue has stopped moving. It has to be well under the 5 s that may follow the limit.
const STANDSTILL: Duration = Duration::from_secs(3);
/// For a request whose queue is still moving. Of the 5 s that may follow the limit, 2 can go on noticing that it came.
const GRACE: Duration = Duration::from_secs(2);

/// What one client's requests have shown of an outage. `E` is how they fail.
pub struct Outage<E> {
    patience: Duration,
    timed_out: E,
    clock: RefCell<WaitClock>,
    last_success: Cell<Instant>,
    timeouts: Cell<Option<Timeouts<E>>>,
    /// When the latest was, whatever has succeeded since, and its error.
    last_timeout: Cell<Option<(Instant, E)>>,
    /// Which requests were last told to fail, and how.
    expired: Cell<(Came, E)>,
    expiry: Notify,
}

/// The requests that have waited in vain since the last success.
#[derive(Clone, Copy)]
pub struct Timeouts<E> {
    pub first: Instant,
    pub last: Instant,
    pub error: E,
}

/// Picks requests by when they came.
#[derive(Clone, Copy)]
pub enum Came {
    /// Even those that never had to queue, if they watch [`Outage::until_all_expire`].
    QueuedOrNot,
    Whenever,
    NotBefore(Instant),
}

impl Came {
    pub fn includes(self, since: Instant) -> bool {
        match self {
            Self::QueuedOrNot | Self::Whenever => true,
            Self::NotBefore(earliest) => since >= earliest,
        }
    }
}

impl<E: Copy> Outage<E> {
    pub fn new(patience: Duration, timed_out: E) -> Self {
        Self {
            patience,
            timed_out,
            clock: RefCell::default(),
            last_success: Cell::new(Instant::now()),
            timeouts: Cell::new(None),
            last_timeout: Cell::new(None),
            expired: Cell::new((Came::Whenever, timed_out)),
            expiry: Notify::new(),
        }
    }

    pub fn note_success(&self) {
        self.last_success.set(Instant::now());
        self.timeouts.set(None);
    }

    /// A request has waited for all of its time.
    pub fn note_timeout(&self, error: E) {
        let now = Instant::now();
        let first = self.timeouts.get().map_or(now, |timeouts| timeouts.first);
        self.timeouts.set(Some(Timeouts { first, last: now, error }));
        self.last_timeout.set(Some((now, error)));
    }

    /// Whether there are replies that the client has no room for.
    pub fn note_awaits_client(&self, awaits_client: bool) {
        self.clock.borrow_mut().note_awaits_client(awaits_client);
    }

    /// Whether the disk's limits are at work. A front end says so at least once a second while it has requests.
    pub fn note_throttled(&self, is_throttled: bool) {
        self.clock.borrow_mut().note_throttled(is_throttled);
    }

    /// How long a request that came then has waited, as the rule counts it.
    pub fn waited(&self, since: Instant) -> Duration {
        self.clock.borrow().waited(since)
    }

    /// For how long nothing has succeeded, when neither the client nor the limits are why.
    pub fn standstill(&self) -> Duration {
        if self.clock.borrow().is_throttled() { Duration::ZERO } else { self.waited(self.last_success.get()) }
    }

    pub fn timeouts(&self) -> Option<Timeouts<E>> {
        self.timeouts.get()
    }

    /// The timeouts that show the disk to be out of service, if it is.
    pub fn out_of_service(&self) -> Option<Timeouts<E>> {
        self.timeouts().filter(|timeouts| timeouts.last - self.last_success.get() >= self.patience)
    }

    /// Fails these of the requests that are running under [`Self::limit`].
    pub fn expire(&self, came: Came, error: E) {
        self.expired.set((came, error));
        self.expiry.notify_waiters();
    }

    /// Runs a request that came at `since` until it ends, or has waited for as long as it may.
    pub async fn limit<T>(&self, since: Instant, request: impl Future<Output = T>) -> Result<T, E> {
        tokio::select! {
            biased;
            outcome = request => Ok(outcome),
            error = self.until_overdue(since) => Err(error),
            error = self.until_expired(|came| came.includes(since)) => Err(error),
        }
    }

    /// For a request that its volume times.
    pub async fn until_all_expire(&self) -> E {
        self.until_expired(|came| matches!(came, Came::QueuedOrNot)).await
    }

    async fn until_expired(&self, is_among: impl Fn(Came) -> bool) -> E {
        loop {
            self.expiry.notified().await;
            let (came, error) = self.expired.get();
            if is_among(came) {
                return error;
            }
        }
    }

    async fn until_overdue(&self, since: Instant) -> E {
        sleep_until(since + self.patience).await;
        while !self.is_overdue(since) {
            sleep(LOOK_EVERY).await;
        }
        // A full cluster goes on serving reads, and its writes must still say why they failed.
        let cause = self.last_timeout.get().filter(|&(at, _)| at > since);
        let error = cause.map_or(self.timed_out, |(_, error)| error);
        // In a long outage no request may get as far as the volume's own limit.
        self.note_timeout(error);
        error
    }

    /// For a request that came at least `patience` ago.
    fn is_overdue(&self, since: Instant) -> bool {
        let shows_fault = |timeouts: Option<Timeouts<E>>| timeouts.is_some_and(|it| it.last > since);
        let limit = if shows_fault(self.timeouts()) || self.standstill() >= STANDSTILL {
            self.patience
        } else if self.clock.borrow().is_throttled() {
            // The clock may yet turn out to have stopped when the limits set in.
            Duration::MAX
        } else {
            self.patience + GRACE
        };
        self.waited(since) >= limit || shows_fault(self.out_of_service())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// One whose client has been idle for a while.
    async fn outage() -> Outage<()> {
        let outage = Outage::new(25 * SECOND, ());
        sleep(100 * SECOND).await;
        outage
    }

    /// When a request that came `ago` to a disk with limits fails, if it does in the next 100 s.
    async fn fails_after(outage: &Outage<()>, ago: u32) -> Option<u64> {
        fails_after_if(outage, ago, true).await
    }

    async fn fails_after_if(outage: &Outage<()>, ago: u32, is_throttled: bool) -> Option<u64> {
        let since = Instant::now() - ago * SECOND;
        let slow = async {
            for _ in 0..100 {
                outage.note_throttled(is_throttled);
                sleep(SECOND).await;
            }
        };
        outage.limit(since, slow).await.err().map(|()| since.elapsed().as_secs())
    }

    #[tokio::test(start_paused = true)]
    async fn a_queue_counts_only_if_a_request_times_out_after_it_began() {
        let outage = outage().await;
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
        let outage = outage().await;
        outage.note_timeout(());
        assert_eq!(fails_after(&outage, 10).await, Some(25));
        assert_eq!(fails_after(&outage, 10).await, Some(25));
        outage.note_success();
        assert_eq!(fails_after(&outage, 10).await, None);
    }

    #[tokio::test(start_paused = true)]
    async fn an_overdue_request_fails_as_those_in_front_did_though_others_succeed() {
        let outage = Outage::new(25 * SECOND, "timed out");
        let meanwhile = async {
            sleep(SECOND).await;
            outage.note_timeout("no space");
            outage.note_success();
        };
        let request = outage.limit(Instant::now(), sleep(100 * SECOND));
        assert_eq!(tokio::join!(request, meanwhile).0, Err("no space"));
    }

    /// Overdue requests are charged to the limits as they start, which then seem to be at work.
    #[tokio::test(start_paused = true)]
    async fn limits_that_set_in_after_a_timeout_excuse_nothing() {
        let outage = outage().await;
        outage.note_success();
        outage.note_timeout(());
        assert_eq!(fails_after(&outage, 25).await, Some(25));
    }

    #[tokio::test(start_paused = true)]
    async fn without_limits_a_standstill_is_an_outage_and_slow_progress_gets_only_a_little_longer() {
        assert_eq!(fails_after_if(&outage().await, 20, false).await, Some(25));
        let outage = outage().await;
        outage.note_success();
        assert_eq!(fails_after_if(&outage, 24, false).await, Some(27));

        let crawl = async {
            for _ in 0..50 {
                outage.note_success();
                sleep(2 * SECOND).await;
            }
        };
        assert_eq!(tokio::join!(fails_after_if(&outage, 20, false), crawl).0, Some(27));
    }

    #[tokio::test(start_paused = true)]
    async fn a_queue_that_the_limits_built_up_is_served_once_they_are_lifted() {
        // Even if the disk then stalls.
        for stall in [2, 20] {
            let outage = outage().await;
            let since = Instant::now();
            assert_eq!(fails_after(&outage, 0).await, None);
            outage.note_throttled(false);
            assert_eq!(outage.limit(since, sleep(stall * SECOND)).await, Ok(()));
        }
    }
}
