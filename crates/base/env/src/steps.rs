//! Sharing a thread between tasks that have much to do and tasks that have little.
//!
//! Long work is cut into steps, and yields between them. If every such task then ran once for each look
//! at the sockets, a small request would wait for all their steps at each of its own. So they queue, and
//! one step runs for each look. Nobody waits while the thread has nothing else to do.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::pin;
use std::task::{Context, Poll, Waker};

#[derive(Default)]
struct Queue {
    waiting: VecDeque<Waker>,
    /// Set while it sleeps.
    scheduler: Option<Waker>,
}

thread_local! {
    /// A simulated thread has none, since there work takes no time.
    static QUEUE: RefCell<Option<Queue>> = const { RefCell::new(None) };
    static QUEUED_BEHIND_ANOTHER: Cell<u64> = const { Cell::new(0) };
}

/// Lets the event loop look for I/O, the tasks that are ready run, and those that yielded earlier take a step.
pub async fn yield_now() {
    let mut has_yielded = false;
    poll_fn(|context| {
        if std::mem::replace(&mut has_yielded, true) {
            return Poll::Ready(());
        }
        enqueue(context, |_| true);
        Poll::Pending
    })
    .await
}

/// Cuts a long loop into steps of about 150 µs. It goes by a count of the work, so that it yields in the simulator too.
#[derive(Default)]
pub struct YieldBudget {
    spent: usize,
}

impl YieldBudget {
    const UNITS_PER_STEP: usize = 1500;

    /// A unit is about 100 ns: a look-up in a map, or a small allocation.
    pub async fn spend(&mut self, units: usize) {
        self.spent += units;
        if self.spent >= Self::UNITS_PER_STEP {
            self.spent = 0;
            yield_now().await;
        }
    }
}

/// [`yield_now`] for a hand-written future, which may be polled for other reasons while it waits for its step.
pub fn poll_again_later(context: &mut Context<'_>) {
    let waker = context.waker().clone();
    enqueue(context, |waiting| !waiting.iter().any(|other| other.will_wake(&waker)));
}

fn enqueue(context: &mut Context<'_>, needs_place: impl FnOnce(&VecDeque<Waker>) -> bool) {
    QUEUE.with_borrow_mut(|queue| match queue {
        None => drop(pin!(tokio::task::yield_now()).poll(context)),
        Some(Queue { waiting, scheduler }) if needs_place(waiting) => {
            QUEUED_BEHIND_ANOTHER.set(QUEUED_BEHIND_ANOTHER.get() + u64::from(!waiting.is_empty()));
            waiting.push_back(context.waker().clone());
            scheduler.take().into_iter().for_each(Waker::wake);
        }
        Some(_) => {}
    });
}

/// How often a task on this thread has yielded, and found another waiting for a step before it.
pub fn contended_steps() -> u64 {
    QUEUED_BEHIND_ANOTHER.get()
}

/// Gives this thread its queue, and serves it for ever.
pub async fn schedule_steps() {
    struct Installed;
    impl Drop for Installed {
        fn drop(&mut self) {
            QUEUE.take();
        }
    }
    QUEUE.set(Some(Queue::default()));
    let _installed = Installed;
    loop {
        let next = poll_fn(|context| {
            QUEUE.with_borrow_mut(|queue| {
                let queue = queue.as_mut().expect("it is there for as long as this task");
                queue.scheduler = queue.waiting.is_empty().then(|| context.waker().clone());
                queue.waiting.front().cloned().map_or(Poll::Pending, Poll::Ready)
            })
        });
        let next = next.await;
        // Tokio looks at the sockets before it resumes this, and so their tasks go first.
        tokio::task::yield_now().await;
        QUEUE.with_borrow_mut(|queue| queue.as_mut().and_then(|queue| queue.waiting.pop_front()));
        next.wake();
    }
}
