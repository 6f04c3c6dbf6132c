//! Seeing to this node's own shortcomings: damaged blocks, lost copies, and patches that stay patches.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use kelpie_peers::Call;
use kelpie_types::{Block, COPIES, Content, Coverage, NodeId, ObjectId, Partition, Position};

use super::pace::data_bytes;
use crate::messages::{Doubt, FindDamage, Inspect, Inspected, RESEND_BLOCKS, Resend};
use crate::policies::MENDING;
use crate::{Auditor, Holder, NEAR_NODES};

/// The most that a block takes in a reply, with its position and checksum.
const RESENT_BLOCK_BYTES: usize = kelpie_types::BLOCK_SIZE + 48;
const INTERVAL: Duration = Duration::from_secs(1);
/// Patches are normal while recovery is at work, so they are looked into only this many intervals apart.
const PATCH_INTERVALS: u32 = 5;
const PATCHES_AT_ONCE: usize = 256;

impl Holder {
    pub(crate) async fn mend(self: Rc<Self>, auditor: Rc<dyn Auditor>) {
        let rt = self.peers.rt();
        let mut wanted: BTreeSet<Partition> = BTreeSet::new();
        let mut old_patches: BTreeSet<ObjectId> = BTreeSet::new();
        for round in 0u32.. {
            rt.sleep(INTERVAL).await;
            self.repairs.borrow_mut().log_if_due(
                rt.now(),
                self.epoch(),
                self.doubts.len() + self.deferred.len(),
            );
            let ruined = self.store.take_forgotten();
            self.ruined_copies.update(|count| count + ruined.len() as u64);
            wanted.extend(ruined.iter().map(ObjectId::partition));

            let mut stubborn = Vec::new();
            for object in self.store.damaged() {
                if self.mend_blocks(object).await {
                    continue;
                }
                if self.drop_if_unreadable(object).await {
                    wanted.insert(object.partition());
                } else {
                    stubborn.push(object);
                }
            }
            self.review_lost_blocks().await;
            for object in self.store.stalled_on_bad_sectors() {
                if self.drop_if_unreadable(object).await {
                    wanted.insert(object.partition());
                }
            }
            if round % PATCH_INTERVALS == 0 {
                let (lasting, damaged) = (self.lasting_patches(&mut old_patches), stubborn.clone());
                stubborn.extend(self.set_final_patches_aside(lasting).await);
                // Nobody can complete a copy of something that has been freed.
                stubborn.sort();
                auditor.audit(stubborn.clone()).await;
                self.prove_blocks_lost(damaged, &*auditor).await;
                // Asking for one that was just dropped would only fetch it back from a home that has yet to.
                stubborn
                    .retain(|&object| self.store.info(object).is_some() && !self.is_beyond_repair(object));
                wanted.extend(stubborn.iter().map(ObjectId::partition));
            }
            if !wanted.is_empty() && self.ask_for(&wanted, COPIES).await {
                wanted.clear();
            }
        }
    }

    /// Whether no comparison with the other homes could do the copy any good.
    pub(crate) fn is_beyond_repair(&self, object: ObjectId) -> bool {
        let is_complete = self.store.info(object).is_some_and(|copy| copy.coverage.is_whole());
        self.lost_blocks.explain(object) && (is_complete || self.final_patches.borrow().contains(&object))
    }

    /// Some of the patches that this node is a home of, and that were already among the `old` ones. Those
    /// are then replaced by the present ones.
    fn lasting_patches(&self, old: &mut BTreeSet<ObjectId>) -> Vec<ObjectId> {
        let (view, mut patches) = (self.peers.view(), self.store.incomplete());
        let start = self.peers.rt().random() as usize % patches.len().max(1);
        patches.rotate_left(start);
        let present: BTreeSet<_> = patches.iter().copied().collect();
        self.final_patches.borrow_mut().retain(|object| present.contains(object));
        let old = std::mem::replace(old, present);
        let lasting = patches.into_iter().filter(|object| old.contains(object)).take(PATCHES_AT_ONCE);
        lasting.filter(|object| view.homes(object.partition()).contains(&self.peers.me())).collect()
    }

    /// Notes the patches that both other homes have exactly as this one does, and returns the rest.
    ///
    /// The older part of such an object has gone with three hosts, or is on a node that will bring it unasked.
    /// Either way there is nothing here to wait for.
    async fn set_final_patches_aside(&self, mut patches: Vec<ObjectId>) -> Vec<ObjectId> {
        let (view, mut by_home) = (self.peers.view(), BTreeMap::<NodeId, Vec<ObjectId>>::new());
        for &object in &patches {
            let others = view.homes(object.partition()).into_iter().filter(|&home| home != self.peers.me());
            others
                .filter(|&home| view.is_up(home))
                .for_each(|home| by_home.entry(home).or_default().push(object));
        }
        let ask = |(home, objects)| self.peers.call(home, Inspect { objects }.with(MENDING));
        let replies = join_all(by_home.into_iter().map(ask)).await;
        let mut alike = BTreeMap::<ObjectId, usize>::new();
        for theirs in replies.into_iter().flatten().flat_map(Inspected::held) {
            let is_alike =
                self.store.info(theirs.object).is_some_and(|mine| mine.coverage == theirs.coverage);
            *alike.entry(theirs.object).or_default() += usize::from(is_alike);
        }
        let mut final_patches = self.final_patches.borrow_mut();
        patches.retain(|&object| {
            let is_final = alike.get(&object) == Some(&(COPIES - 1));
            if is_final {
                final_patches.insert(object);
            } else {
                final_patches.remove(&object);
            }
            !is_final
        });
        patches
    }

    /// Replaces the copy's damaged blocks from other nodes, and says whether none is left.
    async fn mend_blocks(&self, object: ObjectId) -> bool {
        let sources = self.peers.view().first_up(object.partition(), NEAR_NODES);
        for source in sources.into_iter().filter(|&node| node != self.peers.me()) {
            self.mend_from(source, object).await;
        }
        // Last, so that a doubtful sector is left behind whenever there is another copy.
        self.store.retry(object).await;
        self.store.info(object).is_none_or(|copy| !copy.damaged)
    }

    pub(super) async fn mend_from(&self, source: NodeId, object: ObjectId) {
        let transfer = self.store.transfer(object);
        let blocks_in_reply = self.peers.rt().bounds().message_bytes / RESENT_BLOCK_BYTES;
        for wanted in self.store.damaged_blocks(object).await.chunks(RESEND_BLOCKS.min(blocks_in_reply)) {
            let Some(mut blocks) = self.blocks_from(source, object, wanted).await else { break };
            // One that has replaced the damaged block is no proof that nothing needs that.
            blocks.retain(|block| {
                matches!(block.content, Content::Data(_)) && wanted.contains(&(block.index, block.position))
            });
            if blocks.is_empty() {
                continue;
            }
            if transfer.fill(Coverage::default(), blocks).await.is_ok() {
                tracing::info!(%object, "replaced damaged blocks from another copy");
            }
        }
    }

    pub(super) async fn blocks_from(
        &self,
        source: NodeId,
        object: ObjectId,
        wanted: &[(u16, Position)],
    ) -> Option<Vec<Block>> {
        let blocks =
            self.peers.call(source, Resend { object, blocks: wanted.to_vec() }.with(MENDING)).await.ok()?;
        self.intake.count(data_bytes(&blocks));
        Some(blocks)
    }

    /// Gives up a copy whose map is on bad sectors, once another holder has read all of it from its
    /// own drive.
    async fn drop_if_unreadable(&self, object: ObjectId) -> bool {
        let holders = self.peers.view().holders(object.partition());
        for holder in holders.into_iter().filter(|&node| node != self.peers.me()) {
            if !self.store.is_map_on_bad_sectors(object) {
                break;
            }
            if let Ok(Some(theirs)) = self.peers.call(holder, FindDamage(object).with(MENDING)).await
                && theirs.blocks.is_empty()
                && self.store.remove_unreadable(object, &theirs.info.coverage)
            {
                tracing::warn!(%object, "dropping a copy whose block map is on bad sectors, to fetch it anew");
                return true;
            }
        }
        false
    }

    /// Has the partitions' first few nodes compare them with this one. Says whether they all heard.
    pub(super) async fn ask_for(&self, partitions: &BTreeSet<Partition>, nodes: usize) -> bool {
        let view = self.peers.view();
        let mut by_node: BTreeMap<NodeId, Vec<Partition>> = BTreeMap::new();
        for &partition in partitions {
            let others = view.first_up(partition, nodes).into_iter().filter(|&node| node != self.peers.me());
            others.for_each(|node| by_node.entry(node).or_default().push(partition));
        }
        let calls = by_node
            .into_iter()
            .map(|(node, partitions)| self.peers.call(node, Doubt(partitions).with(MENDING)));
        join_all(calls).await.iter().all(Result::is_ok)
    }
}
