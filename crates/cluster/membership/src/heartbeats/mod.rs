//! Watching neighbours over datagrams, apart from everything else that the node does.
//!
//! Only the first answer to one of this life's recent pings counts as a sign of life. So a replayed datagram
//! proves nothing, and a node that can send but not hear is as silent as a dead one. Silence is counted
//! in pings, not in seconds, so a watcher that was paused has nothing to hold against anybody.

mod plan;
#[cfg(test)]
mod tests;
mod watcher;

use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use kelpie_env::{Address, Datagrams, Rt, race};
use kelpie_epoch::Identity;
use kelpie_types::{EpochId, Life, NodeId};
pub(crate) use plan::Plan;
use tokio::sync::{mpsc, watch};
use watcher::Watcher;

use crate::ledger::Stamp;

const INTERVAL: Duration = Duration::from_millis(500);
/// A beat that is this late shows that the watcher itself is slow.
const LATE: Duration = Duration::from_millis(750);
const HINTS_QUEUED: usize = 4;

pub(crate) fn beats_in(time: Duration) -> u64 {
    time.div_duration_f32(INTERVAL) as u64
}

/// What the heartbeats saw, sent to the main thread at every beat.
#[derive(Clone, Default)]
pub struct Findings {
    pub epoch: u64,
    pub suspects: Vec<NodeId>,
    /// The nodes that any datagram has lately come from. A replay could add one, so no verdict goes by this.
    pub running: Vec<NodeId>,
    /// The neighbours whose main threads have lately had long queues, and this node if its own has.
    pub busy: Vec<NodeId>,
    /// At least half of the neighbours answer, as soon as this node expects them to.
    pub well_heard: bool,
    /// For how many beats they have done that promptly, since the last lapse that was long enough to mark it down.
    pub prompt_beats: u64,
    /// Nobody answers.
    pub deaf: bool,
    /// A peer's epoch that has this node's number but another hash.
    pub rival: Option<Stamp>,
}

/// A peer has a newer epoch, or one of another history.
pub struct Hint {
    pub epoch: EpochId,
    pub from: Address,
}

/// The main thread's end of the channels.
pub struct Inbox {
    pub findings: Beats,
    pub hints: mpsc::Receiver<Hint>,
    /// To be set whenever the main thread handles a message. Its queue may be long, but then it isn't stuck.
    pub has_worked: Arc<AtomicBool>,
}

/// Takes each beat's findings, and tells the heartbeats how congested the cluster is.
pub struct Beats {
    findings: mpsc::Receiver<Findings>,
    slack_beats: Arc<AtomicU64>,
}

impl Beats {
    /// `slack` is how much longer than usual this node's calls now wait.
    pub async fn next(&mut self, slack: Duration) -> Option<Findings> {
        self.slack_beats.store(beats_in(slack), Relaxed);
        self.findings.recv().await
    }
}

/// The failure detector. It is `Send`, so that it can have a thread of its own.
pub struct Heartbeats {
    node: NodeId,
    life: Life,
    address: Address,
    plans: watch::Receiver<Option<Plan>>,
    findings: mpsc::Sender<Findings>,
    hints: mpsc::Sender<Hint>,
    has_worked: Arc<AtomicBool>,
    slack_beats: Arc<AtomicU64>,
}

enum Event {
    Beat,
    Plan(Option<Plan>),
    Datagram(Bytes),
}

impl Heartbeats {
    pub(crate) fn new(identity: &Identity, address: Address) -> (Self, watch::Sender<Option<Plan>>, Inbox) {
        let (plan, plans) = watch::channel(None);
        let (findings, findings_out) = mpsc::channel(1);
        let (hints, hints_out) = mpsc::channel(HINTS_QUEUED);
        let slack_beats = Arc::<AtomicU64>::default();
        let has_worked = Arc::<AtomicBool>::default();
        let beats = Beats { findings: findings_out, slack_beats: slack_beats.clone() };
        let heartbeats = Self {
            node: identity.node,
            life: identity.life,
            address,
            plans,
            findings,
            hints,
            has_worked: has_worked.clone(),
            slack_beats,
        };
        (heartbeats, plan, Inbox { findings: beats, hints: hints_out, has_worked })
    }

    /// Silent until the node has joined. Ends when the [`Membership`](crate::Membership) is gone.
    pub async fn run(self, rt: Rt, socket: Rc<dyn Datagrams>) {
        let mut plans = self.plans.clone();
        let mut next_plan = async move || {
            plans.changed().await.ok()?;
            plans.borrow_and_update().clone()
        };
        let Some(plan) = next_plan().await else { return };
        let mut watcher = Watcher::new(self, socket.clone(), plan);
        // The first beat comes early, so that a node that was down can soon ask to be up.
        let mut due = rt.now() + rt.jitter(INTERVAL / 5);
        let mut timer = rt.sleep_until(due);
        loop {
            let input = race(next_plan().map(Event::Plan), socket.receive().map(Event::Datagram));
            match race((&mut timer).map(|()| Event::Beat), input).await {
                Event::Beat => {
                    watcher.beat(rt.now() - due);
                    due = rt.now() + INTERVAL;
                    timer = rt.sleep_until(due);
                }
                Event::Plan(Some(plan)) => watcher.follow(plan),
                Event::Plan(None) => return,
                Event::Datagram(bytes) => watcher.receive(&bytes),
            }
        }
    }
}
