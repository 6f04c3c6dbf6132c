//! Finding the bytes of staged writes, for a writer that has only their pointers.

use std::collections::BTreeMap;

use futures::future::join_all;
use kelpie_types::{Block, BlockData, BlockMask, Change, Content, NodeId, ObjectId, Position, fingerprint};

use super::{Objects, PATIENCE, SILENCE};
use crate::NEAR_NODES;
use crate::messages::{Inspect, LacksBlocks, RESEND_BLOCKS, Resend};

impl Objects {
    /// Replaces the references in a change by the bytes, for a writer that inherited only the pointers.
    /// Says no if some can't be had just now, and leaves those. Those that are gone for good become damaged.
    pub async fn load_staged(&self, change: &mut Change) -> bool {
        let object = change.object;
        let mut by_birth: BTreeMap<Position, Vec<&mut Block>> = BTreeMap::new();
        for block in &mut change.blocks {
            if let Content::Staged { birth, .. } = block.content {
                by_birth.entry(birth).or_default().push(block);
            }
        }
        let mut has_all = true;
        let pieces = by_birth
            .iter_mut()
            .flat_map(|(&birth, blocks)| blocks.chunks_mut(RESEND_BLOCKS).map(move |blocks| (birth, blocks)));
        for (birth, blocks) in pieces {
            let mut mask = BlockMask::default();
            blocks.iter().for_each(|block| mask.insert(block.index..block.index + 1));
            let wanted: Vec<_> = blocks.iter().map(|block| (block.index, block.position)).collect();
            // The bytes come back in index order, and are matched to the blocks by that alone.
            assert!(wanted.is_sorted_by(|one, next| one.0 < next.0), "a change to {object} is out of order");
            let staged = ObjectId { birth, ..object };
            let contents: Vec<_> = match self.read(staged, birth, &mask).await {
                Ok(data) => mask
                    .iter()
                    .zip(data)
                    .map(|(index, data)| Some(Content::Data(BlockData::new(object, index, data.bytes))))
                    .collect(),
                Err(_) => {
                    // In this order, so that blocks which are being moved into their object are seen.
                    let is_gone = self.is_gone_for_good(staged).await;
                    let (found, asked) = self.promoted(object, blocks).await;
                    let missing = wanted.iter().zip(&found).filter(|(_, content)| content.is_none());
                    let missing: Vec<_> = missing.map(|(&block, _)| block).collect();
                    let is_lost = match asked {
                        Some(nodes) if is_gone && !missing.is_empty() => {
                            self.all_lack(&nodes, object, &missing).await
                        }
                        _ => false,
                    };
                    found.into_iter().map(|content| content.or(is_lost.then_some(Content::Damaged))).collect()
                }
            };
            for (block, content) in blocks.iter_mut().zip(contents) {
                match content {
                    Some(content) => block.content = content,
                    None => has_all = false,
                }
            }
        }
        has_all
    }

    /// Whether an operator has accepted a loss, and every member says that it has no copy. One that is out was
    /// not given up, and must say so too.
    pub async fn is_gone_for_good(&self, object: ObjectId) -> bool {
        let view = self.peers.view();
        if !view.losses.accepted {
            return false;
        }
        let lacks = async |node| {
            let reply = self.peers.call(node, Inspect::look_up(object), SILENCE).await;
            reply.is_ok_and(|reply| reply.proves_absence())
        };
        // Twice, since recovery may hand a copy from a node that is asked late to one that was asked early.
        for _ in 0..2 {
            if join_all(view.members.iter().map(|member| lacks(member.id))).await.contains(&false) {
                return false;
            }
        }
        self.peers.view().number == view.number
    }

    /// An earlier writer's write-back may have moved the blocks into their object already. Also gives the only nodes
    /// that may have those which it hasn't found, if every member has answered.
    async fn promoted(
        &self,
        object: ObjectId,
        wanted: &[&mut Block],
    ) -> (Vec<Option<Content>>, Option<Vec<NodeId>>) {
        let (view, mut found) = (self.peers.view(), vec![None; wanted.len()]);
        let near = view.first_up(object.partition(), NEAR_NODES);
        let answered = self.ask_for_promoted(&near, object, wanted, &mut found).await;
        // A holder of that time may since be draining, or marked down though it runs.
        let far: Vec<_> = view.members.iter().map(|it| it.id).filter(|node| !near.contains(node)).collect();
        if far.is_empty() || found.iter().all(Option::is_some) {
            return (found, (answered == near.len()).then(|| near.to_vec()));
        }
        let Some(_leave) = self.peers.broadcast(answered, near.len()) else { return (found, None) };
        let (copies, far_answered) = self.copies(object, &far).await;
        let holders: Vec<_> = copies.into_iter().map(|(node, _)| node).collect();
        let holders_answered = self.ask_for_promoted(&holders, object, wanted, &mut found).await;
        let have_all_answered =
            answered == near.len() && far_answered == far.len() && holders_answered == holders.len();
        (found, have_all_answered.then(|| near.iter().copied().chain(holders).collect()))
    }

    async fn all_lack(&self, nodes: &[NodeId], object: ObjectId, blocks: &[(u16, Position)]) -> bool {
        let lacks = async |&node| {
            let request = LacksBlocks { object, blocks: blocks.to_vec() };
            matches!(self.peers.call_while_alive(node, request, PATIENCE, SILENCE).await, Ok(true))
        };
        !join_all(nodes.iter().map(lacks)).await.contains(&false)
    }

    /// Asks the nodes in turn until all the blocks are `found`. Says how many have answered.
    async fn ask_for_promoted(
        &self,
        nodes: &[NodeId],
        object: ObjectId,
        wanted: &[&mut Block],
        found: &mut [Option<Content>],
    ) -> usize {
        let mut answered = 0;
        for &node in nodes {
            let resend = Resend { object, blocks: wanted.iter().map(|it| (it.index, it.position)).collect() };
            let Ok(blocks) = self.peers.call_while_alive(node, resend, PATIENCE, SILENCE).await else {
                continue;
            };
            answered += 1;
            for block in blocks {
                let Ok(at) = wanted.binary_search_by_key(&block.index, |it| it.index) else { continue };
                match block.content {
                    // A later committed write has replaced it, so no inode needs it.
                    _ if block.position != wanted[at].position => found[at] = Some(Content::Discarded),
                    Content::Data(ref data) if !data.is_intact(object, block.index) => {}
                    // Another write was committed at this position. So the pointer, which a salvage took up, never was.
                    Content::Data(ref data) if !refers_to(wanted[at], data) => {
                        found[at] = Some(Content::Damaged)
                    }
                    content => found[at] = Some(content),
                }
            }
            if found.iter().all(Option::is_some) {
                break;
            }
        }
        answered
    }
}

fn refers_to(reference: &Block, data: &BlockData) -> bool {
    matches!(reference.content, Content::Staged { checksum, .. } if checksum == fingerprint(&data.bytes))
}
