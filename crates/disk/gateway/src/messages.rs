//! What other nodes say to a disk's writer.

use std::ops::RangeInclusive;
use std::rc::Rc;
use std::time::Duration;

use kelpie_inode::{Action, Meta, Reservation};
use kelpie_node_api::{Error, Refusal};
use kelpie_peers::{Call, Handling, Kind};
use kelpie_types::{DiskId, NodeId, Position, Slot};
use serde::{Deserialize, Serialize};

use crate::timeouts;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Request {
    pub disk: DiskId,
    pub command: Command,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Command {
    Describe(Settle),
    Act {
        ticket: u64,
        seen: u64,
        action: Action,
        /// The sender's own reason to refuse it, which only the writer can make final.
        objection: Option<Box<Refusal>>,
        /// The operator's word that no VM has the disk, for when neither its log nor the catalog can tell.
        is_unused: bool,
    },
    Flatten,
    /// The one part of a description that a ticket needs. The whole grows with the snapshots.
    CountCommands,
    /// The one part that a URL needs. Unlike a description, it waits neither for a silent gateway nor for the keepers,
    /// so the asker must have just heard from those that this node is the writer.
    FindLastRollback,
    Reconnect,
    /// These two have taken the place of `Reconnect` and `Flatten`, which only a node in format 10 sends.
    ReconnectOnce {
        ticket: u64,
        seen: u64,
    },
    FlattenUnlessRenamed {
        seen: u64,
    },
    /// The action is an [`Action::GroupSnapshot`].
    Group {
        seen: u64,
        action: Action,
        step: GroupStep,
    },
    /// Even if the disk is protected.
    DeleteOwnSnapshot {
        ticket: u64,
        seen: u64,
        name: String,
    },
}

/// What each disk of a group of snapshots is asked, in this order.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum GroupStep {
    /// All that may take long, while no guest waits.
    Check,
    Pause,
    Take(Cut),
}

/// How far a disk's log had got when it was paused.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Cut {
    /// A writer that had been replaced unawares may have missed writes, and positions repeat.
    pub(crate) session: u64,
    pub(crate) position: Position,
}

/// Whether a disk is to make a checkpoint before it is described.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Settle {
    No,
    /// If one can be had in a moment.
    IfPossible,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Reply {
    Described(Box<Description>),
    Done,
    Refused(Refusal),
    /// A stopped disk's answer to `Describe`, with the count to put in a ticket.
    Stopped {
        refusal: Refusal,
        seen: u64,
    },
    /// It wasn't carried out now, and whether it was before is no longer known.
    Forgotten,
    Reservation(Box<ReservationOutcome>),
    Counted(u64),
    RolledBackAt(Position),
    Paused(Cut),
}

/// A disk's reservation on either side of a command, which may have changed nothing.
#[derive(Serialize, Deserialize)]
pub struct ReservationOutcome {
    pub before: Option<Reservation>,
    pub after: Option<Reservation>,
}

impl Call for Request {
    const KIND: Kind = Kind::Disk;
    /// It may take a log over, and a takeover that is longer than its caller waits must still end.
    const HANDLING: Handling = Handling::Long;
    type Reply = Option<Reply>;

    fn is_well_formed(&self) -> bool {
        let is_of_group = |action: &Action| matches!(action, Action::GroupSnapshot { .. });
        match &self.command {
            Command::Act { action, .. } => {
                action.is_well_formed() && !action.is_of_format_9() && !is_of_group(action)
            }
            Command::DeleteOwnSnapshot { name, .. } => kelpie_node_api::check_name(name).is_ok(),
            Command::Group { action, .. } => action.is_well_formed() && is_of_group(action),
            _ => true,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Description {
    /// Its live inode is the last checkpoint's; the rest is current.
    pub meta: Meta,
    /// The last checkpoint. Snapshots up to here are in objects.
    pub settled: Position,
    /// The newest record that the checkpoint doesn't cover, or zero.
    pub pending: Position,
    /// The slots that have been written or trimmed since that checkpoint or a later rollback, in order. They are
    /// listed only if a checkpoint was asked for.
    pub dirty_slots: Vec<RangeInclusive<Slot>>,
    /// The last try at a checkpoint found no room, so later snapshots are to be read through the writer.
    pub is_out_of_space: bool,
    pub attached_to: Option<NodeId>,
}

impl Description {
    pub(crate) fn unless_gone(self) -> Result<Self, Error> {
        if self.meta.is_gone() { Err(Refusal::NoSuchDisk.into()) } else { Ok(self) }
    }

    /// The same, less the snapshots that are only in the log so far.
    pub fn stored(mut self) -> Meta {
        Rc::make_mut(&mut self.meta.snapshots).retain(|snapshot| snapshot.position <= self.settled);
        self.meta
    }
}

/// Asks a disk's writer to give up its log.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Yield {
    pub disk: DiskId,
    /// The asker's attachment, if it is coming back for one.
    pub resuming: Option<u64>,
    /// The asker reaches no majority of the keepers directly, so it has no better claim than a newcomer.
    pub cut_off: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Yielded {
    /// It has no hold on the log, or no longer.
    Gone,
    InUse,
    /// The asker's attachment has ended.
    Superseded,
    /// The disk is stopped.
    Refused(Refusal),
}

impl Call for Yield {
    const KIND: Kind = Kind::Yield;
    type Reply = Yielded;
}

/// Invites a node to take back the log of a disk that it has attached.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Reclaim {
    pub disk: DiskId,
    pub attachment: u64,
    /// How long it is to try, at least.
    pub time: Duration,
}

/// Where a node stands that has tried to reclaim a log.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Claim {
    /// The attachment has ended.
    Ended,
    /// It has a client, and most keepers answer it directly.
    Sound,
    /// It has no client left, or too few keepers answered in time.
    Weak,
}

impl Call for Reclaim {
    const KIND: Kind = Kind::Reclaim;
    type Reply = Claim;

    fn is_well_formed(&self) -> bool {
        self.time <= timeouts::RECLAIM_MAX
    }
}
