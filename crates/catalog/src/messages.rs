//! What a shard is asked, and what it answers. A [`Change`] is also the record in the shard's log.

use std::ops::Range;

use kelpie_front::{DiskSummary, Error};
use kelpie_peers::{Call, Handling, Kind};
use kelpie_types::{DiskId, LogId, Position};
use serde::{Deserialize, Serialize};

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Request {
    pub shard: LogId,
    pub query: Query,
}

impl Call for Request {
    const KIND: Kind = Kind::Catalog;
    /// It may take a log over, and a takeover that is longer than its caller waits must still end.
    const HANDLING: Handling = Handling::Long;
    /// `None` says that this node isn't the shard's owner, and couldn't become it.
    type Reply = Option<Answer>;
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Query {
    LookUp(String),
    List,
    Fate(DiskId),
    Change(Change),
    InDoubt,
    ReservedAt(String),
    /// The disks that were cloned from this one, and may still read its objects.
    Clones(DiskId),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Change {
    Reserve(DiskSummary),
    Publish { disk: DiskId, name: String, ticket: u64, seen: u64 },
    Abandon(DiskId),
    Update(DiskId, Listing),
    Bury(DiskId),
    Forget(DiskId),
    Relist { summary: DiskSummary, listing: Listing },
    Unlist(DiskId),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Answer {
    /// `seen` counts the names given up so far. A later `Publish` brings it back.
    Found {
        disk: Option<DiskSummary>,
        seen: u64,
    },
    List(Vec<DiskSummary>),
    Fate(Fate),
    Reserved(DiskId),
    /// `false` means that the reservation has lapsed.
    Published(Result<bool, Error>),
    Changed,
    InDoubt(Vec<Range<DiskId>>),
}

/// What the catalog shows of a disk's own state, as of a position in that disk's log.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Listing {
    pub as_of: Position,
    pub size: u64,
    pub flat: bool,
    pub deleted: bool,
    pub reserved_at: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fate {
    Creating,
    Alive,
    /// For ever: this is the proof on which its log and objects are freed.
    Dead,
}
