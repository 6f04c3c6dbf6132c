//! Where two stored inodes differ.
//!
//! A stored page or directory is never overwritten, so a subtree with the same id in both is skipped unread. Only ids
//! are compared, and never the order of positions. So it doesn't matter how the two snapshots are related: either may be
//! the older, and a rollback or a branch may lie between them.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::rc::Rc;

use kelpie_types::{BlockMask, ObjectId, Position, Slot};

use crate::directory::directory_of;
use crate::{Child, Directory, Layer, Page, Pages, Snapshot, Unreadable, page_of};

/// What two inodes say of one slot. The blocks that it doesn't mention are the same in both.
#[derive(Debug)]
pub struct SlotDiff {
    pub slot: Slot,
    /// The new inode has these in an object in which the old one doesn't.
    pub written: BlockMask,
    /// Only the old inode has these.
    pub trimmed: BlockMask,
    pub undecided: Vec<Undecided>,
}

/// Blocks that both inodes have in one object, at different versions. Only its holders know which were written in between.
#[derive(Debug)]
pub struct Undecided {
    pub object: ObjectId,
    pub earlier: Position,
    pub later: Position,
    pub blocks: BlockMask,
}

impl Snapshot {
    /// Two snapshots of one cluster that agree in this have the same bytes. Unlike [`Self::id`], it changes if a
    /// branch folds the snapshot again, since a salvage may have kept other records than were folded the first time.
    pub fn content_id(&self) -> String {
        let ObjectId { disk, birth, branch, .. } = self.root.unwrap_or_default();
        format!("{:x}-{:x}-{:x}-{:x}", disk.0, branch.0, birth.0, self.id())
    }
}

impl SlotDiff {
    /// `None` if the slot is the same in both.
    fn between(slot: Slot, old: &[Layer], new: &[Layer]) -> Option<Self> {
        let (mut written, mut trimmed) = (BlockMask::default(), BlockMask::default());
        let mut undecided = Vec::new();
        old.iter().for_each(|layer| trimmed.add(&layer.blocks));
        for layer in new {
            trimmed.subtract(&layer.blocks);
            written.add(&layer.blocks);
            let Some(before) = old.iter().find(|it| it.object == layer.object) else { continue };
            let mut blocks = layer.blocks.clone();
            blocks.intersect(&before.blocks);
            written.subtract(&blocks);
            if before.version != layer.version && !blocks.is_empty() {
                let (earlier, later) = (before.version.min(layer.version), before.version.max(layer.version));
                undecided.push(Undecided { object: layer.object, earlier, later, blocks });
            }
        }
        let is_same = written.is_empty() && trimmed.is_empty() && undecided.is_empty();
        (!is_same).then_some(Self { slot, written, trimmed, undecided })
    }
}

/// Those of `slots` that differ, in the first page that isn't shared by the inodes with these `roots`, old and new.
/// It gives that page's number too, or `None` if all are shared.
pub async fn next_differences(
    pages: &impl Pages,
    roots: [Option<ObjectId>; 2],
    slots: RangeInclusive<Slot>,
) -> Result<Option<(Slot, Vec<SlotDiff>)>, Unreadable> {
    let root = async |id: Option<ObjectId>| match id {
        Some(id) => pages.root(id).await,
        None => Ok(Rc::default()),
    };
    let directory = async |child: Option<Child>| match child {
        Some(child) => pages.directory(&child).await,
        None => Ok(Rc::default()),
    };
    let page = async |number, child: Option<Child>| match child {
        Some(child) => pages.page(&child).await,
        None => Ok(Page::empty(number)),
    };
    let (first, last) = (page_of(*slots.start()), page_of(*slots.end()));
    let (old, new) = futures::try_join!(root(roots[0]), root(roots[1]))?;
    for [old, new] in unshared([&old, &new], directory_of(first)..=directory_of(last)).into_values() {
        let (old, new) = futures::try_join!(directory(old), directory(new))?;
        let Some((number, [old, new])) = unshared([&old, &new], first..=last).pop_first() else { continue };
        let (old, new) = futures::try_join!(page(number, old), page(number, new))?;
        let mut mapped: Vec<_> = old.slots().chain(new.slots()).filter(|slot| slots.contains(slot)).collect();
        mapped.sort();
        mapped.dedup();
        let compare = |slot| SlotDiff::between(slot, &old.layers_of(slot), &new.layers_of(slot));
        return Ok(Some((number, mapped.into_iter().filter_map(compare).collect())));
    }
    Ok(None)
}

/// The children that two directories have under each of `numbers`, where those aren't the same.
fn unshared(
    directories: [&Directory; 2],
    numbers: RangeInclusive<Slot>,
) -> BTreeMap<Slot, [Option<Child>; 2]> {
    let all = directories.iter().flat_map(|it| it.within(numbers.clone())).map(|child| child.id.slot);
    let pairs = all.map(|number| (number, directories.map(|it| it.child(number).copied())));
    pairs.filter(|(_, [old, new])| old != new).collect()
}
