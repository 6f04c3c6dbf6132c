//! What the caller, the writer, the cleaner and the janitor share.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use kelpie_env::{FileError, Folder, Instant, Local, Marker, Rt, Signal, Witness};
use kelpie_types::{ClusterId, EpochId, Incarnation};

use crate::Dropped;
use crate::index::{Index, Place};
use crate::queue::Queue;
use crate::reader::Failures;
use crate::space::Demand;

const RETRY_WHEN_FULL: Duration = Duration::from_millis(200);

pub type Writing = Local<'static, Result<(), FileError>>;

pub struct Shared {
    pub rt: Rt,
    pub folder: Rc<dyn Folder>,
    pub witness: Witness,
    pub marker: Box<dyn Marker>,
    pub incarnation: Incarnation,
    /// For the ids of this process's frames.
    pub nonce: u64,
    pub state: RefCell<State>,
    /// By the reread that is under way.
    pub has_met_bad_sector: Cell<bool>,
    /// For the writer: there may be something to write, or room to write it in.
    pub work_queued: Signal,
    /// For those waiting in `sync`.
    pub committed: Signal,
    /// For the cleaner and the janitor, who need not hear of every frame.
    pub upkeep_due: Signal,
    /// For puts that wait for the files to grow: the janitor has taken a step.
    pub tended: Signal,
}

impl Shared {
    pub fn new(
        rt: Rt,
        folder: Rc<dyn Folder>,
        witness: Witness,
        marker: Box<dyn Marker>,
        incarnation: Incarnation,
        state: State,
    ) -> Rc<Self> {
        let (work_queued, committed, upkeep_due, tended) = Default::default();
        let (nonce, state) = (rt.random(), RefCell::new(state));
        Rc::new(Self {
            rt,
            folder,
            witness,
            marker,
            incarnation,
            nonce,
            state,
            has_met_bad_sector: Cell::new(false),
            work_queued,
            committed,
            upkeep_due,
            tended,
        })
    }

    /// What the files may hope to grow into.
    pub fn drive_free(&self) -> u64 {
        if self.state.borrow().was_refused { 0 } else { self.folder.free_space() }
    }

    /// Writes over space that the files have. A file system that copies on writing may have no room even for that, and
    /// part of it may be on the drive by then, so there is no way but forward. Nothing more is admitted meanwhile.
    pub async fn overwrite(&self, write: impl Fn() -> Writing) -> Result<(), FileError> {
        let mut is_refused = false;
        loop {
            match write().await {
                Err(FileError::Full) => {}
                outcome => {
                    self.state.borrow_mut().refused_overwrites -= u32::from(is_refused);
                    return outcome;
                }
            }
            if !std::mem::replace(&mut is_refused, true) {
                tracing::warn!(
                    "the keeper waits for room: its file system is too full even to overwrite a file"
                );
                self.state.borrow_mut().refused_overwrites += 1;
                self.tended.notify();
            }
            self.rt.sleep(RETRY_WHEN_FULL).await;
        }
    }

    /// After a failed write or sync the files' contents are unknown, and a retry may lie.
    pub async fn or_halt<T>(&self, result: Result<T, FileError>) -> T {
        match result {
            Ok(value) => value,
            Err(error) => self.rt.halt(&format!("the keeper's files can't be trusted: {error}")).await,
        }
    }
}

/// Counts in [`State::awaited`] for as long as it lives.
pub struct Awaited<'a> {
    shared: &'a Shared,
    bytes: u64,
}

impl<'a> Awaited<'a> {
    pub fn begin(shared: &'a Shared, bytes: u64) -> Self {
        shared.state.borrow_mut().awaited += bytes;
        shared.upkeep_due.notify();
        Self { shared, bytes }
    }
}

impl Drop for Awaited<'_> {
    fn drop(&mut self) {
        self.shared.state.borrow_mut().awaited -= self.bytes;
    }
}

pub struct State {
    pub index: Index,
    pub queue: Queue,
    /// Parts that the cleaner has read, with the places that they were read from.
    pub moves: VecDeque<(Place, Bytes)>,
    pub failures: Failures,
    /// The drive has refused the cleaner's last read, and it is waiting to try again.
    pub cleaner_is_stuck: bool,
    pub demand: Demand,
    /// Segments are to be [blanked](crate::blank) before they are listed.
    pub blanks: bool,
    /// And to be [stamped](crate::layout), so that blanking them again takes next to no writing.
    pub stamps: bool,
    /// The capacity of the segments that will be spares once they are blanked and the manifest is saved.
    pub recycling: u64,
    pub largest_recycling: u64,
    /// The size of the puts that wait for the files to grow.
    pub awaited: u64,
    /// The drive turned out to be full, whatever it says. Cleared at each tick.
    pub was_refused: bool,
    /// As [`Folder::is_exhausted`] had it at the last frame or tick.
    pub is_exhausted: bool,
    /// How many writes are waiting for room in [`Shared::overwrite`].
    pub refused_overwrites: u32,
    /// Every frame before this one is durable.
    pub next_serial: u64,
    /// As the manifest has it.
    pub sealed_before: u64,
    /// What the manifest is to be labelled with.
    pub cluster: Option<ClusterId>,
    /// Likewise.
    pub epoch: Option<EpochId>,
    /// As the manifest has it.
    pub saved_epoch: Option<EpochId>,
    /// It is to be saved though nothing has changed, in case a copy has rotted.
    pub is_manifest_due: bool,
    pub last_commit: Instant,
    /// When the frame that is being written was begun.
    pub writing_since: Option<Instant>,
    pub dropped: Dropped,
    /// The manifest has that until so many of the queue's records are durable.
    pub dropped_noted_by: u64,
    /// Segments before this number are to be closed early.
    pub close_before: u64,
    /// Segments before this number may hold damage, and are to be emptied.
    pub repair_before: u64,
    /// Segments before this number are to be emptied for as long as space is short.
    pub squeeze_before: u64,
    /// Padding written and parts made dead since the last squeeze began.
    pub garbage_made: u64,
}

impl State {
    pub fn is_era_unsaved(&self) -> bool {
        self.epoch.unwrap_or_default().era != self.saved_epoch.unwrap_or_default().era
    }

    pub fn is_epoch_unsaved(&self) -> bool {
        self.epoch != self.saved_epoch
    }

    pub fn new(index: Index, next_put: u64, next_serial: u64, damaged: bool) -> Self {
        let repair_before = if damaged { index.open_number() + 1 } else { 0 };
        Self {
            index,
            queue: Queue::new(next_put),
            moves: VecDeque::new(),
            failures: Failures::default(),
            cleaner_is_stuck: false,
            demand: Demand::default(),
            blanks: false,
            stamps: false,
            recycling: 0,
            largest_recycling: 0,
            awaited: 0,
            was_refused: false,
            is_exhausted: false,
            refused_overwrites: 0,
            next_serial,
            sealed_before: 0,
            cluster: None,
            epoch: None,
            saved_epoch: None,
            is_manifest_due: false,
            last_commit: Instant::default(),
            writing_since: None,
            dropped: Dropped::default(),
            dropped_noted_by: u64::MAX,
            close_before: repair_before,
            repair_before,
            squeeze_before: 0,
            // Unknown, so assume that a squeeze is worth a try.
            garbage_made: u64::MAX,
        }
    }
}
