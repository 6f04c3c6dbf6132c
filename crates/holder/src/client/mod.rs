//! Using the cluster's objects from any node.

mod inspect;
mod read;
mod stage;
mod write_back;

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use futures::{StreamExt, stream};
pub use inspect::{Fault, Inspection, Remains};
use kelpie_epoch::State;
use kelpie_peers::Peers;
use kelpie_types::{NodeId, codec};
pub use read::ReadError;
pub use stage::{Staging, Stagings};
use tokio::sync::Semaphore;
pub use write_back::{StoreError, Terms};

use crate::messages::{Free, Garbage};

const PATIENCE: Duration = Duration::from_secs(10);
const SILENCE: Duration = Duration::from_secs(1);
/// What an entry of a `Free` costs its holder besides its bytes: a block map to load and perhaps rewrite.
const FREE_OVERHEAD: usize = 2 << 10;
const NODES_AT_ONCE: usize = 32;

#[derive(Clone)]
pub struct Objects {
    peers: Peers,
    /// Bounds, in KiB, the write-back that this node has on the network.
    outflow: Rc<Semaphore>,
    hedged_reads: Rc<Cell<u64>>,
}

impl Objects {
    pub fn new(peers: Peers) -> Self {
        Self { peers, outflow: Rc::new(Semaphore::new(write_back::OUTFLOW_KIB)), hedged_reads: Rc::default() }
    }

    /// How often a holder was late with a read, and another was asked.
    pub fn hedged_reads(&self) -> u64 {
        self.hedged_reads.get()
    }

    /// Tells the holders what they can free. Any that miss it find out by their own audits.
    pub async fn free(&self, garbage: Vec<Garbage>) {
        let view = self.peers.view();
        let mut by_node: BTreeMap<NodeId, Vec<&Garbage>> = BTreeMap::new();
        for garbage in &garbage {
            let nodes = match garbage {
                Garbage::Blocks { object, .. } => view.holders(object.partition()).into_vec(),
                Garbage::Disk(_) => {
                    view.members.iter().filter(|m| m.state == State::Up).map(|m| m.id).collect()
                }
            };
            nodes.into_iter().for_each(|node| by_node.entry(node).or_default().push(garbage));
        }
        let sends = stream::iter(by_node).map(async |(node, garbage)| {
            for garbage in self.peers.batches(&garbage, |garbage| FREE_OVERHEAD + codec::size(garbage)) {
                let free = Free(garbage.iter().copied().cloned().collect());
                if self.peers.call_while_alive(node, free, PATIENCE, SILENCE).await.is_err() {
                    break;
                }
            }
        });
        sends.buffer_unordered(NODES_AT_ONCE).count().await;
    }
}
