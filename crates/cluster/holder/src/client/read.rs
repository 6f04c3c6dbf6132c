//! Reading by version: from the object's holders, or else from what a search finds, whole or in pieces.

use std::collections::BTreeMap;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use kelpie_epoch::Nodes;
use kelpie_peers::{Call, Once};
use kelpie_types::{BlockData, BlockMask, BlockRuns, Coverage, NodeId, ObjectId, Position};

use super::Objects;
use super::reader::{READ_TIMEOUT, Sources};
use super::search::Search;
use super::turns::Turns;
use crate::messages::{Fetch, Unwritten, Wanted};
use crate::policies::FOREGROUND;

/// The coverage of each copy of an object, and the node that has it.
pub(super) type Copies = Vec<(NodeId, Coverage)>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    /// The version has been replaced or freed: the reader's inode is out of date.
    #[error("that version of the object is gone")]
    Gone,
    #[error("no node that answers has that version of the object")]
    Unavailable,
}

impl Objects {
    /// The blocks in index order, their checksums verified. One failed call is no proof of anything.
    pub async fn read(
        &self,
        object: ObjectId,
        version: Position,
        blocks: &BlockMask,
    ) -> Result<Vec<BlockData>, ReadError> {
        self.read_runs(object, version, blocks).await.map(BlockRuns::into_blocks)
    }

    /// The same, in the buffers that they came in.
    pub async fn read_runs(
        &self,
        object: ObjectId,
        version: Position,
        blocks: &BlockMask,
    ) -> Result<BlockRuns, ReadError> {
        let reading = self.reader.read(Wanted { object, version, blocks: blocks.clone() }, Sources::Holders);
        let refusal = match reading.outcome_or_stall().await {
            Some(Ok(blocks)) => return Ok(blocks),
            // Even a block that is gone from one copy may be in another, if the record that replaced it was lost.
            Some(Err(refusal)) => refusal,
            None => ReadError::Unavailable,
        };
        // Boxed, or every read would carry the search's state around.
        Box::pin(Search::new(self, reading, refusal).run()).await.break_value().ok_or(refusal)
    }

    pub(super) async fn read_in_order(&self, wanted: Wanted, sources: Nodes) -> Result<BlockRuns, ReadError> {
        self.reader.read(wanted, Sources::InOrder(sources)).outcome().await
    }

    /// A copy serves a read whole or not at all, so each may have refused it for a different block.
    pub(super) async fn read_by_halves(&self, wanted: Wanted, sources: &Nodes) -> Option<BlockRuns> {
        let middle = wanted.blocks.iter().nth(wanted.blocks.len().div_ceil(2))?;
        let (mut front, mut back, mut found) = (wanted.clone(), wanted, BlockRuns::default());
        back.blocks.remove(0..middle);
        front.blocks.subtract(&back.blocks);
        for half in [front, back] {
            found.0.extend(match self.read_in_order(half.clone(), sources.clone()).await {
                Ok(blocks) => blocks.0,
                Err(_) => Box::pin(self.read_by_halves(half, sources)).await?.0,
            });
        }
        Some(found)
    }

    /// From the copies that don't have all that is wanted, if together they have more than any one.
    pub(super) async fn read_pieces(&self, wanted: Wanted, mut copies: Copies) -> Option<BlockRuns> {
        // A copy that claims all that is wanted, and hasn't served it, is damaged, outrun or on a drive that hangs.
        // Its claim mustn't keep the others from being joined.
        copies.retain(|(_, coverage)| coverage.version() < wanted.version);
        let since = |coverage: &Coverage| coverage.unbroken_since(wanted.version);
        if since(&joined(&copies)) >= copies.iter().map(|(_, coverage)| since(coverage)).min()? {
            return None;
        }
        let turns = Turns::new(self.peers.rt());
        let join = turns.run(self.join_and_read(wanted.clone(), copies.clone()));
        let pick = turns.run(self.read_piece_by_piece(wanted, copies));
        let mut ways = FuturesUnordered::from_iter([join.left_future(), pick.right_future()]);
        while let Some(outcome) = ways.next().await {
            if let Ok(blocks) = outcome {
                return Some(blocks);
            }
        }
        None
    }

    /// Needs no room, as joining does. A block that wasn't written in a patch's stretch is as it was when that began.
    async fn read_piece_by_piece(
        &self,
        mut wanted: Wanted,
        mut copies: Copies,
    ) -> Result<BlockRuns, ReadError> {
        let mut found = BTreeMap::new();
        while !wanted.blocks.is_empty() {
            let sources = covering(&mut copies, wanted.version);
            let (since, unwritten) = self.find_unwritten(&wanted, &sources).await?;
            let mut written = wanted.clone();
            written.blocks.subtract(&unwritten);
            if !written.blocks.is_empty() {
                let data = self.read_in_order(written.clone(), sources).await?;
                found.extend(written.blocks.iter().zip(data.into_blocks()));
            }
            wanted.blocks.intersect(&unwritten);
            wanted.version = since;
        }
        Ok(found.into_values().collect())
    }

    /// The first answer that leads to an earlier version.
    async fn find_unwritten(
        &self,
        wanted: &Wanted,
        sources: &[NodeId],
    ) -> Result<(Position, BlockMask), ReadError> {
        let turns = Turns::new(self.peers.rt());
        let ask =
            async |source| self.peers.call(source, Unwritten(wanted.clone()).with(Once(READ_TIMEOUT))).await;
        let mut replies: FuturesUnordered<_> = sources.iter().map(|&source| turns.run(ask(source))).collect();
        while let Some(reply) = replies.next().await {
            if let Some(answer) = reply.ok().flatten().filter(|&(since, _)| since < wanted.version) {
                return Ok(answer);
            }
        }
        Err(ReadError::Unavailable)
    }

    /// Has the node with the oldest part of the object, which is likely the largest, fetch the other parts.
    async fn join_and_read(&self, wanted: Wanted, mut copies: Copies) -> Result<BlockRuns, ReadError> {
        copies.sort_by_key(|(_, coverage)| std::cmp::Reverse(coverage.version()));
        let (target, _) = copies.remove(0);
        for (source, coverage) in copies.into_iter().filter(|&(source, _)| source != target) {
            let fetch = Fetch { object: wanted.object, coverage, source, urgent: true };
            let _ = self.peers.call(target, fetch.with(FOREGROUND)).await;
        }
        self.read_in_order(wanted, [target].into_iter().collect()).await
    }
}

/// The nodes whose copies cover `version`. A copy serves the blocks that were written since it last missed anything,
/// so this sorts them by that.
pub(super) fn covering(copies: &mut [(NodeId, Coverage)], version: Position) -> Nodes {
    copies.sort_by_key(|(_, coverage)| coverage.unbroken_since(version));
    copies.iter().filter(|(_, coverage)| coverage.contains(version)).map(|&(node, _)| node).collect()
}

pub(super) fn joined(copies: &[(NodeId, Coverage)]) -> Coverage {
    let mut all = Coverage::default();
    copies.iter().for_each(|(_, coverage)| all.merge(coverage));
    all
}
