//! Runs one seed in this process, with every check.

use std::cell::RefCell;
use std::io::Error;
use std::rc::Rc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use kelpie_sim::{Kind, UncheckedOk};

/// A run of a seed that takes this much real time is in a loop that lets no virtual time pass. Time in which the
/// machine had no core for it doesn't count, so that seeds can run at the lowest priority.
const SEED_TIME_MAX: Duration = Duration::from_secs(120);

/// The last line that it prints has the trace and the CPU time, which `--traces` passes on.
///
/// # Panics
/// If the seed fails.
pub fn run(kind: Kind, seed: u64) {
    let trace = match kind {
        Kind::Plain => run_and_check(|| kelpie_sim::run_seed(seed)),
        Kind::Fill => run_and_check(|| kelpie_sim::run_seed_and_fill(seed)),
        Kind::Chores => run_and_check(|| kelpie_sim::run_seed_with_chores(seed)),
        Kind::Drivers => run_and_check(|| kelpie_sim::run_seed_with_drivers(seed)),
        Kind::Groups => run_and_check(|| kelpie_sim::run_seed_with_groups(seed)),
        Kind::Gateways => run_and_check(|| kelpie_sim::run_seed_with_gateways(seed)),
        Kind::Resumes => run_and_check(|| kelpie_sim::run_seed_with_resumes(seed)),
        Kind::Runs => run_and_check(|| kelpie_sim::run_seed_with_runs(seed)),
        Kind::Fleet => run_and_check(|| kelpie_sim::run_seed_in_a_fleet(seed)),
        Kind::Laps => {
            let _limit = TimeLimit::start();
            kelpie_sim::run_seed_with_laps(seed)
        }
        Kind::Restores => {
            let _limit = TimeLimit::start();
            let tally = kelpie_sim::run_seed_with_restores(seed);
            println!("{tally:?}");
            tally.trace
        }
        Kind::Families => {
            let _limit = TimeLimit::start();
            let tally = kelpie_sim::run_seed_with_families(seed);
            println!("{tally:?}");
            tally.trace
        }
    };
    println!("trace {trace:016x}, {:.2} s of CPU", cpu_seconds());
}

fn run_and_check(run: impl FnOnce() -> kelpie_sim::Summary) -> u64 {
    let limit = TimeLimit::start();
    let summary = run();
    drop(limit);
    let limit = Rc::new(RefCell::new(Some(TimeLimit::start())));
    let running = limit.clone();
    UncheckedOk::check_all(&summary.unchecked, move || {
        running.take();
        // SAFETY: the only other thread was the limit's, which has just been joined.
        let is_copy = unsafe { fork_and_wait() };
        running.replace(Some(TimeLimit::start()));
        is_copy
    });
    println!("{summary:?}");
    summary.trace
}

/// Says whether this is the copy. The original returns only once the copy has exited, and fails if that did.
///
/// # Safety
/// The process must have no other thread, whose locks would stay taken in the copy.
unsafe fn fork_and_wait() -> bool {
    // SAFETY: the caller has promised that there is one thread.
    let copy = unsafe { libc::fork() };
    assert!(copy >= 0, "can't fork: {}", Error::last_os_error());
    if copy == 0 {
        return true;
    }
    let mut status = 0;
    // SAFETY: it writes only to `status`.
    let ended = unsafe { libc::waitpid(copy, &raw mut status, 0) };
    assert_eq!(ended, copy, "can't wait for the copy: {}", Error::last_os_error());
    assert_eq!(status, 0, "the process that checked the copies failed");
    false
}

/// Of this process and the copies that it has made.
fn cpu_seconds() -> f64 {
    let used_by = |who| {
        // SAFETY: the struct is all integers, so zeros are valid, and the call writes only to it.
        let usage = unsafe {
            let mut usage = std::mem::zeroed();
            libc::getrusage(who, &raw mut usage);
            usage
        };
        [usage.ru_utime, usage.ru_stime].map(|time| time.tv_sec as f64 + time.tv_usec as f64 / 1e6)
    };
    [libc::RUSAGE_SELF, libc::RUSAGE_CHILDREN].into_iter().flat_map(used_by).sum()
}

/// How long the main thread has been ready to run, and has not been running.
fn time_without_a_core() -> Duration {
    let statistics = std::fs::read_to_string("/proc/self/schedstat").unwrap_or_default();
    Duration::from_nanos(statistics.split(' ').nth(1).and_then(|nanos| nanos.parse().ok()).unwrap_or(0))
}

/// Ends the process unless it is dropped within [`SEED_TIME_MAX`].
struct TimeLimit(Option<(mpsc::Sender<()>, JoinHandle<()>)>);

impl TimeLimit {
    fn start() -> Self {
        let (running, ended) = mpsc::channel();
        let (began, waited_before) = (Instant::now(), time_without_a_core());
        let time_taken = move || (began.elapsed() + waited_before).saturating_sub(time_without_a_core());
        let watch = move || {
            let time_left = || SEED_TIME_MAX.saturating_sub(time_taken());
            while ended.recv_timeout(time_left()) == Err(RecvTimeoutError::Timeout) {
                if time_left().is_zero() {
                    eprintln!("still running after {SEED_TIME_MAX:?} of real time");
                    std::process::exit(1);
                }
            }
        };
        Self(Some((running, std::thread::spawn(watch))))
    }
}

impl Drop for TimeLimit {
    fn drop(&mut self) {
        let (running, watch) = self.0.take().expect("only this takes it");
        drop(running);
        watch.join().expect("the watch doesn't panic");
    }
}
