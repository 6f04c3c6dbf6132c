//! The event loop: one tokio thread, and a clock that counts through suspend.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::{Mutex, MutexGuard, OnceLock};
use std::time::{Duration, SystemTime};

use kelpie_env::{Bound, BoundCounts, Bounds, Class, Instant, Job, Local, Rt, Runtime};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustix::time::{ClockId, clock_gettime};

use crate::{Log, offload, polling};

/// `EX_SOFTWARE`, which no ordinary refusal or usage error exits with.
const HALT_STATUS: i32 = 70;
/// How many tasks run between looks at the sockets. With tokio's 61, a busy disk kept a quiet one waiting.
/// With 7, the looks took a twentieth of the CPU.
const TASKS_PER_LOOK: u32 = 31;
/// Tasks that other threads have woken take turns with the rest. With tokio's 31, they starved in a surge.
const TASKS_PER_REMOTE_WAKE: u32 = 2;
/// See [`reserve_blocking_thread`].
const FOR_EVER: Duration = Duration::from_secs(u32::MAX as u64);

/// Runs `main` on an event loop on this thread. Tasks that are still running at its end are dropped.
///
/// Tokio's sockets, timers and `spawn_local` work inside. Ready tasks run first come, first served,
/// and batching rests on that: the task that writes to a socket is woken by the first message
/// queued, so it runs after every other task that was ready by then.
///
/// # Panics
/// If the process is out of file descriptors.
pub fn run<F: Future>(main: impl FnOnce(Rt) -> F) -> F::Output {
    let event_loop = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .event_interval(TASKS_PER_LOOK)
        .global_queue_interval(TASKS_PER_REMOTE_WAKE)
        .on_thread_park(|| offload::note_wait_begun(polling::stay_awake()))
        .on_thread_unpark(offload::note_wait_ended)
        .thread_name("kelpie-lookup")
        .max_blocking_threads(32)
        .thread_keep_alive(FOR_EVER)
        .build_local(Default::default())
        .expect("the event loop needs a few file descriptors");
    let random = RefCell::new(blake3::Hasher::new_keyed(&entropy()).finalize_xof());
    let rt = Rt(Rc::new(Host { random }));
    event_loop.spawn_local(kelpie_env::schedule_steps());
    event_loop.spawn_local(polling::idle_task());
    let output = event_loop.block_on(async { main(rt).await });
    // A name look-up can't be interrupted, and isn't worth waiting for.
    event_loop.shutdown_background();
    output
}

/// Runs `main` on a new thread. A node starts all of these as it starts, because the host may be out of tasks or
/// descriptors by the time that it needs one.
pub fn start_event_loop<F: Future<Output = ()>>(
    name: &str,
    main: impl FnOnce(Rt) -> F + Send + 'static,
) -> std::io::Result<()> {
    let main = |rt| {
        reserve_blocking_thread();
        main(rt)
    };
    std::thread::Builder::new().name(name.into()).spawn(|| run(main)).map(drop)
}

/// Tokio's `spawn_blocking` panics if its event loop has no thread for that, and can start none. With one, jobs queue.
pub fn reserve_blocking_thread() {
    tokio::task::spawn_blocking(|| ());
}

/// Lets the process have as many open files as it may.
pub fn raise_file_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, "can't raise the limit on open files");
    }
}

/// Those that the process may use.
pub(crate) fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// Random bytes from the kernel, fit for keys.
pub(crate) fn entropy() -> [u8; 32] {
    let mut bytes = [0; 32];
    let filled = rustix::io::retry_on_intr(|| {
        rustix::rand::getrandom(&mut bytes, rustix::rand::GetRandomFlags::empty())
    });
    assert_eq!(filled, Ok(32), "the kernel gave no random bytes");
    bytes
}

static BOUNDS: OnceLock<Bounds> = OnceLock::new();

/// For all of the process's threads. To be called at most once, before any of them asks.
pub fn set_bounds(bounds: Bounds) {
    BOUNDS.set(bounds).expect("they are set only once");
}

/// Of the whole process, since any of its threads may meet a limit.
static REACHED: Mutex<BoundCounts> = Mutex::new(BoundCounts::new());

fn reached_so_far() -> MutexGuard<'static, BoundCounts> {
    REACHED.lock().expect("nothing panics under this lock")
}

pub(crate) fn reached(bound: Bound) {
    *reached_so_far().entry(bound).or_default() += 1;
}

struct Host {
    random: RefCell<blake3::OutputReader>,
}

impl Runtime for Host {
    fn now(&self) -> Instant {
        let time = clock_gettime(ClockId::Boottime);
        Instant(time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64)
    }

    fn unix_time(&self) -> u64 {
        SystemTime::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_secs())
    }

    fn random(&self) -> u64 {
        let mut bytes = [0; 8];
        self.random.borrow_mut().fill(&mut bytes);
        u64::from_le_bytes(bytes)
    }

    fn spawn(&self, task: Local<'static, ()>) {
        tokio::task::spawn_local(task);
    }

    /// Tokio's clock stops during suspend, so a sleep can end late but never early.
    fn sleep_until(&self, deadline: Instant) -> Local<'static, ()> {
        match deadline - self.now() {
            // Tokio would round this up to the next millisecond.
            Duration::ZERO => Box::pin(kelpie_env::yield_now()),
            wait => Box::pin(tokio::time::sleep(wait)),
        }
    }

    /// This is asked whenever the thread does a job for another, which can't mark it as a call is marked.
    fn thread_delay(&self) -> Option<Local<'static, ()>> {
        if kelpie_event_loop::is_any_thread_polling() {
            polling::expect_another_call();
        }
        None
    }

    fn busy_share(&self) -> f32 {
        offload::busy_share()
    }

    fn offloader(&self, bytes: usize) -> Option<fn(Job)> {
        offload::should_copy(bytes).then_some(|job| drop(offload::run(Class::Guest, job)))
    }

    fn bounds(&self) -> Bounds {
        BOUNDS.get().copied().unwrap_or(Bounds::STANDARD)
    }

    fn reached(&self, bound: Bound) {
        reached(bound);
    }

    fn bounds_reached(&self) -> BoundCounts {
        reached_so_far().clone()
    }

    fn halt(&self, reason: &str) {
        if tracing::enabled!(tracing::Level::ERROR) {
            tracing::error!("halting: {reason}");
            Log::flush();
        } else {
            Log::last_words(format_args!("halting: {reason}"));
        }
        std::process::exit(HALT_STATUS);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_saturated_thread_gives_long_jobs_away_and_keeps_short_ones() {
        crate::run(async |rt| {
            rt.sleep(Duration::from_millis(1)).await;
            std::thread::sleep(Duration::from_millis(1));
            let where_run = || std::thread::current().id();
            assert!(rt.offload(4096, where_run).is_err());
            assert_ne!(rt.offload(1 << 20, where_run).ok().unwrap().await, where_run());
        });
    }

    #[test]
    fn only_long_work_leaves_a_thread_and_only_until_it_sleeps() {
        crate::run(async |rt| {
            rt.sleep(Duration::from_millis(1)).await;
            // The event loop takes this for work.
            std::thread::sleep(Duration::from_millis(1));
            assert!(offload::should_send(64 << 10) && !offload::should_send((64 << 10) - 1));
            let before = std::time::Instant::now();
            // A timer may be due before a starved thread gets to sleep.
            for _ in 0..1000 {
                rt.sleep(Duration::from_millis(5)).await;
                if offload::awake_since() > before {
                    return;
                }
            }
            panic!("the event loop doesn't tell of its sleeps");
        });
    }
}
