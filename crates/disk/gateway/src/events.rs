//! Keeps the log readable when the same thing befalls a disk thousands of times a second.

use std::cell::RefCell;
use std::collections::BTreeMap;

use kelpie_env::{Instant, Rt};
use kelpie_types::DiskId;

use crate::timeouts;

/// Strangers can name any number of disks. Beyond this many lines in one interval, none is written.
const TRACKED_MAX: usize = 1024;

struct Tally {
    logged_at: Instant,
    skipped: u64,
}

pub(crate) struct Events {
    rt: Rt,
    tallies: RefCell<BTreeMap<(DiskId, &'static str), Tally>>,
}

impl Events {
    pub fn new(rt: Rt) -> Self {
        Self { rt, tallies: RefCell::default() }
    }

    /// If this event is to be logged, how many like it were not since the last that was.
    pub fn admit(&self, disk: DiskId, kind: &'static str) -> Option<u64> {
        let (now, mut tallies) = (self.rt.now(), self.tallies.borrow_mut());
        let is_recent = |tally: &Tally| now - tally.logged_at < timeouts::EVENT_LOG_INTERVAL;
        let fresh = Tally { logged_at: now, skipped: 0 };
        match tallies.get_mut(&(disk, kind)) {
            Some(tally) if is_recent(tally) => {
                tally.skipped += 1;
                None
            }
            Some(tally) => Some(std::mem::replace(tally, fresh).skipped),
            None => {
                if tallies.len() == TRACKED_MAX {
                    tallies.retain(|_, tally| is_recent(tally));
                }
                (tallies.len() < TRACKED_MAX).then(|| tallies.insert((disk, kind), fresh)).map(|_| 0)
            }
        }
    }
}
