//! Staying awake for a guest that makes one quick request after another, on the threads that serve its gateway.
//!
//! Only the gateway can tell such a guest from a busy host, whose calls come as often but whose cores have better
//! things to do. So while it polls itself ([`Vigil`](kelpie_event_loop::Vigil)), its appends ask to be polled for.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Poll, Waker};
use std::time::{Duration, Instant};

use kelpie_event_loop::{Polling, Spin};

/// From one of that guest's calls to the next.
const POLL_TIME: Duration = Duration::from_micros(400);
/// The guest, the gateway and the keeper each need one to themselves, or polling only keeps another waiting.
const CORES_MIN: usize = 4;

/// A thread that is preempted twice within so many calls shares its core. Asleep, it would get that back sooner.
const CALLS_PER_PREEMPTION_MIN: u32 = 200;
const CONTENTION_PAUSE: Duration = Duration::from_secs(1);

static IS_ALLOWED: AtomicBool = AtomicBool::new(false);

thread_local! {
    static POLLS_UNTIL: Cell<Option<Instant>> = const { Cell::new(None) };
    static SPIN: RefCell<Spin> = RefCell::default();
    static CONTENTION: RefCell<Contention> = RefCell::default();
    static IDLE_TASK: RefCell<Option<Waker>> = const { RefCell::new(None) };
}

/// For all of the process's threads. Until this is called, they don't poll for calls.
pub fn set_polling(polling: Polling) {
    IS_ALLOWED.store(polling == Polling::On && crate::runtime::cores() >= CORES_MIN, Relaxed);
}

/// Keeps this thread's event loop from sleeping for a moment.
pub fn expect_another_call() {
    let now = Instant::now();
    if IS_ALLOWED.load(Relaxed) && CONTENTION.with_borrow_mut(|it| it.allows_polling(now, preemptions)) {
        POLLS_UNTIL.set(Some(now + POLL_TIME));
    }
}

/// Whether others want this thread's core.
#[derive(Default)]
struct Contention {
    preemptions: libc::c_long,
    calls_on_probation: u32,
    paused_until: Option<Instant>,
}

impl Contention {
    fn allows_polling(&mut self, now: Instant, count_preemptions: impl FnOnce() -> libc::c_long) -> bool {
        if self.paused_until.is_some_and(|until| now < until) {
            return false;
        }
        let preemptions = count_preemptions();
        if std::mem::replace(&mut self.preemptions, preemptions) == preemptions {
            self.calls_on_probation = self.calls_on_probation.saturating_sub(1);
        } else if self.calls_on_probation == 0 {
            self.calls_on_probation = CALLS_PER_PREEMPTION_MIN;
        } else {
            (self.paused_until, self.calls_on_probation) = (Some(now + CONTENTION_PAUSE), 0);
            return false;
        }
        true
    }
}

/// Of this thread, so far.
fn preemptions() -> libc::c_long {
    // SAFETY: the struct holds only integers, for which zero is valid, and the kernel writes only within it.
    unsafe {
        let mut usage: libc::rusage = std::mem::zeroed();
        libc::getrusage(libc::RUSAGE_THREAD, &raw mut usage);
        usage.ru_nivcsw
    }
}

/// A task that does nothing. An event loop that has one to run looks for events without sleeping.
pub fn idle_task() -> impl Future<Output = ()> {
    poll_fn(|context| {
        IDLE_TASK.set(Some(context.waker().clone()));
        Poll::Pending
    })
}

/// For an event loop that is about to sleep. Says whether it won't.
pub fn stay_awake() -> bool {
    let Some(until) = POLLS_UNTIL.get() else { return false };
    let now = Instant::now();
    let polls = now < until && SPIN.with_borrow_mut(|spin| spin.go_on(now));
    if polls {
        IDLE_TASK.with_borrow(|task| task.iter().for_each(Waker::wake_by_ref));
    } else {
        POLLS_UNTIL.set(None);
        SPIN.with_borrow_mut(|spin| spin.stop(now));
    }
    polls
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of 10,000 calls are polled for, by a thread that is preempted once in so many.
    fn polled(calls_per_preemption: u32) -> usize {
        let (mut contention, start) = (Contention::default(), Instant::now());
        let polls = |&call: &u32| {
            contention.allows_polling(start + POLL_TIME * call, || (call / calls_per_preemption).into())
        };
        (0..10_000).filter(polls).count()
    }

    #[test]
    fn a_thread_that_shares_its_core_hardly_polls() {
        assert_eq!(polled(1000), 10_000);
        assert!(polled(10) < 100);
    }
}
