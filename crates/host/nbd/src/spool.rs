//! The part of a stuck connection's queue that [`crate::read_ahead`] has no memory for.
//!
//! Only by reading a request does a node learn when it came. If an outage lifts and returns, nothing else
//! tells one that has waited through both from one that was sent a moment ago. So the bytes go to a file
//! that has no name and is never synced, and their times stay in memory.

use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use kelpie_event_loop::Account;
use kelpie_node_api::PATIENCE;
use kelpie_types::crc32c;
use tokio::sync::Semaphore;
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::{Instant, Sleep, sleep};
use tracing::warn;

use crate::read_ahead::{CHUNK_SIZE_MAX, STUCK_AFTER};

/// The file is written and read in pages, which shrink with the chunks when memory is short. Each takes its whole size
/// of the file, however short it is.
const CHUNKS_PER_PAGE: usize = 4;
const PAGE_SIZE_MAX: usize = CHUNKS_PER_PAGE * CHUNK_SIZE_MAX;
/// A page has one time, that of its last byte, so it is closed when it is this old.
const PAGE_AGE_MAX: Duration = Duration::from_millis(250);
/// However old a page is, the drive gets this long to give it back.
const HUNG_AFTER: Duration = Duration::from_secs(3);
const LOOK_EVERY: Duration = Duration::from_millis(250);

/// A job keeps its thread for as long as the drive hangs. Each event loop has only 32, and needs some to let VMs in
/// and to look names up.
static THREADS: Semaphore = Semaphore::const_new(16);
/// Some tests take all of those, and the paused clock of another in the same process would then run on to its timeout.
#[cfg(test)]
pub(crate) static ONE_TEST_AT_A_TIME: tokio::sync::Mutex<()> = tokio::sync::Mutex::const_new(());

/// Runs a job that uses a spool's file. It goes on without its handle, so that a file is never closed on this thread.
///
/// The caller gives it any buffer that it needs. A node has over a hundred threads for jobs, and the allocator keeps
/// spare room on each for every size that it has asked for.
pub(crate) fn spawn_job<T: Send + 'static>(
    job: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> JoinHandle<io::Result<T>> {
    let start = |thread| spawn_blocking(move || (job(), thread).0);
    match THREADS.try_acquire() {
        Ok(thread) => start(thread),
        Err(_) => tokio::spawn(async { start(THREADS.acquire().await.expect("it is never closed")).await? }),
    }
}

/// Freeing a large file's blocks takes too long for the node's own thread.
pub(crate) fn close(file: Option<impl Send + 'static>) {
    if file.is_some() && tokio::runtime::Handle::try_current().is_ok() {
        spawn_job(move || {
            drop(file);
            Ok(())
        });
    }
}

/// Where queues are spooled.
#[derive(Clone)]
pub struct SpoolDirectory {
    pub path: Arc<Path>,
    /// The drive is the node's own, and saving writes comes first.
    pub free_space_min: u64,
}

impl SpoolDirectory {
    pub fn new(path: &Path) -> Self {
        Self { path: path.into(), free_space_min: 2 << 30 }
    }

    /// Blocks. It makes the file if there is none yet, and gives it back.
    pub(crate) fn write(&self, file: Option<Arc<File>>, offset: u64, bytes: &[u8]) -> io::Result<Arc<File>> {
        let file = file.map_or_else(|| tempfile::tempfile_in(&self.path).map(Arc::new), Ok)?;
        let drive = rustix::fs::fstatvfs(&*file)?;
        if drive.f_bavail.saturating_mul(drive.f_frsize) < self.free_space_min {
            return Err(io::ErrorKind::StorageFull.into());
        }
        file.write_all_at(bytes, offset)?;
        Ok(file)
    }
}

pub struct Spool {
    directory: Option<SpoolDirectory>,
    /// Holds the length of the file, which shrinks only by being dropped.
    account: Account,
    file: Option<Arc<File>>,
    /// The queue is these pages, and then `last`.
    written: VecDeque<WrittenPage>,
    last: Option<LastPage>,
    reading: Option<Reading>,
    /// A write has failed, so it takes no more until it has been emptied.
    has_failed: bool,
}

#[derive(Clone, Copy)]
struct WrittenPage {
    arrived: Instant,
    offset: u64,
    length: usize,
    checksum: u32,
}

/// It stays in memory until it is in the file, so a write that fails or hangs loses nothing.
struct LastPage {
    size: usize,
    begun: Instant,
    arrived: Instant,
    bytes: Arc<Vec<u8>>,
    writing: Option<Writing>,
}

struct Writing {
    since: Instant,
    job: JoinHandle<io::Result<(Arc<File>, WrittenPage)>>,
}

struct Reading {
    job: JoinHandle<io::Result<Vec<u8>>>,
    began: Instant,
    next_look: Pin<Box<Sleep>>,
}

impl Spool {
    /// Without a directory, it is always full.
    pub fn new(directory: Option<SpoolDirectory>, account: Account) -> Self {
        let written = VecDeque::new();
        Self { directory, account, file: None, written, last: None, reading: None, has_failed: false }
    }

    pub fn is_empty(&self) -> bool {
        self.written.is_empty() && self.last.is_none()
    }

    pub fn is_full(&self) -> bool {
        let writing = self.last.as_ref().and_then(|last| last.writing.as_ref());
        let has_hung = writing.is_some_and(|it| !it.job.is_finished() && it.since.elapsed() >= STUCK_AFTER);
        let has_no_allowance = self.account.held() + PAGE_SIZE_MAX > self.account.allowance();
        self.directory.is_none() || self.has_failed || has_no_allowance || has_hung
    }

    /// Makes room for a chunk, and says whether it could.
    pub fn poll_room(&mut self, cx: &mut Context<'_>, chunk_size: usize) -> Poll<bool> {
        let Some(directory) = self.directory.as_ref().filter(|_| !self.has_failed) else {
            return Poll::Ready(false);
        };
        if let Some(last) = &mut self.last {
            let is_young = last.begun.elapsed() < PAGE_AGE_MAX;
            if last.writing.is_none() && is_young && last.bytes.len() + chunk_size <= last.size {
                return Poll::Ready(true);
            }
            let writing = last.writing.get_or_insert_with(|| {
                let (directory, file, bytes) = (directory.clone(), self.file.clone(), last.bytes.clone());
                let (offset, arrived) = ((self.account.held() - last.size) as u64, last.arrived);
                let job = spawn_job(move || write_page(&directory, file, offset, &bytes, arrived));
                Writing { since: Instant::now(), job }
            });
            match ready!(poll_job(&mut writing.job, cx)) {
                Ok((file, page)) => {
                    (self.file, self.last) = (Some(file), None);
                    self.written.push_back(page);
                }
                Err(error) => {
                    warn!(%error, "cannot spool an NBD client's queue, so the rest of it is timed less exactly");
                    (last.writing, self.has_failed) = (None, true);
                }
            }
        }
        Poll::Ready(!self.is_full())
    }

    /// Follows a [`Self::poll_room`] that found some.
    pub fn push(&mut self, chunk: &[u8], chunk_size: usize, now: Instant) {
        let last = self.last.get_or_insert_with(|| {
            let size = CHUNKS_PER_PAGE * chunk_size;
            self.account.take(size);
            LastPage { size, begun: now, arrived: now, bytes: Arc::default(), writing: None }
        });
        Arc::get_mut(&mut last.bytes).expect("a page that has room isn't being written").extend(chunk);
        last.arrived = now;
    }

    /// Takes out the oldest page, with the time by which it had arrived.
    ///
    /// It fails if the drive hangs until the page's requests are overdue. Only the page says what they are, so ending the
    /// connection is the one answer that they can be given. `waited` gives their age without the time that they spent
    /// behind a rate limit.
    pub fn poll_pop(
        &mut self,
        cx: &mut Context<'_>,
        waited: impl Fn(Instant) -> Duration,
    ) -> Poll<io::Result<Option<(Instant, Bytes)>>> {
        let page = match self.written.front() {
            Some(&page) => {
                let reading = self.reading.get_or_insert_with(|| {
                    let file = self.file.clone().expect("a page has been written");
                    let space = vec![0; page.length];
                    Reading {
                        job: spawn_job(move || read_page(&file, page, space)),
                        began: Instant::now(),
                        next_look: Box::pin(sleep(HUNG_AFTER)),
                    }
                });
                let Poll::Ready(bytes) = poll_job(&mut reading.job, cx) else {
                    loop {
                        ready!(reading.next_look.as_mut().poll(cx));
                        // The clock of `waited` may have stopped for good, since nothing runs that would start it.
                        if waited(page.arrived).max(reading.began.elapsed()) >= PATIENCE {
                            break;
                        }
                        reading.next_look.as_mut().reset(Instant::now() + LOOK_EVERY);
                    }
                    let why = "the drive that has its spooled requests doesn't answer";
                    return Poll::Ready(Err(io::Error::new(io::ErrorKind::TimedOut, why)));
                };
                self.reading = None;
                self.written.pop_front();
                Some((page.arrived, bytes?))
            }
            None => self.last.take().map(|last| (last.arrived, Arc::unwrap_or_clone(last.bytes))),
        };
        if page.is_some() && self.is_empty() {
            self.reset();
        }
        Poll::Ready(Ok(page.map(|(arrived, bytes)| (arrived, bytes.into()))))
    }

    fn reset(&mut self) {
        close(self.file.take());
        self.account.give_back(self.account.held());
        (self.written, self.has_failed) = (VecDeque::new(), false);
    }
}

impl Drop for Spool {
    fn drop(&mut self) {
        self.reset();
    }
}

fn poll_job<T>(job: &mut JoinHandle<io::Result<T>>, cx: &mut Context<'_>) -> Poll<io::Result<T>> {
    Pin::new(job).poll(cx).map(|outcome| outcome?)
}

fn write_page(
    directory: &SpoolDirectory,
    file: Option<Arc<File>>,
    offset: u64,
    bytes: &[u8],
    arrived: Instant,
) -> io::Result<(Arc<File>, WrittenPage)> {
    let file = directory.write(file, offset, bytes)?;
    Ok((file, WrittenPage { arrived, offset, length: bytes.len(), checksum: crc32c(bytes) }))
}

fn read_page(file: &File, page: WrittenPage, mut bytes: Vec<u8>) -> io::Result<Vec<u8>> {
    file.read_exact_at(&mut bytes, page.offset)?;
    if crc32c(&bytes) != page.checksum {
        return Err(io::Error::new(io::ErrorKind::InvalidData, "its spooled requests were damaged"));
    }
    Ok(bytes)
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;
    use std::sync::RwLock;

    use kelpie_event_loop::{Budget, Outage};
    use kelpie_sim_env::CountingHeap;

    use super::*;
    use crate::long_read::ReadSpools;

    #[global_allocator]
    static HEAP: CountingHeap = CountingHeap;

    /// Bug 2700.
    #[test]
    fn the_threads_of_jobs_allocate_no_buffers() {
        const LENGTH: usize = 30_000;
        let _alone = ONE_TEST_AT_A_TIME.blocking_lock();
        let folder = tempfile::tempdir().unwrap();
        let directory = SpoolDirectory { path: folder.path().into(), free_space_min: 0 };
        let (budget, bytes) = (Budget::new(64 << 20), Bytes::from(vec![7; LENGTH]));
        let assert_none_allocated = async |what: &str| {
            let peak = spawn_blocking(|| HEAP.peak()).await.unwrap();
            assert!(peak < 4096, "the thread held {peak} bytes for {what}");
        };
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        // A paused clock waits for jobs, so none is given up as late.
        runtime.enable_time().start_paused(true).max_blocking_threads(1).build().unwrap().block_on(async {
            let mut spool = Spool::new(Some(directory.clone()), Account::new(budget.clone()));
            spool.push(&bytes, CHUNK_SIZE_MAX, Instant::now());
            tokio::time::advance(PAGE_AGE_MAX).await;
            assert!(poll_fn(|cx| spool.poll_room(cx, CHUNK_SIZE_MAX)).await);
            assert_eq!(spool.written.len(), 1);
            spawn_blocking(|| HEAP.reset()).await.unwrap();
            assert_eq!(poll_fn(|cx| spool.poll_pop(cx, |_| Duration::ZERO)).await.unwrap().unwrap().1, bytes);
            assert_none_allocated("a queue").await;

            let read = ReadSpools::new(Some(directory), budget).begin(&(0..LENGTH as u64)).unwrap();
            let read = read.append(vec![bytes.clone()]).await.unwrap();
            spawn_blocking(|| HEAP.reset()).await.unwrap();
            assert_eq!(read.read(0, LENGTH).await, Some(bytes));
            assert_none_allocated("a long read").await;
        });
    }

    /// Closing it takes until the drive's lock is free.
    struct HungFile(Arc<RwLock<()>>);

    impl Drop for HungFile {
        fn drop(&mut self) {
            drop(self.0.read());
        }
    }

    /// The seconds after which the reading of a page is given up, unless it is read.
    async fn given_up_after(age: u64, hang: u64, is_throttled: bool) -> Option<u64> {
        let _alone = ONE_TEST_AT_A_TIME.lock().await;
        let directory = SpoolDirectory { free_space_min: 0, ..SpoolDirectory::new(&std::env::temp_dir()) };
        let mut spool = Spool::new(Some(directory), Account::new(Budget::new(1 << 30)));
        spool.push(b"requests", CHUNK_SIZE_MAX, Instant::now());
        let outage = Outage::new(PATIENCE, ());
        outage.note_throttled(is_throttled);
        sleep(Duration::from_secs(age)).await;
        outage.note_throttled(is_throttled);
        assert!(poll_fn(|cx| spool.poll_room(cx, CHUNK_SIZE_MAX)).await);

        // A job that gets no thread is like one that hangs, and lets the clock move.
        let threads = THREADS.acquire_many(16).await.unwrap();
        let drive = tokio::spawn(async move {
            sleep(Duration::from_secs(hang)).await;
            drop(threads);
        });
        let began = Instant::now();
        let page = poll_fn(|cx| spool.poll_pop(cx, |since| outage.waited(since))).await;
        let waited = page.is_err().then(|| began.elapsed().as_secs());
        assert!(page.is_err() || page.unwrap().unwrap().1 == "requests");
        drive.await.unwrap();
        waited
    }

    /// Bug 2620.
    #[tokio::test(start_paused = true)]
    async fn a_page_on_a_hung_drive_is_awaited_for_as_long_as_a_request_may_wait() {
        for (age, hang, wait) in [(4, 20, None), (4, 60, Some(21)), (40, 2, None), (40, 60, Some(3))] {
            assert_eq!(given_up_after(age, hang, false).await, wait);
        }
    }

    /// Bug 2620.
    #[tokio::test(start_paused = true)]
    async fn a_pages_time_behind_a_rate_limit_is_not_held_against_a_hung_drive() {
        for (age, hang, wait) in [(40, 20, None), (40, 60, Some(25))] {
            assert_eq!(given_up_after(age, hang, true).await, wait);
        }
    }

    /// Bug 2620.
    #[tokio::test(start_paused = true)]
    async fn an_old_page_on_a_hung_drive_is_given_up_within_30_s_of_its_arrival() {
        assert!(
            20 + given_up_after(20, 60, false).await.unwrap() <= 30,
            "its requests had no answer in time"
        );
    }

    /// Bug 2493.
    #[test]
    fn files_on_a_hung_drive_leave_threads_for_other_work() {
        let _alone = ONE_TEST_AT_A_TIME.blocking_lock();
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        let runtime = runtime.enable_time().max_blocking_threads(32).build().unwrap();
        let drive = Arc::new(RwLock::new(()));
        let _hang = drive.write();
        runtime.block_on(async {
            (0..100).for_each(|_| close(Some(HungFile(drive.clone()))));
            let other_work = tokio::time::timeout(Duration::from_secs(20), spawn_blocking(|| ()));
            other_work.await.expect("the spools have every thread").unwrap();
        });
    }
}
