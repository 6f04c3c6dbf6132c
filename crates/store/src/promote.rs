//! Moving staged blocks into the object that they were written for, without touching their bytes.

use std::collections::BTreeMap;

use kelpie_types::{Change, Content, ObjectId, Set, readdress};

use crate::batch::{Batch, Plan};
use crate::entry::{Entry, Kind};
use crate::map::{self, Map};
use crate::record::Record;
use crate::root;
use crate::shared::Merge;
use crate::watch::Watch;
use crate::{CopyInfo, WriteError};

/// The staged copies that one batch draws on.
#[derive(Default)]
pub struct Sources(BTreeMap<ObjectId, Map>);

/// The staged copies that `changes` name, each once.
pub fn named_by(changes: &[Change]) -> Vec<ObjectId> {
    let mut named = Vec::new();
    for change in changes {
        for block in &change.blocks {
            if let Content::Staged { birth, .. } = block.content
                && named.last() != Some(&ObjectId { birth, ..change.object })
            {
                named.push(ObjectId { birth, ..change.object });
            }
        }
    }
    named.sort();
    named.dedup();
    named
}

impl Sources {
    /// Where the staged bytes of a block of `object` are, if they are the very bytes meant.
    pub fn entry(&self, object: ObjectId, index: u16, content: &Content) -> Option<Entry> {
        let &Content::Staged { birth, checksum } = content else { return None };
        let source = ObjectId { birth, ..object };
        let entry = self.0.get(&source)?.find((index, birth))?;
        let is_meant =
            entry.kind == Kind::Data && readdress(entry.checksum, index, source, object) == checksum;
        is_meant.then_some(*entry)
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
            let mut claimed = Set::default();
            for change in merge.changes.iter().filter(|_| !named.is_empty()) {
                let mut staged =
                    change.blocks.iter().filter(|block| matches!(block.content, Content::Staged { .. }));
                found &= staged.all(|block| {
                    own.entry(change.object, block.index, &block.content)
                        .is_some_and(|entry| claimed.insert(entry.page))
                });
                self.breath.spend(100 * change.blocks.len()).await;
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

    /// Empties, in the same commit, each source that has given up pages. It then covers nothing.
    pub async fn empty_sources(&mut self, sources: Sources, plans: &[Plan]) {
        let (shared, mut moved) = (self.shared, Set::default());
        for edits in plans.iter().map(|plan| &plan.difference.edits).filter(|_| !sources.0.is_empty()) {
            moved.extend(edits.iter().filter(|edit| edit.kind == Kind::Data).map(|edit| edit.page));
            self.breath.spend(30 * edits.len()).await;
        }
        for (object, map) in sources.0 {
            let pages = || map.entries().filter(|entry| entry.kind.has_page()).map(|entry| entry.page);
            if pages().any(|page| moved.contains(&page)) {
                pages().filter(|page| !moved.contains(page)).for_each(|page| self.free(page));
                self.free_leaves(shared.index.borrow().root(object).expect("only the writer drops rows"));
                Record::State { info: CopyInfo::empty(object), root: root::EMPTY }
                    .append_to(&mut self.records);
                self.emptied.push(object);
            }
            self.breath.spend(500 + 30 * map.len()).await;
        }
    }
}
