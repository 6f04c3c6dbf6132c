//! Time limits that grow with the time that a keeper's drive takes.
//!
//! Each try of a fence, an append or a move needs new syncs, so under any fixed limit there is a drive that is just
//! too slow ever to be heard. So a keeper times its drive, and whoever finds it late asks for that time, and allows
//! for it. Only operations that have ended count: a dead node, or a hung drive, is given up as soon as ever.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use kelpie_env::{Instant, Rt};
use kelpie_types::{Map, NodeId};
use serde::{Deserialize, Serialize};

use crate::{Call, Kind, Peers, Untimed, policy};

/// Every fixed limit has room for a few operations that are quicker than this.
const SLOW: Duration = Duration::from_millis(250);
/// A call may wait for the sync that is under way, and then for its own, and neither need be as quick as the last.
const OPERATIONS_ALLOWED: u32 = 3;
/// An operation is remembered for this many times as long as it took.
const MEMORY_FACTOR: u32 = 4;
/// A call that needs a keeper's drive is late after this long.
const LATE: Duration = Duration::from_secs(1);
const ASK_INTERVAL: Duration = Duration::from_millis(500);

/// Asks how many milliseconds the keeper's drive has lately taken, if it has been slow. It is answered from memory.
#[derive(Serialize, Deserialize)]
pub struct AskDriveTime;

impl Call for AskDriveTime {
    const KIND: Kind = Kind::DriveTime;
    type Reply = u32;
}

policy!(AskDriveTime => Untimed(2 * LATE));

/// The longest that a keeper has lately waited for its drive.
#[derive(Default)]
pub struct DriveTime {
    longest: Cell<Duration>,
    remembered_until: Cell<Instant>,
}

impl DriveTime {
    pub async fn measure<T>(&self, rt: &Rt, operation: impl Future<Output = T>) -> T {
        let began = rt.now();
        let outcome = operation.await;
        self.note(began, rt.now());
        outcome
    }

    /// The same, for an operation that has just ended.
    pub fn note(&self, began: Instant, now: Instant) {
        let took = now - began;
        if took >= SLOW.max(self.lately(now) / 2) {
            self.longest.set(took);
            self.remembered_until.set(now + took * MEMORY_FACTOR);
        }
    }

    pub fn lately(&self, now: Instant) -> Duration {
        if now < self.remembered_until.get() { self.longest.get() } else { Duration::ZERO }
    }
}

/// What this thread has heard from the keepers that it has found late.
#[derive(Clone)]
pub struct LogDrives {
    peers: Peers,
}

/// Each is asked again and again, until it is quick or silent.
pub(super) type State = RefCell<Map<NodeId, Duration>>;

impl Peers {
    pub fn log_drives(&self) -> LogDrives {
        LogDrives { peers: self.clone() }
    }
}

impl LogDrives {
    fn times(&self) -> &State {
        &self.peers.0.timing.log_drives
    }

    /// How much longer than usual to wait for something that needs this node's drive.
    pub fn allowance(&self, node: NodeId) -> Duration {
        self.times().borrow().get(&node).map_or(Duration::ZERO, |&time| time * OPERATIONS_ALLOWED)
    }

    /// Waits for a call that needs the node's drive, and asks after that drive if the call was late.
    pub fn observe<F: Future>(&self, node: NodeId, call: F) -> impl Future<Output = F::Output> + use<F> {
        let (this, began) = (self.clone(), self.peers.rt().now());
        async move {
            let outcome = call.await;
            this.note_call(node, this.peers.rt().now() - began);
            outcome
        }
    }

    /// The same, for a call that has ended.
    pub fn note_call(&self, node: NodeId, took: Duration) {
        if took >= LATE
            && took >= self.peers.timeout_for(node, LATE)
            && !self.times().borrow().contains_key(&node)
        {
            self.times().borrow_mut().insert(node, Duration::ZERO);
            self.peers.rt().spawn(self.clone().follow(node));
        }
    }

    async fn follow(self, node: NodeId) {
        while let Ok(millis @ 1..) = self.peers.call(node, AskDriveTime).await {
            self.times().borrow_mut().insert(node, Duration::from_millis(millis.into()));
            self.peers.rt().sleep(self.peers.pause(ASK_INTERVAL)).await;
        }
        self.times().borrow_mut().remove(&node);
    }
}
