//! Which folders are having a name created, changed or removed.
//!
//! Unlike a write, such a call holds no lock of its own. So its folder's lock must outlast it, even at an exit.

use std::collections::BTreeSet;
use std::os::fd::RawFd;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

/// How long a change on a healthy drive is given to end. A folder whose change takes longer just stays locked.
const CHANGE_WAIT: Duration = Duration::from_secs(1);
const POLL_PERIOD: Duration = Duration::from_millis(10);

/// A folder has one change at a time.
static UNDER_WAY: Mutex<BTreeSet<RawFd>> = Mutex::new(BTreeSet::new());

fn under_way() -> MutexGuard<'static, BTreeSet<RawFd>> {
    UNDER_WAY.lock().expect("nothing panics under this lock")
}

pub fn change_name<T>(folder: RawFd, change: impl FnOnce() -> T) -> T {
    under_way().insert(folder);
    let outcome = change();
    under_way().remove(&folder);
    outcome
}

/// Keeps any more changes from starting, for good, and returns the folders that still have one.
pub fn stop_changing_names() -> BTreeSet<RawFd> {
    let deadline = Instant::now() + CHANGE_WAIT;
    loop {
        let folders = under_way();
        if folders.is_empty() || Instant::now() >= deadline {
            let remaining = folders.clone();
            std::mem::forget(folders);
            return remaining;
        }
        drop(folders);
        std::thread::sleep(POLL_PERIOD);
    }
}
