//! One node's answers to somebody who is working out what is at stake.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use kelpie_front::DiskRef;
use kelpie_holder::{Needs, StagedWrite};
use kelpie_inode::{Census, Checkpoint, Op, Region, Unreadable};
use kelpie_log::{KeptLog, KnownRoster};
use kelpie_peers::{Call, Handling, Kind};
use kelpie_types::{DiskId, LogId, NodeId, ObjectId, Slot, codec};
use serde::{Deserialize, Serialize};

use crate::Node;
use crate::holder_thread::{HolderState, HolderThread};

/// A busy disk frees objects while it is looked at, so a copy counts as missing only if it is so twice running.
const LOOKS_MAX: usize = 4;
const BETWEEN_LOOKS: Duration = Duration::from_millis(500);

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct ListHoldings;

impl Call for ListHoldings {
    const KIND: Kind = Kind::Holdings;
    type Reply = Holdings;
}

#[derive(Serialize, Deserialize)]
pub(super) struct Holdings {
    /// It is sure of that, which takes all its drives.
    has_no_copies: bool,
    pub logs: Vec<KeptLog>,
    pub pointers: Vec<(LogId, KnownRoster)>,
    /// The objects that those logs' records point to, which no inode names yet.
    pub staged: Vec<StagedWrite>,
    /// The records that it keeps of the catalog's shards, which their checkpoints may not cover yet.
    pub catalog_records: Vec<(LogId, Vec<Bytes>)>,
    pub in_use: Vec<DiskRef>,
    /// In some way that the epoch's losses don't show.
    pub may_have_lost_copies: bool,
    pub is_on_copy: bool,
    /// The epoch doesn't list it in its present incarnation, as after a reboot.
    pub is_unproven_voter: bool,
}

impl Holdings {
    pub fn is_empty(&self) -> bool {
        self.has_no_copies && self.logs.is_empty()
    }
}

/// Has a keeper find out whether the nodes that aren't `absent` have all that a takeover of a disk would need.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Examine {
    pub disk: DiskId,
    /// Those that stay. None has a newer mark than the one that is asked.
    pub keepers: Vec<NodeId>,
    pub staged: Vec<StagedWrite>,
    pub absent: Vec<NodeId>,
}

impl Call for Examine {
    const KIND: Kind = Kind::Examine;
    const HANDLING: Handling = Handling::Cancellable;
    type Reply = Verdict;
}

#[derive(Serialize, Deserialize)]
pub(super) enum Verdict {
    Safe,
    LosesData,
    Unknown,
}

impl Node {
    pub(super) async fn list_holdings(self: Rc<Self>, _: NodeId, _: ListHoldings) -> Holdings {
        let HolderState { report: holder, ruined_copies, .. } = self.holder.read(HolderThread::state).await;
        let (logs, view) = (self.keeper.kept_logs(), self.peers.view());
        let life = self.membership.identity().life;
        let has_unreported_restart = view.member(self.peers.me()).is_none_or(|me| me.life != life);
        Holdings {
            has_no_copies: holder.objects == 0 && holder.all_drives_serve,
            staged: logs
                .iter()
                .filter_map(|kept| kept.log.disk())
                .flat_map(|disk| self.staged_in_log(disk))
                .collect(),
            catalog_records: logs
                .iter()
                .filter(|kept| kept.log.disk().is_none())
                .map(|kept| {
                    (kept.log, self.keeper.record_heads(kept.log).into_iter().map(|(_, head)| head).collect())
                })
                .collect(),
            logs,
            pointers: self.keeper.pointers(),
            in_use: self.gateway.disks_in_use(),
            may_have_lost_copies: has_unreported_restart
                || !holder.all_drives_serve
                || holder.damaged + holder.seen_damaged > 0
                || self.is_unreported(ruined_copies),
            is_on_copy: self.membership.is_on_copy(),
            is_unproven_voter: self.membership.is_unproven_voter(),
        }
    }

    fn staged_in_log(&self, disk: DiskId) -> impl Iterator<Item = StagedWrite> + use<> {
        self.keeper.record_heads(disk.into()).into_iter().filter_map(move |(position, head)| {
            let Op::Staged { block, birth, .. } = codec::decode(&head).ok()? else { return None };
            Some(StagedWrite { object: ObjectId { disk, slot: Slot::of_block(block), birth }, position })
        })
    }

    pub(super) async fn examine(self: Rc<Self>, _: NodeId, request: Examine) -> Verdict {
        let mut lost_before = Vec::new();
        for _ in 0..LOOKS_MAX {
            if let Some(lost) = self.look_for_copies(&request).await {
                if lost.is_empty() {
                    return Verdict::Safe;
                }
                if let Some(object) = lost.iter().find(|object| lost_before.contains(*object)) {
                    tracing::warn!(disk = %request.disk, %object, "the nodes that would stay lack a part of an object");
                    return Verdict::LosesData;
                }
                lost_before = lost;
            }
            self.rt().sleep(BETWEEN_LOOKS).await;
        }
        Verdict::Unknown
    }

    /// Some of the objects that would have no copy. `None` if the checkpoint can't be read just now.
    async fn look_for_copies(&self, request: &Examine) -> Option<Vec<ObjectId>> {
        let disk = request.disk;
        let mark = self.logs.read_mark_from(self.peers.me(), disk.into()).await?;
        let (through, state) = self.logs.newest_checkpoint(disk.into(), mark, &request.keepers).await?;
        let meta = match codec::decode::<Checkpoint>(&state).ok()?.load(&*self.gateway).await {
            Ok(meta) => meta,
            Err(Unreadable(list)) => return Some(vec![list]),
        };
        let census = Census { meta: &meta, as_of: through, pages: &*self.gateway };
        let named = match census.named(&Region::ALL).await {
            Ok(named) => named,
            Err(Unreadable(page)) => return Some(vec![page]),
        };
        let is_unspent =
            |write: &StagedWrite| write.position > through && write.object.birth >= meta.staging_horizon;
        let staged = request.staged.iter().copied().filter(is_unspent).collect();
        Some(
            self.gateway
                .objects()
                .lost_without(Needs { disk, through, named, staged }, &request.absent)
                .await,
        )
    }
}
