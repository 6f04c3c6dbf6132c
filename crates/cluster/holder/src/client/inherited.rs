//! Finding the bytes of staged writes, for a writer that has only their pointers.

use std::cell::Cell;
use std::collections::BTreeMap;

use futures::future::join_all;
use kelpie_peers::Call;
use kelpie_types::{
    Block, BlockData, BlockMask, Change, Content, NodeId, ObjectId, Origin, Position, fingerprint,
};

use super::Objects;
use crate::NEAR_NODES;
use crate::messages::{Inspect, LacksBlocks, ListSlot, RESEND_BLOCKS, Resend};
use crate::policies::HINT;

/// The references to one staged object whose bytes are yet to be found, in index order.
type Missing<'a> = Vec<&'a mut Block>;

/// What a look through the objects of a slot has shown, besides bytes.
#[derive(Default)]
struct Search {
    /// How many nodes have listed their copies.
    answered: usize,
    /// The blocks that some copy has another write in place of.
    replaced: BlockMask,
    /// The blocks that each copy said nothing of.
    unread: BTreeMap<(NodeId, ObjectId), Vec<u16>>,
}

impl Objects {
    /// Replaces the references in a change by the bytes, for a writer that inherited only the pointers.
    /// Says no if some can't be had just now, and leaves those. Those that are gone for good become damaged.
    ///
    /// The loads of one tail share `were_promoted`, which says where the last bytes were found. A search for a staged
    /// object that is gone waits for every silent node, and the last writer is usually one.
    pub async fn load_staged(&self, change: &mut Change, were_promoted: &Cell<bool>) -> bool {
        let object = change.object;
        let mut by_origin: BTreeMap<Origin, Vec<&mut Block>> = BTreeMap::new();
        for block in &mut change.blocks {
            if let Content::Staged { origin, .. } = block.content {
                by_origin.entry(origin).or_default().push(block);
            }
        }
        let mut has_all = true;
        for (origin, blocks) in by_origin {
            let (staged, mut blocks) = (origin.beside(object), blocks.into_iter().peekable());
            while blocks.peek().is_some() {
                let mut missing: Missing = blocks.by_ref().take(RESEND_BLOCKS).collect();
                if staged.branch != object.branch {
                    self.load_from_slot(staged, object, &mut missing, were_promoted).await;
                    self.write_off_from_slot(staged, object, &mut missing).await;
                    has_all &= missing.is_empty();
                    continue;
                }
                if were_promoted.get() {
                    self.read_promoted_nearby(object, &mut missing).await;
                }
                if missing.is_empty() {
                    continue;
                }
                self.read_staged(staged, object, &mut missing).await;
                let not_staged = missing.len();
                self.read_promoted(object, &mut missing).await;
                were_promoted.set(missing.len() < not_staged);
                self.read_remains(staged, object, &mut missing).await;
                self.write_off(staged, object, &mut missing).await;
                has_all &= missing.is_empty();
            }
        }
        has_all
    }

    /// The same for the blocks of one write, when no inode says which object they are for. It gives none up, and the
    /// bytes have the checksums of the `staged` object.
    pub async fn load_unplaced(&self, staged: ObjectId, blocks: &mut [Block], were_promoted: &Cell<bool>) {
        for blocks in blocks.chunks_mut(RESEND_BLOCKS) {
            self.load_from_slot(staged, staged, &mut blocks.iter_mut().collect(), were_promoted).await;
        }
    }

    /// Takes blocks for `object` from wherever in its slot they are. Each branch's writer may have moved them.
    async fn load_from_slot(
        &self,
        staged: ObjectId,
        object: ObjectId,
        missing: &mut Missing<'_>,
        were_promoted: &Cell<bool>,
    ) {
        if were_promoted.get() {
            let near = self.peers.view().first_up(object.partition(), NEAR_NODES);
            self.read_promoted_on(&near, object, missing).await;
        }
        if missing.is_empty() {
            return;
        }
        self.read_staged(staged, object, missing).await;
        let not_staged = missing.len();
        self.read_promoted_anywhere(object, missing).await;
        were_promoted.set(missing.len() < not_staged);
        self.read_remains(staged, object, missing).await;
    }

    async fn read_staged(&self, staged: ObjectId, object: ObjectId, missing: &mut Missing<'_>) {
        // The bytes come back in index order, and are matched to the blocks by that alone.
        assert!(
            missing.is_sorted_by(|one, next| one.index < next.index),
            "a change to {object} is out of order"
        );
        let mut mask = BlockMask::default();
        missing.iter().for_each(|block| mask.insert(block.index..block.index + 1));
        if let Ok(data) = self.read(staged, staged.birth, &mask).await {
            fill_with_data(missing, object, data.into_iter().map(|data| Some(Content::Data(data))));
        }
    }

    /// An earlier writer's write-back may have moved the blocks into their object already.
    async fn read_promoted(&self, object: ObjectId, missing: &mut Missing<'_>) {
        if !missing.is_empty() {
            let (found, _) = self.find_blocks(object, missing).await;
            fill(missing, found);
        }
    }

    /// Takes only bytes, since the staged object may still have those that this can't give.
    async fn read_promoted_nearby(&self, object: ObjectId, missing: &mut Missing<'_>) {
        let (near, mut found) =
            (self.peers.view().first_up(object.partition(), NEAR_NODES), vec![None; missing.len()]);
        self.ask_for_blocks(&near, object, missing, &mut found).await;
        fill_with_data(missing, object, found);
    }

    /// Looks in every object of the slot that has had the write's position.
    async fn read_promoted_anywhere(&self, object: ObjectId, missing: &mut Missing<'_>) {
        if missing.is_empty() {
            return;
        }
        let view = self.peers.view();
        let near = view.first_up(object.partition(), NEAR_NODES);
        let answered = self.read_promoted_on(&near, object, missing).await.answered;
        let far: Vec<_> = view.members.iter().map(|it| it.id).filter(|node| !near.contains(node)).collect();
        if !missing.is_empty()
            && let Some(_leave) = self.peers.broadcast(answered, near.len())
        {
            self.read_promoted_on(&far, object, missing).await;
        }
    }

    async fn read_promoted_on(
        &self,
        nodes: &[NodeId],
        object: ObjectId,
        missing: &mut Missing<'_>,
    ) -> Search {
        let list = async |&node| {
            let request = ListSlot(object.disk, object.slot);
            Some((node, self.peers.call(node, request).await.ok()?))
        };
        let lists: Vec<_> = join_all(nodes.iter().map(list)).await.into_iter().flatten().collect();
        let mut search = Search { answered: lists.len(), ..Search::default() };
        for (node, copies) in &lists {
            for copy in copies.iter().map(|copy| &copy.info).filter(|copy| !copy.object.is_staged()) {
                let has_had = |block: &Block| {
                    copy.object.birth <= block.position && copy.coverage.contains(block.position)
                };
                if !missing.iter().any(|block| has_had(block)) {
                    continue;
                }
                let mut found = vec![None; missing.len()];
                self.ask_for_blocks(&[*node], copy.object, missing, &mut found).await;
                for (block, content) in missing.iter().zip(&found) {
                    match content {
                        None => search.unread.entry((*node, copy.object)).or_default().push(block.index),
                        Some(Content::Data(_)) => {}
                        Some(_) => search.replaced.insert(block.index..block.index + 1),
                    }
                }
                fill_with_data(missing, object, found);
            }
        }
        search
    }

    /// Marks blocks as damaged if no member has them in any object of the slot, and no node that returns can:
    /// either a lost record's write has replaced them, or an operator has accepted a loss.
    async fn write_off_from_slot(&self, staged: ObjectId, object: ObjectId, missing: &mut Missing<'_>) {
        let (view, mut replaced) = (self.peers.view(), BlockMask::default());
        let members: Vec<_> = view.members.iter().map(|member| member.id).collect();
        // Twice, as in `is_lacked_for_good`.
        for _ in 0..2 {
            let as_staged: Vec<_> = missing.iter().map(|block| (block.index, staged.birth)).collect();
            if missing.is_empty() || !self.all_lack(&members, staged, &as_staged).await {
                return;
            }
            let search = self.read_promoted_on(&members, object, missing).await;
            if search.answered < members.len() {
                return;
            }
            for ((node, copy), indices) in search.unread {
                let unread = missing.iter().filter(|block| indices.contains(&block.index));
                let unread: Vec<_> = unread.map(|block| (block.index, block.position)).collect();
                if !unread.is_empty() && !self.all_lack(&[node], copy, &unread).await {
                    return;
                }
            }
            replaced = search.replaced;
        }
        if self.peers.view().number == view.number {
            let is_gone = |block: &mut &mut Block| view.losses.accepted || replaced.contains(block.index);
            missing.extract_if(.., is_gone).for_each(|block| block.content = Content::Damaged);
        }
    }

    /// A copy that has lost one block serves no read of them all, but still has the others.
    async fn read_remains(&self, staged: ObjectId, object: ObjectId, missing: &mut Missing<'_>) {
        if !missing.is_empty() {
            let mut as_staged: Vec<_> =
                missing.iter().map(|block| Block { position: staged.birth, ..Block::clone(block) }).collect();
            let (found, _) = self.find_blocks(staged, &Vec::from_iter(&mut as_staged)).await;
            fill_with_data(missing, object, found);
        }
    }

    /// Marks the blocks as damaged, if no member has any of them in either object.
    async fn write_off(&self, staged: ObjectId, object: ObjectId, missing: &mut Missing<'_>) {
        let as_staged: Vec<_> = missing.iter().map(|block| (block.index, staged.birth)).collect();
        let lacks = async |node| self.all_lack(&[node], staged, &as_staged).await;
        // In this order, so that blocks which are being moved into their object are seen.
        if missing.is_empty() || !self.is_lacked_for_good(lacks).await {
            return;
        }
        let (found, asked) = self.find_blocks(object, missing).await;
        fill(missing, found);
        let wanted: Vec<_> = missing.iter().map(|block| (block.index, block.position)).collect();
        if let Some(nodes) = asked
            && self.all_lack(&nodes, object, &wanted).await
        {
            missing.drain(..).for_each(|block| block.content = Content::Damaged);
        }
    }

    /// Whether an operator has accepted a loss, and every member says that it has no copy.
    pub async fn is_gone_for_good(&self, object: ObjectId) -> bool {
        let lacks = async |node| {
            let reply = self.peers.call(node, Inspect::look_up(object).with(HINT)).await;
            reply.is_ok_and(|reply| reply.proves_absence())
        };
        self.is_lacked_for_good(lacks).await
    }

    /// A member that is out was not given up, and must answer too.
    async fn is_lacked_for_good(&self, lacks: impl AsyncFn(NodeId) -> bool) -> bool {
        let view = self.peers.view();
        if !view.losses.accepted {
            return false;
        }
        // Twice, since recovery may hand a copy from a node that is asked late to one that was asked early.
        for _ in 0..2 {
            if join_all(view.members.iter().map(|member| lacks(member.id))).await.contains(&false) {
                return false;
            }
        }
        self.peers.view().number == view.number
    }

    /// Takes each block from whichever copy has it. Also gives the only nodes that may have those which it hasn't
    /// found, if every member has answered.
    async fn find_blocks(
        &self,
        object: ObjectId,
        wanted: &[&mut Block],
    ) -> (Vec<Option<Content>>, Option<Vec<NodeId>>) {
        let (view, mut found) = (self.peers.view(), vec![None; wanted.len()]);
        let near = view.first_up(object.partition(), NEAR_NODES);
        let answered = self.ask_for_blocks(&near, object, wanted, &mut found).await;
        // A holder of that time may since be draining, or marked down though it runs.
        let far: Vec<_> = view.members.iter().map(|it| it.id).filter(|node| !near.contains(node)).collect();
        if far.is_empty() || found.iter().all(Option::is_some) {
            return (found, (answered == near.len()).then(|| near.to_vec()));
        }
        let Some(_leave) = self.peers.broadcast(answered, near.len()) else { return (found, None) };
        let (copies, far_answered) = self.copies(object, &far).await;
        let holders: Vec<_> = copies.into_iter().map(|(node, _)| node).collect();
        let holders_answered = self.ask_for_blocks(&holders, object, wanted, &mut found).await;
        let have_all_answered =
            answered == near.len() && far_answered == far.len() && holders_answered == holders.len();
        (found, have_all_answered.then(|| near.iter().copied().chain(holders).collect()))
    }

    async fn all_lack(&self, nodes: &[NodeId], object: ObjectId, blocks: &[(u16, Position)]) -> bool {
        let lacks = async |&node| {
            let request = LacksBlocks { object, blocks: blocks.to_vec() };
            matches!(self.peers.call(node, request).await, Ok(true))
        };
        !join_all(nodes.iter().map(lacks)).await.contains(&false)
    }

    /// Asks the nodes in turn until all the blocks are `found`. Says how many have answered.
    async fn ask_for_blocks(
        &self,
        nodes: &[NodeId],
        object: ObjectId,
        wanted: &[&mut Block],
        found: &mut [Option<Content>],
    ) -> usize {
        let mut answered = 0;
        for &node in nodes {
            let resend = Resend { object, blocks: wanted.iter().map(|it| (it.index, it.position)).collect() };
            let Ok(blocks) = self.peers.call(node, resend).await else {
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

/// Gives each block what was `found` for it, and leaves the others.
fn fill(missing: &mut Missing, found: impl IntoIterator<Item = Option<Content>>) {
    let mut found = found.into_iter();
    missing.retain_mut(|block| found.next().flatten().map(|content| block.content = content).is_none());
}

/// Takes only bytes from what was `found` in another object. What else that has says nothing of `object`.
fn fill_with_data(missing: &mut Missing, object: ObjectId, found: impl IntoIterator<Item = Option<Content>>) {
    let readdressed = missing.iter().zip(found).map(|(block, content)| match content? {
        Content::Data(data) => Some(Content::Data(BlockData::new(object, block.index, data.bytes))),
        _ => None,
    });
    let found: Vec<_> = readdressed.collect();
    fill(missing, found);
}

fn refers_to(reference: &Block, data: &BlockData) -> bool {
    matches!(reference.content, Content::Staged { checksum, .. } if checksum == fingerprint(&data.bytes))
}
