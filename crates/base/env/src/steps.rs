//! Sharing a thread between tasks that have much to do and tasks that have little.
//!
//! Long work is cut into steps, and yields between them. If every such task then ran once for each look
//! at the sockets, a small request would wait for all their steps at each of its own. So they queue, and
//! one step runs for each look. Nobody waits while the thread has nothing else to do.
//!
//! A place in the queue belongs to the future that took it: that goes on only in its turn, and gives the place up if
//! it is dropped. So the queue is never longer than the work that is waiting, and each waiter's turn comes in one round.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, Waker};

/// Writing a request back takes more steps than starting it, and a thread that falls behind with that runs out of
/// memory. So while both kinds wait, long work has this many steps for each that starts requests.
const WORK_STEPS_PER_START: u32 = 4;

/// Each has a queue of its own.
#[derive(Clone, Copy)]
enum Kind {
    Work,
    Start,
}

struct Place {
    ticket: u64,
    waker: Waker,
    /// No future will give it up.
    is_detached: bool,
}

#[derive(Default)]
struct Queues {
    /// By [`Kind`], and then by ticket.
    waiting: [VecDeque<Place>; 2],
    last_ticket: u64,
    work_steps_since_start: u32,
    /// Set while it sleeps.
    scheduler: Option<Waker>,
}

impl Queues {
    fn is_empty(&self) -> bool {
        self.waiting.iter().all(VecDeque::is_empty)
    }

    fn join(&mut self, kind: Kind, waker: &Waker, is_detached: bool) -> u64 {
        QUEUED_BEHIND_ANOTHER.set(QUEUED_BEHIND_ANOTHER.get() + u64::from(!self.is_empty()));
        self.last_ticket += 1;
        let place = Place { ticket: self.last_ticket, waker: waker.clone(), is_detached };
        self.waiting[kind as usize].push_back(place);
        self.scheduler.take().into_iter().for_each(Waker::wake);
        self.last_ticket
    }

    /// `None` once it has had its turn.
    fn index_of(&self, kind: Kind, ticket: u64) -> Option<usize> {
        self.waiting[kind as usize].binary_search_by_key(&ticket, |place| place.ticket).ok()
    }

    fn take_next(&mut self) -> Option<Place> {
        let [work, starts] = &mut self.waiting;
        if work.is_empty() || (!starts.is_empty() && self.work_steps_since_start >= WORK_STEPS_PER_START) {
            self.work_steps_since_start = 0;
            starts.pop_front()
        } else {
            self.work_steps_since_start = self.work_steps_since_start.saturating_add(1);
            work.pop_front()
        }
    }
}

thread_local! {
    /// A simulated thread has none, since there work takes no time.
    static QUEUES: RefCell<Option<Queues>> = const { RefCell::new(None) };
    static QUEUED_BEHIND_ANOTHER: Cell<u64> = const { Cell::new(0) };
}

fn with_queues<T>(action: impl FnOnce(&mut Queues) -> T) -> Option<T> {
    // A future may be dropped after the thread's variables have been.
    QUEUES.try_with(|queues| queues.borrow_mut().as_mut().map(action)).ok()?
}

/// Lets the event loop look for I/O, the tasks that are ready run, and those that yielded earlier take a step.
pub fn yield_now() -> impl Future<Output = ()> {
    Turn { kind: Kind::Work, state: State::New }
}

/// [`yield_now`] before a step that starts requests, and so makes more work for the thread.
pub fn yield_before_starting() -> impl Future<Output = ()> {
    Turn { kind: Kind::Start, state: State::New }
}

struct Turn {
    kind: Kind,
    state: State,
}

#[derive(Clone, Copy)]
enum State {
    New,
    Queued { ticket: u64 },
    Due,
}

impl Future for Turn {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        let kind = self.kind;
        match self.state {
            State::New => {
                self.state = match with_queues(|queues| queues.join(kind, context.waker(), false)) {
                    Some(ticket) => State::Queued { ticket },
                    None => {
                        wake_after_look(context);
                        State::Due
                    }
                };
                return Poll::Pending;
            }
            // Its task may have been woken for something else. If that let it go on, tasks that are woken often would
            // pass the queue, and fill it with dead places for the others to wait behind.
            State::Queued { ticket } => {
                let still_waits = with_queues(|queues| {
                    let index = queues.index_of(kind, ticket)?;
                    queues.waiting[kind as usize][index].waker.clone_from(context.waker());
                    Some(())
                });
                if still_waits.flatten().is_some() {
                    return Poll::Pending;
                }
            }
            State::Due => {}
        }
        self.state = State::Due;
        Poll::Ready(())
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        if let State::Queued { ticket } = self.state {
            with_queues(|queues| {
                let index = queues.index_of(self.kind, ticket)?;
                queues.waiting[self.kind as usize].remove(index)
            });
        }
    }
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
/// However often it asks, it has one place.
pub fn poll_again_later(context: &mut Context<'_>) {
    let is_queued = with_queues(|queues| {
        let is_its_own = |place: &Place| place.is_detached && place.waker.will_wake(context.waker());
        if !queues.waiting[Kind::Work as usize].iter().any(is_its_own) {
            queues.join(Kind::Work, context.waker(), true);
        }
    });
    if is_queued.is_none() {
        wake_after_look(context);
    }
}

fn wake_after_look(context: &mut Context<'_>) {
    let _ = pin!(tokio::task::yield_now()).poll(context);
}

/// How often a task on this thread has yielded, and found another waiting for a step before it.
pub fn contended_steps() -> u64 {
    QUEUED_BEHIND_ANOTHER.get()
}

/// Gives this thread its queues, and serves them for ever.
pub async fn schedule_steps() {
    struct Installed;
    impl Drop for Installed {
        fn drop(&mut self) {
            QUEUES.take();
        }
    }
    QUEUES.set(Some(Queues::default()));
    let _installed = Installed;
    loop {
        let has_waiter = poll_fn(|context| {
            let is_idle = with_queues(|queues| {
                queues.scheduler = queues.is_empty().then(|| context.waker().clone());
                queues.is_empty()
            });
            if is_idle.expect("they are there for as long as this task") {
                Poll::Pending
            } else {
                Poll::Ready(())
            }
        });
        has_waiter.await;
        // Tokio looks at the sockets before it resumes this, and so their tasks go first.
        tokio::task::yield_now().await;
        if let Some(next) = with_queues(Queues::take_next).flatten() {
            next.waker.wake();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::rc::Rc;

    use futures::FutureExt;
    use futures::future::join_all;
    use tokio::task::spawn_local;

    use super::*;
    use crate::race;

    fn on_thread_with_queues(test: impl Future<Output = ()>) {
        let event_loop =
            tokio::runtime::Builder::new_current_thread().build_local(Default::default()).unwrap();
        event_loop.spawn_local(schedule_steps());
        event_loop.block_on(async {
            tokio::task::yield_now().await;
            test.await;
        });
    }

    /// The names of tasks, one for each step that they have taken.
    #[derive(Clone, Default)]
    struct Record(Rc<RefCell<String>>);

    impl Record {
        async fn take_steps<F: Future>(self, name: char, count: usize, yielding: impl Fn() -> F) {
            for _ in 0..count {
                yielding().await;
                self.0.borrow_mut().push(name);
            }
        }
    }

    /// Has its task polled after every look at the sockets.
    async fn keep_waking() {
        loop {
            tokio::task::yield_now().await;
        }
    }

    /// Bug 3140.
    #[test]
    fn a_task_that_is_woken_for_other_things_gets_no_more_steps_than_the_rest() {
        on_thread_with_queues(async {
            let record = Record::default();
            let steps = |name| record.clone().take_steps(name, 4, yield_now);
            join_all([
                spawn_local(steps('a')),
                spawn_local(race(steps('b'), keep_waking())),
                spawn_local(steps('c')),
            ])
            .await;
            assert_eq!(record.0.take(), "abc".repeat(4));
        });
    }

    /// Bug 3140.
    #[test]
    fn yields_that_were_given_up_hold_nobody_back() {
        on_thread_with_queues(async {
            (0..100).for_each(|_| assert!(yield_now().now_or_never().is_none()));
            let looks = Record::default();
            let watch = looks.clone().take_steps('.', 1000, tokio::task::yield_now);
            race(spawn_local(yield_now()).map(drop), watch).await;
            assert!(looks.0.take().len() < 5);
        });
    }

    #[test]
    fn a_yield_that_is_given_up_leaves_its_task_the_turn_that_it_asked_for_by_hand() {
        on_thread_with_queues(async {
            let mut has_asked = false;
            let task = spawn_local(poll_fn(move |context| {
                if std::mem::replace(&mut has_asked, true) {
                    return Poll::Ready(true);
                }
                let mut given_up = pin!(yield_now());
                assert!(given_up.as_mut().poll(context).is_pending());
                poll_again_later(context);
                Poll::Pending
            }));
            let too_late = Record::default().take_steps('.', 100, tokio::task::yield_now).map(|()| false);
            assert!(race(task.map(Result::unwrap), too_late).await);
        });
    }

    #[test]
    fn long_work_and_new_requests_share_the_thread_however_many_wait_of_each() {
        on_thread_with_queues(async {
            let record = Record::default();
            let work = (0..2).map(|_| spawn_local(record.clone().take_steps('w', 6, yield_now)));
            let starts =
                (0..5).map(|_| spawn_local(record.clone().take_steps('s', 1, yield_before_starting)));
            join_all(work.chain(starts)).await;
            assert_eq!(record.0.take(), "wwwws".repeat(3) + "ss");
        });
    }
}
