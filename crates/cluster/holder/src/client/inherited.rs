//! Finding the bytes of staged writes, for a writer that has only their pointers.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use kelpie_peers::Call;
use kelpie_types::{
    Block, BlockData, BlockMask, Change, Content, NodeId, ObjectId, Origin, Position, fingerprint,
};

use super::Objects;
use super::turns::Turns;
use crate::messages::{Inspect, LacksBlocks, ListSlot, RESEND_BLOCKS, Resend};
use crate::policies::HINT;

/// The references to one staged object whose bytes are yet to be found, in index order.
type Missing<'a> = Vec<&'a mut Block>;

/// What has been found for each of those so far.
type Found = Vec<Option<Content>>;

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
    /// The loads of one tail share `were_promoted`, which says where the last bytes were found, and so where to look
    /// first.
    pub async fn load_staged(&self, change: &mut Change, were_promoted: &Cell<bool>) -> bool {
        // Write-back may have got further with some objects than with others.
        let (object, were_its_promoted) = (change.object, were_promoted.clone());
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
                    self.load_from_slot(staged, object, &mut missing, &were_its_promoted).await;
                    self.write_off_from_slot(staged, object, &mut missing).await;
                    has_all &= missing.is_empty();
                    continue;
                }
                let promoted = async |wanted: &[&mut Block]| {
                    let (near, mut found) = (self.likely_nodes(object.partition()), vec![None; wanted.len()]);
                    self.ask_for_blocks(&near, object, wanted, &mut found).await;
                    found
                };
                self.read_either(staged, object, &mut missing, &were_its_promoted, promoted).await;
                if missing.is_empty() {
                    continue;
                }
                let not_staged = missing.len();
                self.read_promoted(object, &mut missing).await;
                were_its_promoted.set(missing.len() < not_staged);
                self.read_remains(staged, object, &mut missing).await;
                self.write_off(staged, object, &mut missing).await;
                has_all &= missing.is_empty();
            }
        }
        were_promoted.set(were_its_promoted.get());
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
        let promoted = async |wanted: &[&mut Block]| {
            self.look_in_slot(&self.likely_nodes(object.partition()), object, wanted).await.0
        };
        self.read_either(staged, object, missing, were_promoted, promoted).await;
        if missing.is_empty() {
            return;
        }
        let not_staged = missing.len();
        self.read_promoted_anywhere(object, missing).await;
        were_promoted.set(missing.len() < not_staged);
        self.read_remains(staged, object, missing).await;
    }

    /// Takes the bytes from the staged object or from where they were `promoted`, whichever has them first: a slow
    /// holder may be the only one that has the former. It takes only bytes, since the one may still have those that the
    /// other has lost or replaced.
    async fn read_either(
        &self,
        staged: ObjectId,
        object: ObjectId,
        missing: &mut Missing<'_>,
        were_promoted: &Cell<bool>,
        promoted: impl AsyncFn(&[&mut Block]) -> Found,
    ) {
        let (turns, mut found) = (Turns::new(self.peers.rt()), vec![None; missing.len()]);
        let look = async |is_promoted| match is_promoted {
            true => (true, promoted(missing).await),
            false => (false, self.read_staged(staged, missing).await),
        };
        let order = [were_promoted.get(), !were_promoted.get()];
        let mut looks = FuturesUnordered::from_iter(order.map(|is_promoted| turns.run(look(is_promoted))));
        while let Some((is_promoted, more)) = looks.next().await {
            // Once the staged object has failed, the caller can do with more than bytes.
            if merge(&mut found, only_data(more)) || !is_promoted {
                were_promoted.set(is_promoted);
                break;
            }
        }
        drop(looks);
        fill_with_data(missing, object, found);
    }

    async fn read_staged(&self, staged: ObjectId, wanted: &[&mut Block]) -> Found {
        // The bytes come back in index order, and are matched to the blocks by that alone.
        assert!(
            wanted.is_sorted_by(|one, next| one.index < next.index),
            "the blocks of {staged} are out of order"
        );
        let mut mask = BlockMask::default();
        wanted.iter().for_each(|block| mask.insert(block.index..block.index + 1));
        let data = self.read(staged, staged.birth, &mask).await.unwrap_or_default();
        data.into_iter().map(|data| Some(Content::Data(data))).collect()
    }

    /// An earlier writer's write-back may have moved the blocks into their object already.
    async fn read_promoted(&self, object: ObjectId, missing: &mut Missing<'_>) {
        if !missing.is_empty() {
            let (found, _) = self.find_blocks(object, missing).await;
            fill(missing, found);
        }
    }

    /// Looks in every object of the slot that has had the write's position.
    async fn read_promoted_anywhere(&self, object: ObjectId, missing: &mut Missing<'_>) {
        if missing.is_empty() {
            return;
        }
        let (view, near) = (self.peers.view(), self.likely_nodes(object.partition()));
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
        let (found, search) = self.look_in_slot(nodes, object, missing).await;
        fill_with_data(missing, object, found);
        search
    }

    /// Finds only bytes. It ends early only if it has them all.
    async fn look_in_slot(
        &self,
        nodes: &[NodeId],
        object: ObjectId,
        wanted: &[&mut Block],
    ) -> (Found, Search) {
        let (turns, search) = (Turns::new(self.peers.rt()), RefCell::new(Search::default()));
        let ask = async |&node| {
            let mut bytes = vec![None; wanted.len()];
            let copies = self.peers.call(node, ListSlot(object.disk, object.slot)).await.ok()?;
            for copy in copies.iter().map(|copy| &copy.info).filter(|copy| !copy.object.is_staged()) {
                let has_had = |block: &Block| {
                    copy.object.birth <= block.position && copy.coverage.contains(block.position)
                };
                if !wanted.iter().any(|block| has_had(block)) {
                    continue;
                }
                let found = turns.run(self.resend(node, copy.object, wanted)).await;
                let (found, mut search) = (found.unwrap_or(vec![None; wanted.len()]), search.borrow_mut());
                for (block, content) in wanted.iter().zip(&found) {
                    match content {
                        None => search.unread.entry((node, copy.object)).or_default().push(block.index),
                        Some(Content::Data(_)) => {}
                        Some(_) => search.replaced.insert(block.index..block.index + 1),
                    }
                }
                if merge(&mut bytes, only_data(found)) {
                    break;
                }
            }
            Some(bytes)
        };
        let mut found = vec![None; wanted.len()];
        let answered = gather(nodes.iter().map(ask), &mut found).await;
        (found, Search { answered, ..search.take() })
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
        let near = self.likely_nodes(object.partition());
        let answered = self.ask_for_blocks(&near, object, wanted, &mut found).await;
        // A holder of that time may since have been displaced, or marked down though it runs.
        let far: Vec<_> = view.members.iter().map(|it| it.id).filter(|node| !near.contains(node)).collect();
        if far.is_empty() || found.iter().all(Option::is_some) {
            return (found, (answered == near.len()).then_some(near));
        }
        let Some(_leave) = self.peers.broadcast(answered, near.len()) else { return (found, None) };
        let (turns, holders) = (Turns::new(self.peers.rt()), RefCell::new(Vec::new()));
        let ask = async |&node| {
            if self.list_pieces(node, object).await?.is_empty() {
                return Some(Found::new());
            }
            holders.borrow_mut().push(node);
            turns.run(self.resend(node, object, wanted)).await
        };
        let far_answered = gather(far.iter().map(ask), &mut found).await;
        let have_all_answered = answered == near.len() && far_answered == far.len();
        (found, have_all_answered.then(|| near.into_iter().chain(holders.take()).collect()))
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
        let turns = Turns::new(self.peers.rt());
        gather(nodes.iter().map(|&node| turns.run(self.resend(node, object, wanted))), found).await
    }

    /// What one node has for each of the blocks, if it answers.
    async fn resend(&self, node: NodeId, object: ObjectId, wanted: &[&mut Block]) -> Option<Found> {
        let resend = Resend { object, blocks: wanted.iter().map(|it| (it.index, it.position)).collect() };
        let mut found = vec![None; wanted.len()];
        for block in self.peers.call(node, resend).await.ok()? {
            let Ok(at) = wanted.binary_search_by_key(&block.index, |it| it.index) else { continue };
            match block.content {
                // A later committed write has replaced it, so no inode needs it.
                _ if block.position != wanted[at].position => found[at] = Some(Content::Discarded),
                Content::Data(ref data) if !data.is_intact(object, block.index) => {}
                // Another write was committed at this position. So the pointer, which a salvage took up, never was.
                Content::Data(ref data) if !refers_to(wanted[at], data) => found[at] = Some(Content::Damaged),
                content => found[at] = Some(content),
            }
        }
        if found.iter().all(Option::is_some) {
            self.whereabouts.note(object.partition(), node);
        }
        Some(found)
    }
}

/// Takes in the nodes' answers as they come, until all the blocks are `found`. Says how many have answered.
async fn gather(
    answers: impl Iterator<Item = impl Future<Output = Option<Found>>>,
    found: &mut [Option<Content>],
) -> usize {
    let (mut answers, mut answered) = (FuturesUnordered::from_iter(answers), 0);
    while let Some(answer) = answers.next().await {
        answered += usize::from(answer.is_some());
        if answer.is_some_and(|more| merge(found, more)) {
            break;
        }
    }
    answered
}

/// Says whether every block has now been found.
fn merge(found: &mut [Option<Content>], more: impl IntoIterator<Item = Option<Content>>) -> bool {
    for (known, content) in found.iter_mut().zip(more) {
        *known = content.or(known.take());
    }
    found.iter().all(Option::is_some)
}

fn only_data(found: Found) -> impl Iterator<Item = Option<Content>> {
    found.into_iter().map(|content| content.filter(|content| matches!(content, Content::Data(_))))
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
