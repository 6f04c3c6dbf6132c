//! Large writes that go to their holders once, and not through the log as well.

use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use kelpie_env::race;
use kelpie_env::sabotage::{Rule, broken};
use kelpie_epoch::{Nodes, State};
use kelpie_peers::Kind;
use kelpie_types::{BlockData, BlockMask, COPIES, Change, Content, Map, NodeId, ObjectId, Position};

use super::{Objects, PATIENCE, SILENCE};
use crate::NEAR_NODES;
use crate::messages::{Inspect, RESEND_BLOCKS, Resend, Stage};

/// A holder that answers nothing for this long is given up on, and the log is used instead.
const STAGE_SILENCE: Duration = Duration::from_millis(60);

/// The same goes for one whose drive lags this far behind the others'. The margin is wide, because
/// saturated drives differ a lot, and giving up on one doubles the work just then.
fn lag_limit(others: Duration) -> Duration {
    others * 8 + Duration::from_millis(150)
}

/// Where a write's blocks were staged.
#[derive(Clone, Debug)]
pub struct Staging {
    pub birth: Position,
    pub nodes: Nodes,
}

/// The staged writes of one checkpoint, by the position of the record that points to each.
pub type Stagings = Map<Position, Staging>;

impl Objects {
    /// Stores a staged object on its three holders, unless one of them is late.
    pub async fn stage(&self, change: Change) -> Option<Staging> {
        let (view, rt, birth) = (self.peers.view(), self.peers.rt(), change.object.birth);
        let nodes = view.holders(change.object.partition());
        let mut expected: Vec<_> = nodes.iter().map(|&node| self.peers.expected(node, Kind::Stage)).collect();
        expected.sort();
        let is_silent = |&node: &NodeId| self.peers.silence(node) >= STAGE_SILENCE;
        if nodes.len() < COPIES || nodes.iter().any(is_silent) || expected[2] > lag_limit(expected[1]) {
            return None;
        }
        let (change, began) = (Rc::new(change), rt.now());
        let stage = |&node| {
            let call =
                self.peers.call(node, Stage { epoch: view.number, change: change.clone() }, 4 * SILENCE);
            race(call, self.peers.until_silent(node, STAGE_SILENCE).map(Err))
        };
        let needed = if broken(Rule::StageOnOneCopy) { 1 } else { COPIES };
        let mut calls: FuturesUnordered<_> = nodes.iter().take(needed).map(stage).collect();
        for stored in 0..needed {
            let patience = if stored == COPIES - 1 { lag_limit(rt.now() - began) } else { PATIENCE };
            rt.timeout(patience, calls.next()).await.ok()??.ok()?.ok()?;
        }
        drop(calls);
        Some(Staging { birth, nodes })
    }

    /// Replaces the references in a change by the bytes, for a writer that inherited only the pointers.
    /// Says no if some can't be had just now. Those that are gone for good become damaged.
    pub async fn load_staged(&self, change: &mut Change) -> bool {
        let object = change.object;
        let staged_in =
            |content: &Content| if let &Content::Staged { birth, .. } = content { Some(birth) } else { None };
        while let Some(birth) = change.blocks.iter().find_map(|block| staged_in(&block.content)) {
            let mut blocks: Vec<_> = change
                .blocks
                .iter_mut()
                .filter(|block| staged_in(&block.content) == Some(birth))
                .take(RESEND_BLOCKS)
                .collect();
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
                    .map(|(index, data)| Content::Data(BlockData::new(object, index, data.bytes)))
                    .collect(),
                Err(_) => {
                    // In this order, so that blocks which are being moved into their object are seen.
                    let is_lost = self.is_gone_for_good(staged).await;
                    let found = self.promoted(object, &wanted).await;
                    if found.contains(&None) && !is_lost {
                        return false;
                    }
                    found.into_iter().map(|content| content.unwrap_or(Content::Damaged)).collect()
                }
            };
            blocks.iter_mut().zip(contents).for_each(|(block, content)| block.content = content);
        }
        true
    }

    /// Whether an operator has given up the nodes that are out, and all the others say that they
    /// have no copy.
    async fn is_gone_for_good(&self, object: ObjectId) -> bool {
        let view = self.peers.view();
        if !view.losses.accepted {
            return false;
        }
        let lacks = async |node| {
            let reply = self.peers.call(node, Inspect::look_up(object), SILENCE).await;
            reply.is_ok_and(|reply| reply.copies.iter().all(Option::is_none))
        };
        // Twice, since recovery may hand a copy from a node that is asked late to one that was asked early.
        for _ in 0..2 {
            let members = view.members.iter().filter(|member| member.state != State::Out);
            if join_all(members.map(|member| lacks(member.id))).await.contains(&false) {
                return false;
            }
        }
        self.peers.view().number == view.number
    }

    /// An earlier writer's write-back may have moved the blocks into their object already.
    async fn promoted(&self, object: ObjectId, wanted: &[(u16, Position)]) -> Vec<Option<Content>> {
        let mut found: Vec<Option<Content>> = vec![None; wanted.len()];
        for node in self.peers.view().first_up(object.partition(), NEAR_NODES) {
            let resend = Resend { object, blocks: wanted.to_vec() };
            for block in
                self.peers.call_while_alive(node, resend, PATIENCE, SILENCE).await.unwrap_or_default()
            {
                let Ok(at) = wanted.binary_search_by_key(&block.index, |&(index, _)| index) else { continue };
                match block.content {
                    // A later committed write has replaced it, so no inode needs it.
                    _ if block.position != wanted[at].1 => found[at] = Some(Content::Discarded),
                    Content::Data(ref data) if !data.is_intact(object, block.index) => {}
                    content => found[at] = Some(content),
                }
            }
            if found.iter().all(Option::is_some) {
                break;
            }
        }
        found
    }
}

/// The change as `node` needs it: blocks that are staged there go by reference.
pub(super) fn by_reference(change: &Rc<Change>, stagings: &Stagings, node: NodeId) -> Rc<Change> {
    let birth_of = |position| {
        stagings.get(&position).filter(|staging| staging.nodes.contains(&node)).map(|staging| staging.birth)
    };
    // An inode page has the position of the last write that changed it, but none of its bytes.
    if stagings.is_empty()
        || change.object.slot.is_inode()
        || !change.blocks.iter().any(|block| birth_of(block.position).is_some())
    {
        return change.clone();
    }
    let blocks = change.blocks.iter().map(|block| match (&block.content, birth_of(block.position)) {
        (Content::Data(data), Some(birth)) => {
            let content = Content::Staged { birth, checksum: data.checksum };
            kelpie_types::Block { content, ..*block }
        }
        _ => block.clone(),
    });
    Rc::new(Change { object: change.object, coverage: change.coverage.clone(), blocks: blocks.collect() })
}
