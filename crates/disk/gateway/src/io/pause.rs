//! Holding a disk's writes back while a group of snapshots reaches one instant.
//!
//! No answer depends on it. A group finds out for itself whether a disk was written meanwhile, and then fails.

use std::cell::{Cell, RefCell};

use kelpie_env::{Instant, Rt, Signal, Wait};

use crate::timeouts;

#[derive(Default)]
pub(crate) struct Pause {
    /// The attempts that it is for. It is over when there are none.
    groups: RefCell<Vec<u64>>,
    began: Cell<Instant>,
    /// The next one begins no sooner. Guests get as long as the last one took, however many groups fail.
    rests_until: Cell<Instant>,
    ended: Signal,
}

impl Pause {
    pub fn is_on(&self) -> bool {
        !self.groups.borrow().is_empty()
    }

    fn deadline(&self) -> Instant {
        self.began.get() + timeouts::GROUP_PAUSE_MAX
    }

    /// A group that comes during a pause shares what is left of it.
    pub async fn begin(&self, rt: &Rt, attempt: u64) {
        self.expire(rt.now());
        while !self.is_on() && rt.now() < self.rests_until.get() {
            rt.sleep_until(self.rests_until.get()).await;
        }
        if !self.is_on() {
            self.began.set(rt.now());
        }
        self.groups.borrow_mut().push(attempt);
    }

    pub fn end(&self, now: Instant, attempt: u64) {
        let was_on = self.is_on();
        self.groups.borrow_mut().retain(|&other| other != attempt);
        if was_on && !self.is_on() {
            self.rest_from(now.min(self.deadline()));
        }
    }

    fn expire(&self, now: Instant) {
        if self.is_on() && now >= self.deadline() {
            self.groups.take();
            self.rest_from(self.deadline());
        }
    }

    fn rest_from(&self, end: Instant) {
        self.rests_until.set(end + (end - self.began.get()));
        self.ended.notify();
    }

    /// Waits for this pause, and not for the next.
    pub async fn outlast(&self, rt: &Rt) {
        let _ = Wait::GroupSnapshot.during(rt.deadline(self.deadline(), self.ended.notified())).await;
        self.expire(rt.now());
    }
}
