//! Telling a drive that is busy from one that hangs. Both keep a batch waiting, but the busy one ends operations.
//!
//! Not every end will do, since a frozen file system still reads, and a drive can lose one command and go on with the
//! others. An operation that has waited in a queue is about as old as those that end before it.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use kelpie_env::{File, FileError, Folder, Instant, Local, Rt};

use crate::timeouts::{OVERTAKEN_MAX, STALL};

type Outcome<T> = Local<'static, Result<T, FileError>>;

/// One operation may go through the drive's queue this often, as a sync does that commits a file system's journal.
const PASSES_MAX: u32 = 4;
/// A drive that does less work than this in a second has all but stopped. A spinning disk does five times as much.
const WORK_PER_SECOND_MIN: f64 = 20.0;
/// An operation is one unit of work, and so is each such length that it moves.
const BYTES_PER_WORK: usize = 64 << 10;
const TALLY_SPAN: Duration = Duration::from_millis(1500);

/// The work that has ended in this span, and in the one before.
#[derive(Clone, Copy, Default)]
struct Tally {
    began: Instant,
    latest: usize,
    earlier: usize,
}

impl Tally {
    fn at(self, now: Instant) -> Self {
        match now - self.began {
            age if age < TALLY_SPAN => self,
            age if age < 2 * TALLY_SPAN => {
                Self { began: self.began + TALLY_SPAN, latest: 0, earlier: self.latest }
            }
            _ => Self { began: now, latest: 0, earlier: 0 },
        }
    }
}

/// What a drive has lately ended.
pub struct Progress {
    rt: Rt,
    last_end: Cell<Option<Instant>>,
    last_change: Cell<Option<Instant>>,
    last_failure: Cell<Option<Instant>>,
    /// How long the slowest of the latest operations took, and when it ended.
    slowest: Cell<(Duration, Instant)>,
    tally: Cell<Tally>,
}

impl Progress {
    /// Whether what has ended since then explains that the oldest operation has taken so long.
    pub fn is_moving(&self, since: Instant, oldest: Duration) -> bool {
        let is_queued = self.last_end.get() >= Some(since) && oldest <= PASSES_MAX * self.slowest.get().0;
        is_queued || (self.has_changed(since) && oldest < OVERTAKEN_MAX)
    }

    /// Whether it ends too little for a queue to be the reason. That says something only after seconds of waiting.
    pub fn is_crawling(&self) -> bool {
        let now = self.rt.now();
        let Tally { began, latest, earlier } = self.tally.get().at(now);
        ((latest + earlier) as f64) < WORK_PER_SECOND_MIN * (TALLY_SPAN + (now - began)).as_secs_f64()
    }

    /// Whether it has ended anything but reads.
    pub fn has_changed(&self, since: Instant) -> bool {
        self.last_change.get() >= Some(since)
    }

    pub fn has_failed_within(&self, time: Duration) -> bool {
        self.last_failure.get().is_some_and(|failure| self.rt.now() - failure <= time)
    }

    fn note<T>(&self, began: Instant, is_change: bool, bytes: usize, outcome: &Result<T, FileError>) {
        let (now, (slowest, ended)) = (self.rt.now(), self.slowest.get());
        if now - began >= slowest || now - ended > STALL {
            self.slowest.set((now - began, now));
        }
        self.last_end.set(Some(now));
        let tally = self.tally.get().at(now);
        self.tally.set(Tally { latest: tally.latest + 1 + bytes / BYTES_PER_WORK, ..tally });
        if is_change {
            self.last_change.set(Some(now));
        }
        if matches!(outcome, Err(FileError::Failed(_))) {
            self.last_failure.set(Some(now));
        }
    }
}

/// A folder or a file whose operations count as progress.
pub struct Tracked<T: ?Sized> {
    inner: Rc<T>,
    progress: Rc<Progress>,
}

impl Tracked<dyn Folder> {
    pub fn new(rt: Rt, inner: Rc<dyn Folder>) -> Rc<Self> {
        let (last_end, last_change, last_failure, slowest, tally) = Default::default();
        Rc::new(Self {
            inner,
            progress: Rc::new(Progress { rt, last_end, last_change, last_failure, slowest, tally }),
        })
    }

    pub fn progress(&self) -> &Progress {
        &self.progress
    }
}

impl<T: ?Sized> Tracked<T> {
    fn track<R: 'static>(&self, operation: Outcome<R>, is_change: bool, bytes: usize) -> Outcome<R> {
        let (progress, began) = (self.progress.clone(), self.progress.rt.now());
        Box::pin(operation.inspect(move |outcome| progress.note(began, is_change, bytes, outcome)))
    }

    fn change(&self, operation: Outcome<()>) -> Outcome<()> {
        self.track(operation, true, 0)
    }
}

impl Folder for Tracked<dyn Folder> {
    fn open(&self, name: &str) -> Outcome<Rc<dyn File>> {
        let progress = self.progress.clone();
        Box::pin(self.inner.open(name).map(|file| Ok(Rc::new(Tracked { inner: file?, progress }) as _)))
    }

    fn list(&self) -> Outcome<Vec<String>> {
        self.inner.list()
    }

    fn change_times(&self, prefix: &str) -> Outcome<Vec<(String, u64)>> {
        self.inner.change_times(prefix)
    }

    fn remove(&self, name: &str) -> Outcome<()> {
        self.change(self.inner.remove(name))
    }

    fn rename(&self, from: &str, to: &str) -> Outcome<()> {
        self.change(self.inner.rename(from, to))
    }

    fn sync(&self) -> Outcome<()> {
        self.change(self.inner.sync())
    }

    fn check_names(&self) -> Outcome<()> {
        self.inner.check_names()
    }

    fn location(&self) -> String {
        self.inner.location()
    }

    fn oldest_operation(&self) -> Duration {
        self.inner.oldest_operation()
    }

    fn free_space(&self) -> u64 {
        self.inner.free_space()
    }

    fn is_exhausted(&self) -> bool {
        self.inner.is_exhausted()
    }
}

impl File for Tracked<dyn File> {
    fn size(&self) -> u64 {
        self.inner.size()
    }

    fn size_uncached(&self) -> Outcome<u64> {
        self.inner.size_uncached()
    }

    fn birth_time(&self) -> Option<u64> {
        self.inner.birth_time()
    }

    fn read(&self, offset: u64, length: usize) -> Outcome<Bytes> {
        self.track(self.inner.read(offset, length), false, length)
    }

    fn read_uncached(&self, offset: u64, length: usize) -> Outcome<Bytes> {
        self.track(self.inner.read_uncached(offset, length), false, length)
    }

    fn write(&self, offset: u64, parts: Vec<Bytes>) -> Outcome<()> {
        let length = parts.iter().map(Bytes::len).sum();
        self.track(self.inner.write(offset, parts), true, length)
    }

    fn write_synced(&self, offset: u64, parts: Vec<Bytes>) -> Outcome<()> {
        let length = parts.iter().map(Bytes::len).sum();
        self.track(self.inner.write_synced(offset, parts), true, length)
    }

    fn sync(&self) -> Outcome<()> {
        self.change(self.inner.sync())
    }

    fn reserve(&self, offset: u64, length: u64) -> Outcome<()> {
        self.change(self.inner.reserve(offset, length))
    }

    fn punch(&self, offset: u64, length: u64) -> Outcome<()> {
        self.change(self.inner.punch(offset, length))
    }

    fn truncate(&self, size: u64) -> Outcome<()> {
        self.change(self.inner.truncate(size))
    }
}
