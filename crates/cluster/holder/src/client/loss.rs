//! The one judgement of whether blocks are lost. The survey, `kelpie check` and removals all go by it.

use std::collections::BTreeMap;

use futures::future::{join_all, try_join_all};
use kelpie_drives::Presence;
use kelpie_peers::CallError;
use kelpie_types::{BlockMask, Coverage, NodeId, ObjectId, Pin, Position};

use super::Objects;
use crate::messages::{Inspect, ListPieces, Missed, Unwritten, Wanted};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Loss {
    /// Whatever is missing isn't needed.
    #[default]
    None,
    Unknown(Unsure),
    /// It is needed, and every node has said that it lacks it.
    Gone,
}

/// Why a block that wasn't found may not be lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Unsure {
    /// A node has a drive out of service.
    Drive,
    /// A copy has damage that may yet be mended.
    Damage,
    /// A node is silent, or is loading its stores.
    NoAnswer,
    /// Records after the checkpoint may have replaced it.
    Tail,
}

/// What one checkpoint needs of an object that holds a disk's data.
pub struct Needed {
    pub object: ObjectId,
    pub live: Vec<Pin>,
    pub snapshots: Vec<Pin>,
    /// Whether later records may have changed its slot of the live disk.
    pub is_dirty: bool,
}

/// What the nodes can serve of that.
#[derive(Clone, Debug, Default)]
pub struct Remains {
    pub loss: Loss,
    /// The homes that can serve it all.
    pub sufficient: Vec<NodeId>,
    /// The blocks that the live disk needs and no node was found to serve.
    pub lost: BlockMask,
    /// Whether the same goes for any block that a snapshot needs.
    pub harms_snapshots: bool,
}

impl Objects {
    /// Asks the homes about each block, and all other members but the `absent` before it calls any lost. A block that
    /// a later one has replaced counts as lost only if it `counts_gone`.
    pub async fn judge_loss(&self, needed: &Needed, absent: &[NodeId], counts_gone: bool) -> Remains {
        let (object, pins) = (needed.object, [&needed.live[..], &needed.snapshots].concat());
        let view = self.peers.view();
        let members = view.members.iter().map(|member| member.id).filter(|node| !absent.contains(node));
        let all_homes = view.homes(object.partition());
        let (homes, others): (Vec<_>, Vec<_>) = members.partition(|node| all_homes.contains(node));
        let ask = |&node| {
            let request = Missed { object, pins: pins.clone(), counts_gone };
            self.peers.call(node, request)
        };
        let mut lost: Vec<_> = pins.iter().map(|pin| pin.blocks.clone()).collect();
        let (mut remains, mut unsure) = (Remains::default(), None);
        // The homes twice, since a copy that has just left the others has gone there.
        for (nodes, joins) in [(&homes, false), (&others, true), (&homes, false)] {
            for (&node, reply) in nodes.iter().zip(join_all(nodes.iter().map(ask)).await) {
                match reply {
                    Ok(Some(missed)) if missed.len() == pins.len() => {
                        let suffices = homes.contains(&node) && missed.iter().all(BlockMask::is_empty);
                        remains.sufficient.extend(suffices.then_some(node));
                        lost.iter_mut().zip(&missed).for_each(|(lost, missed)| lost.intersect(missed));
                    }
                    Ok(_) => unsure = unsure.max(Some(self.why_unsure(node, object).await)),
                    Err(_) => unsure = Some(Unsure::NoAnswer),
                }
            }
            if joins && unsure != Some(Unsure::NoAnswer) && !lost.iter().all(BlockMask::is_empty) {
                let all = [&homes[..], &others].concat();
                if self.strike_off_pieced(object, &pins, &mut lost, &all).await.is_err() {
                    unsure = Some(Unsure::NoAnswer);
                }
            }
            if lost.iter().all(BlockMask::is_empty) {
                return remains;
            }
        }
        let (of_disk, of_snapshots) = lost.split_at(needed.live.len());
        of_disk.iter().for_each(|blocks| remains.lost.add(blocks));
        remains.harms_snapshots = !of_snapshots.iter().all(BlockMask::is_empty);
        let may_be_replaced = needed.is_dirty && !remains.harms_snapshots;
        remains.loss = unsure.max(may_be_replaced.then_some(Unsure::Tail)).map_or(Loss::Gone, Loss::Unknown);
        remains
    }

    /// Takes out of `lost`, which has a mask for each pin, the blocks that a read gets from several pieces together. One
    /// that wasn't written in a patch's stretch is as it was when that began, and another piece may have it as of then.
    async fn strike_off_pieced(
        &self,
        object: ObjectId,
        pins: &[Pin],
        lost: &mut [BlockMask],
        nodes: &[NodeId],
    ) -> Result<(), CallError> {
        let list = |&node| self.peers.call(node, ListPieces(object));
        let pieces = try_join_all(nodes.iter().map(list)).await?;
        if pieces.iter().flatten().all(Coverage::is_whole) {
            return Ok(());
        }
        for (pin, lost) in pins.iter().zip(lost).filter(|(_, lost)| !lost.is_empty()) {
            let mut sought = BTreeMap::from([(pin.version, lost.clone())]);
            while let Some((version, blocks)) = sought.pop_last() {
                let covers = |pieces: &[Coverage]| pieces.iter().any(|piece| piece.contains(version));
                for (&node, _) in nodes.iter().zip(&pieces).filter(|(_, pieces)| covers(pieces)) {
                    let pins = vec![Pin { version, blocks: blocks.clone() }];
                    let missed = Missed { object, pins, counts_gone: true };
                    if let Some([missed]) = self.peers.call(node, missed).await?.as_deref() {
                        let mut served = blocks.clone();
                        served.subtract(missed);
                        lost.subtract(&served);
                    }
                    let unwritten = Unwritten(Wanted { object, version, blocks: blocks.clone() });
                    if let Some((since, older)) = self.peers.call(node, unwritten).await?
                        && since < version
                        && !older.is_empty()
                    {
                        sought.entry(since).or_default().add(&older);
                    }
                }
            }
        }
        Ok(())
    }

    /// Whether all the members' copies and patches together cover the version, as they do after any two losses. `None`
    /// if some member doesn't answer.
    pub async fn is_covered_in_pieces(&self, object: ObjectId, version: Position) -> Option<bool> {
        let view = self.peers.view();
        let ask = |node| self.peers.call(node, ListPieces(object));
        let mut joint = Coverage::default();
        // The homes again, since a patch that has just left the others has gone there.
        for nodes in [view.members.iter().map(|it| it.id).collect(), view.homes(object.partition())] {
            for pieces in join_all(nodes.into_iter().map(ask)).await {
                pieces.ok()?.iter().for_each(|piece| joint.merge(piece));
            }
        }
        Some(joint.version() >= version)
    }

    async fn why_unsure(&self, node: NodeId, object: ObjectId) -> Unsure {
        match self.peers.call(node, Inspect::look_up(object)).await {
            Ok(reply) if reply.copies == [Presence::Unknown] => Unsure::Drive,
            Ok(_) => Unsure::Damage,
            Err(_) => Unsure::NoAnswer,
        }
    }
}
