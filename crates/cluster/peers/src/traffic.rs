//! Counts of what this node has sent, for metrics and for pacing background work.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Add;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use kelpie_env::Instant;
use kelpie_types::Map;

use crate::{Kind, Peers};

#[derive(Default)]
pub(crate) struct Traffic {
    sent: RefCell<Sent>,
    last_append: RefCell<LastAppend>,
}

/// When any of the threads that share this last sent or received a log's records.
#[derive(Clone, Default)]
pub struct LastAppend(Arc<AtomicU64>);

impl LastAppend {
    /// It is stored no more often, so that its cache line doesn't go from core to core with every append.
    const PRECISION: Duration = Duration::from_millis(10);

    fn get(&self) -> Instant {
        Instant(self.0.load(Relaxed))
    }

    fn note(&self, now: Instant) {
        if now - self.get() >= Self::PRECISION {
            self.0.store(now.0, Relaxed);
        }
    }
}

/// What has gone to other nodes.
#[derive(Clone, Default)]
pub struct Sent {
    /// Of requests and replies alike, including those relayed for others.
    pub bytes: u64,
    /// Passed on for others.
    pub relayed_calls: u64,
    calls: Map<Kind, u64>,
}

impl Sent {
    pub fn calls_by_name(&self) -> BTreeMap<String, u64> {
        self.calls.iter().map(|(kind, &count)| (format!("{kind:?}").to_lowercase(), count)).collect()
    }
}

impl Add for Sent {
    type Output = Self;

    fn add(mut self, other: Self) -> Self {
        self.bytes += other.bytes;
        self.relayed_calls += other.relayed_calls;
        other
            .calls
            .into_iter()
            .for_each(|(kind, count)| *self.calls.entry(kind.family()).or_default() += count);
        self
    }
}

impl Peers {
    pub fn sent(&self) -> Sent {
        self.0.traffic.sent.borrow().clone()
    }

    /// When this node last sent or received a log's records, which background work should yield to.
    pub fn last_append(&self) -> Instant {
        self.0.traffic.last_append.borrow().get()
    }

    /// For [`share_last_append`](Self::share_last_append) on another thread.
    pub fn last_append_handle(&self) -> LastAppend {
        self.0.traffic.last_append.borrow().clone()
    }

    pub fn share_last_append(&self, handle: LastAppend) {
        self.0.traffic.last_append.replace(handle);
    }

    pub(crate) fn count_bytes(&self, bytes: usize) {
        self.0.traffic.sent.borrow_mut().bytes += bytes as u64;
    }

    pub(crate) fn count_call(&self, kind: Kind) {
        *self.0.traffic.sent.borrow_mut().calls.entry(kind).or_default() += 1;
    }

    pub(crate) fn count_relay(&self) {
        self.0.traffic.sent.borrow_mut().relayed_calls += 1;
    }

    pub(crate) fn notice_kind(&self, kind: u8) {
        if kind == Kind::Append as u8 {
            self.0.traffic.last_append.borrow().note(self.rt().now());
        }
    }
}
