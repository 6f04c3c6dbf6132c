//! One timer for all of a connection's requests.
//!
//! Each may wait equally long, and hardly any does. A timer of its own would cost it an allocation, and several
//! looks at the clock.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::rc::{Rc, Weak};
use std::task::{Poll, Waker};
use std::time::Duration;

use ::slab::Slab;
use kelpie_env::{Instant, Rt, Task};

pub(crate) struct Deadlines {
    rt: Rt,
    timeout: Duration,
    waiting: RefCell<Slab<Waiting>>,
    arrivals: Cell<u64>,
    /// It sleeps until the earliest that it last saw. No request since can be due sooner.
    timer: RefCell<Option<Task>>,
    is_timer_running: Cell<bool>,
}

struct Waiting {
    due: Instant,
    number: u64,
    /// Taken when it is due.
    waker: Option<Waker>,
}

struct Listed<'a>(&'a Deadlines, usize);

impl Drop for Listed<'_> {
    fn drop(&mut self) {
        self.0.waiting.borrow_mut().remove(self.1);
    }
}

impl Deadlines {
    pub fn new(rt: &Rt, timeout: Duration) -> Rc<Self> {
        let (waiting, arrivals, timer, is_timer_running) = Default::default();
        Rc::new(Self { rt: rt.clone(), timeout, waiting, arrivals, timer, is_timer_running })
    }

    /// Ends when the timeout has passed since its first poll.
    pub fn expiry(self: &Rc<Self>) -> impl Future<Output = ()> {
        let mut listed = None;
        poll_fn(move |context| {
            let &mut Listed(_, key) = listed.get_or_insert_with(|| self.list(context.waker().clone()));
            let Some(waker) = &mut self.waiting.borrow_mut()[key].waker else { return Poll::Ready(()) };
            waker.clone_from(context.waker());
            Poll::Pending
        })
    }

    fn list(self: &Rc<Self>, waker: Waker) -> Listed<'_> {
        let (due, number) = (self.rt.now() + self.timeout, self.arrivals.replace(self.arrivals.get() + 1));
        if !self.is_timer_running.replace(true) {
            self.timer.replace(Some(self.rt.task(Self::keep_time(
                Rc::downgrade(self),
                self.rt.clone(),
                due,
            ))));
        }
        Listed(self, self.waiting.borrow_mut().insert(Waiting { due, number, waker: Some(waker) }))
    }

    async fn keep_time(this: Weak<Self>, rt: Rt, first: Instant) {
        let mut next = Some(first);
        while let Some(due) = next {
            rt.sleep_until(due).await;
            next = this.upgrade().and_then(|this| this.wake_through(due.max(rt.now())));
        }
    }

    /// Wakes those that are due, in the order that they came, and says when the next is.
    fn wake_through(&self, now: Instant) -> Option<Instant> {
        let mut waiting = self.waiting.borrow_mut();
        let (mut due, later): (Vec<_>, Vec<_>) =
            waiting.iter_mut().map(|(_, it)| it).partition(|it| it.due <= now);
        due.sort_unstable_by_key(|it| it.number);
        due.into_iter().filter_map(|it| it.waker.take()).for_each(Waker::wake);
        let next = later.iter().map(|it| it.due).min();
        self.is_timer_running.set(next.is_some());
        next
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use kelpie_sim_env::World;

    use super::*;

    #[test]
    fn each_expires_in_its_own_time_whichever_others_are_given_up() {
        const SECOND: Duration = Duration::from_secs(1);
        let world = World::new(1);
        let rt = world.rt();
        let deadlines = Deadlines::new(&rt, 10 * SECOND);
        let wait = async |(start, patience): (u32, u32)| {
            rt.sleep(start * SECOND).await;
            let began = rt.now();
            rt.timeout(patience * SECOND, deadlines.expiry())
                .await
                .ok()
                .map(|()| (rt.now() - began).as_secs())
        };
        let waits = world.run(join_all([(0, 1), (2, 20), (3, 5), (4, 20), (4, 20), (30, 20)].map(wait)));
        assert_eq!(waits, [None, Some(10), None, Some(10), Some(10), Some(10)]);
    }
}
