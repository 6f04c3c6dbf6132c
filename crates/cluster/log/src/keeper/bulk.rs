//! Keeping one disk's bulk data from making another's small appends wait for the drive.
//!
//! The file syncs all that is queued as one frame. So while small appends are coming, large ones are let into
//! its queue only a little at a time. Otherwise they aren't held back at all, since large frames are quicker.
//!
//! The limit is for each log. One for all would cap the keeper's throughput wherever syncs are slow, and would
//! put every busy disk in the queue of whichever was surging.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use kelpie_env::{Instant, Rt, Signal};
use kelpie_types::{LogId, Map};
use smallvec::SmallVec;

use crate::appender::{MESSAGE_BYTES, SMALL_MESSAGE_BYTES};
use crate::messages::{Append, Errand};

/// How much of one log's bulk may be waiting for the drive: two full messages, which keep it busy.
const BYTES_PER_LOG: usize = 5 * MESSAGE_BYTES / 2;
/// A log that has had a small append is expected to have more for this long.
const MEMORY: Duration = Duration::from_millis(500);
/// Bulk is held back for no longer. Otherwise, on a node with too much to do, small appends would starve it.
const WAIT_MAX: Duration = Duration::from_millis(250);
/// When a keeper is marked down, all its logs copy their tails at once. No guest waits for that, so they share one limit.
const ALL_COPIES: LogId = LogId(u64::MAX);

#[derive(Default)]
pub(super) struct BulkLimit {
    /// The bytes of large appends that are waiting for the drive, for each log that has some.
    admitted: RefCell<Map<LogId, usize>>,
    synced: Signal,
    /// The last two logs that had a small append, and when. One of them may be the log with the bulk.
    small_appends: Cell<[Option<(LogId, Instant)>; 2]>,
}

/// Each with the bytes that it has in an append.
type Shares = SmallVec<[(LogId, usize); 2]>;

/// To be held until its append is synced. That of a small append holds nothing.
pub(super) struct Permit(Option<(Rc<BulkLimit>, Shares)>);

fn shares_of(append: &Append) -> impl Iterator<Item = (LogId, usize)> {
    let payer = |log| if append.errand == Errand::Copy { ALL_COPIES } else { log };
    append.logs.iter().map(move |it| (payer(it.authority.log), it.weight()))
}

impl BulkLimit {
    /// `None` if the append has to wait.
    pub fn try_admit(self: &Rc<Self>, append: &Append, now: Instant) -> Option<Permit> {
        if shares_of(append).map(|(_, bytes)| bytes).sum::<usize>() <= SMALL_MESSAGE_BYTES {
            if append.errand == Errand::Commit {
                append.logs.iter().for_each(|it| self.note_small_append(it.authority.log, now));
            }
            return Some(Permit(None));
        }
        let shares: Shares = shares_of(append).collect();
        let is_in_the_way_of =
            |(small, at): (LogId, Instant)| now - at < MEMORY && shares.iter().any(|&(log, _)| log != small);
        let is_limited = self.small_appends.get().into_iter().flatten().any(is_in_the_way_of);
        (!is_limited || self.fit(&shares)).then(|| self.charge(shares))
    }

    /// For one that has to. To its writer, the wait is just a slow network.
    pub async fn admit(self: &Rc<Self>, append: &Append, rt: &Rt) -> Permit {
        let shares = shares_of(append).collect();
        let _ = rt.timeout(WAIT_MAX, self.synced.until(|| self.fit(&shares).then_some(()))).await;
        self.charge(shares)
    }

    fn fit(&self, shares: &Shares) -> bool {
        let admitted = self.admitted.borrow();
        shares.iter().all(|(log, bytes)| admitted.get(log).is_none_or(|ahead| ahead + bytes <= BYTES_PER_LOG))
    }

    fn charge(self: &Rc<Self>, shares: Shares) -> Permit {
        for &(log, bytes) in &shares {
            *self.admitted.borrow_mut().entry(log).or_default() += bytes;
        }
        Permit(Some((self.clone(), shares)))
    }

    fn note_small_append(&self, log: LogId, now: Instant) {
        let other = self.small_appends.get().into_iter().flatten().find(|&(other, _)| other != log);
        self.small_appends.set([Some((log, now)), other]);
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let Some((limit, shares)) = &self.0 else { return };
        let mut admitted = limit.admitted.borrow_mut();
        for &(log, bytes) in shares {
            match admitted.get(&log).map_or(0, |total| total - bytes) {
                0 => admitted.remove(&log),
                left => admitted.insert(log, left),
            };
        }
        limit.synced.notify();
    }
}
