//! The replicated log of `docs/log.md`. It neither knows nor cares what its records mean.
//!
//! [`Keeper`] is the acceptor on every node. [`Logs`] finds, creates and takes over logs, and a
//! takeover yields the one [`Writer`].

mod create;
mod keeper;
mod leases;
mod messages;
mod owner;
mod poll;
mod record;
mod roster;
mod takeover;
#[cfg(test)]
mod tests;
mod writer;

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

pub use keeper::{Keeper, KeeperReport};
use kelpie_env::{Instant, Rt};
use kelpie_epoch::Nodes;
use kelpie_peers::Peers;
use kelpie_types::{Life, LogId, Map, NodeId, Position};
pub use owner::Unanswered;
use record::Generation;
pub use record::{Mark, Payload};
pub use takeover::{Replay, TakeoverError};
pub use writer::{Deposed, Writer};

/// How long a keeper stands by a writer after hearing from it.
pub const LEASE: Duration = Duration::from_millis(2500);
/// How long to wait for a keeper's answer before trying again.
const PATIENCE: Duration = Duration::from_secs(1);
/// Hints are only a short cut, so when there are too many they are simply dropped.
const HINTS_MAX: usize = 4096;

/// Too few keepers answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("too few of the log's keepers answered")]
pub struct Unavailable;

/// This node as a user of logs.
#[derive(Clone)]
pub struct Logs(Rc<Inner>);

struct Inner {
    peers: Peers,
    life: Life,
    /// The highest round seen in any log, so that this life never uses a generation twice.
    round: Cell<u64>,
    keeper_hints: RefCell<Map<LogId, Nodes>>,
    owner_hints: RefCell<Map<LogId, NodeId>>,
    /// When each node was first and last found silent by polls that others did answer.
    silences: RefCell<Map<NodeId, (Instant, Instant)>>,
    /// Generations of this life that gave up on their records after a position.
    abandoned: RefCell<Map<LogId, (Generation, Position)>>,
    leases: Rc<leases::Leases>,
}

impl Logs {
    pub fn new(peers: Peers, life: Life) -> Self {
        Self(Rc::new(Inner {
            leases: leases::Leases::start(peers.clone()),
            peers,
            life,
            round: Cell::new(0),
            keeper_hints: RefCell::default(),
            owner_hints: RefCell::default(),
            silences: RefCell::default(),
            abandoned: RefCell::default(),
        }))
    }

    fn peers(&self) -> &Peers {
        &self.0.peers
    }

    fn rt(&self) -> &Rt {
        self.0.peers.rt()
    }

    fn saw(&self, generation: Generation) {
        self.0.round.update(|round| round.max(generation.round));
    }

    fn next_generation(&self) -> Generation {
        self.0.round.update(|round| round + 1);
        Generation { round: self.0.round.get(), life: self.0.life }
    }
}

fn remember<T>(hints: &RefCell<Map<LogId, T>>, log: LogId, hint: T) {
    let mut hints = hints.borrow_mut();
    if hints.len() >= HINTS_MAX {
        hints.clear();
    }
    hints.insert(log, hint);
}
