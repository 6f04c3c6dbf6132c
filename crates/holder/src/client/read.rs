//! Reading by version: one holder, a second as soon as the first is late, and at worst a search.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kelpie_epoch::{Nodes, State};
use kelpie_peers::Kind;
use kelpie_types::{BlockData, BlockMask, Coverage, NodeId, ObjectId, Position};

use super::{Objects, PATIENCE, SILENCE};
use crate::NEAR_NODES;
use crate::messages::{Fetch, Inspect, Read};

const HEDGE_MIN: Duration = Duration::from_millis(2);
const HEDGE_MAX: Duration = Duration::from_millis(250);
/// How long the last holder to be asked is waited for before looking elsewhere.
const READ_PATIENCE: Duration = Duration::from_secs(3);
const SEARCH_PATIENCE: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    /// The version has been replaced or freed: the reader's inode is out of date.
    #[error("that version of the object is gone")]
    Gone,
    #[error("no node that answers has that version of the object")]
    Unavailable,
}

/// What one read is after.
#[derive(Clone, Copy)]
struct Wanted<'a> {
    object: ObjectId,
    version: Position,
    blocks: &'a BlockMask,
}

impl Objects {
    /// The blocks in index order, their checksums verified. One failed call is no proof of anything.
    pub async fn read(
        &self,
        object: ObjectId,
        version: Position,
        blocks: &BlockMask,
    ) -> Result<Vec<BlockData>, ReadError> {
        let wanted = Wanted { object, version, blocks };
        match self.read_hedged(wanted, self.by_promise(object)).await {
            // Boxed, or every read would carry the search's state around.
            Err(ReadError::Unavailable) => Box::pin(self.search(wanted)).await,
            result => result,
        }
    }

    /// The holders, the most promising first.
    fn by_promise(&self, object: ObjectId) -> Nodes {
        let (view, partition) = (self.peers.view(), object.partition());
        let mut holders = view.holders(partition);
        let homes = if view.all_up() { holders.clone() } else { view.homes(partition) };
        holders.sort_by_cached_key(|&node| {
            let expected = self.peers.expected(node, Kind::Read);
            // This node's own copy costs no network, so it has to be clearly slower to be passed over.
            let cost = if node == self.peers.me() { expected / 4 } else { expected };
            (!homes.contains(&node), cost)
        });
        holders
    }

    /// Asks the nodes in turn: the next when one fails or is late, without giving up on those asked before.
    async fn read_hedged(&self, wanted: Wanted<'_>, nodes: Nodes) -> Result<Vec<BlockData>, ReadError> {
        let rt = self.peers.rt();
        let mut calls = FuturesUnordered::new();
        let mut untried = nodes.into_iter();
        loop {
            let next = untried.next();
            let mut delay = READ_PATIENCE;
            if let Some(node) = next {
                delay = (self.peers.expected(node, Kind::Read) * 4).clamp(HEDGE_MIN, HEDGE_MAX);
                delay *= 1 + wanted.blocks.len() as u32 / 64;
                calls.push(self.read_from(node, wanted));
            }
            match rt.timeout(delay, calls.next()).await {
                Ok(Some(Ok(blocks))) => return Ok(blocks),
                Ok(Some(Err(ReadError::Gone))) => return Err(ReadError::Gone),
                Ok(None) => return Err(ReadError::Unavailable),
                Err(_) if next.is_none() => return Err(ReadError::Unavailable),
                Err(_) if untried.len() > 0 => self.hedged_reads.update(|count| count + 1),
                Ok(Some(Err(ReadError::Unavailable))) | Err(_) => {}
            }
        }
    }

    async fn read_from(&self, node: NodeId, wanted: Wanted<'_>) -> Result<Vec<BlockData>, ReadError> {
        let Wanted { object, version, blocks } = wanted;
        let read = Read { object, version, blocks: blocks.clone() };
        match self.peers.call(node, read, READ_PATIENCE).await {
            Ok(Ok(data))
                if data.len() == blocks.len()
                    && blocks.iter().zip(&data).all(|(index, block)| block.is_intact(object, index)) =>
            {
                Ok(data)
            }
            Ok(Err(kelpie_store::ReadError::Gone)) => Err(ReadError::Gone),
            _ => Err(ReadError::Unavailable),
        }
    }

    /// No holder served the read. The copy may be on a former holder, or in pieces on several nodes.
    async fn search(&self, wanted: Wanted<'_>) -> Result<Vec<BlockData>, ReadError> {
        let (view, object) = (self.peers.view(), wanted.object);
        let mut near = view.first_up(object.partition(), NEAR_NODES).into_vec();
        near.extend(view.homes(object.partition()).into_iter().filter(|&home| !view.is_up(home)));
        let (mut copies, answered) = self.copies(object, &near).await;
        if joined(&copies).version() < wanted.version {
            let far =
                view.members.iter().filter(|member| member.state != State::Out && !near.contains(&member.id));
            if let Some(_leave) = self.peers.broadcast(answered, near.len()) {
                copies.extend(self.copies(object, &far.map(|member| member.id).collect::<Vec<_>>()).await.0);
            }
        }

        // A copy serves the blocks that were written since it last missed anything.
        let since = |coverage: &Coverage| coverage.unbroken_since(wanted.version);
        copies.sort_by_key(|(_, coverage)| since(coverage));
        let current = copies.iter().filter(|(_, coverage)| coverage.contains(wanted.version));
        let outcome = self.read_hedged(wanted, current.map(|&(node, _)| node).collect()).await;
        let joining_helps = copies.first().is_some_and(|(_, best)| since(&joined(&copies)) < since(best));
        if outcome != Err(ReadError::Unavailable) || !joining_helps {
            return outcome;
        }
        self.join_and_read(wanted, copies).await
    }

    /// Has the node with the oldest part of the object, which is likely the largest, fetch the other parts.
    async fn join_and_read(
        &self,
        wanted: Wanted<'_>,
        mut copies: Vec<(NodeId, Coverage)>,
    ) -> Result<Vec<BlockData>, ReadError> {
        copies.sort_by_key(|(_, coverage)| std::cmp::Reverse(coverage.version()));
        let (target, _) = copies.remove(0);
        for (source, coverage) in copies {
            let fetch = Fetch { object: wanted.object, coverage, source, urgent: true };
            let _ = self.peers.call_while_alive(target, fetch, PATIENCE, SILENCE).await;
        }
        self.read_from(target, wanted).await
    }

    /// The coverage of each of these nodes that has a copy, and how many answered.
    async fn copies(&self, object: ObjectId, nodes: &[NodeId]) -> (Vec<(NodeId, Coverage)>, usize) {
        let calls = nodes.iter().map(async |&node| {
            let reply = self.peers.call(node, Inspect::look_up(object), SEARCH_PATIENCE).await;
            Some(reply.ok()?.into_copy().map(|copy| (node, copy.coverage)))
        });
        let answers: Vec<_> = futures::future::join_all(calls).await.into_iter().flatten().collect();
        let answered = answers.len();
        (answers.into_iter().flatten().collect(), answered)
    }
}

fn joined(copies: &[(NodeId, Coverage)]) -> Coverage {
    let mut all = Coverage::default();
    copies.iter().for_each(|(_, coverage)| all.merge(coverage));
    all
}
