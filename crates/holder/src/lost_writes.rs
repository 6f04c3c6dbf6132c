//! A staged write that was written back as damaged, and whose staged object has come back with a host that rejoined.

use std::time::Duration;

use futures::future::join_all;
use kelpie_store::Space;
use kelpie_types::{
    Block, BlockData, COPIES, Change, Content, Coverage, NodeId, OBJECT_SIZE, ObjectId, Position,
};

use crate::messages::{FindDamage, Merge, RESEND_BLOCKS};
use crate::{Holder, NEAR_NODES};

const PATIENCE: Duration = Duration::from_secs(30);
const SILENCE: Duration = Duration::from_secs(2);

impl Holder {
    /// Mends the blocks that were written to `object` at `position`. The staged copy is dropped once three copies of
    /// the object are seen to need none of its blocks. Until then, each audit tries again.
    pub(crate) async fn promote_late(&self, staged: ObjectId, object: ObjectId, position: Position) {
        let (everything, start) = (Coverage::default(), (0, Position::ZERO));
        let Ok(export) = self.store.export(staged, &everything, start, 2 * OBJECT_SIZE).await else { return };
        let promoted = |block: &Block| {
            let content = match &block.content {
                Content::Data(data) => Content::Data(BlockData::new(object, block.index, data.bytes.clone())),
                _ => Content::Damaged,
            };
            // With this floor it replaces nothing but the damaged block, whose own floor it then takes.
            Block { index: block.index, position, floor: Position(position.0.saturating_sub(1)), content }
        };
        let blocks: Vec<_> = export.blocks.iter().map(promoted).collect();
        let nodes = self.peers.view().first_up(object.partition(), NEAR_NODES);
        let outcomes = join_all(nodes.into_iter().map(|node| self.mend_on(node, object, &blocks))).await;
        if outcomes.into_iter().filter(|&outcome| outcome == Some(true)).count() >= COPIES {
            self.store.remove_covered(staged, &export.coverage);
        }
    }

    /// Sends `node` those of `blocks` that it has as damaged. Says whether it then needs none.
    async fn mend_on(&self, node: NodeId, object: ObjectId, blocks: &[Block]) -> Option<bool> {
        let copy = self.peers.call_while_alive(node, FindDamage(object), PATIENCE, SILENCE).await.ok()??;
        let wanted = blocks.iter().filter(|block| copy.blocks.contains(&(block.index, block.position)));
        let (lacking, wanted): (Vec<_>, Vec<_>) =
            wanted.cloned().partition(|it| it.content == Content::Damaged);
        for blocks in wanted.chunks(RESEND_BLOCKS) {
            let change = Change { object, coverage: Coverage::default(), blocks: blocks.to_vec() };
            let merge =
                Merge { epoch: self.peers.view().number, changes: vec![change.into()], space: Space::Normal };
            self.peers.call_while_alive(node, merge, PATIENCE, SILENCE).await.ok()?.ok()?;
        }
        Some(lacking.is_empty() && blocks.iter().all(|block| copy.info.coverage.contains(block.position)))
    }
}
