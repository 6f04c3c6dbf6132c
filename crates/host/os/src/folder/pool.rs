//! Threads for blocking file calls, started on demand and ended when idle.
//!
//! Only one thread is ever being woken. When it takes a job and sees more, it wakes the next, so a
//! burst of quick jobs is done by a few threads and only slow jobs bring out many. Each file has
//! its own queue and a share of the threads, so one stuck file can't hold up the others.

use std::collections::{BTreeMap, VecDeque};
use std::os::fd::RawFd;
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use kelpie_env::{FileError, Local};
use tokio::sync::oneshot;

use super::outstanding::Outstanding;

const THREADS_MAX: usize = 64;
const THREADS_PER_FILE_MAX: usize = 16;
const IDLE_TIME_MAX: Duration = Duration::from_secs(3);

type Job = Box<dyn FnOnce() + Send>;

#[derive(Clone, Default)]
pub struct Pool {
    state: Arc<Mutex<State>>,
    pub outstanding: Outstanding,
}

#[derive(Default)]
struct State {
    queues: BTreeMap<RawFd, Queue>,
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

impl Pool {
    /// Queues `work` now. It runs whether or not the future is kept.
    pub fn run<T: Send + 'static>(
        &self,
        file: RawFd,
        work: impl FnOnce() -> Result<T, FileError> + Send + 'static,
    ) -> Local<'static, Result<T, FileError>> {
        let (sender, receiver) = oneshot::channel();
        let outstanding = self.outstanding.clone();
        let job = Box::new(move || {
            let submitted = outstanding.submit();
            let outcome = work();
            drop(submitted);
            drop(sender.send(outcome));
        });
        let mut state = self.lock();
        state.queues.entry(file).or_default().jobs.push_back(job);
        self.wake_one(state);
        Box::pin(async { receiver.await.expect("a file operation panicked") })
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics under this lock")
    }

    fn wake_one(&self, mut state: MutexGuard<State>) {
        if state.waking || state.next_queue().is_none() {
            return;
        }
        if let Some(thread) = state.idle.pop() {
            state.waking = true;
            drop(state);
            thread.unpark();
        } else if state.threads < THREADS_MAX {
            let pool = self.clone();
            match thread::Builder::new().name("kelpie-files".into()).spawn(move || pool.work()) {
                Ok(_) => (state.threads, state.waking) = (state.threads + 1, true),
                // The job can wait for a thread that is busy, if there is one.
                Err(error) => assert!(state.threads > 0, "can't start a thread for file operations: {error}"),
            }
        }
    }

    fn work(&self) {
        let mut state = self.lock();
        loop {
            state.waking = false;
            while let Some((file, job)) = state.take_job() {
                self.wake_one(state);
                job();
                state = self.lock();
                state.finish_job(file);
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

impl State {
    /// Of the files with work that may start, the one with the fewest threads.
    fn next_queue(&mut self) -> Option<(&RawFd, &mut Queue)> {
        self.queues
            .iter_mut()
            .filter(|(_, queue)| !queue.jobs.is_empty() && queue.running < THREADS_PER_FILE_MAX)
            .min_by_key(|(_, queue)| queue.running)
    }

    fn take_job(&mut self) -> Option<(RawFd, Job)> {
        let (file, queue) = self.next_queue()?;
        queue.running += 1;
        Some((*file, queue.jobs.pop_front()?))
    }

    fn finish_job(&mut self, file: RawFd) {
        let queue = self.queues.get_mut(&file).expect("a queue stays while its jobs run");
        queue.running -= 1;
        if queue.running == 0 && queue.jobs.is_empty() {
            self.queues.remove(&file);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::os::fd::AsRawFd;
    use std::sync::RwLock;

    use super::*;

    #[test]
    fn a_stuck_file_leaves_threads_for_the_others() {
        let (pool, gate) = (Pool::default(), Arc::new(RwLock::new(())));
        let (stuck, other) = (tempfile::tempfile().unwrap(), tempfile::tempfile().unwrap());
        let shut = gate.write().unwrap();
        let jobs: Vec<_> = (0..2 * THREADS_MAX)
            .map(|_| gate.clone())
            .map(|gate| pool.run(stuck.as_raw_fd(), move || Ok(gate.read().is_ok())))
            .collect();
        assert_eq!(crate::run(|_| pool.run(other.as_raw_fd(), || Ok(7))), Ok(7));
        while pool.outstanding.oldest().is_zero() {
            thread::yield_now();
        }
        drop(shut);
        assert_eq!(crate::run(|_| futures::future::try_join_all(jobs)), Ok(vec![true; 2 * THREADS_MAX]));
        assert_eq!(pool.outstanding.oldest(), Duration::ZERO);
    }
}
