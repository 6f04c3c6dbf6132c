//! Using the cluster's objects from any node.

mod check;
mod inherited;
mod inspect;
mod last_copies;
mod loss;
mod ranking;
mod read;
mod reader;
mod search;
mod stage;
mod staged;
mod together;
mod turns;
mod unchanged;
mod whereabouts;
mod write_back;

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::future::poll_fn;
use std::rc::Rc;
use std::task::Poll;

pub use check::{Fault, Inspection, Inspections};
use futures::{StreamExt, stream};
use kelpie_env::{YieldBudget, race};
use kelpie_epoch::{LOOK_UP_COST, State, View};
use kelpie_peers::{Batcher, Batching, Peers};
use kelpie_types::{DiskId, NodeId, ObjectId, Position, codec};
pub use last_copies::{Needs, StagedWrite};
pub use loss::{Loss, Needed, Remains, Unsure};
pub use read::ReadError;
use reader::Reader;
pub use staged::{Staging, Stagings, Summed};
use tokio::sync::Semaphore;
use whereabouts::Whereabouts;
pub use write_back::{StoreError, Terms, Urgency};

use crate::STAGING_NODES;
use crate::messages::{Free, Garbage};

/// What an entry of a `Free` costs its holder besides its bytes: a block map to load and perhaps rewrite.
const FREE_OVERHEAD: usize = 2 << 10;
const NODES_AT_ONCE: usize = 32;
/// How many of a thread's reads may be asking every member at once.
const WIDE_SEARCHES_MAX: usize = 4;

#[derive(Clone)]
pub struct Objects {
    peers: Peers,
    reader: Rc<Reader>,
    wide_searches: Rc<Semaphore>,
    whereabouts: Rc<Whereabouts>,
    hedged_stagings: Rc<Cell<u64>>,
    outbox: Rc<Batcher<stage::StagedCopy>>,
    gathered: Rc<Batcher<together::Part>>,
}

impl Objects {
    pub fn new(peers: Peers) -> Self {
        Self {
            reader: Reader::new(peers.clone()),
            wide_searches: Rc::new(Semaphore::new(WIDE_SEARCHES_MAX)),
            whereabouts: Rc::default(),
            hedged_stagings: Rc::default(),
            outbox: Batcher::start(
                peers.rt(),
                peers.clone(),
                Batching::by_turn(peers.rt().bounds().batch_bytes),
            ),
            gathered: together::PacedSender::start(&peers),
            peers,
        }
    }

    /// Whether a holder has been late with this node's writes, and has yet to show that it is prompt again.
    pub fn is_late(&self, node: NodeId) -> bool {
        self.peers.stores().is_suspect(node)
    }

    /// How often a holder was late with a staged write, and a stand-in was asked.
    pub fn hedged_stagings(&self) -> u64 {
        self.hedged_stagings.get()
    }

    /// How often a holder was late with a read, and another was asked.
    pub fn hedged_reads(&self) -> u64 {
        self.reader.hedged_reads()
    }

    /// Tells the holders what they can free. Any that miss it find out by their own audits.
    ///
    /// `proved_in` is an epoch that this node had before the proof's last word from the keepers.
    pub async fn free(&self, garbage: Vec<Garbage>, proved_in: &View) {
        let view = self.peers.view();
        let mut by_node: BTreeMap<NodeId, Vec<&Garbage>> = BTreeMap::new();
        for garbage in &garbage {
            let nodes = match garbage {
                Garbage::Blocks { object, .. } | Garbage::Unpromoted { staged: object, .. } => {
                    view.holders(object.partition()).into_vec()
                }
                Garbage::Disk(_) => {
                    view.members.iter().filter(|m| m.state == State::Up).map(|m| m.id).collect()
                }
            };
            nodes.into_iter().for_each(|node| by_node.entry(node).or_default().push(garbage));
        }
        let free = |(node, garbage)| self.free_on(node, garbage, proved_in);
        stream::iter(by_node).for_each_concurrent(NODES_AT_ONCE, free).await;
    }

    /// Frees a disk that has its tombstone. If it is striped and its `largest_size` is known, only the nodes that its
    /// objects are sent to are told. An earlier home audits what it would hand on, and any node in time all that it has.
    pub async fn free_disk(&self, disk: DiskId, largest_size: Option<u64>, proved_in: &View) {
        let (view, garbage, mut nodes) = (self.peers.view(), Garbage::Disk(disk), BTreeSet::new());
        let Some(partitions) = largest_size.and_then(|size| disk.partitions(size)) else {
            return self.free(vec![garbage], proved_in).await;
        };
        let mut budget = YieldBudget::default();
        for partition in partitions {
            nodes.extend(view.first_up(partition, STAGING_NODES));
            budget.spend(LOOK_UP_COST).await;
        }
        let free = |node| self.free_on(node, vec![&garbage], proved_in);
        stream::iter(nodes).for_each_concurrent(NODES_AT_ONCE, free).await;
    }

    /// Has stand-ins drop the staged objects that the committed checkpoint at `as_of` has declared dead.
    pub fn free_on_stand_ins(
        &self,
        dead: impl Iterator<Item = (NodeId, ObjectId)>,
        as_of: Position,
        proved_in: &Rc<View>,
    ) {
        let mut by_node: BTreeMap<NodeId, Vec<Garbage>> = BTreeMap::new();
        for (node, object) in dead {
            let whole = Garbage::Blocks { object, after: Position::ZERO, as_of, pins: Vec::new() };
            by_node.entry(node).or_default().push(whole);
        }
        for (node, garbage) in by_node {
            let (this, proved_in) = (self.clone(), proved_in.clone());
            self.peers
                .rt()
                .spawn(async move { this.free_on(node, garbage.iter().collect(), &proved_in).await });
        }
    }

    async fn free_on(&self, node: NodeId, garbage: Vec<&Garbage>, proved_in: &View) {
        // It may have been restored, to a time when all this was needed.
        // Looking whenever the call is polled is enough to keep it from being sent again.
        let has_rebooted = poll_fn(|_| {
            let is_same = self.peers.view().keeper_incarnation(node) == proved_in.keeper_incarnation(node);
            if is_same { Poll::Pending } else { Poll::Ready(()) }
        });
        let send = async {
            for garbage in self.peers.batches(&garbage, |garbage| FREE_OVERHEAD + codec::size(garbage)) {
                let free = Free(garbage.iter().copied().cloned().collect());
                if self.peers.call(node, free).await.is_err() {
                    break;
                }
            }
        };
        race(has_rebooted, send).await;
    }
}
