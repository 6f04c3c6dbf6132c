//! The operations that the kernel has been given and hasn't ended, whichever thread gave them.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;

#[derive(Clone, Default)]
pub struct Outstanding(Arc<Mutex<Table>>);

#[derive(Default)]
struct Table {
    last_ticket: u64,
    began: FxHashMap<u64, Instant>,
}

/// Keeps one operation listed until it is dropped.
pub struct Submitted {
    outstanding: Outstanding,
    ticket: u64,
}

impl Outstanding {
    pub fn submit(&self) -> Submitted {
        let (now, mut table) = (Instant::now(), self.lock());
        table.last_ticket += 1;
        let ticket = table.last_ticket;
        table.began.insert(ticket, now);
        Submitted { outstanding: self.clone(), ticket }
    }

    pub fn oldest(&self) -> Duration {
        self.lock().began.values().min().map_or(Duration::ZERO, Instant::elapsed)
    }

    fn lock(&self) -> MutexGuard<'_, Table> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

impl Drop for Submitted {
    fn drop(&mut self) {
        self.outstanding.lock().began.remove(&self.ticket);
    }
}
