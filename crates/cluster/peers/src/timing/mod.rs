//! The one owner of this node's estimates of how late the others are. They choose whom to ask and when to give up,
//! and never whether an answer is right.
//!
//! | File         | Estimates                                                  | Shared by          |
//! |--------------|------------------------------------------------------------|--------------------|
//! | `latency`    | each node's time for each kind of call, and its silence    | the node's threads |
//! | `congestion` | the median round trip, and with `heat` each slow peer's    | the node's threads |
//! | `backlog`    | how long guests' data has queued on each lane              | one thread         |
//! | `stores`     | which holders are late with writes                         | one thread         |
//! | `hedging`    | when a second node is asked, and which are on probation    | one thread         |
//! | `log_drives` | how long the drives of slow keepers take                   | one thread         |
//! | `slow_calls` | which node a slow request waited for                       | one thread         |
//!
//! `slack` and `hot_spots` turn congestion into longer timeouts and pauses, and nothing outside this crate adds
//! slack by itself, except the membership, which runs before there are `Peers`. `liveness` waits for silence.
//! `forgetting` clears the estimates when trouble that most nodes shared has ended, and `sampling` keeps a few slow
//! peers from passing for most.

mod backlog;
mod congestion;
mod forgetting;
mod heat;
mod hedging;
mod hot_spots;
mod latency;
mod liveness;
mod log_drives;
mod sampling;
mod slack;
mod slow_calls;
mod stores;

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use backlog::Backlogs;
pub(crate) use backlog::{Queue, queue_of};
pub use congestion::Congestion;
pub use hedging::Hedge;
use kelpie_env::{Instant, Lane, Rt, Signal};
use kelpie_epoch::Views;
use kelpie_types::NodeId;
use latency::Latencies;
pub(crate) use latency::{SharedLatencies, TimedCall};
pub(crate) use liveness::Path;
pub use log_drives::{AskDriveTime, DriveTime, LogDrives};
pub(crate) use slack::Limit;
pub use stores::{ProbeStore, Stores};

use crate::{Kind, Peers};

pub(crate) struct Timing {
    congestion: Arc<Congestion<NodeId>>,
    latencies: Latencies,
    backlogs: Backlogs,
    stores: stores::State,
    hedging: hedging::State,
    log_drives: log_drives::State,
    pings: liveness::PingsUnderWay,
    /// Notified when an epoch has marked some node down.
    marked_down: Rc<Signal>,
}

impl Timing {
    pub fn new(rt: &Rt, views: &Views, congestion: Arc<Congestion<NodeId>>) -> Self {
        Self {
            congestion,
            latencies: Latencies::new(rt.clone()),
            backlogs: Backlogs::default(),
            stores: Default::default(),
            hedging: Default::default(),
            log_drives: Default::default(),
            pings: Default::default(),
            marked_down: liveness::watch_for_deaths(rt, views.clone()),
        }
    }

    pub fn shared(&self) -> Arc<SharedLatencies> {
        self.latencies.shared()
    }

    pub fn share(&self, shared: Arc<SharedLatencies>) {
        self.latencies.share(shared);
    }

    pub fn begin_call(&self, node: NodeId, kind: Kind) -> TimedCall {
        self.latencies.begin(node, kind.family())
    }

    /// Only for calls that wait for no drive and no third node.
    pub fn note_round_trip(&self, node: NodeId, asked_at: Instant, now: Instant) {
        self.congestion.note_answer(node, asked_at, now);
        self.doubt((now - asked_at).saturating_sub(congestion::ROUND_TRIP_USUAL));
    }

    /// Gives the slack back, and has it checked if there is any.
    fn doubt(&self, slack: Duration) -> Duration {
        if !slack.is_zero() {
            self.latencies.trouble().slack_is_in_doubt.notify();
        }
        slack
    }

    /// For each call with guests' data that is answered.
    pub fn note_queueing(&self, queue: Queue, asked_at: Instant, now: Instant) {
        self.backlogs.note_answer(queue, asked_at, now);
    }

    pub fn answered_within(&self, node: NodeId, period: Duration) -> bool {
        self.latencies.answered_within(node, period)
    }
}

impl Peers {
    /// How long a call of this kind to `node` is likely to take, going by recent ones.
    pub fn expected(&self, node: NodeId, kind: Kind) -> Duration {
        self.0.timing.latencies.expected(node, kind)
    }

    /// The same, going only by calls that have ended.
    pub fn usual(&self, node: NodeId, kind: Kind) -> Duration {
        self.0.timing.latencies.usual(node, kind)
    }

    /// The longest that guests' data has lately waited on this lane to `node`. Zero if its queue has been short.
    pub fn backlog(&self, node: NodeId, lane: Lane) -> Duration {
        self.0.timing.backlogs.longest_wait((node, lane), self.rt().now())
    }

    /// The [`backlog`](Self::backlog), unless the queue has emptied since.
    pub fn standing_backlog(&self, node: NodeId, lane: Lane) -> Duration {
        self.0.timing.backlogs.standing_wait((node, lane), self.rt().now())
    }

    /// The node that has kept this one waiting longest for a call of this kind in the last `period`, if any was slow.
    pub fn slowest(&self, kind: Kind, period: Duration) -> Option<NodeId> {
        self.0.timing.latencies.slow_calls().slowest(kind, self.rt().now(), period)
    }

    /// For how long `node` has been called without answering anything, beyond its slack.
    pub fn silence(&self, node: NodeId) -> Duration {
        match self.0.timing.latencies.silence(node) {
            Duration::ZERO => Duration::ZERO,
            silence => silence.saturating_sub(self.slack_for(node)),
        }
    }
}
