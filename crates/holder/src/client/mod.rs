//! Using the cluster's objects from any node.

mod read;
mod stage;
mod write_back;

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use kelpie_epoch::State;
use kelpie_peers::Peers;
use kelpie_types::{COPIES, NodeId, ObjectId, Pin, Position};
pub use read::ReadError;
pub use stage::{Staging, Stagings};
use tokio::sync::Semaphore;
pub use write_back::{StoreError, Terms};

use crate::messages::{Doubt, Free, Garbage, Inspect, Outrun};

const PATIENCE: Duration = Duration::from_secs(10);
const SILENCE: Duration = Duration::from_secs(1);
const INSPECTIONS_PER_MESSAGE: usize = 1024;
const FREES_PER_MESSAGE: usize = 128;

#[derive(Clone)]
pub struct Objects {
    peers: Peers,
    /// Bounds, in KiB, the write-back that this node has on the network.
    outflow: Rc<Semaphore>,
}

/// What the homes of one object have.
#[derive(Clone, Debug, Default)]
pub struct Inspection {
    /// Homes with an undamaged copy of the version asked for.
    pub good: usize,
    /// The others, and what is wrong with each.
    pub faults: Vec<(NodeId, &'static str)>,
    /// How many of those didn't answer.
    pub silent: usize,
    pub bytes_read: u64,
}

impl Objects {
    pub fn new(peers: Peers) -> Self {
        Self { peers, outflow: Rc::new(Semaphore::new(write_back::OUTFLOW_KIB)) }
    }

    /// Tells the holders what they can free. Any that miss it find out by their own audits.
    pub async fn free(&self, garbage: Vec<Garbage>) {
        let view = self.peers.view();
        let mut by_node: BTreeMap<NodeId, Vec<Garbage>> = BTreeMap::new();
        for garbage in garbage {
            let nodes = match &garbage {
                Garbage::Blocks { object, .. } => view.holders(object.partition()).into_vec(),
                Garbage::Disk(_) => {
                    view.members.iter().filter(|m| m.state == State::Up).map(|m| m.id).collect()
                }
            };
            nodes.into_iter().for_each(|node| by_node.entry(node).or_default().push(garbage.clone()));
        }
        let sends = stream::iter(by_node).map(async |(node, garbage)| {
            for garbage in garbage.chunks(FREES_PER_MESSAGE) {
                if self.peers.call_while_alive(node, Free(garbage.to_vec()), PATIENCE, SILENCE).await.is_err()
                {
                    break;
                }
            }
        });
        sends.buffer_unordered(32).count().await;
    }

    /// Has each home read its copy from its drive.
    pub async fn inspect(&self, object: ObjectId, version: Position) -> Inspection {
        let homes = self.peers.view().homes(object.partition());
        let calls = homes.iter().map(|&home| {
            self.peers.call_by_any_way(
                home,
                Inspect { objects: vec![object], verify: true },
                6 * PATIENCE,
                2 * SILENCE,
            )
        });
        let mut inspection = Inspection::default();
        for (&home, reply) in homes.iter().zip(join_all(calls).await) {
            inspection.bytes_read += reply.as_ref().map_or(0, |(_, bytes)| *bytes);
            inspection.silent += usize::from(reply.is_err());
            match reply.map(|(mut copies, _)| copies.pop().flatten()) {
                Err(_) => inspection.faults.push((home, "doesn't answer")),
                Ok(None) => inspection.faults.push((home, "has no copy")),
                Ok(Some(copy)) if copy.coverage.version() < version => {
                    inspection.faults.push((home, "is behind"))
                }
                Ok(Some(copy)) if copy.damaged => inspection.faults.push((home, "has damaged blocks")),
                Ok(Some(_)) => inspection.good += 1,
            }
        }
        inspection
    }

    /// Those of the objects that no home is seen to have an undamaged copy of, at the version given.
    /// No drive is read.
    pub async fn missing(&self, mut objects: BTreeMap<ObjectId, Position>) -> BTreeMap<ObjectId, Position> {
        let view = self.peers.view();
        for rank in 0..COPIES {
            let mut by_home: BTreeMap<NodeId, Vec<ObjectId>> = BTreeMap::new();
            for (count, &object) in objects.keys().enumerate() {
                if let Some(&home) = view.homes(object.partition()).get(rank) {
                    by_home.entry(home).or_default().push(object);
                }
                if count % INSPECTIONS_PER_MESSAGE == 0 {
                    kelpie_env::yield_now().await;
                }
            }
            let messages = by_home.iter().flat_map(|(&home, objects)| {
                objects.chunks(INSPECTIONS_PER_MESSAGE).map(move |objects| (home, objects.to_vec()))
            });
            let calls = stream::iter(messages).map(|(home, objects)| {
                self.peers.call_while_alive(home, Inspect { objects, verify: false }, PATIENCE, SILENCE)
            });
            let mut replies = calls.buffer_unordered(16);
            while let Some(reply) = replies.next().await {
                for copy in reply.unwrap_or_default().0.into_iter().flatten().filter(|copy| !copy.damaged) {
                    if objects.get(&copy.object).is_some_and(|&version| copy.coverage.version() >= version) {
                        objects.remove(&copy.object);
                    }
                }
            }
        }
        objects
    }

    /// Whether some home has replaced a pinned block by a later one. `None` if none answers.
    pub async fn is_outrun(&self, object: ObjectId, pins: &[Pin]) -> Option<bool> {
        let calls = self.peers.view().homes(object.partition()).into_iter().map(|home| {
            self.peers.call_while_alive(home, Outrun { object, pins: pins.to_vec() }, PATIENCE, SILENCE)
        });
        join_all(calls).await.into_iter().flatten().max()
    }

    /// Has the object's holders, and the nodes next in line, make sure that its homes have all they have.
    pub async fn prompt_recovery(&self, object: ObjectId) {
        let nodes = self.peers.view().first_up(object.partition(), read::NEAR_NODES);
        join_all(
            nodes.into_iter().map(|node| self.peers.call(node, Doubt(vec![object.partition()]), SILENCE)),
        )
        .await;
    }
}
