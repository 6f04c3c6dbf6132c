//! Asking what an object's homes have, for checks and surveys.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use kelpie_types::{BlockMask, COPIES, Coverage, NodeId, ObjectId, Pin, Position};

use super::{Objects, PATIENCE, SILENCE};
use crate::NEAR_NODES;
use crate::messages::{Doubt, INSPECTIONS_PER_MESSAGE, Inspect, Missed, Outrun};

const CALLS_AT_ONCE: usize = 16;
const VERIFY_PATIENCE: Duration = Duration::from_secs(60);
const VERIFY_SILENCE: Duration = Duration::from_secs(2);

/// Objects, and the version that is needed of each.
type Versions = BTreeMap<ObjectId, Position>;

/// What the homes of one object have.
#[derive(Clone, Debug, Default)]
pub struct Inspection {
    /// Homes with an undamaged copy of the version asked for.
    pub good: usize,
    /// The others, and what is wrong with each.
    pub faults: Vec<(NodeId, Fault)>,
    pub bytes_read: u64,
}

/// What the homes of an object can serve of the blocks that are needed, when none has all of the object.
#[derive(Clone, Debug, Default)]
pub struct Remains {
    /// The homes that can serve them all.
    pub sufficient: Vec<NodeId>,
    /// The blocks that the live disk needs and no home can serve.
    pub lost: BlockMask,
}

/// Why a home doesn't count as having a good copy. It displays as the end of a sentence about the node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Silent,
    Absent,
    Behind,
    Damaged,
}

impl fmt::Display for Fault {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Silent => "doesn't answer",
            Self::Absent => "has no copy",
            Self::Behind => "is behind",
            Self::Damaged => "has damaged blocks",
        })
    }
}

impl Inspection {
    /// Whether every home has said that it lacks the object, or a part of it.
    pub fn is_lacking_everywhere(&self) -> bool {
        self.good == 0 && self.faults.iter().all(|(_, fault)| matches!(fault, Fault::Absent | Fault::Behind))
    }

    /// How many homes didn't answer.
    pub fn silent(&self) -> usize {
        self.faults.iter().filter(|(_, fault)| *fault == Fault::Silent).count()
    }
}

impl Objects {
    /// Has each home read its copy from its drive.
    pub async fn inspect(&self, object: ObjectId, version: Position) -> Inspection {
        let homes = self.peers.view().homes(object.partition());
        let verify = |&home| {
            self.peers.call_by_any_way(home, Inspect::verify(object), VERIFY_PATIENCE, VERIFY_SILENCE)
        };
        let mut inspection = Inspection::default();
        for (&home, reply) in homes.iter().zip(join_all(homes.iter().map(verify)).await) {
            inspection.bytes_read += reply.as_ref().map_or(0, |reply| reply.bytes_read);
            let fault = match reply.map(|reply| reply.into_copy()) {
                Err(_) => Fault::Silent,
                Ok(None) => Fault::Absent,
                Ok(Some(copy)) if copy.coverage.version() < version => Fault::Behind,
                Ok(Some(copy)) if copy.damaged => Fault::Damaged,
                Ok(Some(_)) => {
                    inspection.good += 1;
                    continue;
                }
            };
            inspection.faults.push((home, fault));
        }
        inspection
    }

    /// Those of the objects that no home is seen to have an undamaged copy of, at the version given.
    /// No drive is read, and the `absent` nodes aren't asked.
    pub async fn missing(&self, mut objects: Versions, absent: &[NodeId]) -> Versions {
        let view = self.peers.view();
        for rank in 0..COPIES {
            let mut by_home: BTreeMap<NodeId, Vec<ObjectId>> = BTreeMap::new();
            for (count, &object) in objects.keys().enumerate() {
                if let Some(&home) =
                    view.homes(object.partition()).get(rank).filter(|it| !absent.contains(it))
                {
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
            let mut replies = calls.buffer_unordered(CALLS_AT_ONCE);
            while let Some(reply) = replies.next().await {
                for copy in
                    reply.unwrap_or_default().copies.into_iter().flatten().filter(|copy| !copy.damaged)
                {
                    if objects.get(&copy.object).is_some_and(|&version| copy.coverage.version() >= version) {
                        objects.remove(&copy.object);
                    }
                }
            }
        }
        objects
    }

    /// Some of the objects that all nodes but the `absent` ones together lack a part of. None if there are none.
    pub async fn lost_without(&self, objects: Versions, absent: &[NodeId]) -> Vec<ObjectId> {
        let (view, missing) = (self.peers.view(), Vec::from_iter(self.missing(objects, absent).await));
        // Stand-ins and former homes can be anywhere.
        for batch in missing.chunks(INSPECTIONS_PER_MESSAGE) {
            let inspect =
                Inspect { objects: batch.iter().map(|&(object, _)| object).collect(), verify: false };
            let others = view.members.iter().filter(|member| !absent.contains(&member.id));
            let ask = |node| self.peers.call_while_alive(node, inspect.clone(), PATIENCE, SILENCE);
            let mut replies =
                stream::iter(others).map(|member| ask(member.id)).buffer_unordered(CALLS_AT_ONCE);
            let mut found = BTreeMap::<ObjectId, Coverage>::new();
            while let Some(reply) = replies.next().await {
                let copies =
                    reply.unwrap_or_default().copies.into_iter().flatten().filter(|copy| !copy.damaged);
                copies.for_each(|copy| found.entry(copy.object).or_default().merge(&copy.coverage));
            }
            let is_lost =
                |(object, version): &&(_, _)| found.get(object).is_none_or(|it| it.version() < *version);
            let lost: Vec<_> = batch.iter().filter(is_lost).map(|&(object, _)| object).collect();
            if !lost.is_empty() {
                return lost;
            }
        }
        Vec::new()
    }

    /// Asks the homes about each block that the live disk or a snapshot needs.
    pub async fn remains(&self, object: ObjectId, live: &[Pin], snapshots: &[Pin]) -> Remains {
        let pins = [live, snapshots].concat();
        let homes = self.peers.view().homes(object.partition());
        let ask = |&home| {
            self.peers.call_while_alive(home, Missed { object, pins: pins.clone() }, PATIENCE, SILENCE)
        };
        let mut lost: Vec<_> = live.iter().map(|pin| pin.blocks.clone()).collect();
        let mut remains = Remains::default();
        for (&home, reply) in homes.iter().zip(join_all(homes.iter().map(ask)).await) {
            let Some(missed) = reply.ok().flatten().filter(|missed| missed.len() == pins.len()) else {
                continue;
            };
            remains.sufficient.extend(missed.iter().all(BlockMask::is_empty).then_some(home));
            lost.iter_mut().zip(&missed).for_each(|(lost, missed)| lost.intersect(missed));
        }
        lost.iter().for_each(|blocks| remains.lost.add(blocks));
        remains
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
        let nodes = self.peers.view().first_up(object.partition(), NEAR_NODES);
        join_all(
            nodes.into_iter().map(|node| self.peers.call(node, Doubt(vec![object.partition()]), SILENCE)),
        )
        .await;
    }
}
