//! Time, randomness and tasks.

use std::ops::{Add, Sub};
use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{AbortHandle, abortable};
use tokio::sync::oneshot;

use crate::racing::{Limit, Timeout};
use crate::{Bound, BoundCounts, Bounds, Local};

/// A reading of this node's monotonic clock, in nanoseconds. It means nothing to another node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Instant(pub u64);

impl Add<Duration> for Instant {
    type Output = Self;
    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(u64::try_from(duration.as_nanos()).unwrap_or(u64::MAX)))
    }
}

impl Sub for Instant {
    type Output = Duration;
    /// Zero if `earlier` is in fact later.
    fn sub(self, earlier: Self) -> Duration {
        Duration::from_nanos(self.0.saturating_sub(earlier.0))
    }
}

/// Work for any thread. It must never block.
pub type Job = Box<dyn FnOnce() + Send>;

/// A single-threaded executor with a clock.
pub trait Runtime {
    /// It may stop, or run at any rate. So it decides when to try something, and never what is true.
    fn now(&self) -> Instant;
    /// Seconds since 1970, for labels that people read, and for work that outlasts a restart. No answer may depend on it.
    fn unix_time(&self) -> u64;
    fn random(&self) -> u64;
    fn spawn(&self, task: Local<'static, ()>);
    fn sleep_until(&self, deadline: Instant) -> Local<'static, ()>;
    /// Ends the node at once, as a crash would: for faults that it must not outlive, such as a
    /// failed fsync. A simulated node ends when the calling task next waits.
    fn halt(&self, reason: &str);

    /// What a message between threads must wait for. A real machine delays it without being asked.
    fn thread_delay(&self) -> Option<Local<'static, ()>> {
        None
    }

    /// For how much of the time since it last asked this thread has been awake, from 0 to 1.
    fn busy_share(&self) -> f32 {
        0.0
    }

    /// Takes a job that goes over so many bytes to another thread, if this one has no time for it.
    fn offloader(&self, _bytes: usize) -> Option<fn(Job)> {
        None
    }

    /// Whether to assert, as it runs, the invariants that cost too much for a real node.
    fn checks_invariants(&self) -> bool {
        false
    }

    fn bounds(&self) -> Bounds;

    /// Counts one meeting with a limit.
    fn reached(&self, bound: Bound);

    fn bounds_reached(&self) -> BoundCounts;
}

/// A shared handle to the [`Runtime`], with conveniences.
#[derive(Clone)]
pub struct Rt(pub Rc<dyn Runtime>);

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("timed out")]
pub struct Elapsed;

/// A running task, cancelled when this is dropped.
#[must_use = "dropping a task cancels it"]
pub struct Task(AbortHandle);

impl Drop for Task {
    fn drop(&mut self) {
        self.0.abort();
    }
}

impl Rt {
    pub fn now(&self) -> Instant {
        self.0.now()
    }

    pub fn unix_time(&self) -> u64 {
        self.0.unix_time()
    }

    pub fn random(&self) -> u64 {
        self.0.random()
    }

    pub fn busy_share(&self) -> f32 {
        self.0.busy_share()
    }

    pub fn checks_invariants(&self) -> bool {
        self.0.checks_invariants()
    }

    pub fn bounds(&self) -> Bounds {
        self.0.bounds()
    }

    /// See [`Runtime::reached`].
    pub fn reached(&self, bound: Bound) {
        self.0.reached(bound);
    }

    pub fn bounds_reached(&self) -> BoundCounts {
        self.0.bounds_reached()
    }

    /// Between half and one and a half times `mean`, so that nodes don't act in step.
    pub fn jitter(&self, mean: Duration) -> Duration {
        mean / 2 + mean * (self.random() % 1024) as u32 / 1024
    }

    /// Runs `future` until it ends or the node does.
    pub fn spawn(&self, future: impl Future<Output = ()> + 'static) {
        self.0.spawn(Box::pin(future));
    }

    /// Runs `future` until it ends or the handle is dropped.
    pub fn task(&self, future: impl Future<Output = ()> + 'static) -> Task {
        let (future, handle) = abortable(future);
        self.spawn(future.map(drop));
        Task(handle)
    }

    /// See [`Runtime::thread_delay`].
    pub async fn cross_threads(&self) {
        if let Some(delay) = self.0.thread_delay() {
            delay.await;
        }
    }

    /// The same for code that can't wait. On a real machine `send` is called at once.
    pub fn after_crossing_threads(&self, send: impl FnOnce() + 'static) {
        match self.0.thread_delay() {
            Some(delay) => self.spawn(delay.map(|()| send())),
            None => send(),
        }
    }

    /// Has another thread do `work`, which goes over so many bytes, if this one is saturated. Otherwise gives it back.
    pub fn offload<T, W>(&self, bytes: usize, work: W) -> Result<impl Future<Output = T> + use<T, W>, W>
    where
        T: Send + 'static,
        W: FnOnce() -> T + Send + 'static,
    {
        let Some(start) = self.0.offloader(bytes) else { return Err(work) };
        let (sender, outcome) = oneshot::channel();
        start(Box::new(move || drop(sender.send(work()))));
        Ok(outcome.map(|outcome| outcome.expect("every job is run")))
    }

    pub fn sleep(&self, duration: Duration) -> Local<'static, ()> {
        self.0.sleep_until(self.now() + duration)
    }

    pub fn sleep_until(&self, deadline: Instant) -> Local<'static, ()> {
        self.0.sleep_until(deadline)
    }

    /// The time runs from the first poll.
    pub fn timeout<F: Future>(&self, limit: Duration, future: F) -> Timeout<'_, F> {
        Timeout::new(self, Limit::After(limit), future)
    }

    /// Sets no timer if `future` is ready at once.
    pub fn deadline<F: Future>(&self, at: Instant, future: F) -> Timeout<'_, F> {
        Timeout::new(self, Limit::At(at), future)
    }

    /// See [`Runtime::halt`]. Never returns.
    pub async fn halt<T>(&self, reason: &str) -> T {
        self.0.halt(reason);
        std::future::pending().await
    }
}
