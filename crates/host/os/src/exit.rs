//! Letting go of a node's locks and ports when a hung drive keeps its process from ending.
//!
//! A thread that waits for a drive can't be killed, and keeps all of the process's descriptors open. So a child that
//! shares them closes them, once the other threads have been killed. A read, write or sync that is still under way
//! keeps its own file open and locked, and the next process waits for that lock.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::os::fd::RawFd;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::thread::sleep;
use std::time::{Duration, Instant};

use crate::folder::stop_changing_names;

/// A thread that waits for longer is taken to be stuck. If it isn't, the descriptors are merely closed by another hand.
const STUCK_AFTER: Duration = Duration::from_secs(1);
const POLL_PERIOD: Duration = Duration::from_millis(10);

/// The last thing that a node does before it exits. No folder can be used afterwards.
pub fn prepare_to_exit() {
    if has_stuck_thread() {
        tracing::warn!("a drive hangs, so this process may linger; the node can be started again beside it");
        if let Err(error) = close_after_exit(&stop_changing_names()) {
            tracing::warn!(%error, "can't let go of the node's folders and ports");
        }
    }
}

fn has_stuck_thread() -> bool {
    let threads = fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    let mut waiting: Vec<PathBuf> = threads.map(|thread| thread.path().join("stat")).collect();
    let deadline = Instant::now() + STUCK_AFTER;
    loop {
        waiting.retain(|stat| File::open(stat).is_ok_and(|stat| state(&stat) == Some(b'D')));
        if waiting.is_empty() || Instant::now() >= deadline {
            return !waiting.is_empty();
        }
        sleep(POLL_PERIOD);
    }
}

/// The letter for a thread's state in its `stat` file, or none if it has gone. This doesn't allocate.
fn state(stat: &File) -> Option<u8> {
    let mut start = [0; 64];
    let length = stat.read_at(&mut start, 0).ok()?;
    let end_of_name = start[..length].iter().rposition(|&byte| byte == b')')?;
    start.get(end_of_name + 2).copied()
}

fn close_after_exit(kept: &BTreeSet<RawFd>) -> io::Result<()> {
    let main_thread = File::open(format!("/proc/self/task/{}/stat", std::process::id()))?;
    let flags = libc::c_long::from(libc::CLONE_FILES | libc::SIGCHLD);
    // SAFETY: as after `fork`, the child has its own copy of memory. It neither allocates nor takes a lock.
    match unsafe { libc::syscall(libc::SYS_clone, flags, 0usize, 0usize, 0usize, 0usize) } {
        -1 => Err(io::Error::last_os_error()),
        0 => {
            // The main thread ends only after it has killed all the others, so none of our code runs beyond this.
            while state(&main_thread).is_some_and(|state| state != b'Z') {
                sleep(POLL_PERIOD);
            }
            let mut first = 0;
            for &next_kept in kept.iter().chain([&RawFd::MAX]) {
                // SAFETY: no thread is left to use these descriptors.
                unsafe { libc::syscall(libc::SYS_close_range, first, next_kept - 1, 0) };
                first = next_kept.saturating_add(1);
            }
            // SAFETY: this ends the child without running the parent's exit handlers.
            unsafe { libc::_exit(0) }
        }
        _ => {
            // The child reads it through the shared descriptor.
            std::mem::forget(main_thread);
            Ok(())
        }
    }
}
