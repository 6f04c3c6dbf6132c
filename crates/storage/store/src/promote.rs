//! Moving staged blocks into the object that they were written for, usually without touching their bytes.

use std::collections::BTreeMap;

use kelpie_types::{BLOCKS_PER_OBJECT, Block, BlockData, Change, Content, ObjectId, Origin, Set, readdress};

use crate::batch::{Batch, Plan, United};
use crate::entry::{Entry, Kind};
use crate::map::{self, Map};
use crate::pages::{Run, Via};
use crate::place::would_fragment;
use crate::record::Record;
use crate::root;
use crate::rules::Incoming;
use crate::shared::Merge;
use crate::watch::Watch;
use crate::{CopyInfo, Space, WriteError};

/// The staged copies that one batch draws on.
#[derive(Default)]
pub struct Sources(BTreeMap<ObjectId, Map>);

/// The staged copies that `changes` name, each once.
pub fn named_by(changes: &[Change]) -> Vec<ObjectId> {
    let mut named = Vec::new();
    for change in changes {
        for block in &change.blocks {
            if let Content::Staged { origin, .. } = block.content
                && named.last() != Some(&origin.beside(change.object))
            {
                named.push(origin.beside(change.object));
            }
        }
    }
    named.sort();
    named.dedup();
    named
}

fn origin_of(block: &Block) -> Option<Origin> {
    if let Content::Staged { origin, .. } = block.content { Some(origin) } else { None }
}

/// The origins of the staged writes among `blocks` that lie wholly in runs which would cut the object up.
fn fragmenting_origins(map: &Map, blocks: &[Incoming]) -> Set<Origin> {
    let (mut origins, mut others) = (Set::default(), Set::default());
    for run in blocks.chunk_by(|a, b| b.index <= a.index + 1) {
        if run.iter().any(|block| origin_of(block).is_some()) {
            let is_harmful = would_fragment(map, run[0].index..run[run.len() - 1].index + 1);
            let writes = run.chunk_by(|one, next| origin_of(one) == origin_of(next));
            if is_harmful { &mut origins } else { &mut others }
                .extend(writes.filter_map(|write| origin_of(&write[0])));
        }
    }
    origins.retain(|origin| !others.contains(origin));
    origins
}

impl Sources {
    /// Where the staged bytes of a block of `object` are. [`Batch::find_sources`] has checked that they are those meant.
    pub fn entry(&self, object: ObjectId, index: u16, content: &Content) -> Option<Entry> {
        let &Content::Staged { origin, .. } = content else { return None };
        self.0.get(&origin.beside(object))?.find((index, origin.birth)).copied()
    }

    /// Whether it has the very bytes meant by each reference in `changes`, and none is to go to two places.
    fn can_supply(&self, changes: &[Change]) -> bool {
        let mut claims: BTreeMap<ObjectId, (ObjectId, [bool; BLOCKS_PER_OBJECT])> = BTreeMap::new();
        changes.iter().all(|Change { object, blocks, .. }| {
            blocks.chunk_by(|one, next| origin_of(one) == origin_of(next)).all(|run| {
                let Some(origin) = origin_of(&run[0]) else { return true };
                let source = origin.beside(*object);
                let Some(map) = self.0.get(&source) else { return false };
                let (target, is_claimed) = claims.entry(source).or_insert((*object, [false; _]));
                let claim = |&Block { index, ref content, .. }: &Block| {
                    let is_meant = |entry: &Entry| {
                        let checksum = readdress(entry.checksum, index, source, *object);
                        entry.kind == Kind::Data && *content == Content::Staged { origin, checksum }
                    };
                    map.find((index, origin.birth)).is_some_and(is_meant)
                        && !std::mem::replace(&mut is_claimed[usize::from(index)], true)
                };
                target == object && run.iter().all(claim)
            })
        })
    }
}

impl Batch<'_> {
    /// Refuses the merges whose staged blocks aren't all here, and returns the others.
    pub async fn find_sources(&mut self, merges: Vec<Merge>) -> (Vec<Merge>, Sources) {
        let (mut sources, mut complete) = (Sources::default(), Vec::new());
        let changed: Set<_> =
            merges.iter().flat_map(|merge| &merge.changes).map(|change| change.object).collect();
        for merge in merges {
            let named = named_by(&merge.changes);
            // A page can be given to only one block, and the source must stand still meanwhile.
            let mut found =
                named.iter().all(|source| !changed.contains(source) && !sources.0.contains_key(source));
            // One that was removed and made anew isn't kept apart from this batch's amendments.
            found &= !merge.source_watches().iter().any(Watch::is_interrupted);
            let mut own = Sources::default();
            for (&source, map) in
                named.iter().zip(self.load(named.iter().map(|&source| (source, map::whole))).await)
            {
                own.0.extend(
                    map.filter(|_| self.shared.index.borrow().info(source).is_some())
                        .map(|map| (source, map)),
                );
            }
            if !named.is_empty() {
                found &= own.can_supply(&merge.changes);
                self.breath.spend(merge.changes.iter().map(|change| 50 * change.blocks.len()).sum()).await;
            }
            if found {
                sources.0.append(&mut own.0);
                complete.push(merge);
            } else {
                merge.reply.send(Err(WriteError::Unstaged)).ok();
            }
        }
        (complete, sources)
    }

    /// Replaces references by their bytes where they would cut an object up, as far as the rate allows.
    ///
    /// Those then overwrite older blocks, and the disk's log has only a pointer. So their source stays whole until
    /// the overwrites are durable, and none of its pages may be given away.
    pub async fn copy_short_promotions(
        &mut self,
        window: &mut [United],
        maps: &[Option<Map>],
        sources: &Sources,
    ) {
        let mut chosen: Vec<(ObjectId, &mut Incoming, Entry)> = Vec::new();
        for (United { object, blocks, .. }, map) in
            window.iter_mut().zip(maps).filter(|_| !sources.0.is_empty())
        {
            let origins = map.as_ref().map(|map| fragmenting_origins(map, blocks)).unwrap_or_default();
            let is_chosen = |block: &Block| origin_of(block).is_some_and(|origin| origins.contains(&origin));
            let count = blocks.iter().filter(|block| is_chosen(block)).count() as u64;
            // They take pages if a snapshot keeps the older ones.
            if count > 0 && self.shared.cleaning.may_move(count) && self.promise(count, Space::Normal).await {
                for block in blocks.iter_mut().filter(|block| is_chosen(block)) {
                    let entry =
                        sources.entry(*object, block.index, &block.content).expect("its source was found");
                    let origin = origin_of(block).expect("it was chosen");
                    chosen.push((origin.beside(*object), block, entry));
                }
                let own = chosen.len() - count as usize;
                chosen[own..].sort_by_key(|(source, ..)| *source);
            }
            self.breath.spend(500 + 20 * count as usize).await;
        }
        let pages: Vec<u64> = chosen.iter().map(|(.., entry)| entry.page).collect();
        let mut contents = self.shared.data.read_in_background(&pages, Via::PageCache).await.into_iter();
        for of_source in chosen.chunk_by_mut(|a, b| a.0 == b.0) {
            let (source, read) = (of_source[0].0, Vec::from_iter(contents.by_ref().take(of_source.len())));
            self.breath.spend(400 * read.len()).await;
            // One that reads badly goes by reference, like any other damage that hasn't been found yet.
            if of_source.iter().zip(&read).all(|((.., entry), bytes)| entry.verified(source, bytes).is_some())
            {
                for ((_, block, entry), bytes) in of_source.iter_mut().zip(read) {
                    let Content::Staged { checksum, .. } = block.content else {
                        unreachable!("it was chosen")
                    };
                    block.block.content = Content::Data(BlockData { bytes, checksum });
                    block.local_checksum = entry.local_checksum;
                }
                self.emptied.push(source);
            }
        }
    }

    /// Empties, in the same commit, each source that has given up pages. It then covers nothing.
    pub async fn empty_sources(&mut self, sources: Sources, plans: &[Plan]) {
        let (shared, mut moved) = (self.shared, Vec::new());
        for edits in plans.iter().map(|plan| &plan.difference.edits).filter(|_| !sources.0.is_empty()) {
            for edit in edits.iter().filter(|edit| edit.kind == Kind::Data) {
                Run { start: edit.page, length: 1 }.append_to(&mut moved);
            }
            self.breath.spend(10 * edits.len()).await;
        }
        moved.sort_unstable();
        let is_moved = |page: u64| {
            moved.get(moved.partition_point(|run| run.end() <= page)).is_some_and(|run| run.start <= page)
        };
        for (object, map) in sources.0 {
            let pages = || map.entries().filter(|entry| entry.kind.has_page()).map(|entry| entry.page);
            if pages().any(is_moved) {
                assert!(!self.emptied.contains(&object), "{object} has to outlast the overwrites");
                pages().filter(|&page| !is_moved(page)).for_each(|page| self.free(page));
                self.free_leaves(shared.index.borrow().root(object).expect("only the writer drops rows"));
                Record::State { info: CopyInfo::empty(object), root: root::EMPTY }
                    .append_to(&mut self.records);
                self.emptied.push(object);
            }
            self.breath.spend(500 + 30 * map.len()).await;
        }
    }
}
