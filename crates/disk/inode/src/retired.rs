//! Finding what may have died with an inode: a deleted snapshot, or the live one at a rollback.
//!
//! Whatever was born before its span is its parent's too, and whatever a witness has lives on. Both can be told
//! of a whole directory or page from its id, so the walk costs only what changed on either side.

use kelpie_types::{ObjectId, Set, Slot};

use crate::ancestry::Witness;
use crate::{Census, Child, Inode, Layer, Pages, Span, Suspect, Unreadable};

pub struct Retired {
    pub inode: Inode,
    /// Its parent has all of it that is older.
    pub span: Span,
}

/// What is left to look at of one retired inode.
pub struct Walk<'a> {
    retired: &'a Retired,
    witnesses: Vec<Witness>,
    /// The pages to look at, and then, to be freed after them, its directories and root.
    pages: Vec<Slot>,
    nodes: Vec<ObjectId>,
}

impl<P: Pages> Census<'_, P> {
    /// `seen` has the directories and pages that earlier walks have dealt with, and may have freed.
    pub async fn walk<'a>(&self, retired: &'a Retired, seen: &mut Set<ObjectId>) -> Walk<'a> {
        let witnesses = self.meta.witnesses(retired.span);
        // A witness with the same stored page needs less of it, if it has a patch.
        let inodes = witnesses.iter().map(|witness| &witness.inode).chain([&retired.inode]);
        let pages = inodes.flat_map(|inode| &inode.patches).map(|patch| patch.number()).collect();
        let mut walk = Walk { retired, witnesses, pages, nodes: Vec::new() };
        // An audit may have got there first and freed part of the tree. Then the rest is left to the audits too.
        let _ = self.find_unshared(&mut walk, seen).await;
        walk.pages.sort_by(|one, other| other.cmp(one));
        walk.pages.dedup();
        walk
    }

    async fn find_unshared(&self, walk: &mut Walk<'_>, seen: &mut Set<ObjectId>) -> Result<(), Unreadable> {
        let (retired, witnesses) = (walk.retired, &walk.witnesses);
        let mut is_new = |id: ObjectId| self.is_newer(id, retired.span) && seen.insert(id);
        let Some(root) = retired.inode.root.filter(|&root| is_new(root)) else { return Ok(()) };
        walk.nodes.push(root);
        for directory in self.pages.root(root).await?.children() {
            if !is_new(directory.id) || self.is_shared(directory, witnesses).await {
                continue;
            }
            walk.nodes.push(directory.id);
            for page in self.pages.directory(directory).await?.children() {
                if is_new(page.id) && !self.is_shared(page, witnesses).await {
                    walk.pages.push(page.id.slot);
                }
            }
            kelpie_env::yield_now().await;
        }
        Ok(())
    }

    fn is_newer(&self, object: ObjectId, span: Span) -> bool {
        object.disk == self.meta.disk && object.birth > span.after
    }

    async fn is_shared(&self, child: &Child, witnesses: &[Witness]) -> bool {
        for witness in witnesses {
            if witness.inode.find(self.pages, child.id.slot).await == Ok(Some(*child)) {
                return true;
            }
        }
        false
    }

    /// The suspects of the walk's next page, or else its last ones.
    pub async fn step(&self, walk: &mut Walk<'_>) -> Option<Vec<Suspect>> {
        let span = walk.retired.span;
        let objects = match walk.pages.pop() {
            Some(number) => self.released_in(walk, number).await.unwrap_or_default(),
            None if walk.nodes.is_empty() => return None,
            None => std::mem::take(&mut walk.nodes),
        };
        kelpie_env::yield_now().await;
        Some(objects.into_iter().map(|object| Suspect { object, span }).collect())
    }

    async fn released_in(&self, walk: &Walk<'_>, number: Slot) -> Result<Vec<ObjectId>, Unreadable> {
        let &Retired { ref inode, span } = walk.retired;
        let stored = inode.find(self.pages, number).await?.filter(|page| self.is_newer(page.id, span));
        if stored.is_none() && inode.patch(number).is_none() {
            return Ok(Vec::new());
        }
        let is_new = |layer: &Layer| layer.object.disk == self.meta.disk && layer.version > span.after;
        let mut layers: Vec<_> = inode.page(self.pages, number).await?.layers().filter(is_new).collect();
        for witness in &walk.witnesses {
            let Ok(page) = witness.inode.page(self.pages, number).await else { continue };
            layers.retain(|layer| {
                let is_same = |other: &Layer| (other.object, other.version) == (layer.object, layer.version);
                let others = page.layers_of(layer.object.slot);
                !others.iter().any(|other| is_same(other) && other.blocks.includes(&layer.blocks))
            });
        }
        Ok(layers.iter().map(|layer| layer.object).chain(stored.map(|page| page.id)).collect())
    }
}
