//! Keeping one disk's bulk data from making another's small appends wait for the drive.
//!
//! The file syncs all that is queued as one frame. So while small appends are coming, large ones are let into
//! its queue only a little at a time. Otherwise they aren't held back at all, since large frames are quicker.
//!
//! How much is a little depends on the drive. Where a sync takes long whatever its size, as on a host that is short
//! of CPU, small frames would spare nobody, and would cap the keeper's throughput. So the limit grows by what
//! the drive could have written in the time that syncs lose.

use std::cell::Cell;
use std::time::Duration;

use kelpie_env::{Instant, Rt, Signal};
use kelpie_types::LogId;
use tokio::sync::Mutex;

use crate::appender::{MESSAGE_BYTES, SMALL_MESSAGE_BYTES};
use crate::messages::{Append, LogRecords};

/// How much bulk may be waiting for a prompt drive, ahead of a small append: two full messages, which keep it busy.
const BYTES_MIN: usize = 5 * MESSAGE_BYTES / 2;
const BYTES_MAX: usize = 16 << 20;
/// Even a prompt drive loses this much to the file's upkeep and the small appends.
const PROMPT: Duration = Duration::from_millis(3);
/// A log that has had a small append is expected to have more for this long.
const MEMORY: Duration = Duration::from_millis(500);
/// Bulk is held back for no longer. Otherwise, on a node with too much to do, small appends would starve it.
const WAIT_MAX: Duration = Duration::from_millis(250);
/// What is left of the best bandwidth after each large append, so that a drive which has slowed is seen to have.
const BANDWIDTH_DECAY: f64 = 0.999;
const SMOOTHING: u32 = 8;

pub(super) struct BulkLimit {
    rt: Rt,
    /// The bulk that is waiting for the drive.
    admitted: Cell<usize>,
    queue: Mutex<()>,
    synced: Signal,
    /// The most bytes a second at which a large append has lately been synced.
    bandwidth: Cell<f64>,
    /// The part of a large append's usual wait that the bytes ahead of it don't explain.
    latency: Cell<Duration>,
    /// The last two logs that had a small append, and when. One of them may be the log with the bulk.
    small_appends: Cell<[Option<(LogId, Instant)>; 2]>,
}

/// To be held until its append is synced.
pub(super) struct Permit<'a> {
    limit: &'a BulkLimit,
    bytes: usize,
    /// Its own bytes, and those that were ahead of it.
    queued: usize,
    since: Instant,
}

impl BulkLimit {
    pub fn new(rt: Rt) -> Self {
        Self {
            rt,
            admitted: Cell::new(0),
            queue: Mutex::new(()),
            synced: Signal::default(),
            bandwidth: Cell::new(0.0),
            latency: Cell::default(),
            small_appends: Cell::default(),
        }
    }

    /// To the append's writer, the wait is just a slow network.
    pub async fn admit(&self, append: &Append) -> Option<Permit<'_>> {
        let (bytes, logs) = (append.logs.iter().map(LogRecords::weight).sum::<usize>(), append.logs.iter());
        let now = self.rt.now();
        if bytes <= SMALL_MESSAGE_BYTES {
            logs.for_each(|log| self.note_small_append(log.authority.log, now));
            return None;
        }
        let is_in_the_way_of = |(small, at): (LogId, Instant)| {
            now - at < MEMORY && logs.clone().any(|log| log.authority.log != small)
        };
        if self.small_appends.get().into_iter().flatten().any(is_in_the_way_of) {
            let _ = self.rt.timeout(WAIT_MAX, self.until_room_for(bytes)).await;
        }
        self.admitted.update(|admitted| admitted + bytes);
        Some(Permit { limit: self, bytes, queued: self.admitted.get(), since: self.rt.now() })
    }

    async fn until_room_for(&self, bytes: usize) {
        let _first = self.queue.lock().await;
        let fits = || self.admitted.get() == 0 || self.admitted.get() + bytes <= self.bytes_max();
        self.synced.until(|| fits().then_some(())).await;
    }

    fn bytes_max(&self) -> usize {
        let forgone = self.bandwidth.get() * self.latency.get().saturating_sub(PROMPT).as_secs_f64();
        (BYTES_MIN + forgone as usize).min(BYTES_MAX)
    }

    fn note_small_append(&self, log: LogId, now: Instant) {
        let other = self.small_appends.get().into_iter().flatten().find(|&(other, _)| other != log);
        self.small_appends.set([Some((log, now)), other]);
    }
}

impl Permit<'_> {
    /// Learns from the wait of an append that was stored.
    pub fn note_synced(self) {
        let BulkLimit { rt, bandwidth, latency, .. } = self.limit;
        let took = (rt.now() - self.since).max(Duration::from_micros(1));
        bandwidth.update(|best| (best * BANDWIDTH_DECAY).max(self.bytes as f64 / took.as_secs_f64()));
        let unexplained = took.saturating_sub(Duration::from_secs_f64(self.queued as f64 / bandwidth.get()));
        latency.update(|usual| (usual * (SMOOTHING - 1) + unexplained) / SMOOTHING);
    }
}

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        self.limit.admitted.update(|admitted| admitted - self.bytes);
        self.limit.synced.notify();
    }
}
