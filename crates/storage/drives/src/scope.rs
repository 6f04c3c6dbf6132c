//! The runtime that a drive's store is handed. A store halts when it can't go on safely, which here ends only
//! that store.

use std::cell::OnceCell;
use std::rc::Rc;

use kelpie_env::{Bound, BoundCounts, Bounds, Instant, Local, Rt, Runtime, Signal, race};

pub struct Scope {
    rt: Rt,
    halting: Rc<Halting>,
}

#[derive(Default)]
struct Halting {
    reason: OnceCell<String>,
    signal: Signal,
}

impl Halting {
    async fn reason(&self) -> String {
        self.signal.until(|| self.reason.get().cloned()).await
    }
}

impl Scope {
    pub fn new(rt: &Rt) -> Rc<Self> {
        Rc::new(Self { rt: rt.clone(), halting: Rc::default() })
    }

    pub fn is_halted(&self) -> bool {
        self.halting.reason.get().is_some()
    }

    /// Ends when the store halts, with its reason.
    pub async fn halted(&self) -> String {
        self.halting.reason().await
    }
}

impl Runtime for Scope {
    fn now(&self) -> Instant {
        self.rt.now()
    }

    fn unix_time(&self) -> u64 {
        self.rt.unix_time()
    }

    fn random(&self) -> u64 {
        self.rt.random()
    }

    /// No task takes another step after a halt: what a failed fsync left behind must not be built on.
    fn spawn(&self, task: Local<'static, ()>) {
        let halting = self.halting.clone();
        self.rt.spawn(race(async move { drop(halting.reason().await) }, task));
    }

    fn sleep_until(&self, deadline: Instant) -> Local<'static, ()> {
        self.rt.sleep_until(deadline)
    }

    fn halt(&self, reason: &str) {
        self.halting.reason.get_or_init(|| reason.to_owned());
        self.halting.signal.notify();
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
