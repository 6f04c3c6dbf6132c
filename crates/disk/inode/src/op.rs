//! The records of a disk's log.

use bytes::Bytes;
use kelpie_node_api::{Labels, Limits, Trash};
use kelpie_types::{BLOCK_SIZE, Branch, DiskId, Group, Life, NodeId, ObjectId, Origin, Position, Slot};
use serde::{Deserialize, Serialize};

use crate::reservation::format_9::{ChangeV9, DeviceRecordV9};
use crate::{MirrorChange, RelayRecord, ReservationChange};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Op {
    /// The record's body holds whole blocks. `serial` counts the attachment's changes, so that a gateway
    /// which lost its turn can tell which of them survived. It is zero for changes that are no guest's.
    Write {
        serial: u64,
        block: u64,
    },
    Zero {
        serial: u64,
        block: u64,
        count: u64,
    },
    /// A client has the disk. This ends any earlier attachment.
    Attach {
        id: u64,
        gateway: NodeId,
        life: Life,
        /// The gateway's newest.
        epoch: u64,
        /// Its part in the disk's reservation, unless it came by a URL.
        part: Option<Position>,
    },
    /// A command, checked before it was appended.
    Act {
        ticket: u64,
        action: Box<Action>,
    },
    /// A write within one slot, whose blocks are in the staged object with this origin and not in the log.
    Staged {
        serial: u64,
        block: u64,
        origin: Origin,
        /// The [`fingerprint`](kelpie_types::fingerprint) of each block.
        fingerprints: Box<[u32]>,
    },
    /// The attachment's last client has left, so nobody need ask its gateway before using the disk.
    Detach,
    /// Only format 9 wrote this and the next two. From here on, the attachment may answer writes before they are saved.
    Unflushed,
    /// Every write that it has answered comes before this.
    Flushed,
    /// The VM is known not to rely on any write that was lost.
    ClearWritesLost,
    /// The attachment's clients come by this URL. It ends every other that has been used.
    UseUrl {
        id: u64,
    },
    /// The attachment's writes leave this mark from here on. See [`kelpie_node_api::Relay::writer`].
    UseWriter {
        writer: Option<u64>,
    },
    /// Never logged. In a writer's memory it stands for an [`Op::Write`] whose body is left with the keepers.
    Shed {
        serial: u64,
        block: u64,
        count: u64,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action {
    Resize {
        size: u64,
    },
    SetLimits(Limits),
    Snapshot {
        name: String,
        created: u64,
    },
    DeleteSnapshot {
        name: String,
    },
    Rollback {
        name: String,
    },
    Delete {
        with_snapshots: bool,
    },
    /// The snapshot taken at this position must live on for the clone.
    Hold {
        snapshot: Position,
        clone: DiskId,
    },
    /// The clone has a tombstone, or no longer needs its parent.
    Release {
        clone: DiskId,
    },
    /// The live inode names nothing of any ancestor.
    Flattened,
    /// The catalog knows of the change made at this position.
    Listed(Position),
    /// A command was refused, so no attempt at it that is still on its way may take effect.
    Refused {
        /// What all attempts at that command have in common.
        intent: String,
    },
    /// Later writes go to new objects.
    Freeze,
    /// What folder format 9 had for a [`Self::Branch`].
    Salvaged {
        /// How many positions the log was to skip.
        leap: u64,
        /// The cluster's folders were restored, or only moved, and no loss was accepted.
        only_follows_restore: bool,
    },
    /// The catalog knows of this clone, whose hold was in a lost record.
    RecoverHold {
        clone: DiskId,
    },
    /// No other clone lacks its hold.
    HoldsRecovered,
    /// It ends all older tickets. A writer couldn't replay the log, and so refused every command, or the next record takes
    /// the disk's name away.
    Stopped,
    ReservationV9(ChangeV9),
    /// The live inode's patches become stored pages.
    StoreInode,
    DeviceV9(DeviceRecordV9),
    Reservation(ReservationChange),
    Relay(RelayRecord),
    /// The log may have lost its end. All that follows the last checkpoint before this goes into objects of `branch`.
    Branch {
        branch: Branch,
        /// An operator has accepted a loss.
        is_salvage: bool,
    },
    Mirror(MirrorChange),
    /// The disk is about to be renamed. It ends all older tickets, which were taken for the old name.
    Renaming,
    LabelledSnapshot {
        name: String,
        created: u64,
        labels: Labels,
    },
    /// A snapshot that is deleted from the start, and so lives exactly as long as the clone's hold.
    HoldPresent {
        clone: DiskId,
        created: u64,
    },
    /// Ends the live inode. The disk is gone once its snapshots have been deleted too.
    DeleteKeepingSnapshots,
    /// A snapshot that stays pending until its group ends.
    GroupSnapshot {
        name: String,
        created: u64,
        labels: Labels,
        group: Group,
    },
    /// Shows or deletes the pending snapshot of this attempt.
    EndGroup {
        attempt: u64,
        is_made: bool,
    },
    Protect {
        on: bool,
    },
    /// Nothing is freed, and the disk can't be opened. The catalog counts the time, and then has it deleted.
    Trash(Box<Trash>),
    Undelete,
}

/// One record, decoded.
#[derive(Clone, Debug)]
pub struct Step {
    pub position: Position,
    pub op: Op,
    /// Of a staged write, only the writer that made it has the bytes.
    pub body: Bytes,
}

impl Step {
    /// The disk's blocks that it changes, if it is a write or a trim.
    pub fn blocks(&self) -> Option<std::ops::Range<u64>> {
        match self.op {
            Op::Write { block, .. } => Some(block..block + (self.body.len() / BLOCK_SIZE) as u64),
            Op::Zero { block, count, .. } | Op::Shed { block, count, .. } => Some(block..block + count),
            Op::Staged { block, ref fingerprints, .. } => Some(block..block + fingerprints.len() as u64),
            Op::Attach { .. }
            | Op::UseUrl { .. }
            | Op::UseWriter { .. }
            | Op::Detach
            | Op::Act { .. }
            | Op::Unflushed
            | Op::Flushed
            | Op::ClearWritesLost => None,
        }
    }

    /// Whether it is a write whose bytes must be fetched.
    pub fn lacks_bytes(&self) -> bool {
        matches!(self.op, Op::Staged { .. } | Op::Shed { .. }) && self.body.is_empty()
    }

    /// The staged object that has its bytes, if they are only there.
    pub fn inherited_staging(&self, disk: DiskId) -> Option<ObjectId> {
        let Op::Staged { block, origin, .. } = self.op else { return None };
        let slot = Slot::of_block(block);
        self.body.is_empty().then_some(origin.object(disk, slot))
    }
}

impl Op {
    pub fn act(ticket: u64, action: Action) -> Self {
        Self::Act { ticket, action: Box::new(action) }
    }

    pub fn serial(&self) -> u64 {
        match *self {
            Self::Write { serial, .. }
            | Self::Zero { serial, .. }
            | Self::Staged { serial, .. }
            | Self::Shed { serial, .. } => serial,
            Self::Attach { .. }
            | Self::UseUrl { .. }
            | Self::UseWriter { .. }
            | Self::Detach
            | Self::Act { .. }
            | Self::Unflushed
            | Self::Flushed
            | Self::ClearWritesLost => 0,
        }
    }

    pub fn action(&self) -> Option<&Action> {
        if let Self::Act { action, .. } = self { Some(action) } else { None }
    }
}

impl Action {
    /// The subject of the commands that delete a disk.
    pub(crate) const DELETION: &str = "delete";

    /// Whether it is only ever replayed. Nothing vets it, so no command may bring one.
    pub fn is_of_format_9(&self) -> bool {
        matches!(self, Self::ReservationV9(_) | Self::DeviceV9(_))
    }

    pub fn takes_snapshot(&self) -> bool {
        self.new_snapshot_name().is_some() || matches!(self, Self::HoldPresent { .. })
    }

    pub fn new_snapshot_name(&self) -> Option<&str> {
        match self {
            Self::Snapshot { name, .. }
            | Self::LabelledSnapshot { name, .. }
            | Self::GroupSnapshot { name, .. } => Some(name),
            _ => None,
        }
    }

    /// The clone that it gives a hold.
    pub(crate) fn holder(&self) -> Option<DiskId> {
        if let Self::Hold { clone, .. } | Self::HoldPresent { clone, .. } = *self {
            Some(clone)
        } else {
            None
        }
    }

    pub fn deletes_disk(&self) -> bool {
        matches!(self, Self::Delete { .. } | Self::DeleteKeepingSnapshots)
    }

    /// Whether it is refused once only a disk's snapshots are left.
    pub(crate) fn needs_live_inode(&self) -> bool {
        let is_for_what_is_left = matches!(
            self,
            Self::DeleteSnapshot { .. } | Self::Hold { .. } | Self::Renaming | Self::Refused { .. }
        );
        !is_for_what_is_left && !self.deletes_disk()
    }

    /// Whether what was written since the last snapshot is discarded.
    pub fn ends_live_inode(&self) -> bool {
        self.deletes_disk() || matches!(self, Self::Rollback { .. })
    }

    /// Whether it is refused while the disk has a client or a reservation.
    pub fn needs_disk_unused(&self) -> bool {
        self.ends_live_inode() || matches!(self, Self::Trash(_))
    }

    /// The record of this action's refusal. It stops the same command only, and not all with its subject,
    /// or a stranger who kept being refused an `attach` could keep the operator's `detach` from ever landing.
    pub fn refusal(&self) -> Self {
        let intent = match self {
            Self::Resize { size } => format!("resize {size}"),
            _ if let Some(name) = self.new_snapshot_name() => format!("create @{name}"),
            Self::Rollback { name } => format!("rollback @{name}"),
            Self::Reservation(ReservationChange::Attach(it)) => format!("attach {} {}", it.node, it.force),
            Self::Reservation(ReservationChange::Migrate { to, .. }) => format!("migrate {to}"),
            Self::Reservation(ReservationChange::Detach { node, force }) => format!("detach {node} {force}"),
            Self::Mirror(MirrorChange::Promote) => "promote".into(),
            Self::Mirror(_) => "mirror".into(),
            Self::Undelete => "undelete".into(),
            Self::Refused { intent } => intent.clone(),
            _ => self.subject().unwrap_or_default(),
        };
        Self::Refused { intent }
    }

    /// Commands with the same subject supersede each other. Those without one are harmless to repeat.
    pub(crate) fn subject(&self) -> Option<String> {
        match self {
            Self::Snapshot { name, .. }
            | Self::LabelledSnapshot { name, .. }
            | Self::GroupSnapshot { name, .. }
            | Self::DeleteSnapshot { name } => Some(format!("@{name}")),
            Self::Hold { clone, .. } | Self::HoldPresent { clone, .. } | Self::Release { clone } => {
                Some(clone.to_string())
            }
            // Nothing that a sender has on its way may reach the promoted disk.
            Self::Mirror(MirrorChange::Promote) => Some(kelpie_types::Recent::EVERY_SUBJECT.into()),
            Self::Rollback { .. } | Self::Mirror(_) => Some("rollback".into()),
            Self::SetLimits(_) => Some("limits".into()),
            Self::Resize { .. } => Some("size".into()),
            // So a delete that was meant for one stay in the trash can't strike after that.
            Self::Delete { .. } | Self::DeleteKeepingSnapshots | Self::Trash(_) | Self::Undelete => {
                Some(Self::DELETION.into())
            }
            Self::Protect { .. } => Some("protection".into()),
            Self::Reservation(_) | Self::ReservationV9(_) => Some("reservation".into()),
            Self::Refused { intent } => Some(format!("refused {intent}")),
            Self::Stopped | Self::Renaming => Some(kelpie_types::Recent::EVERY_SUBJECT.into()),
            Self::Flattened
            | Self::Listed(_)
            | Self::Freeze
            | Self::Salvaged { .. }
            | Self::Branch { .. }
            | Self::RecoverHold { .. }
            | Self::HoldsRecovered
            | Self::StoreInode
            | Self::EndGroup { .. }
            | Self::DeviceV9(_)
            | Self::Relay(_) => None,
        }
    }
}
