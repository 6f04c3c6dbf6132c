//! The replicated log of `docs/internals/log.md`. It neither knows nor cares what its records mean.
//!
//! [`Keeper`] is the acceptor on every node. [`Logs`] finds, creates and takes over logs, and a
//! takeover yields the one [`Writer`].

pub mod ancestry;
mod answers;
mod appender;
mod claim;
mod confirmer;
mod consent;
mod create;
mod dispatcher;
pub mod ends;
mod forks;
mod hints;
mod incumbent;
mod keeper;
mod lone_mark;
mod messages;
mod owner;
mod policies;
mod poll;
mod recalls;
mod record;
pub mod resume;
mod retraction;
mod roster;
mod salvage;
mod stopped;
mod takeover;
mod takeover_queue;
#[cfg(test)]
mod tests;
mod writer;

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use appender::Appender;
pub use claim::{Claim, ClaimOf};
use confirmer::Confirmer;
pub use create::CreateError;
use dispatcher::Dispatcher;
pub use forks::{Fork, acts_as_older, may_miss_forks};
use hints::Hints;
use incumbent::Writers;
pub use keeper::{Keeper, KeeperReport, KeptLog, KnownRoster, Tenure};
use kelpie_env::{Rt, race};
use kelpie_epoch::Nodes;
use kelpie_peers::{Call, CallError, Peers, Reliable};
use kelpie_types::{Incarnation, Life, NodeId};
pub use lone_mark::LoneCheckpoint;
pub use owner::Unanswered;
use recalls::Recalls;
use record::Generation;
pub use record::{Mark, Payload};
pub use salvage::Salvage;
pub use stopped::{Stopped, Unreplayable};
use takeover::Abandonment;
pub use takeover::{Replay, TakeoverError};
use tokio::sync::Semaphore;
pub use writer::{Deposed, PackedWriter, Writer};

/// How long to wait for a keeper's answer before trying again.
const PATIENCE: Duration = Duration::from_secs(1);
/// How long a keeper that is alive gets for an answer that follows a sync, unless its drive is known to be slow.
const SYNC_TIMEOUT: Duration = Duration::from_secs(8);
/// How many of a node's logs move to its own keepers at once. Each such move copies a tail.
const FOLLOWS_AT_ONCE: usize = 2;

/// Too few keepers answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("too few of the log's keepers answered")]
pub struct Unavailable;

/// The bounds on the work of all of a node's [`Logs`], whatever their threads, and the generations that they may use.
#[derive(Clone)]
pub struct Permits {
    recalls: Arc<Semaphore>,
    takeovers: Arc<takeover_queue::TakeoverQueue>,
    follows: Arc<Semaphore>,
    round: Arc<AtomicU64>,
    start: Option<Start>,
}

/// What a node knows of its own start. One that may have been restored believes no single keeper's
/// [mark](Logs::read_mark).
#[derive(Clone, Copy)]
pub struct Start {
    pub incarnation: Incarnation,
    pub is_behind_anchor: bool,
}

impl Permits {
    pub fn new(start: Start) -> Self {
        Self { start: Some(start), ..Self::default() }
    }
}

impl Default for Permits {
    fn default() -> Self {
        Self {
            recalls: Arc::new(Semaphore::new(recalls::RECALLS_MAX)),
            takeovers: Arc::new(takeover_queue::TakeoverQueue::new()),
            follows: Arc::new(Semaphore::new(FOLLOWS_AT_ONCE)),
            round: Arc::default(),
            start: None,
        }
    }
}

/// One of this node's threads as a user of logs. Each log is written by only one of them at a time.
#[derive(Clone)]
pub struct Logs(Rc<Inner>);

struct Inner {
    peers: Peers,
    life: Life,
    /// The highest round seen in any log, so that this life never uses a generation twice in one.
    round: Arc<AtomicU64>,
    start: Option<Start>,
    keeper_hints: Hints<Nodes>,
    owner_hints: Hints<NodeId>,
    /// Owners that have answered only when they were given longer, and when.
    distant_owners: Hints<(NodeId, kelpie_env::Instant)>,
    abandoned: Hints<Abandonment>,
    writers: Writers,
    stopped: stopped::StoppedLogs,
    appender: Appender,
    confirmer: Confirmer,
    dispatcher: Rc<Dispatcher>,
    recalls: Recalls,
    takeovers: Arc<takeover_queue::TakeoverQueue>,
    follow_permits: Arc<Semaphore>,
    hedges: Cell<u64>,
    rounds: Cell<u64>,
}

impl Logs {
    pub fn new(peers: Peers, life: Life) -> Self {
        Self::with_permits(peers, life, Permits::default())
    }

    pub fn with_permits(peers: Peers, life: Life, permits: Permits) -> Self {
        let logs = Self::without_writers(peers, life, permits);
        logs.peers().serve_by_disk(&logs.0, |it: &messages::IsWriting| it.log.disk(), Inner::is_writing);
        logs
    }

    /// For a thread that only looks at logs, and leaves questions about this node's writers to another.
    pub fn without_writers(peers: Peers, life: Life, permits: Permits) -> Self {
        let inner = Rc::new(Inner {
            appender: Appender::start(&peers),
            confirmer: Confirmer::start(&peers),
            dispatcher: Dispatcher::start(peers.rt()),
            writers: Writers::default(),
            stopped: Default::default(),
            peers,
            life,
            round: permits.round,
            start: permits.start,
            keeper_hints: Hints::new(),
            owner_hints: Hints::new(),
            distant_owners: Hints::new(),
            abandoned: Hints::new(),
            recalls: Recalls::new(permits.recalls),
            takeovers: permits.takeovers,
            follow_permits: permits.follows,
            hedges: Cell::new(0),
            rounds: Cell::new(0),
        });
        Self(inner)
    }

    /// How often one of this node's writers found its records late, and turned to more keepers.
    pub fn hedges(&self) -> u64 {
        self.0.hedges.get()
    }

    /// How often one of this node's writers has asked its keepers whether it still is the writer.
    pub fn confirmation_rounds(&self) -> u64 {
        self.0.rounds.get()
    }

    /// This run of the process.
    pub fn life(&self) -> Life {
        self.0.life
    }

    fn peers(&self) -> &Peers {
        &self.0.peers
    }

    fn rt(&self) -> &Rt {
        self.0.peers.rt()
    }

    /// For a call that is answered after a sync. A slow drive is waited for, since another try would only need
    /// another sync. A node that answers nothing, or is sick and finishes no syncs, is given up after `patience`.
    fn call_synced<C: Call>(
        &self,
        node: NodeId,
        request: C,
        patience: Duration,
    ) -> impl Future<Output = Result<C::Reply, CallError>> + use<C> {
        let limit = if self.peers().view().sickness(node).is_some() { patience } else { SYNC_TIMEOUT };
        self.call_drive(node, request, limit, patience)
    }

    /// For a call that needs the node's drive. It has `limit`, and more if that is slow, unless the node answers
    /// nothing at all for `silence`.
    fn call_drive<C: Call>(
        &self,
        node: NodeId,
        request: C,
        limit: Duration,
        silence: Duration,
    ) -> impl Future<Output = Result<C::Reply, CallError>> + use<C> {
        let (peers, drives) = (self.peers().clone(), self.peers().log_drives());
        let call = peers.call(node, request.with(Reliable(limit + drives.allowance(node))));
        let silent = async move {
            loop {
                let error = peers.until_silent(node, silence).await;
                // Pings may queue behind calls that wait for a slow drive, whose node is then heard by another lane.
                if drives.allowance(node).is_zero() {
                    return Err(error);
                }
            }
        };
        self.peers().log_drives().observe(node, race(call, Box::pin(silent)))
    }

    /// How much longer than usual to wait for something that may need the drives of all these nodes.
    fn allowance(&self, nodes: &[NodeId]) -> Duration {
        nodes.iter().map(|&node| self.peers().log_drives().allowance(node)).max().unwrap_or_default()
    }

    fn saw(&self, generation: Generation) {
        // All of this node's logs share the counter, so an absurd refusal mustn't use it up.
        if messages::is_in_range(generation) {
            self.0.round.fetch_max(generation.round, SeqCst);
        }
    }

    fn next_generation(&self) -> Generation {
        Generation { round: self.0.round.fetch_add(1, SeqCst) + 1, life: self.0.life }
    }
}
