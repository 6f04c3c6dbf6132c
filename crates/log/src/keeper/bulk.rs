//! Keeping one disk's bulk data from making another's small appends wait for the drive.
//!
//! The file syncs all that is queued as one frame. So while small appends are coming, large ones are let into
//! its queue only a little at a time. Otherwise they aren't held back at all, since large frames are quicker.

use std::cell::Cell;
use std::time::Duration;

use kelpie_env::{Instant, Rt};
use kelpie_types::LogId;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::appender::{MESSAGE_BYTES, SMALL_MESSAGE_BYTES};
use crate::messages::{Append, LogRecords};

/// How much bulk may be waiting for the drive, ahead of a small append: two full messages, which keep it busy.
const BYTES_AT_ONCE: usize = 5 * MESSAGE_BYTES / 2;
/// A log that has had a small append is expected to have more for this long.
const MEMORY: Duration = Duration::from_millis(500);
/// Bulk is held back for no longer. Otherwise, on a node with too much to do, small appends would starve it.
const WAIT_MAX: Duration = Duration::from_millis(250);

pub(super) struct BulkLimit {
    bytes: Semaphore,
    /// The last two logs that had a small append, and when. One of them may be the log with the bulk.
    small_appends: Cell<[Option<(LogId, Instant)>; 2]>,
}

impl BulkLimit {
    pub fn new() -> Self {
        Self { bytes: Semaphore::new(BYTES_AT_ONCE), small_appends: Cell::default() }
    }

    /// The permit is to be held until the append is synced. To its writer, the wait is just a slow network.
    pub async fn admit(&self, append: &Append, rt: &Rt) -> Option<SemaphorePermit<'_>> {
        let now = rt.now();
        let (weight, logs) = (append.logs.iter().map(LogRecords::weight).sum::<usize>(), append.logs.iter());
        if weight <= SMALL_MESSAGE_BYTES {
            logs.for_each(|log| self.note_small_append(log.authority.log, now));
            return None;
        }
        let is_in_the_way_of = |(small, at): (LogId, Instant)| {
            now - at < MEMORY && logs.clone().any(|log| log.authority.log != small)
        };
        if !self.small_appends.get().into_iter().flatten().any(is_in_the_way_of) {
            return None;
        }
        rt.timeout(WAIT_MAX, self.bytes.acquire_many(weight.min(BYTES_AT_ONCE) as u32)).await.ok()?.ok()
    }

    fn note_small_append(&self, log: LogId, now: Instant) {
        let other = self.small_appends.get().into_iter().flatten().find(|&(other, _)| other != log);
        self.small_appends.set([Some((log, now)), other]);
    }
}
