//! Counts of what this node has sent, for metrics and for pacing background work.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

use kelpie_env::Instant;
use kelpie_types::Map;

use crate::{Kind, Peers};

#[derive(Default)]
pub(crate) struct Traffic {
    bytes_sent: Cell<u64>,
    calls_sent: RefCell<Map<Kind, u64>>,
    calls_relayed: Cell<u64>,
    last_append: Cell<Instant>,
}

impl Peers {
    /// Of requests and replies alike, including those relayed for others.
    pub fn bytes_sent(&self) -> u64 {
        self.0.traffic.bytes_sent.get()
    }

    /// How many calls of each kind this node has made to others.
    pub fn calls_sent(&self) -> BTreeMap<String, u64> {
        let calls = self.0.traffic.calls_sent.borrow();
        calls.iter().map(|(kind, &count)| (format!("{kind:?}").to_lowercase(), count)).collect()
    }

    /// How many calls this node has passed on for others.
    pub fn calls_relayed(&self) -> u64 {
        self.0.traffic.calls_relayed.get()
    }

    /// When this node last sent or received a log's records, which background work should yield to.
    pub fn last_append(&self) -> Instant {
        self.0.traffic.last_append.get()
    }

    pub(crate) fn count_bytes(&self, bytes: usize) {
        self.0.traffic.bytes_sent.update(|sent| sent + bytes as u64);
    }

    pub(crate) fn count_call(&self, kind: Kind) {
        *self.0.traffic.calls_sent.borrow_mut().entry(kind).or_default() += 1;
    }

    pub(crate) fn count_relay(&self) {
        self.0.traffic.calls_relayed.update(|count| count + 1);
    }

    pub(crate) fn notice_kind(&self, kind: u8) {
        if kind == Kind::Append as u8 {
            self.0.traffic.last_append.set(self.rt().now());
        }
    }
}
