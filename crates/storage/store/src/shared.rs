//! What the writer and the callers of a store have in common.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use kelpie_env::{Instant, Rt, Signal};
use kelpie_types::{Change, ObjectId, Set};
use tokio::sync::{Mutex, Semaphore, oneshot};

use crate::background::Background;
use crate::cache::Leaves;
use crate::clean::Cleaning;
use crate::entry::Entry;
use crate::gauge::Gauge;
use crate::index::Index;
use crate::log::Log;
use crate::options::{Budget, Options};
use crate::pages::Pages;
use crate::rules::Retain;
use crate::staging::Staging;
use crate::watch::{Watch, Watches};
use crate::{ReadError, Space, WriteError};

pub struct Shared {
    pub rt: Rt,
    pub options: Cell<Options>,
    pub data: Pages,
    /// No further batch begins.
    pub is_closed: Cell<bool>,
    pub log: Log,
    /// Held by whoever changes the log.
    pub appending: Mutex<()>,
    pub last_commit: Cell<Instant>,
    pub background: Background,
    /// Whether the log ends with something that a start would have to verify.
    pub is_unverified: Cell<bool>,
    /// Records that memory has taken, and that the writer's next commit must begin with.
    pub unlogged: RefCell<Vec<u8>>,
    /// Whether pages of the `claimed` copies may have been overwritten since memory named them.
    pub is_overwriting: Cell<bool>,
    pub overwritten: Signal,
    pub gauge: Gauge,
    pub index: RefCell<Index>,
    pub leaves: Leaves,
    pub watches: Watches,
    /// These are also interrupted when a copy gains something.
    pub unchanged: Watches,
    pub jobs: RefCell<VecDeque<Job>>,
    /// The copies that the jobs of the writer's present batch are about.
    pub claimed: RefCell<Set<ObjectId>>,
    pub staging: Staging,
    pub cleaning: Cleaning,
    /// Copies that have a bad mirror of a leaf.
    pub flawed: RefCell<BTreeSet<ObjectId>>,
    /// Copies whose edits should be flushed soon.
    pub outgrown: RefCell<BTreeSet<ObjectId>>,
    /// Copies whose map the drive didn't give when last asked, and how often in a row it gave other things.
    pub unreadable: RefCell<BTreeMap<ObjectId, u32>>,
    pub forgotten: RefCell<Vec<ObjectId>>,
    /// When the writer began its present round, unless it is idle.
    pub busy_since: Cell<Option<Instant>>,
    /// When a block was last read for a guest.
    pub last_read: Cell<Instant>,
    /// A permit for each block that long reads may have in the drive.
    pub long_reads: Semaphore,
    /// Wakes the writer.
    pub work: Signal,
}

/// Something that a caller waits for the writer to do.
pub enum Job {
    Merge(Merge),
    Amend(Amend),
}

pub struct Merge {
    pub changes: Vec<Change>,
    /// For each block of each change, what [`Incoming`](crate::rules::Incoming) needs.
    pub local_checksums: Vec<u32>,
    /// One for each change, and then one for each staged copy that they draw on.
    pub watches: Vec<Watch>,
    pub space: Space,
    /// The blocks are from another copy, and so only [fill](crate::rules::fill).
    pub is_fill: bool,
    pub reply: oneshot::Sender<Result<(), WriteError>>,
}

impl Merge {
    pub fn is_staging(&self) -> bool {
        self.source_watches().is_empty() && self.changes.iter().all(|change| change.object.is_staged())
    }

    /// Roughly its size in bytes.
    pub fn weight(&self) -> usize {
        self.changes.iter().map(Change::weight).sum()
    }

    pub fn source_watches(&self) -> &[Watch] {
        &self.watches[self.changes.len()..]
    }

    /// The copies that it changes or draws on.
    pub fn objects(&self) -> impl Iterator<Item = ObjectId> + Clone {
        self.watches.iter().map(|watch| watch.object)
    }
}

pub struct Amend {
    pub watch: Watch,
    pub amendment: Amendment,
    /// Takes the number of blocks freed.
    pub reply: oneshot::Sender<Result<u64, ReadError>>,
}

/// A change to a copy that brings no data.
pub enum Amendment {
    Retain(Retain),
    /// Some entries, in order, with the kind that a read has just shown them to have.
    Judge(Vec<Entry>),
    RuleOut(crate::Evidence),
}

impl Amendment {
    /// The indices that it may change.
    pub fn indices(&self) -> std::ops::Range<u16> {
        match self {
            Self::Retain(retain) => retain.indices.clone(),
            Self::Judge(read) => read[0].index..read[read.len() - 1].index + 1,
            Self::RuleOut(_) => crate::root::ALL,
        }
    }

    /// Whether what it does may depend on this entry.
    pub fn needs(&self, entry: &Entry) -> bool {
        match self {
            Self::Retain(retain) => retain.indices.contains(&entry.index),
            Self::Judge(read) => crate::entry::find(read, entry.key()).is_some(),
            Self::RuleOut(evidence) => evidence.is_about(entry.index),
        }
    }
}

impl Shared {
    pub fn budget(&self) -> Budget {
        self.options.get().budget(self.gauge.used.get())
    }

    pub async fn submit<T>(&self, job: impl FnOnce(oneshot::Sender<T>) -> Job) -> T {
        let (reply, answer) = oneshot::channel();
        match job(reply) {
            Job::Merge(merge) if merge.is_staging() => self.staging.push(merge),
            job => self.queue(job),
        }
        match answer.await {
            Ok(answer) => answer,
            // The writer ends before the store's callers only when the whole node is ending.
            Err(_) => std::future::pending().await,
        }
    }

    pub fn queue(&self, job: Job) {
        self.jobs.borrow_mut().push_back(job);
        self.work.notify();
    }

    pub async fn amend(&self, watch: Watch, amendment: Amendment) -> Result<u64, ReadError> {
        self.submit(|reply| Job::Amend(Amend { watch, amendment, reply })).await
    }

    pub fn remove(&self, object: ObjectId) {
        let mut index = self.index.borrow_mut();
        self.unchanged.interrupt(object);
        // A watched object without a row may be in the commit that is being written.
        if self.watches.interrupt(object) || index.table.get(object).is_some() {
            index.doom(object);
            self.work.notify();
        }
    }

    /// Drops a copy whose map is ruined on the drive itself. Its peers will repair it.
    pub fn forget(&self, object: ObjectId) {
        if self.index.borrow().info(object).is_some() {
            tracing::warn!(%object, "forgetting a copy whose block map is ruined");
            self.forgotten.borrow_mut().push(object);
            self.remove(object);
        }
    }
}
