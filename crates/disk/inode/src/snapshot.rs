//! A snapshot, and how one comes and goes.

use std::collections::BTreeSet;
use std::rc::Rc;

use kelpie_env::sabotage::{Rule, broken};
use kelpie_node_api::{Labels, SnapshotInfo};
use kelpie_types::{DiskId, Map, ObjectId, Position};
use serde::{Deserialize, Serialize};

use crate::{Ancestry, Meta, Pending};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    /// Shared, so that copying thousands of snapshots is quick.
    pub name: Rc<str>,
    pub position: Position,
    pub size: u64,
    pub created: u64,
    pub root: Option<ObjectId>,
    pub ancestry: Ancestry,
    pub inherits: bool,
    /// It may lack writes that a vhost-user guest still believed in, or a save of that guest may lack pages. Its clones
    /// begin with that loss unconfirmed.
    pub has_unconfirmed_loss: bool,
    /// The clones that need it: a set of names, so that any message about them can be repeated.
    pub holds: BTreeSet<DiskId>,
    pub visibility: Visibility,
}

/// The first two are encoded as the `false` and `true` that format 11 has in their place.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Visibility {
    Visible,
    /// Deleted, and living on for its holds.
    Hidden,
    Labelled(Rc<Labels>),
    /// It is kept like any other, and can't be seen until its group is known to have been made.
    Pending(Rc<Pending>),
}

impl Snapshot {
    /// Tells it from its disk's other snapshots. Its position alone wouldn't, since positions repeat across branches.
    ///
    /// The root's branch has no part in it: until a checkpoint has the snapshot, each new branch gives it another.
    pub fn id(&self) -> u64 {
        let last_write = self.root.map(|root| root.birth);
        let contents = kelpie_types::codec::encode(&(last_write, self.size, self.created));
        self.position.0 ^ (u64::from(kelpie_types::fingerprint(&contents)) << u32::BITS)
    }

    pub fn is_hidden(&self) -> bool {
        matches!(self.visibility, Visibility::Hidden)
    }

    pub fn labels(&self) -> Option<&Labels> {
        match &self.visibility {
            Visibility::Labelled(labels) => Some(labels),
            // The catalog must be able to find it from the moment that its group is made.
            Visibility::Pending(pending) => Some(&pending.labels).filter(|labels| !labels.is_empty()),
            Visibility::Visible | Visibility::Hidden => None,
        }
    }

    pub fn info(&self) -> SnapshotInfo {
        SnapshotInfo {
            name: self.name.to_string(),
            size: self.size,
            created: self.created,
            clones: self.holds.len() as u64,
            content_id: self.content_id(),
            position: Some(self.position.0),
            labels: self.labels().cloned().unwrap_or_default(),
        }
    }
}

impl Meta {
    /// Those that have a name just now. Which blocks are needed is for [`Self::readable_inodes`] to say.
    pub fn visible_snapshots(&self) -> impl DoubleEndedIterator<Item = &Snapshot> {
        self.snapshots.iter().filter(|snapshot| !snapshot.is_hidden() && snapshot.group().is_none())
    }

    pub fn snapshot(&self, name: &str) -> Option<&Snapshot> {
        self.visible_snapshots().find(|snapshot| *snapshot.name == *name)
    }

    /// Even a hidden one. The position alone might be that of a snapshot which a branch has undone.
    pub fn snapshot_taken(&self, position: Position, created: u64) -> Option<&Snapshot> {
        self.snapshots.iter().find(|it| (it.position, it.created) == (position, created))
    }

    /// Even a hidden one.
    pub fn snapshot_held_for(&self, clone: DiskId) -> Option<&Snapshot> {
        self.snapshots.iter().find(|it| it.holds.contains(&clone))
    }

    /// The labels of each snapshot that has any.
    pub fn snapshot_labels(&self) -> impl Iterator<Item = &Labels> {
        self.snapshots.iter().filter_map(Snapshot::labels)
    }

    pub(crate) fn take_snapshot(
        &mut self,
        name: &str,
        position: Position,
        created: u64,
        visibility: Visibility,
    ) {
        let snapshot = Snapshot {
            ancestry: std::mem::replace(&mut self.ancestry, Ancestry { parent: position, since: position }),
            name: name.into(),
            position,
            size: self.size,
            created,
            root: self.root,
            inherits: self.inherits,
            has_unconfirmed_loss: self.may_deceive_clones_guest(),
            holds: BTreeSet::new(),
            visibility,
        };
        Rc::make_mut(&mut self.snapshots).push(snapshot);
    }

    pub(crate) fn hold_snapshot(&mut self, position: Position, clone: DiskId) {
        let held = Rc::make_mut(&mut self.snapshots).iter_mut().find(|held| held.position == position);
        held.expect("a hold is vetted before it is appended").holds.insert(clone);
        // It was only being made when the catalog was asked.
        self.branches.holds.remove(&clone);
    }

    pub(crate) fn hide_snapshots(&mut self, is_deleted: impl Fn(&Snapshot) -> bool) {
        let deleted = Rc::make_mut(&mut self.snapshots).iter_mut().filter(|it| is_deleted(it));
        deleted.for_each(|snapshot| snapshot.visibility = Visibility::Hidden);
    }

    /// As it would be if no clone held its deleted snapshots: with only its [readable inodes](Self::readable_inodes).
    pub fn without_deleted_snapshots(mut self) -> Self {
        if self.snapshots.iter().any(Snapshot::is_hidden) {
            let deleted =
                Rc::make_mut(&mut self.snapshots).iter_mut().filter(|snapshot| snapshot.is_hidden());
            deleted.for_each(|snapshot| snapshot.holds.clear());
            self.remove_unneeded_snapshots();
        }
        self
    }

    /// Removes the deleted snapshots that no clone holds. Their children take their places in the tree.
    pub(crate) fn remove_unneeded_snapshots(&mut self) -> Vec<Snapshot> {
        let is_unneeded =
            |it: &Snapshot| it.is_hidden() && (it.holds.is_empty() || broken(Rule::IgnoreHolds));
        if !self.snapshots.iter().any(is_unneeded) {
            return Vec::new();
        }
        let ended: Vec<_> = Rc::make_mut(&mut self.snapshots).extract_if(.., |it| is_unneeded(it)).collect();
        let mut places: Map<Position, Ancestry> = Map::default();
        for Snapshot { position, ancestry, .. } in &ended {
            places.insert(*position, *places.get(&ancestry.parent).unwrap_or(ancestry));
        }
        let all = Rc::make_mut(&mut self.snapshots)
            .iter_mut()
            .map(|snapshot| &mut snapshot.ancestry)
            .chain([&mut self.ancestry]);
        all.for_each(|it| *it = *places.get(&it.parent).unwrap_or(it));
        ended
    }
}

#[cfg(test)]
mod tests {
    use kelpie_types::codec::encode;

    use super::*;

    #[test]
    fn a_snapshot_without_labels_is_stored_as_format_11_has_it() {
        assert_eq!(encode(&Visibility::Visible), encode(&false));
        assert_eq!(encode(&Visibility::Hidden), encode(&true));
    }
}
