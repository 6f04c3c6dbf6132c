//! A staged write that was written back as damaged, and whose blocks have come back with a host that rejoined.

use std::collections::BTreeSet;

use futures::future::join_all;
use kelpie_store::{Redundant, Space};
use kelpie_types::{
    Block, BlockData, COPIES, Change, Content, Coverage, NodeId, OBJECT_SIZE, ObjectId, Position, Promoted,
    fingerprint,
};

use crate::messages::{FindDamage, Merge, RESEND_BLOCKS};
use crate::{Holder, NEAR_NODES};

/// A lost write whose blocks may be in an `old` object, from before a salvage. They belong in `object`, at `position`.
pub struct LeftBehind {
    pub old: Promoted,
    pub object: ObjectId,
    pub position: Position,
}

impl Holder {
    /// Mends the blocks that were written to `object` at `position`. The staged copy is dropped once three copies of
    /// the object are seen to need none of its blocks. Until then, each audit tries again.
    pub(crate) async fn promote_late(&self, staged: ObjectId, object: ObjectId, position: Position) {
        let Some(copy) = self.store.info(staged) else { return };
        let proof = self.store.prove_redundant(staged, &copy.coverage, async |_| {
            let (everything, start) = (Coverage::default(), (0, Position::ZERO));
            let export = self.store.export(staged, &everything, start, 2 * OBJECT_SIZE).await.ok()?;
            let blocks: Vec<_> = export.blocks.iter().map(|block| moved(block, object, position)).collect();
            self.mend_copies(object, &blocks).await.then(BTreeSet::new)
        });
        proof.await.map(Redundant::remove);
    }

    /// The same from the object that the blocks had been moved into. Says whether nothing more is needed of this copy.
    pub async fn pass_on(&self, &LeftBehind { ref old, object, position }: &LeftBehind) -> bool {
        let wanted: Vec<_> = old.blocks.iter().map(|&(index, _)| (index, old.position)).collect();
        let Ok(found) = self.store.export_blocks(old.object, &wanted).await else { return false };
        let (mut blocks, mut unread) = (Vec::new(), BTreeSet::new());
        for block in &found {
            match &block.content {
                // Another write may have had the pointer's position.
                Content::Data(data) if old.blocks.contains(&(block.index, fingerprint(&data.bytes))) => {
                    blocks.push(moved(block, object, position))
                }
                Content::Damaged => unread.extend([(block.index, old.position)]),
                _ => {}
            }
        }
        (blocks.is_empty() || self.mend_copies(object, &blocks).await)
            && self.store.has_any_write_intact(old.object, &unread).await == Ok(false)
    }

    /// Says whether three copies then need none of `blocks`.
    async fn mend_copies(&self, object: ObjectId, blocks: &[Block]) -> bool {
        let nodes = self.peers.view().first_up(object.partition(), NEAR_NODES);
        let outcomes = join_all(nodes.into_iter().map(|node| self.mend_on(node, object, blocks))).await;
        outcomes.into_iter().filter(|&outcome| outcome == Some(true)).count() >= COPIES
    }

    /// Sends `node` those of `blocks` that it has as damaged. Says whether it then needs none.
    async fn mend_on(&self, node: NodeId, object: ObjectId, blocks: &[Block]) -> Option<bool> {
        let copy = self.peers.call(node, FindDamage(object)).await.ok()??;
        let wanted = blocks.iter().filter(|block| copy.blocks.contains(&(block.index, block.position)));
        let (lacking, wanted): (Vec<_>, Vec<_>) =
            wanted.cloned().partition(|it| it.content == Content::Damaged);
        for blocks in wanted.chunks(RESEND_BLOCKS) {
            let change = Change { object, coverage: Coverage::default(), blocks: blocks.to_vec() };
            let merge =
                Merge { epoch: self.peers.view().number, changes: vec![change.into()], space: Space::Normal };
            self.peers.call(node, merge).await.ok()?.ok()?;
        }
        Some(lacking.is_empty() && blocks.iter().all(|block| copy.info.coverage.contains(block.position)))
    }
}

/// The block as the write to `object` at `position`.
fn moved(block: &Block, object: ObjectId, position: Position) -> Block {
    let content = match &block.content {
        Content::Data(data) => Content::Data(BlockData::new(object, block.index, data.bytes.clone())),
        _ => Content::Damaged,
    };
    // With this floor it replaces nothing but the damaged block, whose own floor it then takes.
    Block { index: block.index, position, floor: Position(position.0.saturating_sub(1)), content }
}
