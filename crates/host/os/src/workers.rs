//! Threads with event loops of their own, which keep what all of a node's threads use.
//!
//! A worker shares nothing with its owner but the closures that it is sent, and their results.

use std::cell::RefCell;
use std::future::poll_fn;
use std::pin::Pin;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll};

use kelpie_env::{Local, Rt};
use rustc_hash::FxHashMap;
use tokio::sync::{mpsc, oneshot};
use tokio::task::{JoinHandle, spawn_local};

type Job<S> = Box<dyn FnOnce(&Worker<S>) + Send>;

/// A few threads, each with its own `S`.
pub struct Workers<S> {
    threads: Box<[mpsc::UnboundedSender<Job<S>>]>,
    next_ticket: AtomicU64,
}

/// What lives on one thread.
struct Worker<S> {
    state: S,
    /// By ticket. They are kept here and not in their tasks, so that one is gone before the next job begins.
    waiting: Rc<RefCell<FxHashMap<u64, Waiting>>>,
}

struct Waiting {
    work: Local<'static, ()>,
    task: JoinHandle<()>,
}

/// The outcome of [`Workers::ask`].
pub struct Answer<S: 'static, T> {
    outcome: oneshot::Receiver<T>,
    thread: mpsc::UnboundedSender<Job<S>>,
    ticket: u64,
}

impl<S: 'static> Workers<S> {
    /// `make_state` runs on each thread as it starts.
    pub fn new(
        name: &'static str,
        count: usize,
        make_state: impl Fn(Rt) -> S + Send + Sync + 'static,
    ) -> Self {
        let make_state = Arc::new(make_state);
        let threads = (0..count).map(|_| Self::start(name, make_state.clone())).collect();
        Self { threads, next_ticket: AtomicU64::new(0) }
    }

    /// Runs `job` on the thread that `key` chooses, after those that were sent there before.
    ///
    /// The queue has no limit of its own, so the caller must have one. Dropping the answer drops the job's future.
    pub fn ask<T: Send + 'static>(
        &self,
        key: usize,
        job: impl FnOnce(&S) -> Local<'static, T> + Send + 'static,
    ) -> Answer<S, T> {
        let ((sender, outcome), ticket) = (oneshot::channel(), self.next_ticket.fetch_add(1, Relaxed));
        let begin = move |worker: &Worker<S>| {
            let work = job(&worker.state);
            worker.see_through(ticket, Box::pin(async { drop(sender.send(work.await)) }));
        };
        Answer { outcome, thread: self.send(key, Box::new(begin)).clone(), ticket }
    }

    fn send(&self, key: usize, job: Job<S>) -> &mpsc::UnboundedSender<Job<S>> {
        let thread = &self.threads[key % self.threads.len()];
        assert!(thread.send(job).is_ok(), "a worker runs for as long as it can be sent jobs");
        thread
    }

    fn start(
        name: &str,
        make_state: Arc<impl Fn(Rt) -> S + Send + Sync + 'static>,
    ) -> mpsc::UnboundedSender<Job<S>> {
        let (sender, mut jobs) = mpsc::unbounded_channel::<Job<S>>();
        let work = async move |rt| {
            let worker = Worker { state: make_state(rt), waiting: Rc::default() };
            while let Some(job) = jobs.recv().await {
                job(&worker);
            }
        };
        crate::start_event_loop(name, work).unwrap_or_else(|error| crate::Log::refuse_to_start(error));
        sender
    }
}

impl<S> Worker<S> {
    fn see_through(&self, ticket: u64, work: Local<'static, ()>) {
        let waiting = self.waiting.clone();
        let task = spawn_local(poll_fn(move |context| {
            let mut waiting = waiting.borrow_mut();
            if let Some(Waiting { work, .. }) = waiting.get_mut(&ticket) {
                std::task::ready!(work.as_mut().poll(context));
                waiting.remove(&ticket);
            }
            Poll::Ready(())
        }));
        self.waiting.borrow_mut().insert(ticket, Waiting { work, task });
    }

    fn cancel(&self, ticket: u64) {
        if let Some(Waiting { task, .. }) = self.waiting.borrow_mut().remove(&ticket) {
            task.abort();
        }
    }
}

impl<S, T> Future for Answer<S, T> {
    type Output = T;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<T> {
        Pin::new(&mut self.outcome)
            .poll(context)
            .map(|outcome| outcome.expect("only its answer cancels a job"))
    }
}

impl<S, T> Drop for Answer<S, T> {
    fn drop(&mut self) {
        if !self.outcome.is_terminated() {
            let ticket = self.ticket;
            let _ = self.thread.send(Box::new(move |worker| worker.cancel(ticket)));
        }
    }
}
