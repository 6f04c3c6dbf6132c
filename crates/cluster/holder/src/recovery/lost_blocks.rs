//! Telling damage that will be mended from damage that no node can mend.
//!
//! The first is work, and health waits for it. The second is a loss, which `check` names and an operator may dismiss.
//! Only a proof makes it that: an inode needs it, and every member has said, of each damaged block, that it has no good copy, and has a
//! drive that can be believed. Mending goes on all the same, since a node may yet return with one.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use kelpie_drives::Finding;
use kelpie_env::sabotage::{Rule, broken};
use kelpie_epoch::State;
use kelpie_peers::Call;
use kelpie_types::{Coverage, NodeId, ObjectId, Position};

use crate::messages::{Inspect, LacksBlocks};
use crate::policies::BACKGROUND;
use crate::{Auditor, Holder, NEAR_NODES};

/// So that the mending of other copies doesn't wait for all the proofs.
const PROOFS_PER_ROUND: usize = 64;

/// The copies that have no damage but what every node lacks.
#[derive(Default)]
pub(crate) struct LostBlocks(RefCell<BTreeMap<ObjectId, Proof>>);

struct Proof {
    blocks: BTreeSet<(u16, Position)>,
    /// A later one is of damage that isn't marked, and so isn't among the blocks.
    finding: Option<Finding>,
}

impl LostBlocks {
    pub fn explain(&self, object: ObjectId) -> bool {
        self.0.borrow().contains_key(&object)
    }
}

impl Holder {
    /// Whether all the copy's damage, as it is now, has been proved to be a loss. If not, its proof is dropped.
    pub(crate) async fn has_only_lost_blocks(&self, object: ObjectId) -> bool {
        if !self.lost_blocks.explain(object) {
            return false;
        }
        let damaged = self.store.damaged_blocks(object).await;
        let mut proofs = self.lost_blocks.0.borrow_mut();
        let holds = proofs.get(&object).is_some_and(|proof| {
            !damaged.is_empty()
                && damaged.iter().all(|block| proof.blocks.contains(block))
                && proof.finding == self.store.finding(object)
        });
        if !holds {
            proofs.remove(&object);
        }
        holds
    }

    /// Drops the proofs that no longer hold.
    pub(super) async fn review_lost_blocks(&self) {
        let objects: Vec<_> = self.lost_blocks.0.borrow().keys().copied().collect();
        for object in objects {
            self.has_only_lost_blocks(object).await;
        }
    }

    /// Tries for some of the damaged copies that have no proof.
    pub(super) async fn prove_blocks_lost(&self, mut objects: Vec<ObjectId>, auditor: &dyn Auditor) {
        objects.retain(|&object| !self.lost_blocks.explain(object));
        if objects.len() > PROOFS_PER_ROUND {
            let start = self.peers.rt().random() as usize % objects.len();
            objects.rotate_left(start);
        }
        for object in objects.into_iter().take(PROOFS_PER_ROUND) {
            if let Some(proof) = self.proof_of_loss(object, auditor).await {
                tracing::warn!(%object, blocks = proof.blocks.len(), "no node has a good copy of damaged blocks");
                self.lost_blocks.0.borrow_mut().insert(object, proof);
                // The three homes' reports have the disks looked over, even after an earlier loss was dismissed.
                self.ruined_copies.update(|count| count + 1);
            }
        }
    }

    async fn proof_of_loss(&self, object: ObjectId, auditor: &dyn Auditor) -> Option<Proof> {
        let (view, finding) = (self.peers.view(), self.store.finding(object));
        view.members.iter().all(|member| member.state != State::Down).then_some(())?;
        let mut blocks = BTreeSet::from_iter(self.store.damaged_blocks(object).await);
        if finding.is_some() {
            blocks = self.store.find_damage(object).await.ok()?.blocks;
        }
        // A power cut can tear write-back that no checkpoint names, in every copy. An audit frees that in the end.
        (!blocks.is_empty() && auditor.needs_any(object, blocks.iter().copied().collect()).await?)
            .then_some(())?;
        let lacks = async |&node: &NodeId| {
            let request = LacksBlocks { object, blocks: blocks.iter().copied().collect() };
            self.peers.call(node, request.with(BACKGROUND)).await == Ok(true)
        };
        // This node is among them. The likely ones come first, to spare the rest.
        let near = view.first_up(object.partition(), NEAR_NODES).into_vec();
        let oldest = blocks.iter().map(|&(_, position)| position).min()?;
        // Only a home is ever given the writes that it has missed.
        if view.homes(object.partition()).contains(&self.peers.me()) && !broken(Rule::JudgeLaggingCopies) {
            self.has_all_writes_since(object, oldest, &near).await?.then_some(())?;
        }
        let far = view.members.iter().filter(|it| it.state == State::Up && !near.contains(&it.id));
        for nodes in [&near, &far.map(|member| member.id).collect()] {
            (!join_all(nodes.iter().map(lacks)).await.contains(&false)).then_some(())?;
        }
        Some(Proof { blocks, finding })
    }

    /// If it lacks a later write that one of these nodes has, that may have replaced the damaged block, and then they
    /// rightly lack it.
    async fn has_all_writes_since(
        &self,
        object: ObjectId,
        since: Position,
        nodes: &[NodeId],
    ) -> Option<bool> {
        let looks = join_all(nodes.iter().map(|&node| self.peers.call(node, Inspect::look_up(object)))).await;
        let (mut theirs, own) = (Coverage::default(), self.store.info(object)?.coverage);
        for look in looks {
            look.ok()?.held().for_each(|copy| theirs.merge(&copy.coverage));
        }
        Some(theirs.without(&own).spans().iter().all(|&(_, to)| to <= since))
    }
}
