//! The handle to a store: changing copies, and asking what there is. Reading is in `read.rs`.

use std::rc::Rc;
use std::time::Duration;

use kelpie_env::{FileError, Folder, Instant, Rt, Task};
use kelpie_types::{
    BLOCKS_PER_OBJECT, Block, Change, ClusterId, Content, Coverage, ObjectId, Partition, Pin, Position,
    Provenance,
};
use smallvec::SmallVec;

use crate::breath::Breath;
use crate::entry::Kind;
use crate::pages::{Full, PAGE};
use crate::rules::{Incoming, Retain};
use crate::shared::{Amendment, Job, Merge, Shared};
use crate::space::Allocator;
use crate::walk::Part;
use crate::watch::Watch;
use crate::writer::Writer;
use crate::{CopyInfo, OpenError, Options, ReadError, Space, Unloaded, Usage, WriteError, background};

const CLOSE_POLL: Duration = Duration::from_millis(1);

/// A holder's copies. Dropping the last clone stops it as a crash would.
///
/// The methods that aren't async answer from memory, and show only merges that are durable.
#[derive(Clone)]
pub struct Store {
    pub(crate) shared: Rc<Shared>,
    _tasks: Rc<[Task; 4]>,
}

/// Guards a fetch of several steps, whose last claims coverage for the blocks of all.
pub struct Transfer {
    store: Store,
    watch: Watch,
}

impl Transfer {
    /// Takes from another copy's blocks what this one lacks, and replaces none that it covers.
    ///
    /// Fails, changing nothing, if the copy has been removed or forgotten since the guard was made.
    pub async fn fill(&self, coverage: Coverage, blocks: Vec<Block>) -> Result<(), WriteError> {
        if self.watch.is_interrupted() {
            return Err(WriteError::Interrupted);
        }
        let change = Change { object: self.watch.object, coverage, blocks };
        self.store.merge_watched(vec![change], vec![self.watch.clone()], Space::Normal, true).await
    }
}

impl Store {
    /// Opens the files named `store*`, or makes them. What is damaged beyond repair is forgotten.
    pub async fn open(rt: Rt, folder: Rc<dyn Folder>, options: Options) -> Result<Store, OpenError> {
        Unloaded::open(rt, folder).await?.load(options).await
    }

    pub(crate) fn start(shared: Rc<Shared>, allocator: Rc<Allocator>) -> Self {
        let rt = &shared.rt;
        let writer = rt.task(Writer::new(shared.clone(), allocator.clone()).run());
        let staging = rt.task(crate::staging::run(shared.clone(), allocator.clone()));
        let mirroring = rt.task(background::mirror_log(shared.clone()));
        let preallocating = rt.task(background::preallocate(shared.clone(), allocator));
        Self { shared, _tasks: Rc::new([writer, staging, mirroring, preallocating]) }
    }

    /// Lets the batches that are under way end, and begins no more. Later changes are never answered.
    pub async fn close(&self) {
        let shared = &self.shared;
        shared.is_closed.set(true);
        while shared.busy_since.get().or(shared.staging.busy_since()).is_some() {
            shared.rt.sleep(CLOSE_POLL).await;
        }
        background::finish(shared).await;
    }

    /// The page at which its log ends.
    pub fn log_end(&self) -> u64 {
        self.shared.log.extent().end()
    }

    /// The same when it was opened. A page that is bad in both mirrors passes for the end.
    pub fn log_end_at_open(&self) -> u64 {
        self.shared.log.end_at_open.get()
    }

    /// The cluster whose objects it has, once it has been labelled.
    pub fn cluster(&self) -> Option<ClusterId> {
        self.shared.log.cluster()
    }

    /// Names the cluster in the store's own files, so that it goes wherever they are copied. Fails only on a full drive.
    pub async fn label(&self, cluster: ClusterId) -> Result<(), FileError> {
        if self.cluster() == Some(cluster) {
            return Ok(());
        }
        self.shared.log.label(cluster).await.map_err(|Full| FileError::Full)
    }

    /// The epoch in which it last changed, if it has been told of any.
    pub fn epoch(&self) -> Option<Provenance> {
        self.shared.log.epoch()
    }

    /// Has the store's own files name this epoch before they next change. An idle store writes nothing for it.
    pub fn set_epoch(&self, epoch: Provenance) {
        self.shared.log.set_epoch(epoch);
    }

    /// Has them name it now.
    pub async fn record_epoch(&self) {
        self.shared.log.record_epoch().await
    }

    /// Merges each change atomically, and returns when all are durable.
    ///
    /// After `Interrupted`, the changes to the other copies have been made; after the other errors, none
    /// has. If the future is dropped, they may or may not be.
    pub async fn merge(&self, changes: Vec<Change>, space: Space) -> Result<(), WriteError> {
        let objects = changes.iter().map(|change| change.object).chain(crate::promote::named_by(&changes));
        let watches = objects.map(|object| self.shared.watches.watch(object)).collect();
        self.merge_watched(changes, watches, space, false).await
    }

    async fn merge_watched(
        &self,
        changes: Vec<Change>,
        watches: Vec<Watch>,
        space: Space,
        is_fill: bool,
    ) -> Result<(), WriteError> {
        let mut breath = Breath::default();
        let mut local_checksums = Vec::with_capacity(changes.iter().map(|change| change.blocks.len()).sum());
        for change in &changes {
            for block in &change.blocks {
                let intact = match &block.content {
                    Content::Data(data) => data.is_intact(change.object, block.index),
                    // A source gives up all its pages, so no real object may be named as one.
                    Content::Staged { origin, .. } => origin.birth >= Position::FIRST_STAGED,
                    Content::Discarded | Content::Damaged => true,
                };
                if !intact || usize::from(block.index) >= BLOCKS_PER_OBJECT || block.floor >= block.position {
                    return Err(WriteError::Invalid);
                }
                // Now, while the bytes are in the core's cache.
                local_checksums.push(Incoming::local_checksum_of(block));
                breath.spend(600).await;
            }
        }
        let objects: SmallVec<[_; 4]> = changes.iter().map(|change| change.object).collect();
        let outcome = self
            .shared
            .submit(|reply| Job::Merge(Merge { changes, local_checksums, watches, space, is_fill, reply }))
            .await;
        objects.into_iter().for_each(|object| _ = self.shared.unchanged.interrupt(object));
        outcome
    }

    pub fn set_base_memory(&self, base_memory: u64) {
        self.shared.options.update(|options| Options { base_memory, ..options });
        self.shared.leaves.resize(self.shared.budget().cache);
    }

    pub fn transfer(&self, object: ObjectId) -> Transfer {
        Transfer { store: self.clone(), watch: self.shared.watches.watch(object) }
    }

    /// Discards the blocks in (`after`, `as_of`] that no pin sees, and returns how many had data.
    /// With no pins, a copy born in that range is removed.
    ///
    /// If the drive is too full even to log it, nothing is freed.
    pub async fn retain(
        &self,
        object: ObjectId,
        after: Position,
        as_of: Position,
        pins: &[Pin],
    ) -> Result<u64, ReadError> {
        if pins.is_empty() && after < object.birth && object.birth <= as_of {
            let freed = self.unpinned(object, after, as_of, pins).await?;
            self.remove(object);
            return Ok(freed);
        }
        let (retain, mut walk, mut freed) = (Retain::new(after, as_of, pins), self.walk(object), 0);
        while let Some(Part { info, indices, map }) = walk.next().await? {
            let retain = retain.within(indices);
            if !retain.apply(&map, info.coverage.version(), &mut Breath::default()).await.edits.is_empty() {
                drop(map);
                freed +=
                    self.shared.amend(self.shared.watches.watch(object), Amendment::Retain(retain)).await?;
            }
        }
        Ok(freed)
    }

    /// What [`retain`](Self::retain) would return.
    pub async fn unpinned(
        &self,
        object: ObjectId,
        after: Position,
        as_of: Position,
        pins: &[Pin],
    ) -> Result<u64, ReadError> {
        let is_dead = pins.is_empty() && after < object.birth && object.birth <= as_of;
        let (retain, mut walk, mut count) = (Retain::new(after, as_of, pins), self.walk(object), 0);
        while let Some(part) = walk.next().await? {
            count += if is_dead {
                part.entries().filter(|entry| entry.kind == Kind::Data).count() as u64
            } else {
                let (retain, version) = (retain.within(part.indices), part.info.coverage.version());
                retain.apply(&part.map, version, &mut Breath::default()).await.count_emptied()
            };
        }
        Ok(count)
    }

    /// Hides a copy at once, and frees it soon. A crash before then brings it back.
    ///
    /// It is for garbage, and for what can't be read. Any other copy goes by [`Redundant`](crate::Redundant).
    pub fn remove(&self, object: ObjectId) {
        self.shared.remove(object);
    }

    /// Whether a crash could still bring back a copy that was removed.
    pub fn has_unsaved_removals(&self) -> bool {
        !self.shared.index.borrow().doomed.is_empty()
    }

    pub fn info(&self, object: ObjectId) -> Option<CopyInfo> {
        let mut info = self.shared.index.borrow().info(object)?;
        info.damaged |= self.shared.unreadable.borrow().contains_key(&object);
        Some(info)
    }

    /// The partitions that have copies, in order.
    pub fn partitions(&self) -> Vec<Partition> {
        self.shared.index.borrow().partitions()
    }

    /// Sorted by id.
    pub fn list(&self, partition: Partition) -> Vec<CopyInfo> {
        self.shared.index.borrow().list(partition)
    }

    pub fn count(&self, partition: Partition) -> usize {
        self.shared.index.borrow().count(partition)
    }

    /// A hash of the ids and coverages of a partition's copies. Zero if it has none.
    pub fn digest(&self, partition: Partition) -> u64 {
        self.shared.index.borrow().digest(partition)
    }

    /// Up to `limit` copies in id order, from `from` on.
    pub fn scan(&self, from: ObjectId, limit: usize) -> Vec<CopyInfo> {
        self.shared.index.borrow().scan(from).take(limit).collect()
    }

    /// The copies whose coverage isn't whole.
    pub fn incomplete(&self) -> Vec<ObjectId> {
        let index = self.shared.index.borrow();
        index.incomplete.keys().copied().filter(|object| !index.doomed.contains(object)).collect()
    }

    /// The copies that have a damaged block, or a map that couldn't be read.
    pub fn damaged(&self) -> Vec<ObjectId> {
        let (index, unreadable) = (self.shared.index.borrow(), self.shared.unreadable.borrow());
        let others = unreadable.keys().filter(|object| !index.damaged.contains(object));
        index.damaged.iter().chain(others).copied().filter(|object| !index.doomed.contains(object)).collect()
    }

    /// Whether the copy's map keeps failing on a drive that otherwise reads. Such a copy holds up all
    /// merges, so it should be [removed](Self::remove) as soon as another is known to be good.
    pub fn is_map_on_bad_sectors(&self, object: ObjectId) -> bool {
        self.shared.is_map_on_bad_sectors(object)
    }

    /// The copies dropped since the last call because their block map was ruined.
    pub fn take_forgotten(&self) -> Vec<ObjectId> {
        self.shared.forgotten.take()
    }

    /// For how long the present batch of changes has been waiting for the drive.
    pub fn stall(&self) -> Duration {
        let busy_since = [self.shared.busy_since.get(), self.shared.staging.busy_since()];
        busy_since.into_iter().flatten().min().map_or(Duration::ZERO, |since| self.shared.rt.now() - since)
    }

    /// When the drive last kept a single read or write waiting, as one with nothing to spare does.
    pub fn last_stall(&self) -> Option<Instant> {
        self.shared.data.last_stall().max(self.shared.log.last_stall())
    }

    /// Whether a guest is waiting for long staged writes.
    pub fn is_in_surge(&self) -> bool {
        self.shared.staging.has_long_writes()
    }

    pub fn usage(&self) -> Usage {
        let (index, gauge) = (self.shared.index.borrow(), &self.shared.gauge);
        Usage {
            objects: index.visible,
            used_bytes: gauge.used.get() * PAGE + 2 * index.state_bytes(),
            free_bytes: gauge.available() * PAGE,
        }
    }
}
