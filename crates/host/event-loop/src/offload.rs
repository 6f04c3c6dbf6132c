//! Taking work that is paid for by the byte off an event loop that can't keep up.
//!
//! Waking a thread, and being woken by it, costs as much CPU as encrypting and sending 200 KiB. So an event loop
//! that has time does everything itself. One that has gone a while without sleeping gives long pieces of work to
//! the process's pool, and being busy, needs no waking for the result. `journal/message-cost.md` has the figures.

use std::cell::Cell;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use kelpie_env::Class;

use crate::thread_pool::{Outcome, ThreadPool};

/// A shorter wait for events found some ready, and didn't sleep.
const SLEEP_MIN: Duration = Duration::from_micros(20);
const SATURATED_AFTER: Duration = Duration::from_micros(300);
/// Each takes the event loop about twice as long as waking a thread does.
const SEND_SIZE_MIN: usize = 64 << 10;
const COPY_SIZE_MIN: usize = 256 << 10;
const THREADS_PER_CLASS_MAX: usize = 8;
const CLASSES: usize = Class::Background as usize + 1;

/// Guests have most of a host's cores. Each class has threads of its own, so that none queues behind another.
static POOL: LazyLock<ThreadPool<Class>> = LazyLock::new(|| {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let threads = (cores / 2).clamp(1, THREADS_PER_CLASS_MAX);
    ThreadPool::new("kelpie-offload", CLASSES * threads, threads)
});

thread_local! {
    static WAITING_SINCE: Cell<Instant> = Cell::new(Instant::now());
    /// Since when its waits have been added up, and their sum.
    static WAITS: Cell<(Instant, Duration)> = Cell::new((Instant::now(), Duration::ZERO));
    static AWAKE_SINCE: Cell<Instant> = Cell::new(Instant::now());
}

/// This thread's event loop has no task to run. One that polls has time to spare, though it doesn't sleep.
pub fn note_wait_begun(is_polled: bool) {
    WAITING_SINCE.set(Instant::now());
    if is_polled {
        AWAKE_SINCE.set(WAITING_SINCE.get());
    }
}

pub fn note_wait_ended() {
    let now = Instant::now();
    WAITS.with(|waits| waits.update(|(since, sum)| (since, sum + (now - WAITING_SINCE.get()))));
    if now - WAITING_SINCE.get() >= SLEEP_MIN {
        AWAKE_SINCE.set(now);
    }
}

/// See [`kelpie_env::Runtime::busy_share`].
pub fn busy_share() -> f32 {
    let (since, waited) = WAITS.replace((Instant::now(), Duration::ZERO));
    (1.0 - waited.div_duration_f32(since.elapsed())).max(0.0)
}

/// Whether this thread should have so many bytes encrypted and sent by [`run`].
pub fn should_send(bytes: usize) -> bool {
    bytes >= SEND_SIZE_MIN && is_saturated()
}

/// The same for merely copying them, or working out their checksums.
pub fn should_copy(bytes: usize) -> bool {
    bytes >= COPY_SIZE_MIN && is_saturated()
}

fn is_saturated() -> bool {
    awake_since().elapsed() >= SATURATED_AFTER
}

/// When this thread last slept.
pub fn awake_since() -> Instant {
    AWAKE_SINCE.get()
}

/// Queues `work` now, which must never block. It runs whether or not the future is kept.
pub fn run<T: Send + 'static>(class: Class, work: impl FnOnce() -> T + Send + 'static) -> Outcome<T> {
    POOL.run(class, work)
}
