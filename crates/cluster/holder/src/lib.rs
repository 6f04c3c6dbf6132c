//! Objects across the cluster, as `docs/internals/objects.md` describes them.
//!
//! [`Holder`] serves this node's copies and sees that they reach their homes. [`Objects`] is the
//! client that gateways read and write back through. Neither knows what an inode is.

mod client;
mod collect;
mod damage;
mod fence;
mod lost_writes;
mod messages;
mod older_writers;
mod policies;
mod recovery;
mod scrub;
mod serve;
mod verify;

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

pub use client::{
    Fault, Inspection, Inspections, Loss, Needed, Needs, Objects, ReadError, Remains, StagedWrite, Staging,
    Stagings, StoreError, Summed, Terms, Unsure, Urgency,
};
pub use collect::{AuditCost, Audited, CheckpointId};
use kelpie_drives::Drives;
use kelpie_env::{Folder, Instant, Pacer, Role, Signal};
use kelpie_epoch::Usage;
use kelpie_peers::{Peers, Sibling};
pub use kelpie_store::Space;
use kelpie_types::{DiskId, Incarnation, ObjectId, Partition, Position};
pub use lost_writes::LeftBehind;
pub use messages::{Garbage, Reading};
use messages::{Read, ReadRuns, StageRuns};
use recovery::{Cause, Pass};
pub use scrub::ScrubReport;
use serde::{Deserialize, Serialize};

/// How far down the placement order a copy is looked for, short of asking everybody.
const NEAR_NODES: usize = 8;
/// How far down it a write may be staged.
const STAGING_NODES: usize = 5;

/// Tells which of this node's copies are garbage. Inodes live a layer up, so it is handed in.
pub trait Auditor {
    /// Frees whatever of these copies can be proved dead. It may do nothing if proof can't be had.
    fn audit(&self, objects: Vec<ObjectId>) -> kelpie_env::Local<'_, ()>;

    /// The same for the first few of one disk's copies, so that the caller can pace the work.
    fn audit_first(&self, objects: Vec<ObjectId>) -> kelpie_env::Local<'_, Audited>;

    /// Of a committed checkpoint of the disk, most likely the newest.
    fn checkpoint_id(&self, disk: DiskId) -> kelpie_env::Local<'_, Option<CheckpointId>>;

    /// Whether any inode may need one of these writes to the object. `None` if that can't be told yet.
    fn needs_any(
        &self,
        object: ObjectId,
        writes: Vec<(u16, Position)>,
    ) -> kelpie_env::Local<'_, Option<bool>>;

    /// The checkpoint from which the disk's log was last salvaged, or zero if it never was. `None` if it can't be told,
    /// or the log may have a salvage beyond those of the first `losses_accepted` losses.
    fn salvaged_at(&self, disk: DiskId, losses_accepted: u64) -> kelpie_env::Local<'_, Option<Position>>;

    /// Whether the disk's keepers show, from now on, that its log hasn't gone back since its last writer began.
    fn rules_out_restore(&self, disk: DiskId) -> kelpie_env::Local<'_, bool>;
}

pub struct Holder {
    peers: Peers,
    store: Rc<Drives>,
    /// Partitions that a lost drive had, and whose other holders are yet to be told.
    unannounced: RefCell<BTreeSet<Partition>>,
    fence: fence::Fence,
    older_writers: older_writers::OlderWriters,
    doubts: recovery::Doubts,
    deferred: recovery::Deferred,
    intake: recovery::Intake,
    fetched: recovery::Fetched,
    repairs: RefCell<recovery::Summary>,
    /// Patches that no other home can add anything to. Whether that is a loss takes the inodes to tell.
    final_patches: RefCell<BTreeSet<ObjectId>>,
    /// Paces what recovery reads from this node.
    outflow: Pacer,
    /// The same for nodes that are filling, so that a slow one doesn't set the pace of other repairs.
    fill_outflow: Pacer,
    /// Paces what the homes read before this node drops a copy.
    proving: Pacer,
    /// When a guest last needed this node.
    last_guest: Cell<Instant>,
    /// This node has been away, and hasn't since been through its copies for ones that died meanwhile.
    may_hold_garbage: Cell<bool>,
    returned: Signal,
    probed: Signal,
    write_time: Cell<Duration>,
    disputes: recovery::Disputes,
    reconciliations: recovery::Reconciliations,
    lost_blocks: recovery::LostBlocks,
    scrubber: scrub::Scrubber,
    verifier: verify::Verifier,
    ruined_copies: Cell<u64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct HolderReport {
    /// Its stores are still being loaded, so the rest says nothing.
    pub is_loading: bool,
    /// On the drives that it can count on, which are all of them only if `all_drives_serve`.
    pub objects: u64,
    pub all_drives_serve: bool,
    pub used_bytes: u64,
    pub free_bytes: u64,
    /// Partitions that are still to be compared with their homes.
    pub doubted_partitions: u64,
    /// Copies in those, less the ones already seen to.
    pub objects_left: u64,
    /// Copies that are only patches, and that recovery may yet complete.
    pub patches: u64,
    /// Copies with damage that is being mended, and with damage that a check has only reported.
    pub damaged: u64,
    pub seen_damaged: u64,
    /// Copies with no damage but blocks that no node has intact.
    pub beyond_repair: u64,
    pub examples: Examples,
    /// Some store isn't known to be whole, and it has yet to read all of that.
    pub has_unread_copies: bool,
    pub bytes_copied: u64,
    pub scrub: ScrubReport,
    pub checked_bytes: u64,
}

/// One of the copies behind each of a report's counts, for a status to name.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Examples {
    pub patch: Option<ObjectId>,
    pub damaged: Option<ObjectId>,
    pub beyond_repair: Option<ObjectId>,
}

impl HolderReport {
    pub fn usage(&self) -> Usage {
        Usage::new(self.used_bytes, self.free_bytes)
    }
}

impl Holder {
    /// It answers once it is [in service](Self::put_in_service). Background work waits for [`run`](Self::run). Its own notes go in `folder`.
    pub fn start(
        peers: Peers,
        store: Rc<Drives>,
        folder: Rc<dyn Folder>,
        scrub_period: Duration,
    ) -> Rc<Self> {
        let holder = Rc::new(Self {
            fence: fence::Fence::default(),
            older_writers: older_writers::OlderWriters::default(),
            doubts: recovery::Doubts::default(),
            deferred: recovery::Deferred::default(),
            intake: recovery::Intake::new(peers.rt()),
            fetched: recovery::Fetched::default(),
            repairs: RefCell::default(),
            final_patches: RefCell::default(),
            outflow: Pacer::new(peers.rt().clone(), recovery::BURST),
            fill_outflow: Pacer::new(peers.rt().clone(), recovery::BURST),
            proving: Pacer::new(peers.rt().clone(), recovery::BURST),
            last_guest: Cell::default(),
            may_hold_garbage: Cell::new(true),
            returned: Signal::default(),
            probed: Signal::default(),
            write_time: Cell::default(),
            lost_blocks: recovery::LostBlocks::default(),
            disputes: recovery::Disputes::default(),
            reconciliations: recovery::Reconciliations::default(),
            scrubber: scrub::Scrubber::new(scrub_period, folder),
            verifier: verify::Verifier::default(),
            ruined_copies: Cell::new(0),
            peers: peers.clone(),
            store,
            unannounced: RefCell::default(),
        });
        // While its stores load it is like a node that is off. Any answer would have others take it for empty.
        let is_ready = |holder: &Self| holder.store.is_in_service();
        peers.serve_once_ready(&holder, is_ready, Self::export);
        peers.serve_once_ready(&holder, is_ready, Self::resend);
        peers.serve_once_ready(&holder, is_ready, Self::lacks_blocks);
        peers.serve_once_ready(&holder, is_ready, Self::fetch);
        peers.serve_once_ready(&holder, is_ready, Self::find_damage);
        peers.serve_once_ready(&holder, is_ready, Self::reconcile);
        peers.serve_once_ready(&holder, is_ready, Self::dispute);
        peers.serve_once_ready(&holder, is_ready, Self::read);
        peers.serve_once_ready(&holder, is_ready, Self::read_runs);
        peers.serve_once_ready(&holder, is_ready, Self::stage_runs);
        peers.serve_once_ready(&holder, is_ready, Self::merge);
        peers.serve_once_ready(&holder, is_ready, Self::merge_into);
        peers.serve_once_ready(&holder, is_ready, Self::ask_if_unlisted);
        peers.serve_once_ready(&holder, is_ready, Self::stage);
        peers.serve_once_ready(&holder, is_ready, Self::probe_store);
        peers.serve_once_ready(&holder, is_ready, Self::free);
        peers.serve_once_ready(&holder, is_ready, Self::take_doubts);
        peers.serve_once_ready(&holder, is_ready, Self::inspect);
        peers.serve_once_ready(&holder, is_ready, Self::list_pieces);
        peers.serve_once_ready(&holder, is_ready, Self::list_slot);
        peers.serve_once_ready(&holder, is_ready, Self::verify);
        peers.serve_once_ready(&holder, is_ready, Self::outrun);
        peers.serve_once_ready(&holder, is_ready, Self::missed);
        peers.serve_once_ready(&holder, is_ready, Self::unwritten);
        peers.serve_once_ready(&holder, is_ready, Self::unchanged);
        peers.serve_once_ready(&holder, is_ready, Self::compare);
        peers.serve_once_ready(&holder, is_ready, Self::consider_offer);
        holder
    }

    /// It takes write-back only from writers that were confirmed after this, its node's keeper's, had begun.
    pub fn set_incarnation(&self, incarnation: Incarnation) {
        self.fence.set_incarnation(incarnation);
    }

    /// What the node's other threads need to call it. Their reads and staged writes are never copied.
    pub fn introduce(&self) -> Sibling {
        self.peers
            .introduce(Role::Holder)
            .unencoded::<Read>()
            .unencoded::<ReadRuns>()
            .unencoded::<StageRuns>()
    }

    /// See [`Drives::put_in_service`].
    pub fn put_in_service(&self) {
        self.store.put_in_service();
        self.store.partitions().into_iter().for_each(|partition| self.doubt(partition, Cause::Started));
    }

    /// Recovers, mends and scrubs for as long as the node lives. Call it once the node has an epoch.
    pub fn run(self: &Rc<Self>, auditor: Rc<dyn Auditor>) {
        let rt = self.peers.rt();
        self.older_writers.set_auditor(&auditor);
        rt.spawn(self.clone().follow_epochs());
        rt.spawn(self.clone().follow_drives());
        rt.spawn(self.clone().follow_fetches());
        self.intake.filling.begin(rt.now());
        for pass in [Pass::Repair, Pass::Screen, Pass::Fill, Pass::StandIn] {
            rt.spawn(self.clone().settle_doubts(pass, auditor.clone()));
        }
        rt.spawn(self.clone().supply_late_targets(auditor.clone()));
        rt.spawn(self.clone().mend(auditor.clone()));
        rt.spawn(self.clone().collect_garbage(auditor.clone()));
        rt.spawn(self.clone().audit_filled_copies(auditor.clone()));
        rt.spawn(self.clone().scrub(auditor));
    }

    pub fn store(&self) -> &Rc<Drives> {
        &self.store
    }

    /// Has this node make sure that the partition's homes have all that it has.
    fn doubt(&self, partition: Partition, cause: Cause) {
        if self.store.count(partition) > 0 {
            self.doubts.raise(partition, cause);
        }
    }

    /// What recovery has brought to this node since it started.
    pub fn bytes_copied(&self) -> u64 {
        self.intake.bytes_copied()
    }

    /// How many copies it has had to drop since it started, because their block maps were ruined.
    /// A lost drive counts as one.
    pub fn ruined_copies(&self) -> u64 {
        self.ruined_copies.get()
    }

    pub fn usage(&self) -> Usage {
        let usage = self.store.usage();
        Usage::new(usage.used_bytes, usage.free_bytes)
    }

    pub fn report(&self) -> HolderReport {
        let usage = self.store.usage();
        let (doubted_partitions, objects_left) = self.left_to_repair();
        let final_patches = self.final_patches.borrow();
        // A staged copy that write-back has just emptied covers nothing, and is about to go.
        let is_open_patch = |it: &&ObjectId| !it.is_staged() && !final_patches.contains(it);
        let (lost, damaged): (Vec<_>, Vec<_>) =
            self.store.damaged().into_iter().partition(|&it| self.lost_blocks.explain(it));
        let patches = Vec::from_iter(self.store.incomplete().iter().filter(is_open_patch).copied());
        HolderReport {
            is_loading: !self.store.is_in_service(),
            objects: usage.objects,
            all_drives_serve: self.store.all_serve(),
            used_bytes: usage.used_bytes,
            free_bytes: usage.free_bytes,
            doubted_partitions: doubted_partitions + self.partitions_awaiting_drives(),
            objects_left,
            patches: patches.len() as u64,
            examples: Examples {
                patch: patches.first().copied(),
                damaged: damaged.first().copied(),
                beyond_repair: lost.first().copied(),
            },
            damaged: damaged.len() as u64,
            beyond_repair: lost.len() as u64,
            seen_damaged: self.store.count_unmarked_damage(),
            has_unread_copies: self.store.has_unread_copies(),
            bytes_copied: self.intake.bytes_copied(),
            scrub: self.scrubber.report(self.peers.rt().unix_time()),
            checked_bytes: self.verifier.bytes_read.get(),
        }
    }
}
