//! A disk's state as a pure function of its log.
//!
//! [`Meta`] is what a checkpoint carries. It names the root of each inode, live and snapshots, whose
//! pages are stored as objects. [`fold()`] turns records into the next checkpoint, and a [`Census`]
//! works out from a checkpoint what is no longer needed. None of it does I/O but through [`Pages`].

#![allow(async_fn_in_trait, reason = "the futures never leave their thread")]

mod census;
mod fold;
mod invariants;
mod limits;
mod meta;
mod op;
mod page;
mod reservation;
pub mod stored;

use std::rc::Rc;

pub use census::{Census, Suspect};
pub use fold::{Folded, fold};
use kelpie_types::ObjectId;
pub use meta::{Attached, Meta, Snapshot, Verdict};
pub use op::{Action, Op, Step};
pub use page::{Layer, Page, PageRef, Root, SLOTS_PER_PAGE, page_of, slot_runs};
pub use reservation::{Application, LastWrite, Part, Reservation, ReservationChange, Server};

/// An inode page could not be read just now.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("inode page {0} can't be read")]
pub struct Unreadable(pub ObjectId);

/// Where stored inode pages come from. They never change, so they can be cached for ever.
pub trait Pages {
    async fn root(&self, id: ObjectId) -> Result<Rc<Root>, Unreadable>;
    async fn page(&self, page: &PageRef) -> Result<Rc<Page>, Unreadable>;
}
