//! Closing, on another thread, what a VM could make slow to close.
//!
//! Whoever lets go of a file last does the work of closing it. A TCP socket can linger for as long as its maker likes,
//! and memory takes seconds to free. A Unix socket is as bad, since such descriptors may be queued in it.

use std::collections::VecDeque;
use std::ops::Deref;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

const THREAD_RETRY: Duration = Duration::from_millis(250);

/// One for each listening socket, so that a VM holds up only itself. It has at most one thread, and none while it is idle.
///
/// Its queue is bounded by its users: whatever could add to it again and again first waits for [`poll_idle`](Self::poll_idle).
#[derive(Clone, Default)]
pub struct Closer(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    jobs: VecDeque<Box<dyn FnOnce() + Send>>,
    has_thread: bool,
    waiting: Vec<Waker>,
}

/// Jobs are left only if no thread could be had for them. Leaking them is better than blocking.
impl Drop for State {
    fn drop(&mut self) {
        self.jobs.drain(..).for_each(std::mem::forget);
    }
}

impl Closer {
    /// Runs `job` after those before it.
    pub fn run(&self, job: impl FnOnce() + Send + 'static) {
        let mut state = self.state();
        state.jobs.push_back(Box::new(job));
        self.start(&mut state);
    }

    pub fn close(&self, thing: impl Send + 'static) {
        self.run(move || drop(thing));
    }

    pub fn guard<T: Send>(&self, thing: T) -> Guarded<T> {
        Guarded { thing: Some(thing), closer: self.clone() }
    }

    /// Ready once every job has ended.
    pub fn poll_idle(&self, cx: &mut Context<'_>) -> Poll<()> {
        let mut state = self.state();
        if !state.has_thread && state.jobs.is_empty() {
            return Poll::Ready(());
        }
        self.start(&mut state);
        if !state.has_thread {
            let waker = cx.waker().clone();
            tokio::spawn(async move {
                tokio::time::sleep(THREAD_RETRY).await;
                waker.wake();
            });
        } else if !state.waiting.iter().any(|known| known.will_wake(cx.waker())) {
            state.waiting.push(cx.waker().clone());
        }
        Poll::Pending
    }

    fn start(&self, state: &mut State) {
        if !state.has_thread {
            let closer = self.clone();
            let thread = std::thread::Builder::new().name("kelpie-closer".into());
            state.has_thread = thread.spawn(move || closer.work()).is_ok();
        }
    }

    fn work(&self) {
        let waiting = loop {
            let mut state = self.state();
            let Some(job) = state.jobs.pop_front() else {
                state.has_thread = false;
                break std::mem::take(&mut state.waiting);
            };
            drop(state);
            job();
        };
        waiting.into_iter().for_each(Waker::wake);
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

/// Wherever it is dropped, its closer drops what it holds.
pub struct Guarded<T: Send + 'static> {
    thing: Option<T>,
    closer: Closer,
}

impl<T: Send> Guarded<T> {
    pub fn closer(&self) -> &Closer {
        &self.closer
    }
}

impl<T: Send> Deref for Guarded<T> {
    type Target = T;

    fn deref(&self) -> &T {
        self.thing.as_ref().expect("it is taken only when it is dropped")
    }
}

impl<T: Send> Drop for Guarded<T> {
    fn drop(&mut self) {
        self.closer.close(self.thing.take());
    }
}
