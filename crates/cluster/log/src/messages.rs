//! What writers say to keepers.

use bytes::Bytes;
use kelpie_env::Lane;
use kelpie_peers::{Call, Kind};
use kelpie_types::{KEEPERS, LogId, NodeId, Position};
use serde::{Deserialize, Serialize};

use crate::ancestry::{BranchId, Stranding};
use crate::claim::Claim;
use crate::consent::Consent;
use crate::forks::LogEnd;
use crate::record::{Generation, Mark, Record};
use crate::roster::{Roster, Seat, Stamp, is_on};

/// No round or position gets this far by counting. One that did would overflow at whoever next took the log.
const COUNT_MAX: u64 = 1 << 62;
/// A keeper holds heads in memory, and files each with some fields of its own.
const HEAD_SIZE_MAX: usize = kelpie_wal::HEAD_SIZE_MAX / 2;
/// A salvage in the middle of a move makes one set of two, and that set may then move too.
const SEATS_MAX: usize = 3 * KEEPERS;

pub(crate) fn is_in_range(generation: Generation) -> bool {
    generation.round < COUNT_MAX
}

/// Like the next, this goes for replies as well as requests: a taker's own keeper stores what it fetches.
pub(crate) fn is_storable_mark(mark: &Mark) -> bool {
    mark.through().0 < COUNT_MAX
}

pub(crate) fn is_storable_record(record: &Record) -> bool {
    record.payload.head.len() <= HEAD_SIZE_MAX && record.position.0 < COUNT_MAX
}

fn is_storable(roster: &Roster) -> bool {
    is_in_range(roster.stamp.generation)
        && roster.ancestry.is_possible()
        && (roster.next.is_some() || !roster.is_evacuating)
        && roster.sets().map(|set| set.len()).sum::<usize>() <= SEATS_MAX
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Refusal {
    /// The keeper has promised this higher generation, or has a roster of it in another branch.
    Fenced(Generation),
    /// The keeper has a new incarnation, or has lost the log, since it was given that seat.
    WrongSeat,
    /// Its drive is full.
    NoRoom,
    /// Its queue for the drive is.
    Busy,
    /// It can't accept the records again without their payloads.
    NeedsPayloads,
    /// The log is to be created, and the keeper knows of one with its id. To any other install: the keeper may have been
    /// restored, and too few of the writer's seats have answered it.
    Exists,
    /// The keeper's epoch shows that the destination of a move has a node that has gone.
    OutdatedMove,
}

/// A probe, or with a generation a fence.
#[derive(Serialize, Deserialize)]
pub(crate) struct Ask {
    pub log: LogId,
    pub fence: Option<Generation>,
    /// The answer must tell of nothing that a power cut could undo. That to an accepted fence never does.
    pub durable: bool,
}

/// A keeper's answer to [`Ask`]. The default says "unknown".
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Standing {
    pub promised: Generation,
    pub roster: Option<Roster>,
    /// The branch that it was installed for, until it has a roster of that.
    pub joining: Option<BranchId>,
    /// Absent on an ex-keeper.
    pub seat: Option<Seat>,
    /// Whether it has a checkpoint, without which no takeover or salvage can start from it.
    pub has_mark: bool,
    pub end: LogEnd,
    pub stranding: Option<Stranding<LogEnd>>,
    /// The number of the newest epoch that it knows.
    pub epoch: u64,
    /// That epoch doesn't list it in its present incarnation.
    pub is_unlisted: bool,
    /// It evidently started on a copy of its folder, this time or since the log last had a writer.
    pub started_on_copy: bool,
    /// An operator has said that its files were not restored, and nothing shows otherwise.
    pub is_attested: bool,
    /// The node that it made that promise to, unless that has given the log up.
    pub writer: Option<NodeId>,
    /// How many bytes of guests' writes its drive has room for.
    pub room: u64,
    /// Present if the fence was accepted.
    pub holdings: Option<Holdings>,
}

impl Standing {
    /// Whether a keeper that takes only well-formed requests could say this. If not, it counts as silent.
    pub fn is_possible(&self) -> bool {
        is_in_range(self.promised) && self.roster.as_ref().is_none_or(is_storable)
    }

    pub fn is_on(&self, branch: BranchId) -> bool {
        is_on(branch, self.joining, self.roster.as_ref())
    }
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

    fn is_well_formed(&self) -> bool {
        self.fence.is_none_or(is_in_range)
    }

    fn lane(&self) -> Lane {
        if self.is_instant() { Lane::Confirm } else { Lane::Synced }
    }

    fn is_instant(&self) -> bool {
        self.fence.is_none() && !self.durable
    }
}

/// An [`Ask`], whose answer also says whether the log's [end](crate::ends) is in doubt on that keeper.
#[derive(Serialize, Deserialize)]
pub(crate) struct AskWithEnd(pub Ask);

impl Call for AskWithEnd {
    const KIND: Kind = Kind::AskWithEnd;
    type Reply = (Standing, bool);

    fn is_well_formed(&self) -> bool {
        self.0.is_well_formed()
    }

    fn lane(&self) -> Lane {
        self.0.lane()
    }

    fn is_instant(&self) -> bool {
        self.0.is_instant()
    }
}

/// The log is moving by choice, from keepers that were in order in this epoch. That is no fault to report.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct OptionalMove {
    pub epoch: u64,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Install {
    pub log: LogId,
    /// Of the writer's present roster.
    pub stamp: Stamp,
    pub branch: BranchId,
    pub is_creation: bool,
    pub optional_move: Option<OptionalMove>,
}

impl Call for Install {
    const KIND: Kind = Kind::Install;
    type Reply = Result<Seat, Refusal>;

    fn lane(&self) -> Lane {
        Lane::Synced
    }

    fn is_well_formed(&self) -> bool {
        is_in_range(self.stamp.generation)
    }
}

/// Who is speaking, about which log, to which seat.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Authority {
    pub log: LogId,
    pub generation: Generation,
    pub seat: Seat,
}

const CONTROL_CHECKPOINT_MAX: usize = 256 << 10;

/// Brings a seat up to date on all but records.
#[derive(Serialize, Deserialize)]
pub(crate) struct Brief {
    pub authority: Authority,
    pub roster: Roster,
    pub mark: Option<Mark>,
    pub optional_move: Option<OptionalMove>,
}

impl Call for Brief {
    const KIND: Kind = Kind::Brief;
    type Reply = Result<(), Refusal>;

    /// A checkpoint of megabytes would fill the small lane's queue by itself.
    fn lane(&self) -> Lane {
        let is_bulky = self.mark.as_ref().is_some_and(|mark| mark.state.len() > CONTROL_CHECKPOINT_MAX);
        if is_bulky { Lane::Bulk } else { Lane::Synced }
    }

    fn is_well_formed(&self) -> bool {
        let mark_is_in_range = self.mark.as_ref().is_none_or(is_storable_mark);
        is_in_range(self.authority.generation) && is_storable(&self.roster) && mark_is_in_range
    }
}

/// Records for any number of logs. They share one sync, and each log is answered for by itself.
#[derive(Serialize, Deserialize)]
pub(crate) struct Append {
    pub logs: Vec<LogRecords>,
    pub errand: Errand,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct LogRecords {
    pub authority: Authority,
    pub records: Vec<Record>,
    /// The keeper told the fence that it has these records, so they come without their payloads.
    pub are_stubs: bool,
}

impl LogRecords {
    pub fn weight(&self) -> usize {
        self.records.iter().map(Record::weight).sum()
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Errand {
    /// Somebody is waiting for the records.
    Commit,
    /// They are committed already, and only short of copies.
    Copy,
}

impl Call for Append {
    const KIND: Kind = Kind::Append;
    type Reply = Vec<Result<(), Refusal>>;

    fn lane(&self) -> Lane {
        match self.errand {
            Errand::Commit => Lane::for_guest(self.logs.iter().map(LogRecords::weight).sum()),
            Errand::Copy => Lane::Bulk,
        }
    }

    fn is_well_formed(&self) -> bool {
        self.logs
            .iter()
            .all(|log| is_in_range(log.authority.generation) && log.records.iter().all(is_storable_record))
    }
}

/// Asks of each log whether the keeper would still take an append. It is answered from memory.
#[derive(Serialize, Deserialize)]
pub(crate) struct Confirm {
    pub logs: Vec<Authority>,
    /// It is a test of the link as well, so it takes no relay.
    pub direct: bool,
    /// Makes it a test of whether large packets get through.
    pub padding: Bytes,
    /// One for each log, in a call to the writer's own node. They never cross a network.
    #[serde(skip)]
    pub consents: Vec<Consent>,
}

impl Call for Confirm {
    const KIND: Kind = Kind::Confirm;
    type Reply = Vec<Result<(), Refusal>>;

    fn lane(&self) -> Lane {
        Lane::Confirm
    }

    fn may_be_relayed(&self) -> bool {
        !self.direct
    }
}

/// Asks the node that the keepers name as a log's writer whether it still is.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct IsWriting {
    pub log: LogId,
    /// It is to call on its keepers first. Otherwise it answers from memory, and never with `CutOff`.
    pub check_keepers: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Writing {
    Yes,
    /// It has the log, but most of the keepers don't answer it directly.
    CutOff,
    No,
}

impl Call for IsWriting {
    const KIND: Kind = Kind::IsWriting;
    type Reply = Writing;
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

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct ReadMark {
    pub log: LogId,
    /// Only if a writer has seated the keeper in its present incarnation. Any other may have an undone history's.
    pub only_if_seated: bool,
}

impl Call for ReadMark {
    const KIND: Kind = Kind::ReadMark;
    type Reply = Option<Mark>;
}

/// Names the body of a record or of a mark, which is the same at every keeper that has it.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct BodyId {
    pub log: LogId,
    /// Of the record, or of the last that the mark covers.
    pub position: Position,
    pub author: Generation,
    pub is_mark: bool,
}

/// From a keeper whose own copy is damaged. It changes nothing, even if this one's is too.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReadBody(pub BodyId);

impl Call for ReadBody {
    const KIND: Kind = Kind::ReadBody;
    type Reply = Option<Bytes>;

    fn lane(&self) -> Lane {
        Lane::Guest
    }
}

/// Asks what records a keeper has, without fencing it.
#[derive(Serialize, Deserialize)]
pub(crate) struct ListRecords(pub LogId);

impl Call for ListRecords {
    const KIND: Kind = Kind::ListRecords;
    type Reply = ListedRecords;
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct ListedRecords {
    pub records: Vec<Held>,
    /// Which of those are checkpoints.
    pub checkpoints: Vec<Position>,
}

/// Asks whether the keeper has room for so many bytes with that claim. It is no promise, since logs share the room.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct AskRoom {
    pub bytes: u32,
    pub claim: Claim,
}

impl Call for AskRoom {
    const KIND: Kind = Kind::AskRoom;
    type Reply = bool;
}

/// Tells one of a log's homes where the log is. The roster stands, and leaves that node out.
#[derive(Serialize, Deserialize)]
pub(crate) struct Point {
    pub log: LogId,
    pub roster: Roster,
}

impl Call for Point {
    const KIND: Kind = Kind::Point;
    /// Whether it has stored that roster or a later one.
    type Reply = Result<bool, Refusal>;

    fn lane(&self) -> Lane {
        Lane::Synced
    }

    fn is_well_formed(&self) -> bool {
        is_storable(&self.roster)
    }
}

/// Lets a keeper off some part of its duty.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Dismiss {
    /// The generation has given the log up, so the next writer need not ask it.
    Release(LogId, Generation),
    /// This roster stands, and leaves the keeper out.
    Retire(LogId, Roster),
    /// The catalog has a tombstone for the log.
    Destroy(LogId),
    /// The generation found too few keepers to create the log, and has briefed none.
    Withdraw(LogId, Generation),
    /// The generation found that only a salvage can go on from beyond this end.
    Strand(LogId, Generation, Stranding<LogEnd>),
}

impl Call for Dismiss {
    const KIND: Kind = Kind::Dismiss;
    type Reply = ();

    fn lane(&self) -> Lane {
        Lane::Synced
    }

    fn is_well_formed(&self) -> bool {
        !matches!(self, Self::Retire(_, roster) if !is_storable(roster))
    }
}
