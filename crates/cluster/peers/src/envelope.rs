//! What surrounds every request and reply.

use bytes::Bytes;
use kelpie_env::{Lane, Local, Message};
use kelpie_types::{ClusterId, EpochId, NodeId, codec};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::resending::CallId;
use crate::{Policy, With};

/// The first byte of every request. Zero belongs to the membership protocol, which has its own envelope.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[repr(u8)]
pub enum Kind {
    Relay = 1,
    Ping = 2,
    IsRunning = 5,
    Echo = 6,

    Ask = 10,
    AskWithEnd = 222,
    Install = 11,
    Brief = 12,
    Append = 13,
    Confirm = 14,
    Recall = 15,
    Dismiss = 16,
    ReadMark = 17,
    Point = 18,
    IsWriting = 19,
    ListRecords = 28,
    DriveTime = 24,
    ReadBody = 29,
    AskRoom = 230,

    Read = 30,
    Merge = 31,
    MergeInto = 146,
    AskIfUnlisted = 147,
    Free = 32,
    Doubt = 33,
    Compare = 34,
    Offer = 35,
    Fetch = 36,
    Export = 37,
    Resend = 38,
    Inspect = 39,
    Stage = 40,
    StageRuns = 91,
    ReadRuns = 92,
    Unwritten = 41,
    ProbeStore = 44,
    Outrun = 45,
    Missed = 46,
    FindDamage = 47,
    ListSlot = 48,
    Verify = 43,
    Reconcile = 42,
    Dispute = 49,
    LacksBlocks = 90,
    ListPieces = 95,
    Unchanged = 141,

    Catalog = 50,
    Disk = 51,
    Yield = 52,
    Reclaim = 53,
    ForwardedRead = 54,
    HandOver = 55,
    HasClient = 56,
    CheckSocket = 57,
    UpdateSocket = 58,
    IsThrottled = 59,
    CheckCustomersSocket = 67,
    FindLastRollback = 68,
    ReadSnapshot = 65,
    NoteReader = 66,
    MakeUrl = 99,
    MakeUrlForToken = 202,
    ChangeSnapshotSockets = 110,
    DeclareMachine = 111,
    OrderDevice = 187,

    Report = 60,
    ReportOnLiving = 242,
    RecallDeaths = 243,
    FindLeaks = 61,
    Salvage = 62,
    StoreCachedPages = 229,
    Survey = 63,
    FindNameless = 64,
    CheckRegion = 69,
    Holdings = 70,
    Examine = 71,
    HoldingsPart = 208,
    Rebalance = 75,
    ListDrives = 80,
    ChangeDrive = 81,
    MeasureDisks = 170,
    ListLoads = 171,
    ListEvents = 172,
    ListTraffic = 173,
    ReadClock = 217,
    IsLeaving = 198,
    HasGrown = 199,
    ChangeSocketsByTicket = 203,
    JudgeCopies = 183,
}

impl Kind {
    /// The kind that it is counted and timed as. A newer layout of a call goes on under the first one's name.
    pub(crate) const fn family(self) -> Self {
        match self {
            Self::AskWithEnd => Self::Ask,
            Self::StageRuns => Self::Stage,
            Self::ReadRuns => Self::Read,
            Self::MergeInto => Self::Merge,
            other => other,
        }
    }
}

/// How the answering node treats a kind of call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Handling {
    /// It waits for this node's drive, or for a few seconds at most. It keeps its place in the lane to its
    /// end, even if nobody waits, so that a slow drive pushes back on callers and no queue grows behind it.
    Short,
    /// It waits for other nodes. Only so many run at once, and more are refused with
    /// [`CallError::Busy`](crate::CallError::Busy), so that they can never fill a lane.
    Long,
    /// Long, and safe to drop at any of its waits, which is done once its caller has given up.
    Cancellable,
}

/// A request, and the type of its reply.
pub trait Call: Serialize + DeserializeOwned + 'static {
    const KIND: Kind;
    const HANDLING: Handling = Handling::Short;
    type Reply: Serialize + DeserializeOwned + 'static;

    fn lane(&self) -> Lane {
        Lane::Control
    }

    /// How much data the reply will carry, if that is far more than the request. Memory is set aside for it.
    fn reply_bytes(&self) -> usize {
        0
    }

    /// Whether its lengths and numbers are ones that the handler can bear. If not, it is rejected unseen.
    fn is_well_formed(&self) -> bool {
        true
    }

    /// Whether it waits for no drive and no third node, so that its round trip shows how busy the two ends are.
    fn is_instant(&self) -> bool {
        matches!(Self::KIND, Kind::Ping | Kind::Confirm | Kind::Compare | Kind::Report)
    }

    /// Whether it may go by way of a third node. A call that is to test the link itself may not.
    fn may_be_relayed(&self) -> bool {
        true
    }

    /// To be made by this policy, and not by its kind's.
    fn with<P: Policy<Self>>(self, policy: P) -> With<Self, P> {
        With(self, policy)
    }
}

/// A node answers this at once, however long its other work takes.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Ping;

impl Call for Ping {
    const KIND: Kind = Kind::Ping;
    type Reply = ();
}

/// A ping that is large both ways. The reply is the same bytes.
#[derive(Serialize, Deserialize)]
pub(crate) struct Echo(pub Bytes);

impl Call for Echo {
    const KIND: Kind = Kind::Echo;
    type Reply = Bytes;

    fn lane(&self) -> Lane {
        Lane::Probe
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Header {
    pub kind: u8,
    pub cluster: ClusterId,
    pub epoch: EpochId,
    pub from: NodeId,
    /// An address can pass to a new identity, which must not answer for the old one.
    pub to: NodeId,
    /// Set if the caller or a relay may ask whether the call is still running.
    pub call: Option<CallId>,
    /// Of the caller's release.
    pub newest_format: u32,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Rejection {
    WrongNode,
    Unreadable,
    /// A relay got no answer.
    NoWay,
    Busy,
}

pub(crate) fn reply(epoch: EpochId, reply: &impl Serialize) -> Message {
    Message(codec::encode_in_parts(&Ok::<_, Rejection>((epoch, reply))))
}

pub(crate) fn reject(why: Rejection) -> Local<'static, Message> {
    Box::pin(std::future::ready(codec::encode(&Err::<(), _>(why)).into()))
}
