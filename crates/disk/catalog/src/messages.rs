//! What a shard is asked, and what it answers. A [`Change`] is also the record in the shard's log.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use kelpie_log::Claim;
use kelpie_node_api::{
    DiskFilter, DiskSummary, Error, Labels, Parent, ScheduleOrder, Schedules, check_name, check_new_labels,
};
use kelpie_peers::{Call, Handling, Kind};
use kelpie_types::{Branch, DiskId, DiskLayout, LogId, Position, codec};
use serde::{Deserialize, Serialize};

use crate::shard::{GroupChange, GroupFate, SnapshotDigest, Term};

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
        let is_valid = match self.query.change() {
            Some(Change::Branched { .. } | Change::SalvagedV9 { .. } | Change::UpdateV9(..)) => false,
            Some(Change::Reserve(draft) | Change::ReserveAs(draft, _)) => {
                let parent = draft.parent.iter().flat_map(|parent| [&parent.disk, &parent.snapshot]);
                // The clone of a disk names no snapshot.
                parent
                    .filter(|name| !name.is_empty())
                    .chain([&draft.name])
                    .all(|name| check_name(name).is_ok())
            }
            Some(Change::Update { listing, .. } | Change::UpdateWithSnapshots { listing, .. }) => {
                listing.reserved_at.len() <= 2
                    && listing.reserved_at.iter().all(|node| check_name(node).is_ok())
            }
            Some(Change::Naming(
                NamingChange::BeginRename { to: name, .. } | NamingChange::Link { name, .. },
            )) => check_name(name).is_ok(),
            Some(Change::Naming(NamingChange::LabelDraft { labels, .. })) => check_new_labels(labels).is_ok(),
            Some(Change::Group(GroupChange::Commit { group, disks, .. })) => {
                disks.first() == Some(&group.leader)
            }
            Some(Change::Schedule { order, .. }) => order.command.check().is_ok(),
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
    /// The disks that were cloned from these, and may still read their objects.
    Clones(BTreeSet<DiskId>),
    DeletedBy(DiskId),
    /// The disks that have an id, and have never had a name.
    Unpublished,
    Listing(DiskId),
    /// The disks whose listings a salvage may have left out of date.
    Unconfirmed,
    Find(DiskFilter),
    /// What has become of a link, asked of its disk's shard.
    Follow(String, Link),
    /// The disks that are found by way of links.
    Renamed,
    Summaries(Vec<DiskId>),
    /// A change for a token with this prefix, whose names get only a share of the shard.
    CustomersChange(Change, String),
    /// The disks that may have a snapshot with all these labels, of all or only of one.
    MayHaveSnapshots(Vec<Term>, Option<DiskId>),
    IsProtected(DiskId),
    Schedules,
}

impl Query {
    pub fn change(&self) -> Option<&Change> {
        match self {
            Self::Change(change) | Self::CustomersChange(change, _) => Some(change),
            _ => None,
        }
    }
}

/// An entry in a name's shard that leads to a disk in any shard. It counts only while that shard says so.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Link {
    pub(crate) disk: DiskId,
    /// The ticket of the rename that it was made for.
    pub(crate) ticket: u64,
}

/// `seen` is as for [`kelpie_types::Recent`]. Each `room` is how large the shard's links and labels may be. It is in the
/// record so that the log replays whatever the limit has become since.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum NamingChange {
    BeginRename {
        link: Link,
        seen: u64,
        from: String,
        to: String,
        room: u64,
    },
    /// Carries the rename out, or else makes sure that it never will be.
    EndRename {
        link: Link,
        seen: u64,
        commit: bool,
    },
    Link {
        name: String,
        link: Link,
        seen: u64,
        room: u64,
    },
    /// The disk's shard has said that the link is dead.
    Unlink {
        name: String,
        link: Link,
    },
    Unlinked {
        name: String,
        link: Link,
    },
    /// The name's shard has lost the link, and given the name to another disk.
    Disown(Link),
    Label {
        disk: DiskId,
        ticket: u64,
        seen: u64,
        labels: BTreeMap<String, Option<String>>,
        room: u64,
    },
    /// The labels that a disk is to be published with.
    LabelDraft {
        disk: DiskId,
        labels: Labels,
        room: u64,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Change {
    /// For a scattered disk.
    Reserve(Draft),
    Publish {
        disk: DiskId,
        name: String,
        ticket: u64,
        seen: u64,
    },
    Abandon(DiskId),
    /// The reserved id turns out to be another disk's, which the shard has forgotten.
    Doubt(DiskId),
    /// An update from before there were branches.
    UpdateV9(DiskId, Listing),
    /// With the ticket of the command that deleted it, if that is known.
    Bury(DiskId, Option<u64>),
    Forget(DiskId),
    Relist {
        draft: Draft,
        listing: Listing,
    },
    Unlist(DiskId),
    /// A salvage from before there were branches.
    SalvagedV9 {
        rank: u16,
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
    /// Positions order the listings of one branch of a disk's log. Nothing orders two branches, so a listing of
    /// another gives way only to a writer that has heard of it, and has been confirmed since.
    Update {
        disk: DiskId,
        listing: Listing,
        branch: Branch,
        replaces: Branch,
    },
    /// The log may have gone back, so new ids take a random prefix. Only a shard's own writer logs it.
    Branched {
        prefix: u64,
        /// Committed records may have been lost, by the salvage of this number.
        salvage: Option<u16>,
    },
    Naming(NamingChange),
    /// This and the next are for a disk with a digest of its snapshots. `room` is how large all digests may be.
    UpdateWithSnapshots {
        disk: DiskId,
        listing: Listing,
        branch: Branch,
        replaces: Branch,
        digest: SnapshotDigest,
        room: u64,
    },
    RelistWithSnapshots {
        draft: Draft,
        listing: Listing,
        digest: SnapshotDigest,
        room: u64,
    },
    ReserveAs(Draft, DiskLayout),
    Group(GroupChange),
    /// Each of its disks knows that it was made.
    ForgetGroup {
        attempt: u64,
    },
    /// At least so long has passed since the stretch with the id `after` was counted.
    TimeTrash {
        after: u64,
        id: u64,
        millis: u64,
    },
    /// `room` is how large all schedules may be.
    Schedule {
        order: Box<ScheduleOrder>,
        ticket: u64,
        room: u64,
    },
}

impl Change {
    /// What only finishes or undoes something that was let in is never held back, since deletes wait for that.
    pub fn claim(&self) -> Claim {
        use NamingChange::{BeginRename, Disown, EndRename, Label, LabelDraft, Link, Unlink, Unlinked};
        match self {
            Self::Reserve(_)
            | Self::ReserveAs(..)
            | Self::Group(GroupChange::Commit { .. })
            | Self::Naming(BeginRename { .. } | Link { .. } | Label { .. } | LabelDraft { .. }) => {
                Claim::Grow
            }
            Self::Refuse { .. }
            | Self::Schedule { .. }
            | Self::Relist { .. }
            | Self::RelistWithSnapshots { .. }
            | Self::Group(GroupChange::Refuse(_))
            | Self::Naming(EndRename { .. }) => Claim::Note,
            Self::Publish { .. }
            | Self::Abandon(_)
            | Self::Doubt(_)
            | Self::UpdateV9(..)
            | Self::Bury(..)
            | Self::Forget(_)
            | Self::Unlist(_)
            | Self::SalvagedV9 { .. }
            | Self::Detach { .. }
            | Self::Repeated { .. }
            | Self::Update { .. }
            | Self::UpdateWithSnapshots { .. }
            | Self::Branched { .. }
            | Self::Group(GroupChange::CallOff(_))
            | Self::ForgetGroup { .. }
            | Self::TimeTrash { .. }
            | Self::Naming(Unlink { .. } | Unlinked { .. } | Disown(_)) => Claim::Free,
        }
    }
}

/// For a keeper, which has only the record's head.
pub fn claim_of(head: &[u8]) -> Claim {
    codec::decode::<Change>(head).map_or(Claim::Grow, |change| change.claim())
}

/// What the catalog stores of a disk when it is made. The layout is format 9's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Draft {
    pub name: String,
    pub id: u64,
    pub size: u64,
    _was_writeback: bool,
    pub parent: Option<Origin>,
    created: u64,
    _reserved_at: Vec<String>,
}

/// The snapshot that a disk was cloned from.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Origin {
    pub id: DiskId,
    disk: String,
    snapshot: String,
}

impl From<DiskSummary> for Draft {
    fn from(DiskSummary { name, id, size, parent, created, .. }: DiskSummary) -> Self {
        let parent = parent.map(|Parent { id, disk, snapshot }| Origin { id: DiskId(id), disk, snapshot });
        Self { name, id, size, _was_writeback: false, parent, created, _reserved_at: Vec::new() }
    }
}

impl Draft {
    pub fn summary(&self, listing: &Listing, unconfirmed: bool) -> DiskSummary {
        let parent = self.parent.clone().filter(|_| !listing.flat);
        DiskSummary {
            name: self.name.clone(),
            id: self.id,
            size: self.size,
            parent: parent.map(|Origin { id, disk, snapshot }| Parent { id: id.0, disk, snapshot }),
            created: self.created,
            reserved_at: listing.reserved_at.clone(),
            unconfirmed,
            ..DiskSummary::default()
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Answer {
    Found(Found),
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
    /// Nothing was updated, since the disk's listing is of this branch.
    OtherBranch(Branch),
    Listing(Listed),
    /// Each with its parent, which a flattened clone's summary leaves out.
    Clones(Vec<(DiskId, DiskSummary)>),
    /// Whether the rename has been carried out, the link is in place, or the labels are set.
    Named(Result<bool, Error>),
    Renamed(Vec<(String, Link)>),
    Names(Vec<(String, DiskId)>),
    Group(GroupFate),
    IsProtected(bool),
    LastStretch(u64),
    Schedules(Schedules),
    Scheduled(Result<(), Error>),
}

/// What a name stands for.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Found {
    /// `seen` counts the names given up so far. A later `Publish` or `Link` brings it back.
    Nothing { seen: u64 },
    /// `seen` counts the commands on names and labels in the disk's shard.
    Disk { summary: Box<DiskSummary>, seen: u64, renaming: Option<Link> },
    /// From the name's shard, any link. From the disk's, one whose rename has yet to end.
    Link(Link),
    /// It leads nowhere, and never will.
    DeadLink(Link),
}

/// A disk's listing as the catalog has it.
#[derive(Default, Serialize, Deserialize)]
pub struct Listed {
    pub listing: Listing,
    /// A salvage may have lost a change to it, and the disk's log has yet to answer.
    pub is_unconfirmed: bool,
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
    /// No disk has had this id, in this history.
    Unissued,
    Creating,
    Alive,
    /// For ever: this is the proof on which its log and objects are freed.
    Dead,
}
