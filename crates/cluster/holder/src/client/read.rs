//! Reading by version: from the object's holders, and at worst by a search.

use std::collections::BTreeMap;
use std::time::Duration;

use kelpie_epoch::{Nodes, State};
use kelpie_peers::{Call, Once};
use kelpie_types::{BlockData, BlockMask, BlockRuns, Coverage, NodeId, ObjectId, Position};

use super::Objects;
use super::reader::{READ_TIMEOUT, Sources};
use crate::NEAR_NODES;
use crate::messages::{Fetch, ListPieces, Unwritten, Wanted};
use crate::policies::FOREGROUND;

const SEARCH_PATIENCE: Duration = Duration::from_millis(500);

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
        let wanted = || Wanted { object, version, blocks: blocks.clone() };
        match self.reader.read(wanted(), Sources::Holders).await {
            // Boxed, or every read would carry the search's state around.
            // Even a block that is gone from one copy may be in another, if the record that replaced it was lost.
            Err(refusal) => Box::pin(self.search(wanted())).await.map_err(|_| refusal),
            result => result,
        }
    }

    /// No holder served the read. The copy may be on a former holder, or in pieces on several nodes.
    async fn search(&self, wanted: Wanted) -> Result<BlockRuns, ReadError> {
        let (view, object) = (self.peers.view(), wanted.object);
        let mut near = view.first_up(object.partition(), NEAR_NODES).into_vec();
        near.extend(view.homes(object.partition()).into_iter().filter(|&home| !view.is_up(home)));
        let (rt, give_up_at) = (self.peers.rt(), self.peers.rt().now() + READ_TIMEOUT);
        let (mut all, answered) = self.copies(object, &near).await;
        let mut copies = all.clone();
        if joined(&copies).version() >= wanted.version {
            let outcome = self.read_from(wanted.clone(), &mut copies).await;
            if outcome.is_ok() {
                return outcome;
            }
        }
        let far =
            view.members.iter().filter(|member| member.state != State::Out && !near.contains(&member.id));
        if let Some(_leave) = self.peers.broadcast(answered, near.len()) {
            let (more, _) = self.copies(object, &far.map(|member| member.id).collect::<Vec<_>>()).await;
            all.extend_from_slice(&more);
            copies.extend(more);
        }
        let sources = covering(&mut all, wanted.version);
        match self.read_from(wanted.clone(), &mut copies).await {
            // Holders that have let a read time out would only be slowed by more.
            Err(error) if sources.len() > 1 && rt.now() < give_up_at => rt
                .deadline(give_up_at, self.read_by_halves(wanted, &sources))
                .await
                .ok()
                .flatten()
                .ok_or(error),
            outcome => outcome,
        }
    }

    /// A copy serves a read whole or not at all, so each may have refused it for a different block.
    async fn read_by_halves(&self, wanted: Wanted, sources: &Nodes) -> Option<BlockRuns> {
        let middle = wanted.blocks.iter().nth(wanted.blocks.len().div_ceil(2))?;
        let (mut front, mut back, mut found) = (wanted.clone(), wanted, BlockRuns::default());
        back.blocks.remove(0..middle);
        front.blocks.subtract(&back.blocks);
        for half in [front, back] {
            found.0.extend(match self.reader.read(half.clone(), Sources::InOrder(sources.clone())).await {
                Ok(blocks) => blocks.0,
                Err(_) => Box::pin(self.read_by_halves(half, sources)).await?.0,
            });
        }
        Some(found)
    }

    /// From the best of the copies, or else from all of them joined. It takes out those that prove to be of no use.
    async fn read_from(
        &self,
        wanted: Wanted,
        copies: &mut Vec<(NodeId, Coverage)>,
    ) -> Result<BlockRuns, ReadError> {
        let since = |coverage: &Coverage| coverage.unbroken_since(wanted.version);
        let current = Sources::InOrder(covering(copies, wanted.version));
        let outcome = self.reader.read(wanted.clone(), current).await;
        // A copy that claims all that is wanted, and hasn't served it, is damaged, outrun or on a drive that hangs.
        // Its claim mustn't keep the others from being joined.
        copies.retain(|(_, coverage)| coverage.version() < wanted.version);
        let joining_helps = copies.first().is_some_and(|(_, best)| since(&joined(copies)) < since(best));
        if outcome.is_ok() || !joining_helps {
            return outcome;
        }
        match self.join_and_read(wanted.clone(), copies.clone()).await {
            Err(ReadError::Unavailable) => self.read_piece_by_piece(wanted, copies.clone()).await,
            outcome => outcome,
        }
    }

    /// Needs no room, as joining does. A block that wasn't written in a patch's stretch is as it was when that began.
    async fn read_piece_by_piece(
        &self,
        mut wanted: Wanted,
        mut copies: Vec<(NodeId, Coverage)>,
    ) -> Result<BlockRuns, ReadError> {
        let mut found = BTreeMap::new();
        while !wanted.blocks.is_empty() {
            let sources = covering(&mut copies, wanted.version);
            let (since, unwritten) = self.find_unwritten(&wanted, &sources).await?;
            let mut written = wanted.clone();
            written.blocks.subtract(&unwritten);
            if !written.blocks.is_empty() {
                let data = self.reader.read(written.clone(), Sources::InOrder(sources)).await?;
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
        for &source in sources {
            let reply = self.peers.call(source, Unwritten(wanted.clone()).with(Once(READ_TIMEOUT))).await;
            if let Some(answer) = reply.ok().flatten().filter(|&(since, _)| since < wanted.version) {
                return Ok(answer);
            }
        }
        Err(ReadError::Unavailable)
    }

    /// Has the node with the oldest part of the object, which is likely the largest, fetch the other parts.
    async fn join_and_read(
        &self,
        wanted: Wanted,
        mut copies: Vec<(NodeId, Coverage)>,
    ) -> Result<BlockRuns, ReadError> {
        copies.sort_by_key(|(_, coverage)| std::cmp::Reverse(coverage.version()));
        let (target, _) = copies.remove(0);
        for (source, coverage) in copies.into_iter().filter(|&(source, _)| source != target) {
            let fetch = Fetch { object: wanted.object, coverage, source, urgent: true };
            let _ = self.peers.call(target, fetch.with(FOREGROUND)).await;
        }
        self.reader.read(wanted, Sources::InOrder([target].into_iter().collect())).await
    }

    /// The coverage of each copy that these nodes have, and how many of them answered.
    pub(super) async fn copies(
        &self,
        object: ObjectId,
        nodes: &[NodeId],
    ) -> (Vec<(NodeId, Coverage)>, usize) {
        let calls = nodes.iter().map(async |&node| {
            let pieces = self.peers.call(node, ListPieces(object).with(Once(SEARCH_PATIENCE))).await.ok()?;
            Some(pieces.into_iter().map(move |coverage| (node, coverage)))
        });
        let answers: Vec<_> = futures::future::join_all(calls).await.into_iter().flatten().collect();
        let answered = answers.len();
        (answers.into_iter().flatten().collect(), answered)
    }
}

/// The nodes whose copies cover `version`. A copy serves the blocks that were written since it last missed anything,
/// so this sorts them by that.
fn covering(copies: &mut [(NodeId, Coverage)], version: Position) -> Nodes {
    copies.sort_by_key(|(_, coverage)| coverage.unbroken_since(version));
    copies.iter().filter(|(_, coverage)| coverage.contains(version)).map(|&(node, _)| node).collect()
}

fn joined(copies: &[(NodeId, Coverage)]) -> Coverage {
    let mut all = Coverage::default();
    copies.iter().for_each(|(_, coverage)| all.merge(coverage));
    all
}
