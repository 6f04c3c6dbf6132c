//! The durable ordered map behind all of a keeper's logs.
//!
//! Operations are queued, and the **writer** commits all that are waiting as one **frame**, with one
//! write and one sync. Frames fill a ring of **segments**, files that are filled once when they are made, so that a
//! sync has no metadata to commit. Each **lap** through a segment puts its own **stamp** in every sector, so
//! what is yet to be written can be told from a lost frame.
//! Segments retire strictly oldest first, which is why a removal can't
//! be forgotten while what it removed is still on the drive. The **cleaner** copies forward what is
//! still live in the oldest, and the **janitor** makes, recycles and deletes segments, recording them
//! in the **manifest**. `journal/keeper-file.md` gives the reasons.

mod bad_sectors;
mod blank;
mod blanker;
mod cleaner;
mod dropped;
mod floor;
mod frame;
mod incarnation;
mod index;
mod janitor;
mod layout;
mod manifest;
mod queue;
mod reader;
mod recovery;
mod rereading;
mod space;
mod state;
mod writer;

use std::ops::RangeInclusive;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use kelpie_env::sabotage::{Rule, broken};
use kelpie_env::{ALIGNMENT, FileError, Folder, Marker, Rt, Task};
use kelpie_types::{ClusterId, EpochId, Incarnation, LogId, Position};
use serde::{Deserialize, Serialize};

pub use crate::dropped::Dropped;
pub use crate::floor::Floor;
pub use crate::rereading::Condition;
use crate::state::{Awaited, Shared};

/// Heads stay in memory, and are written twice.
pub const HEAD_SIZE_MAX: usize = 16 << 10;
/// What guests' data must leave of the prepared space.
pub const RESERVE: usize = space::SMALL_RESERVE as usize;
const FILE_PREFIX: &str = "wal";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Key {
    pub log: LogId,
    pub position: Position,
}

/// What [`Wal::open`] found. All of it is durable.
#[derive(Debug)]
pub struct Recovered {
    /// Keys and heads, sorted. An entry whose body is damaged is listed too.
    pub entries: Vec<(Key, Bytes)>,
    /// Those whose bodies are damaged. Every later open lists them too, until they are removed.
    pub ruined: Vec<Key>,
    /// Something else that had been synced is gone, so entries may be missing or out of date.
    ///
    /// Every later open says so too, at least until an operation queued after this one is durable.
    /// A caller that notes the damage in its first operation therefore can't lose it in a crash.
    pub is_incomplete: bool,
    /// What was in a last frame that is probably torn, but may have been synced and then damaged.
    /// Every later open says so too, at least until [`Wal::have_noted_dropped`].
    pub dropped: Dropped,
    /// The same as at the last open, if it is certain that nothing has been lost since.
    pub incarnation: Incarnation,
}

impl Recovered {
    pub fn is_damaged(&self) -> bool {
        self.is_incomplete || !self.ruined.is_empty()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OpenError {
    #[error("the keeper's files have format {found}, but this release reads only up to {supported}")]
    NewerFormat { found: u32, supported: u32 },
    #[error("can't open the keeper's files: {0}")]
    File(#[from] FileError),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    /// What the drive holds is wrong, and will stay so.
    #[error("the entry's body is damaged")]
    Damaged,
    /// It may be all there. If the same entry keeps failing for [`READ_PATIENCE`](kelpie_env::READ_PATIENCE),
    /// the node halts, so that others stop counting on it.
    #[error("the drive can't read the entry's body just now")]
    Unreadable,
}

/// Whether a put can be taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Room {
    Plenty,
    /// Only out of the reserve, which is for the small puts that let logs be fenced, moved and trimmed.
    ReserveOnly,
    /// A put made anyway waits for space, and so does all that is queued after it.
    None,
}

/// A map from keys to a small head and a large body.
///
/// After a crash it holds the result of some prefix of the operations, including all that were synced.
#[derive(Clone)]
pub struct Wal {
    shared: Rc<Shared>,
    _tasks: Rc<[Task; 3]>,
}

impl Wal {
    /// Whether the folder has any of the files that [`open`](Self::open) would read.
    pub async fn exists_in(folder: &dyn Folder) -> Result<bool, FileError> {
        Ok(folder.list().await?.iter().any(|name| name.starts_with(FILE_PREFIX)))
    }

    /// The cluster that those files name, if one read shows it. Changes nothing, so that another cluster's can be
    /// refused as they are. Only [`cluster`](Self::cluster) is sure.
    pub async fn peek_cluster(folder: &dyn Folder) -> Result<Option<ClusterId>, FileError> {
        Ok(manifest::peek(folder).await?.and_then(|manifest| manifest.cluster))
    }

    /// The same for [`epoch`](Self::epoch).
    pub async fn peek_epoch(folder: &dyn Folder) -> Result<Option<EpochId>, FileError> {
        Ok(manifest::peek(folder).await?.and_then(|manifest| manifest.epoch))
    }

    /// Deletes the files that [`open`](Self::open) would read.
    pub async fn erase(folder: &dyn Folder) -> Result<(), FileError> {
        for name in folder.list().await?.iter().filter(|name| name.starts_with(FILE_PREFIX)) {
            folder.remove(name).await?;
        }
        folder.sync().await
    }

    /// Opens or creates the files in `folder` whose names start with `wal`, and the folder's witness.
    /// `marker` must be for these files alone.
    pub async fn open(
        rt: Rt,
        folder: Rc<dyn Folder>,
        marker: Box<dyn Marker>,
    ) -> Result<(Wal, Recovered), OpenError> {
        Self::open_above(rt, folder, marker, Floor::default()).await
    }

    /// The same, for files that are known to have synced so much.
    pub async fn open_above(
        rt: Rt,
        folder: Rc<dyn Folder>,
        marker: Box<dyn Marker>,
        floor: Floor,
    ) -> Result<(Wal, Recovered), OpenError> {
        let (janitor, recovered) = recovery::recover(rt.clone(), folder, marker, floor).await?;
        let shared = janitor.shared();
        let tasks = [
            rt.task(writer::run(shared.clone())),
            rt.task(cleaner::run(shared.clone())),
            rt.task(janitor.run()),
        ];
        Ok((Self { shared, _tasks: Rc::new(tasks) }, recovered))
    }

    /// A [`Floor`] that no crash can take these files below, as soon as there is another than `floor`.
    pub async fn next_floor(&self, floor: u64) -> u64 {
        let shared = &self.shared;
        shared.committed.until(|| Some(shared.state.borrow().next_serial).filter(|&it| it != floor)).await
    }

    /// Says that [`Recovered::dropped`] may be forgotten, once all that is queued now is durable.
    pub fn have_noted_dropped(&self) {
        let state = &mut *self.shared.state.borrow_mut();
        state.dropped_noted_by = state.queue.taken();
    }

    /// Has segments blanked from now on, and replaces those that aren't. New files are blanked from the start.
    pub fn begin_blanking(&self) {
        if !std::mem::replace(&mut self.shared.state.borrow_mut().blanks, true) {
            self.shared.upkeep_due.notify();
        }
    }

    /// Has segments stamped from now on, and replaces those that aren't, as room allows. No release before format 12
    /// can open the files after that.
    pub fn begin_stamping(&self) {
        self.begin_blanking();
        if !std::mem::replace(&mut self.shared.state.borrow_mut().stamps, true) {
            self.shared.upkeep_due.notify();
        }
    }

    /// The cluster whose logs it has, once it has been labelled.
    pub fn cluster(&self) -> Option<ClusterId> {
        self.shared.state.borrow().cluster
    }

    /// Has the manifest name the cluster, so that it goes wherever the files are copied.
    pub fn label(&self, cluster: ClusterId) {
        self.shared.state.borrow_mut().cluster = Some(cluster);
        self.shared.upkeep_due.notify();
    }

    /// The latest epoch that the logs may have been written in.
    pub fn epoch(&self) -> Option<EpochId> {
        self.shared.state.borrow().epoch
    }

    /// Has the manifest name the epoch. If it is of another era, nothing more is committed until then.
    pub fn set_epoch(&self, epoch: EpochId) {
        let state = &mut *self.shared.state.borrow_mut();
        state.epoch = Some(epoch.relabel(state.epoch));
        self.shared.upkeep_due.notify();
    }

    /// Queues an entry, replacing any with the same key.
    ///
    /// # Panics
    /// If `head` is longer than [`HEAD_SIZE_MAX`].
    pub fn put(&self, key: Key, head: Bytes, body: Bytes) {
        assert!(head.len() <= HEAD_SIZE_MAX, "a head of {} bytes is too long", head.len());
        self.shared.state.borrow_mut().queue.put(key, head, body);
        self.shared.work_queued.notify();
    }

    /// Queues the removal of whichever of these positions exist. It needs no [`room`](Self::room).
    pub fn remove(&self, log: LogId, positions: RangeInclusive<Position>) {
        if !positions.is_empty() {
            self.shared.state.borrow_mut().queue.remove(log, positions);
            self.shared.work_queued.notify();
        }
    }

    /// Ends when all that was queued before this call is durable. If the drive fails, the node halts.
    pub fn sync(&self) -> impl Future<Output = ()> + 'static + use<> {
        let (wal, wanted) = (self.clone(), self.queued());
        async move {
            let shared = &wal.shared;
            shared.committed.until(|| (shared.state.borrow().queue.durable() >= wanted).then_some(())).await;
        }
    }

    /// How many operations have been queued since the files were opened. A [`sync`](Self::sync) waits for so many.
    pub fn queued(&self) -> u64 {
        if broken(Rule::SkipLogSync) { 0 } else { self.shared.state.borrow().queue.taken() }
    }

    /// How many of those are durable.
    pub fn durable(&self) -> u64 {
        self.shared.state.borrow().queue.durable()
    }

    /// The same, as soon as it is more than `count`.
    pub async fn durable_beyond(&self, count: u64) -> u64 {
        self.shared.committed.until(|| Some(self.durable()).filter(|&durable| durable > count)).await
    }

    /// The entry's body, counting operations that are only queued.
    pub async fn read(&self, key: Key) -> Result<Option<Bytes>, ReadError> {
        reader::read(&self.shared, key).await
    }

    /// The size of the entry's body, as of the last operation that is durable.
    pub fn size_of(&self, key: Key) -> usize {
        let state = self.shared.state.borrow();
        state.index.look_up(key).map_or(0, |(places, _)| places.map(|it| it.part.length as usize).sum())
    }

    /// What [`read`](Self::read) would give for each of a log's positions, in far fewer reads of the drive.
    pub async fn read_all(
        &self,
        log: LogId,
        positions: &[Position],
    ) -> Vec<Result<Option<Bytes>, ReadError>> {
        reader::read_all(&self.shared, log, positions).await
    }

    /// The entry's body, if it reads well. Unlike [`read`](Self::read), no number of failures halts the node.
    pub async fn peek(&self, key: Key) -> Option<Bytes> {
        reader::read_once(&self.shared, key).await.ok()?
    }

    /// Reads the files back from the drive, and begins to replace those that are damaged. An error says nothing of them.
    pub async fn reread(&self) -> Result<Condition, FileError> {
        let outcome = rereading::reread(&self.shared).await;
        self.shared.has_met_bad_sector.set(false);
        outcome
    }

    /// Whether a reread that is still under way has met a bad sector. Finding all of them can take minutes.
    pub fn has_met_bad_sector(&self) -> bool {
        self.shared.has_met_bad_sector.get()
    }

    /// Whether the cleaner can't read something that is live. It halts the node unless that is soon mended.
    pub fn is_cleaner_stuck(&self) -> bool {
        self.shared.state.borrow().cleaner_is_stuck
    }

    /// Puts the entry again with a copy of its body, and says whether it did. It doesn't if the copy fails the entry's
    /// checksums, the entry is being changed anyway, or there is no room.
    pub async fn mend(&self, key: Key, body: Bytes) -> bool {
        let has_room = self.make_room(HEAD_SIZE_MAX + body.len(), RESERVE).await;
        let head = rereading::head_to_go_with(&self.shared.state.borrow(), key, &body);
        let Some(head) = head.filter(|_| has_room) else { return false };
        self.put(key, head, body);
        true
    }

    /// Whether the files have the space, as they are, for a put with this many bytes of head and body.
    pub fn room(&self, bytes: usize) -> Room {
        space::room(&self.shared.state.borrow(), bytes as u64, 0)
    }

    /// Whether such a put would leave this much of the [`RESERVE`].
    pub fn has_room(&self, bytes: usize, to_leave: usize) -> bool {
        self.room(bytes + to_leave) != Room::None
    }

    /// Has the files grow until [`has_room`](Self::has_room), unless the drive or the queue is too full for that.
    /// Its answer holds until the caller next waits.
    pub async fn make_room(&self, bytes: usize, to_leave: usize) -> bool {
        let shared = &*self.shared;
        let outcome = || {
            let may_grow = || {
                let drive_free = shared.drive_free();
                space::room(&shared.state.borrow(), (bytes + to_leave) as u64, drive_free) != Room::None
            };
            Some(self.has_room(bytes, to_leave)).filter(|&has_room| has_room || !may_grow())
        };
        if let Some(has_room) = outcome() {
            return has_room;
        }
        let _awaited = Awaited::begin(shared, (bytes + ALIGNMENT) as u64);
        shared.tended.until(outcome).await
    }

    /// How many bytes can be put without touching the reserve, once the queue is short and if the files can grow.
    pub fn room_for_guests(&self) -> u64 {
        space::room_for_guests(&self.shared.state.borrow(), self.shared.folder.free_space())
    }

    /// Whether a lack of [`room`](Self::room) may only be the queue's, and so pass by itself.
    pub fn has_long_queue(&self) -> bool {
        space::has_long_queue(&self.shared.state.borrow())
    }

    /// For how long the frame that is being written has been waiting for the drive.
    pub fn stall(&self) -> Duration {
        self.shared.state.borrow().writing_since.map_or(Duration::ZERO, |since| self.shared.rt.now() - since)
    }

    /// The size of all heads and bodies, as of the last operation that is durable.
    pub fn live_bytes(&self) -> u64 {
        self.shared.state.borrow().index.live_bytes()
    }
}
