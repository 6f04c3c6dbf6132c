//! Telling a drive that is busy from one that hangs. Both keep a batch waiting, but the busy one ends operations.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use kelpie_env::{File, FileError, Folder, Local};

type Outcome<T> = Local<'static, Result<T, FileError>>;

/// What a drive has ended since somebody began to wait for it.
#[derive(Default)]
pub struct Progress {
    reads_begun: Cell<u64>,
    /// How many had begun by then. Later ones prove nothing: a frozen file system still reads.
    reads_ahead: Cell<u64>,
    has_read: Cell<bool>,
    has_written: Cell<bool>,
}

impl Progress {
    pub fn begin_wait(&self) {
        self.reads_ahead.set(self.reads_begun.get());
    }

    /// Whether there has been any since the last call.
    pub fn take(&self) -> bool {
        if self.has_written.get() {
            self.begin_wait();
        }
        self.has_written.take() | self.has_read.take()
    }
}

/// A folder or a file whose operations count as progress.
pub struct Tracked<T: ?Sized> {
    inner: Rc<T>,
    progress: Rc<Progress>,
}

impl Tracked<dyn Folder> {
    pub fn new(inner: Rc<dyn Folder>) -> Rc<Self> {
        Rc::new(Self { inner, progress: Rc::default() })
    }

    pub fn progress(&self) -> &Progress {
        &self.progress
    }
}

impl<T: ?Sized> Tracked<T> {
    fn reading(&self, read: Outcome<Bytes>) -> Outcome<Bytes> {
        let (progress, number) = (self.progress.clone(), self.progress.reads_begun.get());
        progress.reads_begun.set(number + 1);
        let note = move |_: &_| progress.has_read.update(|has| has || number < progress.reads_ahead.get());
        Box::pin(read.inspect(note))
    }

    fn change(&self, operation: Outcome<()>) -> Outcome<()> {
        let progress = self.progress.clone();
        Box::pin(operation.inspect(move |_| progress.has_written.set(true)))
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
        self.reading(self.inner.read(offset, length))
    }

    fn read_uncached(&self, offset: u64, length: usize) -> Outcome<Bytes> {
        self.reading(self.inner.read_uncached(offset, length))
    }

    fn write(&self, offset: u64, parts: Vec<Bytes>) -> Outcome<()> {
        self.change(self.inner.write(offset, parts))
    }

    fn write_synced(&self, offset: u64, parts: Vec<Bytes>) -> Outcome<()> {
        self.change(self.inner.write_synced(offset, parts))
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
