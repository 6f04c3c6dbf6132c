//! Threads that are started on demand, and end when idle.
//!
//! Only one thread is ever being woken. When it takes a job and sees more, it wakes the next, so a
//! burst of quick jobs is done by a few threads and only slow jobs bring out many. Each key has
//! its own queue and a share of the threads, so one whose jobs are stuck can't hold up the others.

use std::collections::{BTreeMap, VecDeque};
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use tokio::sync::oneshot;

const IDLE_TIME_MAX: Duration = Duration::from_secs(3);

type Job = Box<dyn FnOnce() + Send>;

#[derive(Clone)]
pub struct ThreadPool<K> {
    name: &'static str,
    threads_max: usize,
    state: Arc<Mutex<State<K>>>,
}

/// What a job returns.
pub struct Outcome<T>(oneshot::Receiver<T>);

impl<T> Future for Outcome<T> {
    type Output = T;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<T> {
        Pin::new(&mut self.0).poll(context).map(|outcome| outcome.expect("a job panicked"))
    }
}

struct State<K> {
    queues: BTreeMap<K, Queue>,
    threads_per_key_max: usize,
    /// The last to fall idle is the first woken, which lets the surplus time out.
    idle: Vec<Thread>,
    threads: usize,
    waking: bool,
}

#[derive(Default)]
struct Queue {
    jobs: VecDeque<Job>,
    running: usize,
}

impl<K: Copy + Ord + Send + 'static> ThreadPool<K> {
    pub fn new(name: &'static str, threads_max: usize, threads_per_key_max: usize) -> Self {
        let state = State {
            queues: BTreeMap::new(),
            threads_per_key_max,
            idle: Vec::new(),
            threads: 0,
            waking: false,
        };
        Self { name, threads_max, state: Arc::new(Mutex::new(state)) }
    }

    /// Queues `work` now. It runs whether or not the future is kept.
    pub fn run<T: Send + 'static>(&self, key: K, work: impl FnOnce() -> T + Send + 'static) -> Outcome<T> {
        let (sender, receiver) = oneshot::channel();
        let job = Box::new(move || drop(sender.send(work())));
        let mut state = self.lock();
        state.queues.entry(key).or_default().jobs.push_back(job);
        self.wake_one(state);
        Outcome(receiver)
    }

    fn lock(&self) -> MutexGuard<'_, State<K>> {
        self.state.lock().expect("nothing panics under this lock")
    }

    fn wake_one(&self, mut state: MutexGuard<State<K>>) {
        if state.waking || state.next_queue().is_none() {
            return;
        }
        if let Some(thread) = state.idle.pop() {
            state.waking = true;
            drop(state);
            thread.unpark();
        } else if state.threads < self.threads_max {
            let pool = self.clone();
            match thread::Builder::new().name(self.name.into()).spawn(move || pool.work()) {
                Ok(_) => (state.threads, state.waking) = (state.threads + 1, true),
                // The job can wait for a thread that is busy.
                Err(_) if state.threads > 0 => {}
                // The host is out of tasks. With no thread, the only job is the caller's, who has to do it itself.
                Err(_) => {
                    let (key, job) = state.take_job().expect("there was a queue with work");
                    state.finish_job(key);
                    drop(state);
                    job();
                }
            }
        }
    }

    fn work(&self) {
        let mut state = self.lock();
        loop {
            state.waking = false;
            while let Some((key, job)) = state.take_job() {
                self.wake_one(state);
                job();
                state = self.lock();
                state.finish_job(key);
            }
            let (me, deadline) = (thread::current(), Instant::now() + IDLE_TIME_MAX);
            state.idle.push(me.clone());
            while let Some(place) = state.idle.iter().position(|thread| thread.id() == me.id()) {
                let Some(wait) = deadline.checked_duration_since(Instant::now()) else {
                    state.idle.remove(place);
                    state.threads -= 1;
                    return;
                };
                drop(state);
                thread::park_timeout(wait);
                state = self.lock();
            }
        }
    }
}

impl<K: Copy + Ord> State<K> {
    /// Of the keys with work that may start, the lowest of those with the fewest threads.
    fn next_queue(&mut self) -> Option<(&K, &mut Queue)> {
        self.queues
            .iter_mut()
            .filter(|(_, queue)| !queue.jobs.is_empty() && queue.running < self.threads_per_key_max)
            .min_by_key(|(_, queue)| queue.running)
    }

    fn take_job(&mut self) -> Option<(K, Job)> {
        let (key, queue) = self.next_queue()?;
        queue.running += 1;
        Some((*key, queue.jobs.pop_front()?))
    }

    fn finish_job(&mut self, key: K) {
        let queue = self.queues.get_mut(&key).expect("a queue stays while its jobs run");
        queue.running -= 1;
        if queue.running == 0 && queue.jobs.is_empty() {
            self.queues.remove(&key);
        }
    }
}
