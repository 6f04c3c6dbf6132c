//! What gateways say to holders, and holders to each other.

use std::rc::Rc;
use std::time::Duration;

use kelpie_drives::Presence;
use kelpie_env::Lane;
use kelpie_env::sabotage::{Rule, broken};
use kelpie_peers::{Call, Handling, Kind};
use kelpie_store::{CopyDamage, CopyInfo, Evidence, ReadError, Space};
use kelpie_types::{
    BLOCKS_PER_OBJECT, Block, BlockData, BlockMask, BlockRun, BlockRuns, Change, Coverage, DiskId,
    Incarnation, NodeId, ObjectId, Partition, Pin, Position, Slot,
};
use serde::{Deserialize, Serialize};

macro_rules! call {
    ($request:ident -> $reply:ty, $lane:expr) => {
        impl Call for $request {
            const KIND: Kind = Kind::$request;
            type Reply = $reply;

            fn lane(&self) -> Lane {
                $lane
            }
        }
    };
}

fn repair_lane() -> Lane {
    if broken(Rule::UnpacedRecovery) { Lane::Guest } else { Lane::Repair }
}

/// What one read is after.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Wanted {
    pub object: ObjectId,
    pub version: Position,
    pub blocks: BlockMask,
}

/// Short reads share a message up to this many blocks. Its reply waits for the slowest of them.
pub(crate) const SHARED_BLOCKS_MAX: usize = 32;

/// One read, or several short ones. The reply has an answer for each, in order.
#[derive(Serialize, Deserialize)]
pub(crate) struct Read(pub Vec<Wanted>);

impl Read {
    pub fn blocks(&self) -> usize {
        self.0.iter().map(|wanted| wanted.blocks.len()).sum()
    }
}

impl Call for Read {
    const KIND: Kind = Kind::Read;
    type Reply = Vec<Result<Vec<BlockData>, ReadError>>;

    fn lane(&self) -> Lane {
        Lane::for_holder(self.reply_bytes())
    }

    fn reply_bytes(&self) -> usize {
        self.blocks() * kelpie_types::BLOCK_SIZE
    }

    fn is_well_formed(&self) -> bool {
        self.0.len() == 1 || self.0.len().max(self.blocks()) <= SHARED_BLOCKS_MAX
    }
}

/// One long read, whose blocks come in few buffers. It needs [`Feature::BlockRuns`](kelpie_epoch::Feature::BlockRuns).
#[derive(Serialize, Deserialize)]
pub(crate) struct ReadRuns(pub Wanted);

impl Call for ReadRuns {
    const KIND: Kind = Kind::ReadRuns;
    type Reply = Result<BlockRuns, ReadError>;

    fn lane(&self) -> Lane {
        Lane::for_holder(self.reply_bytes())
    }

    fn reply_bytes(&self) -> usize {
        self.0.blocks.len() * kelpie_types::BLOCK_SIZE
    }
}

/// Write-back.
#[derive(Serialize, Deserialize)]
pub(crate) struct Merge {
    /// The epoch by which the sender chose this node.
    pub epoch: u64,
    pub changes: Vec<Rc<Change>>,
    pub space: Space,
}
call!(Merge -> Result<(), NotStored>, Lane::Bulk);

/// Asks for a holder's incarnation, if it refuses write-back because no epoch lists that. Releases before 0.4.1 reject it.
#[derive(Serialize, Deserialize)]
pub(crate) struct AskIfUnlisted;
call!(AskIfUnlisted -> Option<Incarnation>, Lane::Control);

/// Write-back from a writer that its keepers have confirmed since the holder told it of this incarnation.
#[derive(Serialize, Deserialize)]
pub(crate) struct MergeInto(pub Incarnation, pub Merge);
call!(MergeInto -> Result<(), NotStored>, Lane::Bulk);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum NotStored {
    Full,
    TryAgain,
    /// It no longer has blocks that were sent by reference.
    Unstaged,
}

/// Staged objects, which guests are waiting for.
#[derive(Serialize, Deserialize)]
pub(crate) struct Stage {
    pub epoch: u64,
    pub lane: Lane,
    pub changes: Vec<Rc<Change>>,
}

impl Call for Stage {
    const KIND: Kind = Kind::Stage;
    type Reply = Result<(), NotStored>;

    fn lane(&self) -> Lane {
        self.lane
    }
}

/// [`Stage`], with each object in one buffer. It needs [`Feature::BlockRuns`](kelpie_epoch::Feature::BlockRuns).
#[derive(Serialize, Deserialize)]
pub(crate) struct StageRuns {
    pub epoch: u64,
    pub lane: Lane,
    pub objects: Vec<StagedRun>,
}

impl Call for StageRuns {
    const KIND: Kind = Kind::StageRuns;
    type Reply = Result<(), NotStored>;

    fn lane(&self) -> Lane {
        self.lane
    }

    fn is_well_formed(&self) -> bool {
        self.objects.iter().all(|StagedRun { first, blocks, .. }| {
            blocks.is_well_formed() && usize::from(*first) + blocks.checksums.len() <= BLOCKS_PER_OBJECT
        })
    }
}

/// All of a staged object.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct StagedRun {
    pub object: ObjectId,
    /// The index of its first block.
    pub first: u16,
    pub blocks: BlockRun,
}

impl From<StagedRun> for Change {
    fn from(StagedRun { object, first, blocks }: StagedRun) -> Self {
        Self::born_with(object, first, blocks.into_blocks())
    }
}

/// Something proved dead.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Garbage {
    /// A committed checkpoint needs none of the object's writes in (`after`, `as_of`] but those that these pins
    /// see. If there are none, and the object was born after `after`, it is dead.
    Blocks { object: ObjectId, after: Position, as_of: Position, pins: Vec<Pin> },
    /// A staged object that a committed checkpoint had to do without. It is dead once its blocks are in `object`.
    Unpromoted { staged: ObjectId, object: ObjectId, position: Position },
    /// The catalog has a tombstone for the disk.
    Disk(DiskId),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Free(pub Vec<Garbage>);
call!(Free -> (), Lane::Repair);

#[derive(Serialize, Deserialize)]
pub(crate) struct Doubt(pub Vec<Partition>);
call!(Doubt -> (), Lane::Control);

pub(crate) const INSPECTIONS_PER_MESSAGE: usize = 1024;

/// Asks about copies.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Inspect {
    pub objects: Vec<ObjectId>,
}

impl Call for Inspect {
    const KIND: Kind = Kind::Inspect;
    type Reply = Inspected;

    fn lane(&self) -> Lane {
        Lane::Repair
    }

    fn is_well_formed(&self) -> bool {
        self.objects.len() <= INSPECTIONS_PER_MESSAGE
    }
}

impl Inspect {
    pub fn look_up(object: ObjectId) -> Self {
        Self { objects: vec![object] }
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Inspected {
    /// One for each object, in order.
    pub copies: Vec<Presence>,
}

impl Inspected {
    /// The copies that were found. That one wasn't proves nothing.
    pub fn held(self) -> impl Iterator<Item = CopyInfo> {
        self.copies.into_iter().filter_map(Presence::held)
    }

    /// Whether it proves that the node has no copy of the one object that it was asked about.
    pub fn proves_absence(&self) -> bool {
        self.copies == [Presence::Absent]
    }
}

/// Has a copy read from its drive. There is no answer unless it was read to its end.
#[derive(Serialize, Deserialize)]
pub(crate) struct FindDamage(pub ObjectId);
call!(FindDamage -> Option<CopyDamage>, Lane::Repair);

/// Asks for the copies of a slot's objects, less those whose damage can't be pinned down. No data is read.
#[derive(Serialize, Deserialize)]
pub(crate) struct ListSlot(pub DiskId, pub Slot);
call!(ListSlot -> Vec<CopyDamage>, Lane::Repair);

pub(crate) const VERIFICATIONS_PER_MESSAGE: usize = 256;

/// The terms on which a check has copies read.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Reading {
    /// A copy that has been read under this number isn't read again.
    pub run: u64,
    /// A disk that has no clones, so that nobody will ask again about its own objects.
    pub unshared: Option<DiskId>,
    /// Whether damage is marked, and so repaired.
    pub repair: bool,
}

/// Has copies read from the drive, for about a second, at a pace that suits their holder.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Verify {
    pub objects: Vec<ObjectId>,
    pub reading: Reading,
}

impl Call for Verify {
    const KIND: Kind = Kind::Verify;
    type Reply = Verified;

    fn lane(&self) -> Lane {
        Lane::Repair
    }

    fn is_well_formed(&self) -> bool {
        self.objects.len() <= VERIFICATIONS_PER_MESSAGE
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Verified {
    /// One for each of the first few objects, or for none. The next call goes on where this one stopped.
    pub copies: Vec<Presence>,
    pub bytes_read: u64,
}

/// Asks whether later changes have replaced any of these blocks.
#[derive(Serialize, Deserialize)]
pub(crate) struct Outrun {
    pub object: ObjectId,
    pub pins: Vec<Pin>,
}
call!(Outrun -> bool, Lane::Repair);

/// Asks which of these blocks a node can't serve. There is no answer unless it is sure: a block that is merely
/// damaged may yet be mended.
#[derive(Serialize, Deserialize)]
pub(crate) struct Missed {
    pub object: ObjectId,
    pub pins: Vec<Pin>,
    /// Whether those that were replaced or freed count. They always may have been, by the disk's own later writes.
    pub counts_gone: bool,
}
call!(Missed -> Option<Vec<BlockMask>>, Lane::Repair);

/// Asks a patch which of these blocks weren't written in the stretch that it covers up to the version, and where that
/// stretch begins. There is no answer without a copy that is undamaged.
#[derive(Serialize, Deserialize)]
pub(crate) struct Unwritten(pub Wanted);
call!(Unwritten -> Option<(Position, BlockMask)>, Lane::for_holder(0));

/// Asks which of these blocks were last written at or before `since`. Only a copy that knows of them all answers.
#[derive(Serialize, Deserialize)]
pub(crate) struct Unchanged {
    pub wanted: Wanted,
    pub since: Position,
}
call!(Unchanged -> Option<BlockMask>, Lane::Repair);

/// Asks for the coverage of each of a node's copies of an object. Full drives can leave it with several.
#[derive(Serialize, Deserialize)]
pub(crate) struct ListPieces(pub ObjectId);
call!(ListPieces -> Vec<Coverage>, Lane::Repair);

/// Digests of partitions.
#[derive(Serialize, Deserialize)]
pub(crate) struct Compare(pub Vec<(Partition, u64)>);
call!(Compare -> Compared, Lane::Repair);

#[derive(Serialize, Deserialize)]
pub(crate) struct Compared {
    /// One for each digest, in order.
    pub are_same: Vec<bool>,
    pub condition: Condition,
}

/// Whether a node can soon have whatever it lacks. It is only a hint, for the order of work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Condition {
    Ready,
    /// It is new or has been away, and may have hours of copying to do. Former homes and stand-ins have what it lacks.
    Filling,
    /// The same, but it has lost its copies, so what it lacks is a copy short.
    Refilling,
    Full,
}

/// The sender's copies.
#[derive(Serialize, Deserialize)]
pub(crate) struct Offer(pub Vec<(ObjectId, Coverage)>);
call!(Offer -> Comparison, Lane::Repair);

#[derive(Serialize, Deserialize)]
pub(crate) struct Comparison {
    pub epoch: u64,
    pub matches: Vec<Match>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Match {
    /// Its copy covers at least as much, and no damage is known. That is no proof to drop another on.
    Covered,
    Damaged,
    /// It covers as much, and has no damage but blocks that no node had intact.
    BeyondRepair,
    Behind,
    /// It has none of the object, or only a patch where the sender has more.
    Absent,
}

/// Has a node fetch from `source` what it lacks of `coverage`, or else its damaged blocks.
/// The reply is its epoch, if it then has all that.
#[derive(Serialize, Deserialize)]
pub(crate) struct Fetch {
    pub object: ObjectId,
    pub coverage: Coverage,
    pub source: NodeId,
    /// A guest is waiting, so it isn't paced.
    pub urgent: bool,
}

impl Call for Fetch {
    const KIND: Kind = Kind::Fetch;
    const HANDLING: Handling = Handling::Cancellable;
    type Reply = Option<u64>;

    fn lane(&self) -> Lane {
        if self.urgent { Lane::Read } else { Lane::Repair }
    }
}

/// Asks for one chunk. The reply also says for how long pacing held it back.
#[derive(Serialize, Deserialize)]
pub(crate) struct Export {
    pub object: ObjectId,
    pub except: Coverage,
    pub from: (u16, Position),
    pub bytes_max: u32,
    pub urgent: bool,
    /// Bytes a second, as the target has measured the way from its sources.
    pub speed: Option<u64>,
    /// The bytes a second that a target which is filling has found room for.
    pub fill_rate: Option<u64>,
}
call!(Export -> Result<(kelpie_store::Export, Duration), ReadError>, repair_lane());

/// The most blocks that one [`Resend`] is answered for.
pub(crate) const RESEND_BLOCKS: usize = kelpie_store::BLOCKS_PER_REQUEST;

/// Asks for good copies of particular blocks.
#[derive(Serialize, Deserialize)]
pub(crate) struct Resend {
    pub object: ObjectId,
    pub blocks: Vec<(u16, Position)>,
}
call!(Resend -> Vec<Block>, Lane::Repair);

/// Whether the node is sure that it has no good copy of any of these blocks. [`Resend`] also leaves out those that it
/// can't read just now.
#[derive(Serialize, Deserialize)]
pub(crate) struct LacksBlocks {
    pub object: ObjectId,
    pub blocks: Vec<(u16, Position)>,
}
call!(LacksBlocks -> bool, Lane::Repair);

/// Has a node [reconcile](Reconcile) the object's homes with its copy.
#[derive(Serialize, Deserialize)]
pub(crate) struct Dispute(pub ObjectId);
call!(Dispute -> (), Lane::Repair);

pub(crate) const EVIDENCE_PER_MESSAGE: usize = 4096;

/// Has a copy take in what the sender's shows, read those blocks from its drive, and fetch from the sender those that
/// it lacks or can't read.
#[derive(Serialize, Deserialize)]
pub(crate) struct Reconcile(pub ObjectId, pub Evidence);

#[derive(Serialize, Deserialize)]
pub(crate) struct Reconciled {
    pub epoch: u64,
    /// The sender's writes that it still has no good bytes of.
    pub lacking: Vec<(u16, Position)>,
}

impl Call for Reconcile {
    const KIND: Kind = Kind::Reconcile;
    type Reply = Option<Reconciled>;

    fn lane(&self) -> Lane {
        Lane::Repair
    }

    fn is_well_formed(&self) -> bool {
        self.1.count() <= EVIDENCE_PER_MESSAGE && self.1.is_well_formed()
    }
}
