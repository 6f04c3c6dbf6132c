//! How a holder answers gateways.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use kelpie_drives::Presence;
use kelpie_env::{Instant, yield_now};
use kelpie_peers::{Call, ProbeStore};
use kelpie_store::{CopyDamage, ReadError, Space, WriteError};
use kelpie_types::{BlockMask, COPIES, Coverage, DiskId, Incarnation, NodeId, ObjectId, Position, Slot};

use crate::messages::{
    AskIfUnlisted, Doubt, FindDamage, Free, Garbage, Inspect, Inspected, ListPieces, ListSlot, Merge,
    MergeInto, Missed, NotStored, Outrun, Read, ReadRuns, Stage, StageRuns, Unchanged, Unwritten, Wanted,
};
use crate::recovery::Cause;
use crate::{Holder, STAGING_NODES};

/// For this long after a guest's request, background work holds back.
const GUEST_MEMORY: Duration = Duration::from_secs(20);
const PROBE_LOOK_INTERVAL: Duration = Duration::from_millis(2);
const PROBE_WAIT_MAX: Duration = Duration::from_secs(1);
const REMOVALS_PER_TURN: usize = 256;

impl Holder {
    /// A guest needed this node then, as a gateway or a keeper.
    pub fn note_guest(&self, at: Instant) {
        self.last_guest.update(|last| last.max(at));
    }

    /// Whether guests have lately needed this node, as a holder, a gateway or a keeper.
    pub fn has_guests(&self) -> bool {
        let last = self.last_guest.get();
        last.0 != 0 && self.peers.rt().now() - last < GUEST_MEMORY
    }

    pub(crate) async fn read(self: Rc<Self>, _: NodeId, Read(reads): Read) -> <Read as Call>::Reply {
        if let Err(refusal) = self.admit_reads(&reads).await {
            return vec![Err(refusal); reads.len()];
        }
        let reads = reads.iter().map(|read| self.store.read(read.object, read.version, &read.blocks));
        futures::future::join_all(reads).await
    }

    pub(crate) async fn read_runs(
        self: Rc<Self>,
        _: NodeId,
        ReadRuns(read): ReadRuns,
    ) -> <ReadRuns as Call>::Reply {
        self.admit_reads(std::slice::from_ref(&read)).await?;
        self.store.read_runs(read.object, read.version, &read.blocks).await
    }

    async fn admit_reads(&self, reads: &[Wanted]) -> Result<(), ReadError> {
        // Nothing has turned this node's own calls away, since they come unencoded.
        if !self.store.is_in_service() {
            return Err(ReadError::Unknown);
        }
        if reads.iter().any(|read| !read.object.slot.is_inode()) {
            self.last_guest.set(self.peers.rt().now());
        }
        self.fence.until_earlier_have_ended(self.peers.view().losses_accepted).await;
        Ok(())
    }

    pub(crate) async fn merge(self: Rc<Self>, from: NodeId, merge: Merge) -> Result<(), NotStored> {
        self.merge_unless_fenced(from, merge, None).await
    }

    pub(crate) async fn merge_into(
        self: Rc<Self>,
        from: NodeId,
        MergeInto(incarnation, merge): MergeInto,
    ) -> Result<(), NotStored> {
        self.merge_unless_fenced(from, merge, Some(incarnation)).await
    }

    pub(crate) async fn ask_if_unlisted(self: Rc<Self>, _: NodeId, _: AskIfUnlisted) -> Option<Incarnation> {
        self.fence.incarnation().filter(|_| !self.fence.is_listed(&self.peers))
    }

    /// The writer was confirmed after it had heard of the `named` incarnation.
    async fn merge_unless_fenced(
        &self,
        from: NodeId,
        merge: Merge,
        named: Option<Incarnation>,
    ) -> Result<(), NotStored> {
        let disks = merge.changes.iter().map(|change| change.object.disk);
        if self.is_older(from) && !Box::pin(self.older_writers.may_change(disks)).await {
            return Err(NotStored::TryAgain);
        }
        let is_named = named.is_some() && named == self.fence.incarnation();
        if !(is_named || self.fence.is_listed(&self.peers)) || self.peers.is_fenced_off(merge.epoch) {
            return Err(NotStored::TryAgain);
        }
        let _under_way = self.fence.begin(self.peers.view().losses_accepted);
        self.store_changes(merge, COPIES).await
    }

    /// A stand-in doesn't pass a staged object on: it has three copies, and will soon be dead.
    pub(crate) async fn stage(self: Rc<Self>, _: NodeId, stage: Stage) -> Result<(), NotStored> {
        let merge = Merge { epoch: stage.epoch, changes: stage.changes, space: Space::Normal };
        self.store_changes(merge, STAGING_NODES).await
    }

    pub(crate) async fn stage_runs(self: Rc<Self>, from: NodeId, stage: StageRuns) -> Result<(), NotStored> {
        // As for reads.
        if !self.store.is_in_service() {
            return Err(NotStored::TryAgain);
        }
        let changes = stage.objects.into_iter().map(|object| Rc::new(object.into())).collect();
        self.stage(from, Stage { epoch: stage.epoch, lane: stage.lane, changes }).await
    }

    pub(crate) async fn probe_store(self: Rc<Self>, _: NodeId, probe: ProbeStore) -> bool {
        let (rt, came_at) = (self.peers.rt(), self.peers.rt().now());
        self.last_guest.set(came_at);
        self.probed.notify();
        let wait_max = PROBE_WAIT_MAX.max(probe.write_time_max.saturating_mul(2));
        while self.write_time.get() <= probe.write_time_max && rt.now() - came_at < wait_max {
            let is_on_earlier_batch = self.store.stall() > rt.now() - came_at;
            if !is_on_earlier_batch {
                return true;
            }
            rt.sleep(PROBE_LOOK_INTERVAL).await;
        }
        false
    }

    /// Ends when a gateway next suspects this holder of being late.
    pub async fn probed(&self) {
        self.probed.notified().await;
    }

    /// How long a small synced write takes on this node's drive, as it was last timed.
    pub fn write_time(&self) -> Duration {
        self.write_time.get()
    }

    pub fn set_write_time(&self, time: Duration) {
        self.write_time.set(time);
    }

    /// The changes may stay here if this is among the first `rightful` nodes that are up.
    async fn store_changes(&self, merge: Merge, rightful: usize) -> Result<(), NotStored> {
        self.last_guest.set(self.peers.rt().now());
        let partitions: Vec<_> = merge.changes.iter().map(|change| change.object.partition()).collect();
        let changes = merge.changes.into_iter().map(Rc::unwrap_or_clone).collect();
        let stored = self.store.merge(changes, merge.space).await;
        // If the sender went by another epoch, some holder may have been left out, or this node be none.
        let view = self.peers.view();
        for partition in partitions {
            if merge.epoch != view.number || !view.first_up(partition, rightful).contains(&self.peers.me()) {
                self.doubt(partition, Cause::StandIn);
            }
        }
        stored.map_err(|error| match error {
            WriteError::Full => NotStored::Full,
            WriteError::Unstaged => NotStored::Unstaged,
            WriteError::Interrupted | WriteError::Invalid => NotStored::TryAgain,
        })
    }

    pub(crate) async fn free(self: Rc<Self>, from: NodeId, Free(garbage): Free) {
        // A host that has rebooted audits all its copies anyway.
        if !self.fence.is_listed(&self.peers) {
            return;
        }
        let garbage = if self.is_older(from) { Box::pin(self.vet(garbage)).await } else { garbage };
        futures::future::join_all(garbage.into_iter().map(|garbage| self.discard(garbage))).await;
    }

    /// Frees what has been proved dead.
    pub async fn discard(&self, garbage: Garbage) {
        let _under_way = self.fence.begin(self.peers.view().losses_accepted);
        match garbage {
            Garbage::Blocks { object, after, pins, .. } if pins.is_empty() && after < object.birth => {
                self.store.remove(object)
            }
            Garbage::Blocks { object, after, as_of, pins } => {
                // The only failure is that there is no copy.
                let _ = self.store.retain(object, after, as_of, &pins).await;
            }
            Garbage::Unpromoted { staged, object, position } => {
                self.promote_late(staged, object, position).await
            }
            Garbage::Disk(disk) => self.remove_disk(disk).await,
        }
    }

    async fn remove_disk(&self, disk: DiskId) {
        let first = ObjectId::first_in(disk, Slot(0));
        loop {
            let mut copies = self.store.scan(first, REMOVALS_PER_TURN);
            copies.retain(|copy| copy.object.disk == disk);
            if copies.is_empty() {
                return;
            }
            copies.into_iter().for_each(|copy| self.store.remove(copy.object));
            yield_now().await;
        }
    }

    pub(crate) async fn take_doubts(self: Rc<Self>, _: NodeId, Doubt(partitions): Doubt) {
        partitions.into_iter().for_each(|partition| self.doubt(partition, Cause::Asked));
    }

    pub(crate) async fn outrun(self: Rc<Self>, _: NodeId, outrun: Outrun) -> bool {
        self.store.has_outrun(outrun.object, &outrun.pins).await
    }

    pub(crate) async fn missed(self: Rc<Self>, _: NodeId, request: Missed) -> Option<Vec<BlockMask>> {
        let Missed { object, pins, counts_gone } = request;
        let is_damaged = match self.store.look_up(object) {
            Presence::Absent => return Some(pins.into_iter().map(|pin| pin.blocks).collect()),
            Presence::Unknown => return None,
            Presence::Held(copy) => copy.damaged,
        };
        let is_final =
            !is_damaged || (self.has_only_lost_blocks(object).await && self.is_beyond_repair(object));
        let missed = self.store.missed(object, &pins, counts_gone).await.ok()?;
        // A power cut can tear write-back that no checkpoint names.
        let is_damage_elsewhere =
            async || missed.iter().all(BlockMask::is_empty) && self.store.known_damage(object).await.is_ok();
        (is_final || is_damage_elsewhere().await).then_some(missed)
    }

    pub(crate) async fn unwritten(
        self: Rc<Self>,
        _: NodeId,
        Unwritten(wanted): Unwritten,
    ) -> Option<(Position, BlockMask)> {
        self.store.unwritten(wanted.object, wanted.version, &wanted.blocks).await.ok()
    }

    pub(crate) async fn unchanged(self: Rc<Self>, _: NodeId, request: Unchanged) -> Option<BlockMask> {
        let Unchanged { wanted, since } = request;
        self.store.unchanged(wanted.object, since, wanted.version, &wanted.blocks).await.ok()
    }

    pub(crate) async fn list_pieces(self: Rc<Self>, _: NodeId, request: ListPieces) -> Vec<Coverage> {
        self.store.pieces(request.0)
    }

    pub(crate) async fn inspect(self: Rc<Self>, _: NodeId, inspect: Inspect) -> Inspected {
        let copies = inspect.objects.into_iter().map(|object| self.store.look_up(object)).collect();
        Inspected { copies }
    }

    pub(crate) async fn find_damage(self: Rc<Self>, _: NodeId, request: FindDamage) -> Option<CopyDamage> {
        self.store.find_damage(request.0).await.ok()
    }

    pub(crate) async fn list_slot(
        self: Rc<Self>,
        _: NodeId,
        ListSlot(disk, slot): ListSlot,
    ) -> Vec<CopyDamage> {
        let mut copies = Vec::new();
        for info in self.store.list(ObjectId::first_in(disk, slot).partition()) {
            let object = info.object;
            if (object.disk, object.slot) != (disk, slot) {
                continue;
            }
            if info.damaged || self.store.has_seen_damage(object) {
                copies.extend(self.store.known_damage(object).await.ok());
            } else {
                copies.push(CopyDamage { info, blocks: BTreeSet::new() });
            }
        }
        copies
    }
}
