//! The slow round that finds garbage. Writers free what dies, but only as far as they live to and can reach.

use std::hash::BuildHasher;
use std::rc::Rc;
use std::time::Duration;

use kelpie_env::{Pacer, race};
use kelpie_store::CopyInfo;
use kelpie_types::{DiskId, Map, ObjectId};
use rustc_hash::FxBuildHasher;

use crate::{Auditor, Holder};

/// Objects a second.
const AUDIT_RATE: u64 = 100;
const AUDIT_RATE_AFTER_ABSENCE: u64 = 2000;
/// Fetching a disk's checkpoint costs about as much as auditing this many objects.
const DISK_COST: u64 = 20;
/// In a large cluster a holder has a few objects of nearly every disk, and would never stop making calls for them.
/// So after this many in a round, disks are charged more.
const CHEAP_DISKS: u64 = 64;
const LATER_DISK_COST: u64 = 100;
/// A read of an inode's page from another node.
const READ_COST: u64 = 5;
/// With many snapshots, finding the cached pages is most of the work.
const LOOKUPS_PER_OBJECT: u64 = 256;
const AUDIT_BATCH: usize = 128;
/// The checkpoint that proves a block dead commits only after its successor has been stored.
const AFTER_FILLING: Duration = Duration::from_millis(500);
const BETWEEN_ROUNDS: Duration = Duration::from_secs(20);
/// After this, even what hasn't changed is judged again. A late message can bring a dead block back unseen.
const VERDICTS_KEPT_FOR: Duration = Duration::from_secs(24 * 3600);
/// Enough for a host's 5 million copies, in 6 MB.
const VERDICTS_MAX: usize = 100_000;

/// A hash of a checkpoint. A collision only puts an audit off.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CheckpointId(pub u64);

/// How often an audit needed a part of an inode, and how often that wasn't cached.
#[derive(Clone, Copy, Debug, Default)]
pub struct AuditCost {
    pub lookups: u64,
    pub reads: u64,
}

#[derive(Clone, Copy, Debug)]
pub struct Audited {
    /// How many copies were judged, or couldn't be. It is at least one.
    pub count: usize,
    pub cost: AuditCost,
    /// They have no garbage for as long as they and this checkpoint stay as they are.
    pub clean_by: Option<CheckpointId>,
}

/// The batches of copies that had no garbage, by their first object: their hash, and the checkpoint that showed it.
type Verdicts = Map<ObjectId, (u64, CheckpointId)>;

/// One pass through all of a holder's copies.
struct Round<'a> {
    auditor: &'a dyn Auditor,
    pacer: &'a Pacer,
    rate: u64,
    verdicts: &'a mut Verdicts,
    /// The last disk that was asked about, which answers for all its batches.
    checkpoint: Option<(DiskId, Option<CheckpointId>)>,
}

impl Round<'_> {
    /// Audits some copies of one disk, unless nothing has changed since they were found clean.
    async fn audit(&mut self, copies: &[CopyInfo]) {
        let (first, hash) = (copies[0].object, FxBuildHasher.hash_one(copies));
        if let Some(&(_, basis)) = self.verdicts.get(&first).filter(|verdict| verdict.0 == hash)
            && self.checkpoint_of(first.disk).await == Some(basis)
        {
            return self.pacer.pay(copies.len() as u64, self.rate).await;
        }
        self.verdicts.remove(&first);
        let objects: Vec<_> = copies.iter().map(|copy| copy.object).collect();
        let basis = audit_paced(self.auditor, &objects, self.pacer, self.rate).await;
        if let Some(basis) = basis.filter(|_| self.verdicts.len() < VERDICTS_MAX) {
            self.verdicts.insert(first, (hash, basis));
        }
    }

    async fn checkpoint_of(&mut self, disk: DiskId) -> Option<CheckpointId> {
        if self.checkpoint.is_none_or(|(last, _)| last != disk) {
            self.checkpoint = Some((disk, self.auditor.checkpoint_id(disk).await));
        }
        self.checkpoint?.1
    }
}

/// Audits copies of one disk at `rate`, counting what their inodes cost. Gives the checkpoint by which all are clean.
async fn audit_paced(
    auditor: &dyn Auditor,
    mut objects: &[ObjectId],
    pacer: &Pacer,
    rate: u64,
) -> Option<CheckpointId> {
    let mut bases = Vec::new();
    while !objects.is_empty() {
        let Audited { count, cost, clean_by } = auditor.audit_first(objects.to_vec()).await;
        pacer.pay(count as u64 + READ_COST * cost.reads + cost.lookups / LOOKUPS_PER_OBJECT, rate).await;
        bases.push(clean_by);
        objects = &objects[count..];
    }
    bases.dedup();
    if let [basis] = bases[..] { basis } else { None }
}

impl Holder {
    pub(crate) async fn collect_garbage(self: Rc<Self>, auditor: Rc<dyn Auditor>) {
        let rt = self.peers.rt();
        let pacer = Pacer::new(rt.clone(), Duration::ZERO);
        let (mut verdicts, mut kept_since) = (Verdicts::default(), rt.now());
        loop {
            let returned = self.returned.notified();
            if self.may_hold_garbage.get() || rt.now() - kept_since >= VERDICTS_KEPT_FOR {
                (verdicts, kept_since) = (Verdicts::default(), rt.now());
            }
            let rate = if self.may_hold_garbage.get() { AUDIT_RATE_AFTER_ABSENCE } else { AUDIT_RATE };
            let round = async {
                let (auditor, pacer, verdicts) = (&*auditor, &pacer, &mut verdicts);
                self.audit_all(Round { auditor, pacer, rate, verdicts, checkpoint: None }).await;
                self.may_hold_garbage.set(false);
                rt.sleep(rt.jitter(BETWEEN_ROUNDS)).await;
            };
            // A node that has been away starts again, since anything may have died meanwhile.
            race(returned, round).await;
        }
    }

    /// A fetch replaces nothing, so a copy that has caught up has two of each block that was overwritten meanwhile.
    pub(crate) async fn audit_filled_copies(self: Rc<Self>, auditor: Rc<dyn Auditor>) {
        let rt = self.peers.rt();
        let pacer = Pacer::new(rt.clone(), Duration::ZERO);
        loop {
            let objects = self.store.next_filled().await;
            rt.sleep(AFTER_FILLING).await;
            for of_one_disk in objects.chunk_by(|a, b| a.disk == b.disk).flat_map(|it| it.chunks(AUDIT_BATCH))
            {
                audit_paced(&*auditor, of_one_disk, &pacer, AUDIT_RATE_AFTER_ABSENCE).await;
                pacer.pay(DISK_COST, AUDIT_RATE_AFTER_ABSENCE).await;
            }
        }
    }

    async fn audit_all(&self, mut round: Round<'_>) {
        let (mut last, mut disks) = (None, 0);
        loop {
            // Each disk begins a batch, so that changes to one leave the others' batches as they were.
            let mut copies = self.store.scan(last.unwrap_or_default(), AUDIT_BATCH + 1);
            copies.retain(|copy| Some(copy.object) > last);
            copies.truncate(AUDIT_BATCH);
            let Some(batch) = copies.chunk_by(|a, b| a.object.disk == b.object.disk).next() else { return };
            round.audit(batch).await;
            disks += 1;
            let is_cheap = disks <= CHEAP_DISKS || self.may_hold_garbage.get();
            round.pacer.pay(if is_cheap { DISK_COST } else { LATER_DISK_COST }, round.rate).await;
            last = batch.last().map(|copy| copy.object);
        }
    }
}
