//! A disk's state as a pure function of its log.
//!
//! [`Meta`] is what a checkpoint carries. It has the live [`Inode`], and names the root of each snapshot's. Their
//! pages are stored as objects. [`fold()`] turns records into the next checkpoint, and a [`Census`]
//! works out from a checkpoint what is no longer needed. None of it does I/O but through [`Pages`].

#![allow(async_fn_in_trait, reason = "the futures never leave their thread")]

mod ancestry;
mod branches;
mod census;
mod checkpoint;
mod diff;
mod directory;
mod errands;
mod fold;
mod group;
mod index;
mod inode;
mod invariants;
mod layer;
mod lifecycle;
mod limits;
mod merging;
mod meta;
mod mirror;
mod op;
mod orphans;
mod page;
mod reservation;
mod retired;
mod snapshot;
pub mod stored;
mod unread;
mod usage;

use std::rc::Rc;

pub use ancestry::{Ancestry, Span};
pub use branches::{Branches, Leap, LostHolds};
pub use census::{Census, Proof, Suspect};
pub use checkpoint::{Checkpoint, SnapshotList};
pub use diff::{SlotDiff, Undecided, next_differences};
pub use directory::{Child, Directory, Region};
pub use errands::Errand;
pub use fold::{Folded, fold};
pub use group::Pending;
pub use index::{PageIndex, Pinned};
pub use inode::{Allocation, Inode};
use kelpie_types::ObjectId;
pub use layer::{Layer, Layers};
pub use lifecycle::Lifecycle;
pub use meta::{Attached, LostWrite, Meta, Verdict};
pub use mirror::{Incoming, Mirror, MirrorChange, Shrink};
pub use op::{Action, Op, Step};
pub use orphans::{Orphans, may_have_orphans, orphaned_blocks};
pub use page::{BLOCKS_PER_PAGE, Page, SLOTS_PER_PAGE, blocks_of_page, page_of, slot_runs};
pub use reservation::{
    Application, Fault, Guests, LastWrite, NamedRelay, Outage, Part, RelayChange, RelayRecord, Reservation,
    ReservationChange, Safeguards, Server, Socket, WITHDRAWAL,
};
pub use retired::{Retired, Walk};
pub use snapshot::{Snapshot, Visibility};
pub use unread::{Family, free_unread};
pub use usage::{Comparer, Sampling, snapshot_blocks};

/// An inode page could not be read just now.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("inode page {0} can't be read")]
pub struct Unreadable(pub ObjectId);

/// Where stored inode pages come from. They never change, so they can be cached for ever.
pub trait Pages {
    /// It takes at least `length` blocks.
    async fn read_directory(&self, id: ObjectId, length: u16) -> Result<Rc<Directory>, Unreadable>;
    async fn page(&self, page: &Child) -> Result<Page, Unreadable>;
    /// What a [`SnapshotList`] has.
    async fn snapshots(&self, list: ObjectId) -> Result<Rc<Vec<Snapshot>>, Unreadable>;

    fn root(&self, id: ObjectId) -> impl Future<Output = Result<Rc<Directory>, Unreadable>> {
        self.read_directory(id, 1)
    }

    fn directory(&self, child: &Child) -> impl Future<Output = Result<Rc<Directory>, Unreadable>> {
        self.read_directory(child.id, child.length)
    }
}
