//! The tree of a disk's snapshots, which says who can need a write without looking at any inode.
//!
//! Say that Monday's, Tuesday's and Wednesday's snapshots are taken in turn. If Wednesday's lacks something
//! that was written before Tuesday's, so does every later one. So when Tuesday's is deleted, only what was written
//! since Monday's can have died, and only Wednesday's need be asked. A rollback starts a new branch.

use kelpie_types::Position;
use serde::{Deserialize, Serialize};

use crate::{Inode, Meta};

/// Where an inode hangs in the tree.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ancestry {
    /// Its nearest ancestor that is still a snapshot, or zero.
    pub parent: Position,
    /// Whatever it has and its parent hasn't was written after this.
    pub since: Position,
}

/// The positions in (`after`, `until`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Span {
    pub after: Position,
    pub until: Position,
}

/// An inode that may be the first in its line to have some write.
pub(crate) struct Witness {
    /// For the live inode, later than any other.
    pub position: Position,
    pub ancestry: Ancestry,
    pub inode: Inode,
}

impl Meta {
    /// If any inode needs a write in `span`, one of these does. They are newest first.
    pub(crate) fn witnesses(&self, span: Span) -> Vec<Witness> {
        let live = (self.ancestry.since < span.until).then(|| Witness {
            position: Position(u64::MAX),
            ancestry: self.ancestry,
            inode: self.inode.clone(),
        });
        let later = self.snapshots.iter().rev().take_while(|snapshot| snapshot.position > span.after);
        let snapshots =
            later.filter(|snapshot| snapshot.ancestry.since < span.until).map(|snapshot| Witness {
                position: snapshot.position,
                ancestry: snapshot.ancestry,
                inode: Inode::stored(snapshot.root),
            });
        live.into_iter().chain(snapshots).collect()
    }
}
