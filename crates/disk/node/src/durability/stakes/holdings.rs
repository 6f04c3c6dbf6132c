//! One node's answers to somebody who is working out what is at stake.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use kelpie_gateway::Gateway;
use kelpie_holder::{Loss, Needs, StagedWrite, Unsure};
use kelpie_inode::{Census, Checkpoint, Op, Region, Step, Unreadable, slot_runs};
use kelpie_log::{Keeper, KeptLog, KnownRoster, Mark};
use kelpie_node_api::DiskRef;
use kelpie_peers::{Call, CallError, Handling, Kind, WhileAlive, policy};
use kelpie_types::{BlockMask, DiskId, Life, LogId, NodeId, ObjectId, Position, Slot, codec};
use serde::{Deserialize, Serialize};

use super::{Assessor, SILENCE};
use crate::durability::inventory::needed_of;
use crate::wiring::holder_thread::{HolderState, HolderThread};

/// A busy disk frees objects while it is looked at, so a copy counts as missing only if it is so twice running.
const LOOKS_MAX: usize = 4;
const BETWEEN_LOOKS: Duration = Duration::from_millis(500);
const HOLDINGS_TIMEOUT: Duration = Duration::from_secs(10);
/// The most disks take about 25 MB. It is prime, so that no pattern in their ids makes one part large.
const PARTS: u64 = 13;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct ListHoldings;

impl Call for ListHoldings {
    const KIND: Kind = Kind::Holdings;
    type Reply = Holdings;
}

policy!(ListHoldings => WhileAlive { timeout: HOLDINGS_TIMEOUT, silence: SILENCE });

/// The same for one in [`PARTS`] of the logs, since no message can list all that a node may keep.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct ListHoldingsPart(u64);

impl Call for ListHoldingsPart {
    const KIND: Kind = Kind::HoldingsPart;
    type Reply = Holdings;
}

policy!(ListHoldingsPart => WhileAlive { timeout: HOLDINGS_TIMEOUT, silence: SILENCE });

#[derive(Serialize, Deserialize)]
pub(crate) struct Holdings {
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
    pub life: Life,
}

impl Holdings {
    pub fn is_empty(&self) -> bool {
        self.has_no_copies && self.logs.is_empty()
    }

    /// Whatever either part doubts is in doubt. `None` if the node restarted between them.
    fn join(mut self, later: Self) -> Option<Self> {
        self.has_no_copies &= later.has_no_copies;
        self.logs.extend(later.logs);
        self.pointers.extend(later.pointers);
        self.staged.extend(later.staged);
        self.catalog_records.extend(later.catalog_records);
        self.in_use = later.in_use;
        self.may_have_lost_copies |= later.may_have_lost_copies;
        self.is_on_copy |= later.is_on_copy;
        self.is_unproven_voter |= later.is_unproven_voter;
        (self.life == later.life).then_some(self)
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
    pub roster: Option<KnownRoster>,
    /// Every process that could still write the log. `None` if a node that isn't leaving is silent.
    pub running: Option<Vec<Life>>,
}

impl Call for Examine {
    const KIND: Kind = Kind::Examine;
    const HANDLING: Handling = Handling::Cancellable;
    type Reply = Verdict;
}

/// Nodes whose stores are yet to be read for damage, so that a copy doesn't count just because it is listed there.
pub(super) struct Unread {
    pub nodes: Vec<NodeId>,
    /// The holders read each copy once in a run, however many disks share it.
    pub run: u64,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Verdict {
    Safe,
    LosesData,
    Unknown,
}

/// The keeper's part of [`Holdings`]. It is all of one instant, so that no log is missed as it turns into a pointer.
struct Kept {
    logs: Vec<KeptLog>,
    pointers: Vec<(LogId, KnownRoster)>,
    staged: Vec<StagedWrite>,
    catalog_records: Vec<(LogId, Vec<Bytes>)>,
    may_have_lost_records: bool,
}

impl Kept {
    fn by(keeper: &Keeper, part: Option<u64>) -> Self {
        let is_wanted = |log: LogId| part.is_none_or(|part| log.0 % PARTS == part);
        let (mut logs, mut pointers) = (keeper.kept_logs(), keeper.pointers());
        logs.retain(|kept| is_wanted(kept.log));
        pointers.retain(|&(log, _)| is_wanted(log));
        let disks = logs.iter().filter_map(|kept| kept.log.disk());
        let shards = logs.iter().map(|kept| kept.log).filter(|log| log.disk().is_none());
        let heads = |log| keeper.record_heads(log).into_iter().map(|(_, head)| head).collect();
        Self {
            staged: disks.flat_map(|disk| staged_in_log(keeper, disk)).collect(),
            catalog_records: shards.map(|log| (log, heads(log))).collect(),
            may_have_lost_records: keeper.may_have_lost_records(),
            pointers,
            logs,
        }
    }
}

fn staged_in_log(keeper: &Keeper, disk: DiskId) -> impl Iterator<Item = StagedWrite> + use<> {
    keeper.record_heads(disk.into()).into_iter().filter_map(move |(position, head)| {
        let Op::Staged { block, origin, .. } = codec::decode(&head).ok()? else { return None };
        Some(StagedWrite { object: origin.object(disk, Slot::of_block(block)), position })
    })
}

impl Assessor {
    /// `None` if the node doesn't answer.
    pub async fn ask_for_holdings(&self, node: NodeId) -> Option<Holdings> {
        let peers = &self.cx.peers;
        let ask = |part| peers.call(node, ListHoldingsPart(part));
        // One call does for all but the largest, and each further one is a chance of taking the node for silent.
        match peers.call(node, ListHoldings).await {
            Ok(holdings) => return Some(holdings),
            Err(CallError::TimedOut) => return None,
            Err(_) => {}
        }
        let mut holdings = ask(0).await.ok()?;
        for part in 1..PARTS {
            holdings = holdings.join(ask(part).await.ok()?)?;
        }
        Some(holdings)
    }

    pub(super) async fn list_holdings(self: Rc<Self>, _: NodeId, _: ListHoldings) -> Holdings {
        self.holdings(None).await
    }

    pub(super) async fn list_holdings_part(self: Rc<Self>, _: NodeId, part: ListHoldingsPart) -> Holdings {
        self.holdings(Some(part.0)).await
    }

    async fn holdings(&self, part: Option<u64>) -> Holdings {
        let mut in_use = self.cx.shards.each(Gateway::disks_in_use).await.concat();
        in_use.extend(self.snapshot_sockets.in_use());
        let HolderState { report: holder, ruined_copies, .. } =
            self.cx.holder.read(HolderThread::state).await;
        let Kept { mut logs, pointers, mut staged, catalog_records, may_have_lost_records } =
            self.cx.keeper.read(move |keeper| Kept::by(keeper, part)).await;
        let note = self.undone.note().await;
        let undone = BTreeSet::from_iter(
            logs.extract_if(.., |it| note.is_some_and(|note| note.has(it))).map(|it| it.log),
        );
        staged.retain(|write| !undone.contains(&write.object.disk.into()));
        let view = self.cx.peers.view();
        let life = self.cx.membership.identity().life;
        let has_unreported_restart = view.member(self.cx.peers.me()).is_none_or(|me| me.life != life);
        Holdings {
            has_no_copies: holder.objects == 0 && holder.all_drives_serve,
            staged,
            catalog_records,
            logs,
            pointers,
            in_use,
            may_have_lost_copies: has_unreported_restart
                || may_have_lost_records
                || !holder.all_drives_serve
                || holder.damaged + holder.seen_damaged + holder.beyond_repair > 0
                || holder.has_unread_copies
                || self.damage.is_unreported(ruined_copies),
            is_on_copy: self.cx.membership.is_on_copy() || self.cx.membership.lacks_evidence(),
            is_unproven_voter: self.cx.membership.is_unproven_voter(),
            life,
        }
    }

    pub(super) async fn examine(self: Rc<Self>, _: NodeId, request: Examine) -> Verdict {
        self.judge_by_mark_of(self.cx.peers.me(), &request, None).await
    }

    pub(super) async fn judge_by_mark_of(
        &self,
        keeper: NodeId,
        request: &Examine,
        unread: Option<&Unread>,
    ) -> Verdict {
        let mut lost_before = Vec::new();
        for _ in 0..LOOKS_MAX {
            if let Some(lost) = self.look_for_copies(keeper, request, unread).await {
                if lost.is_empty() {
                    return Verdict::Safe;
                }
                if let Some(object) = lost.iter().find(|object| lost_before.contains(*object)) {
                    tracing::warn!(disk = %request.disk, %object, "the nodes that would stay lack a part of an object");
                    return Verdict::LosesData;
                }
                lost_before = lost;
            }
            self.cx.rt().sleep(BETWEEN_LOOKS).await;
        }
        Verdict::Unknown
    }

    /// Some of the objects that would have no copy. `None` if that can't be told just now.
    async fn look_for_copies(
        &self,
        keeper: NodeId,
        request: &Examine,
        unread: Option<&Unread>,
    ) -> Option<Vec<ObjectId>> {
        let disk = request.disk;
        let mark = self.cx.logs.read_mark_from(keeper, disk.into()).await?;
        let (through, state) =
            self.cx.logs.newest_checkpoint(disk.into(), mark.clone(), &request.keepers).await?;
        let meta = match codec::decode::<Checkpoint>(&state).ok()?.load(&*self.cx.gateway).await {
            // Their clones name what is left of those.
            Ok(meta) => meta.without_deleted_snapshots(),
            Err(Unreadable(list)) => return Some(vec![list]),
        };
        let census = Census { meta: &meta, as_of: through, pages: &*self.cx.gateway };
        let mut named = match census.named(&Region::ALL).await {
            Ok(named) => named,
            Err(Unreadable(page)) => return Some(vec![page]),
        };
        let is_unspent =
            |write: &StagedWrite| write.position > through && write.object.birth >= meta.staging_horizon;
        let staged: Vec<_> = request.staged.iter().copied().filter(is_unspent).collect();
        let uncounted = [&request.absent[..], unread.map_or(&[], |it| &it.nodes)].concat();
        let has_no_answer = Cell::new(false);
        // Coverage from zero is lacking, but a patch may have every block that is needed.
        let is_lost = async |object: ObjectId| {
            if object.is_staged() || object.slot.is_inode() {
                return true;
            }
            let loss = match needed_of(&census, object, false).await {
                Ok(needed) => self.cx.gateway.objects().judge_loss(&needed, &uncounted, true).await.loss,
                Err(_) => Loss::Unknown(Unsure::NoAnswer),
            };
            has_no_answer.update(|before| before || loss == Loss::Unknown(Unsure::NoAnswer));
            loss != Loss::None
        };
        let lost_among = async |named| {
            let mut needs = Needs { disk, through, named, staged: staged.clone() };
            if let Some(Unread { nodes, run }) = unread {
                self.cx.gateway.objects().strike_off_proven(&mut needs, &request.absent, nodes, *run).await;
            }
            let lost = self.cx.gateway.objects().lost_without(needs, &uncounted, &is_lost).await;
            (!has_no_answer.take()).then_some(lost)
        };
        let lost = lost_among(named.clone()).await?;
        if lost.is_empty() {
            return Some(lost);
        }
        let steps = self.lasting_steps(request, &mark, through).await.unwrap_or_default();
        let slots = named.keys().map(|object| object.slot).filter(|slot| !slot.is_inode()).collect();
        let (replaced, count) = (replaced_by(&steps, &slots), named.len());
        for object in Vec::from_iter(named.keys().copied()) {
            if let Some(blocks) = replaced.get(&object.slot)
                && needs_only(&census, object, blocks).await == Ok(true)
            {
                named.remove(&object);
            }
        }
        let mut lost = if named.len() < count { lost_among(named.clone()).await? } else { lost };
        // A power cut may have torn the same overwrite on every home, and then no copy is sound as a whole.
        while unread.is_some() && !lost.is_empty() {
            for &object in &lost {
                let is_data = !object.is_staged() && !object.slot.is_inode();
                let replaced = replaced.get(&object.slot);
                if !(is_data
                    && self.are_needed_blocks_read(&census, object, replaced, &request.absent).await
                    && named.remove(&object).is_some())
                {
                    return Some(lost);
                }
            }
            lost = lost_among(named.clone()).await?;
        }
        Some(lost)
    }

    /// Whether the homes that stay serve every block that a snapshot needs, and those of the live disk that the log
    /// hasn't `replaced`.
    async fn are_needed_blocks_read(
        &self,
        census: &Census<'_, Gateway>,
        object: ObjectId,
        replaced: Option<&BlockMask>,
        absent: &[NodeId],
    ) -> bool {
        let Ok(mut needed) = needed_of(census, object, true).await else { return false };
        if let Some(replaced) = replaced {
            needed.live.iter_mut().for_each(|pin| pin.blocks.subtract(replaced));
        }
        for pin in needed.live.iter().chain(&needed.snapshots) {
            if !self.cx.gateway.objects().are_read_from_homes(object, pin, absent).await {
                return false;
            }
        }
        true
    }

    /// The records after the checkpoint that the next writer is sure to have, up to the first command. That might be a
    /// snapshot, which would need what later records replace.
    async fn lasting_steps(&self, request: &Examine, mark: &Mark, through: Position) -> Option<Vec<Step>> {
        let Examine { disk, absent, roster, running, .. } = request;
        let records = self
            .cx
            .logs
            .lasting_records((*disk).into(), mark, roster.as_ref()?, absent, running.as_ref()?)
            .await?;
        let steps = records.into_iter().filter(|&(position, _)| position > through).map_while(
            |(position, payload)| {
                Some(Step { position, op: codec::decode(&payload.head).ok()?, body: payload.body })
            },
        );
        Some(steps.take_while(|step| step.op.action().is_none()).collect())
    }
}

/// The blocks of some slots that `steps` write or trim.
fn replaced_by(steps: &[Step], slots: &BTreeSet<Slot>) -> BTreeMap<Slot, BlockMask> {
    let mut replaced = BTreeMap::<Slot, BlockMask>::new();
    for blocks in steps.iter().filter_map(Step::blocks).filter(|blocks| !blocks.is_empty()) {
        // A trim can span terabytes, so this goes by the slots that have something.
        for &slot in slots.range(Slot::of_block(blocks.start)..=Slot::of_block(blocks.end - 1)) {
            let rest = blocks.start.max(slot.block(0))..blocks.end;
            slot_runs(rest)
                .take(1)
                .for_each(|(_, indices)| replaced.entry(slot).or_default().insert(indices));
        }
    }
    replaced
}

/// Whether no snapshot needs the object, and the live disk needs no more of it than these blocks.
async fn needs_only(
    census: &Census<'_, Gateway>,
    object: ObjectId,
    blocks: &BlockMask,
) -> Result<bool, Unreadable> {
    let needed = needed_of(census, object, true).await?;
    Ok(needed.live.iter().all(|pin| blocks.includes(&pin.blocks)) && needed.snapshots.is_empty())
}
