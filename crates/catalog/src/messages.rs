//! What a shard is asked, and what it answers. A [`Change`] is also the record in the shard's log.

use std::ops::Range;

use kelpie_front::{DiskSummary, Error, check_name};
use kelpie_peers::{Call, Handling, Kind};
use kelpie_types::{DiskId, LogId, Position, codec};
use serde::{Deserialize, Serialize};

/// Far more than any query with valid names takes, and far less than a log record may.
const QUERY_SIZE_MAX: usize = 2 << 10;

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

    fn is_well_formed(&self) -> bool {
        let is_valid = match &self.query {
            Query::Change(Change::Salvaged { .. }) => false,
            Query::Change(Change::Reserve(draft)) => {
                let parent = draft.parent.iter().flat_map(|parent| [&parent.disk, &parent.snapshot]);
                parent.chain([&draft.name]).all(|name| check_name(name).is_ok())
            }
            Query::Change(Change::Update(_, listing)) => {
                listing.reserved_at.len() <= 2
                    && listing.reserved_at.iter().all(|node| check_name(node).is_ok())
            }
            _ => true,
        };
        is_valid && codec::size(&self.query) <= QUERY_SIZE_MAX
    }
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
    DeletedBy(DiskId),
    /// The disks that have an id, and have never had a name.
    Unpublished,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Change {
    Reserve(DiskSummary),
    Publish {
        disk: DiskId,
        name: String,
        ticket: u64,
        seen: u64,
    },
    Abandon(DiskId),
    /// The reserved id turns out to be another disk's, which the shard has forgotten.
    Doubt(DiskId),
    Update(DiskId, Listing),
    /// With the ticket of the command that deleted it, if that is known.
    Bury(DiskId, Option<u64>),
    Forget(DiskId),
    Relist {
        summary: DiskSummary,
        listing: Listing,
    },
    Unlist(DiskId),
    /// Records before this may have been lost. Only a shard's own writer logs it.
    Salvaged {
        number: u16,
    },
    /// The command with this ticket is refused, so no ticket taken before now may publish a disk of this name.
    Refuse {
        name: String,
        ticket: u64,
        seen: u64,
    },
    /// A stopped disk's log has a forced detach at this position, and its writer can't work out a whole listing.
    Detach {
        disk: DiskId,
        node: String,
        position: Position,
    },
    /// The disk's listing has been repeated since the shard's salvage of this number.
    Repeated {
        disk: DiskId,
        salvage: u16,
    },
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
    /// Nothing was reserved.
    Full,
    /// `false` means that the reservation has lapsed, or that the refusal is on record.
    Published(Result<bool, Error>),
    Changed,
    InDoubt(Vec<Range<DiskId>>),
    DeletedBy(Option<u64>),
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
    /// No disk has had this id yet.
    Unissued,
    Creating,
    Alive,
    /// For ever: this is the proof on which its log and objects are freed.
    Dead,
}
