//! What writers say to keepers.

use kelpie_env::Lane;
use kelpie_peers::{Call, Kind};
use kelpie_types::{Life, LogId, NodeId, Position};
use serde::{Deserialize, Serialize};

use crate::record::{Generation, Mark, Record};
use crate::roster::{Roster, Seat, Stamp};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Refusal {
    /// The keeper has promised this higher generation.
    Fenced(Generation),
    /// The keeper has restarted, or lost the log, since it was given that seat.
    WrongSeat,
    /// Its drive is full or its queue is long.
    NoRoom,
}

/// A probe, or with a generation a fence.
#[derive(Serialize, Deserialize)]
pub(crate) struct Ask {
    pub log: LogId,
    /// The life of an asker that means to take over. Its own leases don't stand in its way.
    pub taker: Option<Life>,
    pub fence: Option<Generation>,
    /// The answer must tell of nothing that a power cut could undo. That to an accepted fence never does.
    pub durable: bool,
}

/// A keeper's answer to [`Ask`]. The default says "unknown".
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Standing {
    pub promised: Generation,
    pub roster: Option<Roster>,
    /// Absent on an ex-keeper.
    pub seat: Option<Seat>,
    /// The earlier lives that its folder remembers. Left empty if the roster seats its present one.
    pub lineage: Vec<Life>,
    pub lease: Lease,
    /// A writer that let its lease lapse for want of work, and is probably still there.
    pub resting: Option<NodeId>,
    /// Present if the fence was accepted.
    pub holdings: Option<Holdings>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Lease {
    #[default]
    Free,
    HeldBy(NodeId),
    /// The keeper has just started, and may have given one before.
    Unknown,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Holdings {
    /// The position that its mark covers.
    pub mark: Option<Position>,
    pub records: Vec<Held>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Held {
    pub position: Position,
    pub author: Generation,
    pub accepted: Generation,
    pub weight: u32,
}

impl Call for Ask {
    const KIND: Kind = Kind::Ask;
    type Reply = Standing;

    fn may_be_relayed(&self) -> bool {
        self.taker.is_none()
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Install {
    pub log: LogId,
    /// Of the writer's present roster.
    pub stamp: Stamp,
}

impl Call for Install {
    const KIND: Kind = Kind::Install;
    type Reply = Result<Seat, Refusal>;
}

/// Who is speaking, about which log, to which seat.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Authority {
    pub log: LogId,
    pub generation: Generation,
    pub seat: Seat,
}

/// Brings a seat up to date on all but records.
#[derive(Serialize, Deserialize)]
pub(crate) struct Brief {
    pub authority: Authority,
    pub roster: Roster,
    pub mark: Option<Mark>,
}

impl Call for Brief {
    const KIND: Kind = Kind::Brief;
    type Reply = Result<(), Refusal>;
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Append {
    pub authority: Authority,
    pub records: Vec<Record>,
    pub errand: Errand,
    /// It extends the lease too.
    pub renews: bool,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Errand {
    /// Somebody is waiting for the records.
    Commit,
    /// They are committed already, and only short of copies.
    Copy,
}

impl Call for Append {
    const KIND: Kind = Kind::Append;
    type Reply = Result<(), Refusal>;

    fn lane(&self) -> Lane {
        match self.errand {
            Errand::Commit => Lane::Guest,
            Errand::Copy => Lane::Bulk,
        }
    }
}

/// All the leases that one node wants from another.
#[derive(Serialize, Deserialize)]
pub(crate) struct Renew(pub Vec<(Authority, Wish)>);

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Wish {
    /// Only to know that it is heard.
    Hear,
    Extend,
    /// To extend for the last time, until the writer next needs its lease.
    Rest,
}

impl Call for Renew {
    const KIND: Kind = Kind::Renew;
    type Reply = Vec<Result<(), Refusal>>;

    fn may_be_relayed(&self) -> bool {
        false
    }
}

/// Reads records back. Those that the keeper can't supply are left out.
#[derive(Serialize, Deserialize)]
pub(crate) struct Recall {
    pub log: LogId,
    pub positions: Vec<Position>,
}

impl Call for Recall {
    const KIND: Kind = Kind::Recall;
    type Reply = Vec<Record>;

    fn lane(&self) -> Lane {
        Lane::Guest
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ReadMark(pub LogId);

impl Call for ReadMark {
    const KIND: Kind = Kind::ReadMark;
    type Reply = Option<Mark>;
}

/// Lets a keeper off some part of its duty.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Dismiss {
    /// The generation has stopped using its lease, for good.
    Release(LogId, Generation),
    /// This roster stands, and leaves the keeper out.
    Retire(LogId, Roster),
    /// The catalog has a tombstone for the log.
    Destroy(LogId),
}

impl Call for Dismiss {
    const KIND: Kind = Kind::Dismiss;
    type Reply = ();
}
