//! A disk's state as it goes into its log.
//!
//! Ten thousand snapshots take half a megabyte, which is too much to send to the keepers every few seconds. So
//! all but the newest are stored as objects, a few dozen to each, and only an object that changes is written again.

use std::ops::Range;
use std::rc::Rc;

use bytes::Bytes;
use futures::{StreamExt, stream};
use kelpie_types::{DiskId, ObjectId, Origin, Position, Slot, codec};
use serde::{Deserialize, Serialize};

use crate::invariants::LEAP_MAX;
use crate::{Action, Folded, Meta, Op, Pages, Snapshot, Suspect, Unreadable, stored};

const FIRST_LIST: Slot = Slot(0xe000_0000);
const READS_AT_ONCE: usize = 32;

/// An object with some consecutive snapshots.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotList {
    /// It is born at the position of the checkpoint that it is written for, and its slot says which of the
    /// snapshots of that moment it has. So whoever writes this id writes the same bytes.
    slot: Slot,
    origin: Origin,
    /// The position of its newest snapshot.
    pub(crate) last: Position,
}

impl SnapshotList {
    fn new(indices: &Range<usize>, snapshots: &[Snapshot], origin: Origin) -> Self {
        let count = u8::try_from(indices.len()).expect("a list is short");
        let slot = Slot(FIRST_LIST.0 + ((indices.start as u32) << u8::BITS) + u32::from(count));
        Self { slot, origin, last: snapshots[indices.end - 1].position }
    }

    pub fn id(&self, disk: DiskId) -> ObjectId {
        self.origin.object(disk, self.slot)
    }
}

pub(crate) fn is_snapshot_list(slot: Slot) -> bool {
    (FIRST_LIST..Slot::ROOT).contains(&slot)
}

/// A [`Meta`] without the snapshots that its lists have.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Checkpoint(Meta);

impl Checkpoint {
    pub async fn load(self, pages: &impl Pages) -> Result<Meta, Unreadable> {
        let (Self(mut meta), mut all) = (self, Vec::new());
        let reads = stream::iter(&meta.snapshot_lists).map(|list| pages.snapshots(list.id(meta.disk)));
        let mut reads = reads.buffered(READS_AT_ONCE);
        while let Some(list) = reads.next().await {
            all.extend_from_slice(&list?);
            kelpie_env::yield_now().await;
        }
        drop(reads);
        all.append(Rc::make_mut(&mut meta.snapshots));
        meta.snapshots = Rc::new(all);
        Ok(meta)
    }

    /// How far the log must leap from `through`, if this is format 9's checkpoint before a leap, and names positions
    /// beyond it. It takes in the salvages that were recorded after it.
    pub fn prepare_leap(
        &mut self,
        through: Position,
        later: impl Iterator<Item = (Position, Op)>,
    ) -> Option<u64> {
        let meta = &mut self.0;
        let distance = |meta: &Meta| meta.branches.leap.map(|it| it.distance).filter(|&it| it <= LEAP_MAX);
        let first = distance(meta).filter(|_| meta.frozen > through)?;
        for (position, op) in later.filter(|(_, op)| matches!(op.action(), Some(Action::Salvaged { .. }))) {
            meta.apply(Position(position.0.saturating_add(first)), &op);
        }
        Some(distance(meta)?.max(first))
    }
}

impl Meta {
    /// Its lists must be up to date: see [`Folded::store_snapshots`].
    pub fn to_checkpoint(&self) -> Bytes {
        let listed = self.snapshot_lists.last().map_or(0, |list| count_up_to(&self.snapshots, list.last));
        codec::encode(&Checkpoint(Self {
            snapshots: Rc::new(self.snapshots[listed..].to_vec()),
            ..self.clone()
        }))
    }
}

fn count_up_to(snapshots: &[Snapshot], position: Position) -> usize {
    snapshots.partition_point(|snapshot| snapshot.position <= position)
}

/// Some of the snapshots, and the list that has exactly those, if there is one.
struct Part {
    indices: Range<usize>,
    stored: Option<SnapshotList>,
}

impl Folded {
    /// Brings the lists up to date for a checkpoint at `through`, with at most `per_list` snapshots in each.
    pub fn store_snapshots(&mut self, base: &Meta, through: Position, per_list: usize) {
        let (snapshots, disk) = (self.meta.snapshots.clone(), self.meta.disk);
        let mut parts = parts_of(base, &snapshots, per_list);
        let mut start = parts.last().map_or(0, |part| part.indices.end);
        // The newest are the likeliest to change, and a disk with few snapshots needs no list at all.
        while snapshots.len() - start >= 2 * per_list {
            parts.push(Part { indices: start..start + per_list, stored: None });
            start += per_list;
        }
        let origin = Origin { birth: through, branch: self.meta.branch() };
        let store = |Part { indices, stored }| {
            stored.unwrap_or_else(|| {
                let list = SnapshotList::new(&indices, &snapshots, origin);
                self.inode.push(Rc::new(stored::change(list.id(disk), &&snapshots[indices])));
                list
            })
        };
        let lists: Vec<_> = parts.into_iter().map(store).collect();
        let is_kept = |old: &SnapshotList| {
            lists.binary_search_by_key(&old.last, |list| list.last).is_ok_and(|nth| lists[nth] == *old)
        };
        let replaced = base.snapshot_lists.iter().filter(|old| !is_kept(old));
        self.suspects.extend(replaced.map(|old| Suspect::whole(old.id(disk))));
        self.meta.snapshot_lists = lists;
    }
}

/// Divides `snapshots` as the lists of `base` do. One that has changed joins a neighbour, if both fit in `per_list`.
fn parts_of(base: &Meta, snapshots: &Rc<Vec<Snapshot>>, per_list: usize) -> Vec<Part> {
    let (mut parts, mut old, mut new) = (Vec::<Part>::new(), 0..0, 0..0);
    for &list in &base.snapshot_lists {
        old = old.end..count_up_to(&base.snapshots, list.last);
        new = new.end..count_up_to(snapshots, list.last);
        let is_same =
            Rc::ptr_eq(&base.snapshots, snapshots) || base.snapshots[old.clone()] == snapshots[new.clone()];
        let joins = |previous: &mut Part| {
            (!is_same || previous.stored.is_none()) && previous.indices.len() + new.len() <= per_list
        };
        if new.is_empty() {
            continue;
        }
        let part = match parts.pop_if(joins) {
            Some(previous) => Part { indices: previous.indices.start..new.end, stored: None },
            None => Part { indices: new.clone(), stored: is_same.then_some(list) },
        };
        parts.push(part);
    }
    parts
}
