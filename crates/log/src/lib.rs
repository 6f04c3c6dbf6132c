//! The replicated log of `docs/log.md`. It neither knows nor cares what its records mean.
//!
//! [`Keeper`] is the acceptor on every node. [`Logs`] finds, creates and takes over logs, and a
//! takeover yields the one [`Writer`].

mod answers;
mod create;
mod hints;
mod keeper;
mod messages;
mod owner;
mod poll;
mod record;
mod renewals;
mod roster;
mod takeover;
#[cfg(test)]
mod tests;
mod writer;

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use hints::Hints;
pub use keeper::{Keeper, KeeperReport};
use kelpie_env::Rt;
use kelpie_epoch::Nodes;
use kelpie_peers::Peers;
use kelpie_types::{Life, NodeId};
pub use owner::Unanswered;
use poll::Silences;
use record::Generation;
pub use record::{Mark, Payload};
use renewals::Renewals;
use takeover::Abandonment;
pub use takeover::{Replay, TakeoverError};
pub use writer::{Deposed, Writer};

/// How long a keeper stands by a writer after hearing from it.
pub const LEASE: Duration = Duration::from_millis(2500);
/// How long to wait for a keeper's answer before trying again.
const PATIENCE: Duration = Duration::from_secs(1);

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
    keeper_hints: Hints<Nodes>,
    owner_hints: Hints<NodeId>,
    silences: RefCell<Silences>,
    abandoned: Hints<Abandonment>,
    renewals: Rc<Renewals>,
    hedges: Cell<u64>,
    rests: Cell<u64>,
}

impl Logs {
    pub fn new(peers: Peers, life: Life) -> Self {
        Self(Rc::new(Inner {
            renewals: Renewals::start(peers.clone()),
            peers,
            life,
            round: Cell::new(0),
            keeper_hints: Hints::new(),
            owner_hints: Hints::new(),
            silences: RefCell::default(),
            abandoned: Hints::new(),
            hedges: Cell::new(0),
            rests: Cell::new(0),
        }))
    }

    /// How often one of this node's writers found its records late, and turned to more keepers.
    pub fn hedges(&self) -> u64 {
        self.0.hedges.get()
    }

    /// How often one of this node's writers let its lease lapse.
    pub fn rests(&self) -> u64 {
        self.0.rests.get()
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
