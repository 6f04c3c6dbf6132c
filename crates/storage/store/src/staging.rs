//! Storing new staged objects. A guest waits for each, so they don't queue behind the writer's batches.
//!
//! A short one's blocks and records go to the drive together. A crash can therefore leave a commit whose blocks never
//! arrived. No commit follows one of these until its blocks are durable, so only the log's last is in doubt, and the
//! next start reads its blocks to decide.
//!
//! Long ones would keep the log for milliseconds that way, while the thread had nothing to do. So several of their
//! batches are under way at once, and each takes the log only when its blocks are durable.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;

use bytes::Bytes;
use futures::future::join_all;
use kelpie_env::{FileError, Instant, Signal, Witness, yield_now};
use kelpie_types::{DiskId, Map, ObjectId, Set};

use crate::batch::Batch;
use crate::jobs::{BATCH_BYTES_MAX, BATCH_JOBS_MAX, Jobs};
use crate::pages::{Pages, Via};
use crate::promote::Sources;
use crate::record::Record;
use crate::shared::{Job, Merge, Shared};
use crate::space::Allocator;
use crate::{entry, root};

/// A database's commit is no longer than this. Such merges have batches of their own.
const SHORT_BYTES_MAX: usize = 160 << 10;
/// One can be planned, and one logged, while the drive has the third.
const LONG_BATCHES_MAX: usize = 3;
/// A batch of long merges takes no more once it has this much. The others wait behind all of it in the drive.
const LONG_BATCH_BYTES: usize = 1 << 20;

#[derive(Default)]
pub struct Staging {
    short: RefCell<VecDeque<Merge>>,
    long: RefCell<LongQueue>,
    arrived: Signal,
    /// The copies that the batches under way are making. Nothing else may change them meanwhile.
    making: RefCell<Set<ObjectId>>,
    batch_ended: Signal,
    /// When each task began its present batch. The first takes the short merges.
    busy_since: [Cell<Option<Instant>>; 1 + LONG_BATCHES_MAX],
}

/// Every other turn goes to the disk with least waiting, which is likely to be done soonest, and the rest to the oldest.
#[derive(Default)]
struct LongQueue {
    merges: VecDeque<(DiskId, Merge)>,
    bytes_by_disk: Map<DiskId, usize>,
    was_oldest: bool,
}

impl LongQueue {
    fn push(&mut self, merge: Merge) {
        let disk = merge.changes[0].object.disk;
        *self.bytes_by_disk.entry(disk).or_default() += merge.weight();
        self.merges.push_back((disk, merge));
    }

    fn next_disk(&mut self) -> Option<DiskId> {
        self.was_oldest = !self.was_oldest;
        let mut disks = self.merges.iter().map(|&(disk, _)| disk);
        if self.was_oldest { disks.next() } else { disks.min_by_key(|disk| self.bytes_by_disk[disk]) }
    }

    /// The oldest of that disk's, or else of any.
    fn pop(&mut self, preferred: DiskId) -> Option<Merge> {
        let at = self.merges.iter().position(|&(disk, _)| disk == preferred).unwrap_or(0);
        let (disk, merge) = self.merges.remove(at)?;
        let left = self.bytes_by_disk.remove(&disk).expect("each merge is counted") - merge.weight();
        self.bytes_by_disk.extend((left > 0).then_some((disk, left)));
        Some(merge)
    }
}

impl Staging {
    pub fn push(&self, merge: Merge) {
        match merge.weight() {
            ..=SHORT_BYTES_MAX => self.short.borrow_mut().push_back(merge),
            _ => self.long.borrow_mut().push(merge),
        }
        self.arrived.notify();
    }

    /// When the oldest batch under way began.
    pub fn busy_since(&self) -> Option<Instant> {
        self.busy_since.iter().filter_map(Cell::get).min()
    }

    /// Whether long writes are waiting, or under way.
    pub fn has_long_writes(&self) -> bool {
        self.has_work(true) || self.busy_since[1..].iter().any(|since| since.get().is_some())
    }

    fn has_work(&self, is_long: bool) -> bool {
        if is_long { !self.long.borrow().merges.is_empty() } else { !self.short.borrow().is_empty() }
    }
}

impl Shared {
    /// Waits until no copy that is being staged has been removed, or has a job waiting. That is seldom any wait.
    pub async fn until_clear_of_staging(&self) {
        let is_clear = || {
            let (making, index) = (self.staging.making.borrow(), self.index.borrow());
            let clashes = |job: &Job| match job {
                Job::Merge(merge) => merge.objects().any(|object| making.contains(&object)),
                Job::Amend(amend) => making.contains(&amend.watch.object),
            };
            let is_removed = |object| index.doomed.contains(object);
            making.is_empty() || !(making.iter().any(is_removed) || self.jobs.borrow().iter().any(clashes))
        };
        self.staging.batch_ended.until(|| is_clear().then_some(())).await
    }
}

pub async fn run(shared: Rc<Shared>, allocator: Rc<Allocator>) {
    join_all((0..=LONG_BATCHES_MAX).map(|task| make_batches(&shared, &allocator, task))).await;
}

async fn make_batches(shared: &Shared, allocator: &Allocator, task: usize) {
    let (staging, is_long) = (&shared.staging, task > 0);
    loop {
        staging.arrived.until(|| staging.has_work(is_long).then_some(())).await;
        if shared.is_closed.get() {
            return;
        }
        staging.busy_since[task].set(Some(shared.rt.now()));
        let merges = gather(shared, is_long);
        let objects = Vec::from_iter(merges.iter().flat_map(Merge::objects));
        staging.making.borrow_mut().extend(&objects);
        commit(shared, allocator, merges, is_long).await;
        objects.iter().for_each(|object| _ = staging.making.borrow_mut().remove(object));
        staging.busy_since[task].set(None);
        staging.batch_ended.notify();
        // The writer tidies up after these tasks too.
        shared.work.notify();
        yield_now().await;
    }
}

async fn commit(shared: &Shared, allocator: &Allocator, merges: Vec<Merge>, is_long: bool) {
    let log_has_room = shared.log.top_up().await;
    let mut batch = Batch::new(shared, allocator);
    let mut jobs = Jobs { merges: batch.admit(merges, log_has_room).await, ..Jobs::default() };
    Record::Unverified.append_to(&mut batch.records);
    let before_jobs = batch.records.len();
    batch.merge(&mut jobs.merges, Sources::default()).await;
    let outcome = match batch.records.len() > before_jobs {
        true if is_long => batch.commit_after_blocks().await,
        true => batch.commit_in_one_round().await,
        false => Ok(()),
    };
    shared.note_commit();
    jobs.answer(Vec::new(), outcome);
}

/// Takes the merges that make new copies. The others may clash with the writer's work, so they join it.
fn gather(shared: &Shared, is_long: bool) -> Vec<Merge> {
    let Staging { short, long, making, .. } = &shared.staging;
    let (index, claimed, making) = (shared.index.borrow(), shared.claimed.borrow(), making.borrow());
    let is_new = |object| {
        let is_in_use = claimed.contains(&object) || making.contains(&object);
        index.table.get(object).is_none() && !index.doomed.contains(&object) && !is_in_use
    };
    let long_disk = is_long.then(|| long.borrow_mut().next_disk()).flatten();
    let next = || match long_disk {
        Some(disk) => long.borrow_mut().pop(disk),
        None => short.borrow_mut().pop_front(),
    };
    let bytes_max = if is_long { LONG_BATCH_BYTES } else { BATCH_BYTES_MAX };
    let (mut merges, mut bytes) = (Vec::new(), 0);
    while bytes < bytes_max
        && merges.len() < BATCH_JOBS_MAX
        && let Some(merge) = next()
    {
        if merge.objects().all(is_new) {
            bytes += merge.weight();
            merges.push(merge);
        } else {
            shared.queue(Job::Merge(merge));
        }
    }
    merges
}

/// Whether the drive has every block that a record names. An error means that it can't tell just now.
pub async fn has_landed(data: &Pages, witness: &Witness, record: &Record<'_>) -> Result<bool, FileError> {
    let Some((object, edits)) = record.edits() else { return Ok(true) };
    let Some(mut entries) = entry::decode(edits, &root::ALL) else { return Ok(false) };
    entries.retain(|entry| entry.kind.has_page());
    let pages: Vec<u64> = entries.iter().map(|entry| entry.page).collect();
    for (entry, bytes) in entries.iter().zip(data.read(&pages, Via::Drive).await) {
        let is_good = |bytes: &Bytes| entry.verified(object, bytes).is_some();
        if is_good(&bytes) {
            continue;
        }
        // The write may have been answered, so one bad read isn't enough to give it up.
        match data.read_surely(witness, entry.page, is_good).await {
            Ok(bytes) if is_good(&bytes) => {}
            Err(error) if !data.is_on_bad_sector(witness, entry.page).await => return Err(error),
            _ => return Ok(false),
        }
    }
    Ok(true)
}
