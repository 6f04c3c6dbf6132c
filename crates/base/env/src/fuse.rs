//! Stopping everything that uses one drive, on whichever thread, while the process goes on.

use std::rc::Rc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::task::Poll;

use tokio::sync::Notify;

use crate::{Bound, BoundCounts, Bounds, Instant, Job, Local, Rt, Runtime};

/// Blows when code that it [guards](Self::guard) halts, and stays blown.
#[derive(Clone, Default)]
pub struct Fuse(Arc<Wire>);

#[derive(Default)]
struct Wire {
    is_watched: AtomicBool,
    reason: OnceLock<String>,
    blown: Notify,
}

impl Fuse {
    /// A runtime whose halt blows this. From then on none of its tasks takes another step, since what a failed fsync left
    /// behind must not be built on. They aren't dropped, so to whoever waits for one the drive has only hung.
    ///
    /// A halt still ends the process if nobody [watches](Self::until_blown), as during a start.
    pub fn guard(&self, rt: &Rt) -> Rt {
        Rt(Rc::new(Guarded { rt: rt.0.clone(), fuse: self.clone() }))
    }

    pub fn blow(&self, reason: &str) {
        self.0.reason.get_or_init(|| reason.into());
        self.0.blown.notify_one();
    }

    /// For one watcher, which must deal with the failure. Gives its reason.
    pub async fn until_blown(&self) -> &str {
        self.0.is_watched.store(true, Ordering::Release);
        self.0.blown.notified().await;
        self.0.reason.get().expect("it is set before the notice")
    }
}

struct Guarded {
    rt: Rc<dyn Runtime>,
    fuse: Fuse,
}

// A method that was left to its default would quietly change how the guarded code runs.
#[deny(clippy::missing_trait_methods)]
impl Runtime for Guarded {
    fn spawn(&self, mut task: Local<'static, ()>) {
        let wire = self.fuse.0.clone();
        self.rt.spawn(Box::pin(std::future::poll_fn(move |context| match wire.reason.get() {
            Some(_) => Poll::Pending,
            None => task.as_mut().poll(context),
        })));
    }

    fn halt(&self, reason: &str) {
        match self.fuse.0.is_watched.load(Ordering::Acquire) {
            true => self.fuse.blow(reason),
            false => self.rt.halt(reason),
        }
    }

    fn now(&self) -> Instant {
        self.rt.now()
    }

    fn unix_time(&self) -> u64 {
        self.rt.unix_time()
    }

    fn random(&self) -> u64 {
        self.rt.random()
    }

    fn sleep_until(&self, deadline: Instant) -> Local<'static, ()> {
        self.rt.sleep_until(deadline)
    }

    fn thread_delay(&self) -> Option<Local<'static, ()>> {
        self.rt.thread_delay()
    }

    fn busy_share(&self) -> f32 {
        self.rt.busy_share()
    }

    fn offloader(&self, bytes: usize) -> Option<fn(Job)> {
        self.rt.offloader(bytes)
    }

    fn checks_invariants(&self) -> bool {
        self.rt.checks_invariants()
    }

    fn bounds(&self) -> Bounds {
        self.rt.bounds()
    }

    fn reached(&self, bound: Bound) {
        self.rt.reached(bound);
    }

    fn bounds_reached(&self) -> BoundCounts {
        self.rt.bounds_reached()
    }
}
