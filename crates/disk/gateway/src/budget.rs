//! Sharing the memory for dirty data between disks.
//!
//! A disk may hold twice what is still free, as a port may in a switch's shared buffer. Busy disks then
//! settle on equal shares, some is always left for a quiet one, and the sum stays bounded.
//!
//! Write-back aims to keep half of the memory free, so that a surge, or a holder's silence, finds room.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

use tokio::sync::Notify;

use crate::loans::Lender;

/// A takeover reads and rewrites a log's whole tail, so this bounds how long one takes.
const TAIL_MAX: u64 = 64 << 20;
/// At this share of its allowance a disk starts a checkpoint, and at this it writes back as fast as it can.
const CHECKPOINT_AT: f64 = 0.4;
const HURRY_AT: f64 = 0.65;
/// Writing back less than one part in this many of the memory would cost more than the room is worth.
const SMALLEST_PART: u64 = 128;
/// Beyond the budget, for writing back tails that didn't fit in it.
const TAIL_LOANS_MAX: u64 = 2 * TAIL_MAX;
/// And for rewriting inode pages, which is enough for three of the largest at once.
const PAGE_LOANS_MAX: u64 = 96 << 20;

/// One for the node, so that a lone busy disk has the same room whatever the number of shards.
pub(crate) struct Budget {
    size: u64,
    used: AtomicU64,
    pub freed: Freed,
    /// Whoever needs both borrows for its tail first.
    pub for_tails: Lender,
    pub for_pages: Lender,
    last_loan_found_no_room: AtomicBool,
}

/// A condition variable for tasks on any of the gateway's threads.
#[derive(Default)]
pub(crate) struct Freed(Notify);

impl Freed {
    pub fn notify(&self) {
        self.0.notify_waiters();
    }

    pub async fn until<T>(&self, mut check: impl FnMut() -> Option<T>) -> T {
        loop {
            // Before the check, since another thread may free memory just after it.
            let notified = self.0.notified();
            match check() {
                Some(value) => return value,
                None => notified.await,
            }
        }
    }
}

/// What one disk holds. Dropping it gives that back.
pub(crate) struct Share {
    budget: Arc<Budget>,
    held: u64,
    /// The bytes of its tail that aren't in memory.
    shed: u64,
}

impl Budget {
    pub fn new(size: u64) -> Self {
        Self {
            size,
            used: AtomicU64::new(0),
            freed: Freed::default(),
            for_tails: Lender::new(TAIL_LOANS_MAX),
            for_pages: Lender::new(PAGE_LOANS_MAX.min(size)),
            last_loan_found_no_room: AtomicBool::new(false),
        }
    }

    pub fn note_loan_outcome(&self, found_no_room: bool) {
        self.last_loan_found_no_room.store(found_no_room, SeqCst);
    }

    /// Whether disks are waiting for loans because the drives are full.
    pub fn do_loans_lack_room(&self) -> bool {
        self.for_tails.has_borrowers_waiting() && self.last_loan_found_no_room.load(SeqCst)
    }

    pub fn used(&self) -> u64 {
        self.used.load(SeqCst)
    }

    pub fn share(self: &Arc<Self>) -> Share {
        Share { budget: self.clone(), held: 0, shed: 0 }
    }
}

impl Share {
    /// How much of its allowance the disk is using. At 1 it must wait.
    pub fn fullness(&self) -> f64 {
        let free = self.budget.size.saturating_sub(self.budget.used());
        let of_memory = self.held as f64 / (2 * free).max(1) as f64;
        of_memory.max((self.held + self.shed) as f64 / TAIL_MAX as f64)
    }

    /// Whether a disk's own writes could have come to so many bytes, once its `earlier` share has been given back.
    pub fn could_hold(&self, bytes: u64, earlier: u64) -> bool {
        let used = self.budget.used().saturating_sub(earlier);
        bytes <= 2 * self.budget.size.saturating_sub(used + bytes)
    }

    pub fn held(&self) -> u64 {
        self.held
    }

    pub fn shed(&self) -> u64 {
        self.shed
    }

    pub fn set_shed(&mut self, bytes: u64) {
        self.shed = bytes;
    }

    /// Whether the disk holds enough to be written back.
    pub fn is_due(&self) -> bool {
        let (size, used) = (self.budget.size, self.budget.used());
        let free_in_first_half = (size / 2).saturating_sub(used);
        self.held >= free_in_first_half.max(size / SMALLEST_PART) || self.fullness() >= CHECKPOINT_AT
    }

    /// Whether this disk's writes, or the next surge of any other's, are close to finding no room.
    pub fn is_pressing(&self) -> bool {
        self.fullness() >= HURRY_AT || self.budget.used() >= self.budget.size / 8 * 5
    }

    pub fn take(&mut self, bytes: u64) {
        self.held += bytes;
        self.budget.used.fetch_add(bytes, SeqCst);
    }

    pub fn give_back(&mut self, bytes: u64) {
        self.held -= bytes;
        self.budget.used.fetch_sub(bytes, SeqCst);
        self.wake_waiters();
    }

    /// Has the writes that wait for memory look again.
    pub fn wake_waiters(&self) {
        self.budget.freed.notify();
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.give_back(self.held);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn greedy_disks_leave_room_for_a_quiet_one() {
        let budget = Arc::new(Budget::new(1 << 20));
        let mut greedy: Vec<_> = (0..4).map(|_| budget.share()).collect();
        for _ in 0..1000 {
            greedy.iter_mut().filter(|share| share.fullness() < 1.0).for_each(|share| share.take(4096));
        }
        assert!(budget.used() < 1 << 20);
        let mut quiet = budget.share();
        quiet.take(4096);
        assert!(quiet.fullness() < 0.1);
        drop(greedy);
        assert_eq!(budget.used(), 4096);
    }

    #[test]
    fn steady_writers_leave_room_for_a_surge() {
        let budget = Arc::new(Budget::new(128 << 20));
        let mut steady: Vec<_> = (0..66).map(|_| budget.share()).collect();
        for turn in 0..20_000 {
            let share = &mut steady[turn % 66];
            share.take(64 << 10);
            if share.is_due() {
                share.give_back(share.held);
            }
            let mut surging = budget.share();
            surging.take(35 << 20);
            assert!(surging.fullness() < 0.85, "only {} bytes are free", budget.size - budget.used());
        }
    }
}
