//! The partitions that are waiting to be compared with their homes.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

use kelpie_env::{Instant, Signal};
use kelpie_types::Partition;

use super::Cause;

#[derive(Default)]
pub(crate) struct Doubts {
    open: RefCell<BTreeMap<Partition, Doubt>>,
    serial: Cell<u64>,
    epoch: Cell<u64>,
    pub(super) raised: Signal,
    /// One with a last copy has been handed over since the pass began, which no epoch would end.
    pub(super) has_new_last_copy: Cell<bool>,
}

#[derive(Clone, Copy)]
struct Doubt {
    /// Why it was first raised.
    cause: Cause,
    /// Changes each time it is raised, so that a comparison begun earlier can't settle it.
    serial: u64,
    not_before: Instant,
    /// How many copies some home was last seen to lack. Unknown until compared.
    lacking: Option<u64>,
    /// Its digests have been compared, and that didn't settle it.
    is_screened: bool,
}

/// One doubt as it stood when work on it began.
#[derive(Clone, Copy)]
pub(super) struct Claim {
    pub partition: Partition,
    pub cause: Cause,
    pub is_screened: bool,
    serial: u64,
}

impl Doubts {
    pub fn raise(&self, partition: Partition, cause: Cause) {
        self.serial.update(|serial| serial + 1);
        let fresh =
            Doubt { cause, serial: 0, not_before: Instant::default(), lacking: None, is_screened: false };
        self.open.borrow_mut().entry(partition).or_insert(fresh).serial = self.serial.get();
        self.raised.notify();
    }

    pub(super) fn raise_screened(&self, partition: Partition, cause: Cause) {
        self.raise(partition, cause);
        self.open.borrow_mut().entry(partition).and_modify(|doubt| doubt.is_screened = true);
    }

    pub(super) fn is_empty(&self) -> bool {
        self.open.borrow().is_empty()
    }

    pub(super) fn len(&self) -> usize {
        self.open.borrow().len()
    }

    pub(super) fn due(&self, now: Instant) -> Vec<Claim> {
        let open = self.open.borrow();
        let due = open.iter().filter(|(_, doubt)| doubt.not_before <= now);
        due.map(|(&partition, &Doubt { cause, serial, is_screened, .. })| Claim {
            partition,
            cause,
            is_screened,
            serial,
        })
        .collect()
    }

    pub(super) fn contains(&self, partition: Partition) -> bool {
        self.open.borrow().contains_key(&partition)
    }

    pub(super) fn settle(&self, claim: Claim) {
        if self.is_current(claim) {
            self.open.borrow_mut().remove(&claim.partition);
        }
    }

    /// Whether it is still open, and hasn't been raised again.
    pub(super) fn is_current(&self, claim: Claim) -> bool {
        self.open.borrow().get(&claim.partition).is_some_and(|doubt| doubt.serial == claim.serial)
    }

    pub(super) fn postpone(&self, partition: Partition, until: Instant) {
        self.open.borrow_mut().entry(partition).and_modify(|doubt| doubt.not_before = until);
    }

    pub(super) fn set_lacking(&self, partition: Partition, change: impl FnOnce(u64) -> u64) {
        if let Some(doubt) = self.open.borrow_mut().get_mut(&partition) {
            doubt.lacking = Some(change(doubt.lacking.unwrap_or(0)));
        }
    }

    /// How many copies some home lacks in each partition, where that is known.
    pub(super) fn lacking(&self) -> Vec<(Partition, Option<u64>)> {
        self.open.borrow().iter().map(|(&partition, doubt)| (partition, doubt.lacking)).collect()
    }

    pub(super) fn examined(&self, epoch: u64) {
        self.epoch.set(epoch);
    }

    pub(super) fn epoch(&self) -> u64 {
        self.epoch.get()
    }
}
