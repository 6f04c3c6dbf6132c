//! Counting what the store costs: file operations, CPU, memory, and how long it holds the event loop.

use std::cell::Cell;
use std::fs::DirEntry;
use std::future::poll_fn;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::{FutureExt, TryFutureExt};
use kelpie_env::{Bound, BoundCounts, Bounds, File, FileError, Folder, Instant, Local, Rt, Runtime};

pub type Done<T = ()> = Local<'static, Result<T, FileError>>;

const LONG_POLL: Duration = Duration::from_micros(200);

#[derive(Clone, Copy, Default)]
pub struct Counts {
    pub reads: u64,
    pub bytes_read: u64,
    pub writes: u64,
    pub bytes_written: u64,
    pub syncs: u64,
    /// Reservations and punches.
    pub others: u64,
    pub polls: u64,
    pub long_polls: u64,
    pub longest_poll: Duration,
}

pub struct Meter {
    pub counts: Cell<Counts>,
    /// The longest chain of reads, each begun after the one before had ended.
    pub waits: Cell<u64>,
    /// The time that a stand-in drive has spent making pages up, which is no cost of the store's.
    pub made_up: Cell<Duration>,
    folder: PathBuf,
    pub capacity: u64,
    /// What the files take, unless that has changed.
    taken: Cell<Option<u64>>,
}

impl Meter {
    pub fn new(folder: &Path, capacity: u64) -> Self {
        let (counts, waits, made_up, taken) = Default::default();
        Self { counts, waits, made_up, folder: folder.into(), capacity, taken }
    }

    /// The bytes that the folder takes on the drive.
    pub fn taken(&self) -> u64 {
        let size = |file: std::io::Result<DirEntry>| Some(file.ok()?.metadata().ok()?.blocks() * 512);
        let measure = || std::fs::read_dir(&self.folder).unwrap().filter_map(size).sum();
        let taken = self.taken.get().unwrap_or_else(measure);
        self.taken.set(Some(taken));
        taken
    }
}

/// Wraps a runtime, folder or file.
pub struct Metered<T>(pub T, pub Rc<Meter>);

impl<T> Metered<T> {
    fn resizing(&self, operation: Done) -> Done {
        let meter = self.1.clone();
        Box::pin(operation.inspect(move |_| meter.taken.set(None)))
    }
}

fn count(meter: &Meter, change: impl FnOnce(&mut Counts)) {
    let mut value = meter.counts.get();
    change(&mut value);
    meter.counts.set(value);
}

impl Runtime for Metered<Rt> {
    fn bounds(&self) -> Bounds {
        self.0.bounds()
    }
    fn reached(&self, bound: Bound) {
        self.0.reached(bound);
    }
    fn bounds_reached(&self) -> BoundCounts {
        self.0.bounds_reached()
    }
    fn now(&self) -> Instant {
        self.0.now()
    }
    fn unix_time(&self) -> u64 {
        self.0.unix_time()
    }
    fn random(&self) -> u64 {
        self.0.random()
    }
    fn spawn(&self, mut task: Local<'static, ()>) {
        let counts = self.1.clone();
        self.0.spawn(poll_fn(move |context| {
            let start = std::time::Instant::now();
            let poll = task.as_mut().poll(context);
            count(&counts, |counts| {
                let took = start.elapsed();
                counts.polls += 1;
                counts.long_polls += u64::from(took > LONG_POLL);
                counts.longest_poll = counts.longest_poll.max(took);
            });
            poll
        }));
    }
    fn sleep_until(&self, deadline: Instant) -> Local<'static, ()> {
        self.0.sleep_until(deadline)
    }
    fn halt(&self, reason: &str) {
        self.0.0.halt(reason);
    }
}

impl Folder for Metered<Rc<dyn Folder>> {
    fn open(&self, name: &str) -> Done<Rc<dyn File>> {
        let counts = self.1.clone();
        Box::pin(self.0.open(name).map_ok(|file| Rc::new(Metered(file, counts)) as Rc<dyn File>))
    }
    fn list(&self) -> Done<Vec<String>> {
        self.0.list()
    }
    fn change_times(&self, prefix: &str) -> Done<Vec<(String, u64)>> {
        self.0.change_times(prefix)
    }
    fn remove(&self, name: &str) -> Done {
        self.resizing(self.0.remove(name))
    }
    fn rename(&self, from: &str, to: &str) -> Done {
        self.0.rename(from, to)
    }
    fn sync(&self) -> Done {
        self.0.sync()
    }
    fn check_names(&self) -> Done {
        self.0.check_names()
    }
    fn oldest_operation(&self) -> std::time::Duration {
        self.0.oldest_operation()
    }

    fn location(&self) -> String {
        self.0.location()
    }

    fn free_space(&self) -> u64 {
        self.1.capacity.saturating_sub(self.1.taken())
    }
}

impl Metered<Rc<dyn File>> {
    fn metered(&self, length: usize, read: Done<Bytes>) -> Done<Bytes> {
        count(&self.1, |counts| {
            counts.reads += 1;
            counts.bytes_read += length as u64;
        });
        let (meter, waits) = (self.1.clone(), self.1.waits.get() + 1);
        Box::pin(read.inspect(move |_| meter.waits.update(|most| most.max(waits))))
    }

    fn count_write(&self, parts: &[Bytes]) {
        count(&self.1, |counts| {
            counts.writes += 1;
            counts.bytes_written += parts.iter().map(|part| part.len() as u64).sum::<u64>();
        });
    }
}

impl File for Metered<Rc<dyn File>> {
    fn size(&self) -> u64 {
        self.0.size()
    }
    fn size_uncached(&self) -> Done<u64> {
        self.0.size_uncached()
    }
    fn birth_time(&self) -> Option<u64> {
        self.0.birth_time()
    }
    fn read(&self, offset: u64, length: usize) -> Done<Bytes> {
        self.metered(length, self.0.read(offset, length))
    }
    fn read_uncached(&self, offset: u64, length: usize) -> Done<Bytes> {
        self.metered(length, self.0.read_uncached(offset, length))
    }
    fn write(&self, offset: u64, parts: Vec<Bytes>) -> Done {
        self.count_write(&parts);
        self.0.write(offset, parts)
    }
    fn write_synced(&self, offset: u64, parts: Vec<Bytes>) -> Done {
        self.count_write(&parts);
        count(&self.1, |counts| counts.syncs += 1);
        self.0.write_synced(offset, parts)
    }
    fn sync(&self) -> Done {
        count(&self.1, |counts| counts.syncs += 1);
        self.0.sync()
    }
    fn reserve(&self, offset: u64, length: u64) -> Done {
        count(&self.1, |counts| counts.others += 1);
        self.resizing(self.0.reserve(offset, length))
    }
    fn punch(&self, offset: u64, length: u64) -> Done {
        count(&self.1, |counts| counts.others += 1);
        self.resizing(self.0.punch(offset, length))
    }
    fn truncate(&self, size: u64) -> Done {
        self.resizing(self.0.truncate(size))
    }
}

/// This process's user and system seconds, on all threads.
pub fn cpu_seconds() -> (f64, f64) {
    let stat = std::fs::read_to_string("/proc/self/stat").unwrap();
    let seconds = |field| stat.split(' ').nth(field).unwrap().parse::<f64>().unwrap() / 100.0;
    (seconds(13), seconds(14))
}

/// The most memory that this process has had, in bytes.
pub fn peak_memory() -> f64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let rest = status.split("VmHWM:").nth(1).unwrap();
    1024.0 * rest.split_whitespace().next().unwrap().parse::<f64>().unwrap()
}
