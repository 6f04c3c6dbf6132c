//! Reads, writes and syncs through io_uring, on files opened for direct I/O.
//!
//! Operations are queued in memory. One task hands the kernel all that a turn of the event loop has
//! queued in a single system call, and collects the results when the ring's descriptor is readable.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::future::poll_fn;
use std::io::{self, ErrorKind};
use std::os::fd::RawFd;
use std::pin::Pin;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use bytes::Bytes;
use io_uring::IoUring;
use kelpie_env::{Class, FileError, Local, Rt};
use kelpie_event_loop::{Polling, Vigil, yield_turn};
use rustc_hash::FxHashMap;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::sync::oneshot;
use tokio::task::spawn_local;
use tokio::time::{Sleep, sleep};

use super::SHORTAGE_PAUSE;
use super::aligned::{Aligned, Source};
use super::dsync::{Dsync, Trial};
use super::operation::{Operation, Step, Syncing, Transfer};
use super::outstanding::{Outstanding, Submitted};
use super::stored::Stored;
use crate::offload;

/// The most operations in the kernel at once. The rings have room for them all, so they never overflow.
const DEPTH: usize = 256;
/// The most of those for one file, so that a log's write never queues behind a flood of write-back.
const DEPTH_PER_FILE: usize = 64;
/// Beside a longer write, the cost of a separate sync doesn't matter.
const DSYNC_SIZE_MAX: usize = 128 << 10;
/// A lone read is polled for, on a drive that answers this fast.
const READ_POLL_MAX: Duration = Duration::from_micros(120);

/// The handle that files hold. The ring closes once this is gone and its operations have ended.
pub struct Ring(Rc<RefCell<Queues>>);

#[derive(Default)]
struct Queues {
    by_file: FxHashMap<RawFd, Queue>,
    driver: Option<Waker>,
    closed: bool,
    dsync: Dsync,
}

#[derive(Default)]
struct Queue {
    waiting: VecDeque<Operation>,
    running: usize,
}

impl Ring {
    pub fn start(rt: &Rt, polling: Polling, outstanding: Outstanding) -> io::Result<Rc<Self>> {
        let ring = IoUring::new(DEPTH as u32)?;
        // The kernel's own limit follows the number of cores, and a few slow syncs would fill it.
        // Kernels too old for this call (before 5.15) are left to the thread pool.
        ring.submitter().register_iowq_max_workers(&mut [DEPTH as u32, 0])?;
        let queues = Rc::<RefCell<Queues>>::default();
        // SAFETY: the ring owns its descriptor, and is never replaced inside the `AsyncFd`.
        let ring = unsafe { AsyncFd::register_with_interest(ring, Interest::READABLE) }?;
        let mut driver = Driver {
            ring,
            queues: queues.clone(),
            running: FxHashMap::default(),
            outstanding,
            last_ticket: 0,
            lacks_thread: false,
            pause: None,
            vigil: Vigil::for_drive(polling, READ_POLL_MAX),
        };
        rt.spawn(poll_fn(move |context| driver.poll(context)));
        Ok(Rc::new(Self(queues)))
    }

    pub fn read(
        &self,
        file: &Arc<Stored>,
        offset: u64,
        length: usize,
    ) -> Local<'static, Result<Bytes, FileError>> {
        Box::pin(self.queue(file, Step::Read(Transfer::new(offset, Aligned::new(length))), None))
    }

    /// Direct I/O needs aligned memory. Parts that aren't in that are copied first, which another thread may do.
    pub fn write(
        self: &Rc<Self>,
        file: &Arc<Stored>,
        offset: u64,
        parts: Vec<Bytes>,
        then_sync: bool,
    ) -> Local<'static, Result<(), FileError>> {
        let parts = match Source::in_place(parts) {
            Ok(source) => return self.write_aligned(file, offset, source, then_sync),
            Err(parts) => parts,
        };
        if !offload::should_copy(parts.iter().map(Bytes::len).sum::<usize>()) {
            return self.write_aligned(file, offset, Source::Copied(Aligned::join(&parts)), then_sync);
        }
        let buffer = offload::run(Class::Guest, move || Source::Copied(Aligned::join(&parts)));
        let (this, file) = (self.clone(), file.clone());
        // A task, since the write must go on if its future is dropped.
        let task =
            spawn_local(async move { this.write_aligned(&file, offset, buffer.await, then_sync).await });
        Box::pin(async { task.await.expect("the task runs for as long as its event loop") })
    }

    fn write_aligned(
        &self,
        file: &Arc<Stored>,
        offset: u64,
        buffer: Source,
        then_sync: bool,
    ) -> Local<'static, Result<(), FileError>> {
        let is_small_and_synced = then_sync && buffer.length() <= DSYNC_SIZE_MAX;
        let trial = is_small_and_synced.then(|| self.0.borrow().dsync.begin(Instant::now()));
        let syncing = match trial {
            Some(Trial { with_flag: true, .. }) => Syncing::ByFlag,
            _ if then_sync => Syncing::Afterwards,
            _ => Syncing::None,
        };
        let outcome = self.queue(file, Step::Write(Transfer::new(offset, buffer), syncing), trial);
        Box::pin(async { outcome.await.map(drop) })
    }

    pub fn sync(&self, file: &Arc<Stored>) -> Local<'static, Result<(), FileError>> {
        let outcome = self.queue(file, Step::Sync, None);
        Box::pin(async { outcome.await.map(drop) })
    }

    fn queue(
        &self,
        file: &Arc<Stored>,
        step: Step,
        trial: Option<Trial>,
    ) -> impl Future<Output = Result<Bytes, FileError>> + use<> {
        let (caller, outcome) = oneshot::channel();
        let operation = Operation { file: file.clone(), step, trial, caller };
        let mut queues = self.0.borrow_mut();
        queues.by_file.entry(operation.descriptor()).or_default().waiting.push_back(operation);
        queues.driver.take().into_iter().for_each(Waker::wake);
        async { outcome.await.expect("the ring runs for as long as its event loop") }
    }
}

impl Drop for Ring {
    fn drop(&mut self) {
        let mut queues = self.0.borrow_mut();
        queues.closed = true;
        queues.driver.take().into_iter().for_each(Waker::wake);
    }
}

struct Driver {
    ring: AsyncFd<IoUring>,
    queues: Rc<RefCell<Queues>>,
    /// Keeps each operation's buffer and file alive while the kernel uses them.
    running: FxHashMap<u64, (Operation, Submitted)>,
    outstanding: Outstanding,
    last_ticket: u64,
    vigil: Vigil,
    /// The kernel has cancelled an operation, and would only do so again at once.
    lacks_thread: bool,
    pause: Option<Pin<Box<Sleep>>>,
}

impl Driver {
    fn poll(&mut self, context: &mut Context) -> Poll<()> {
        // Readiness is cleared before the ring is looked at, so a later completion raises it again.
        while let Poll::Ready(Ok(mut readiness)) = self.ring.poll_read_ready(context) {
            readiness.clear_ready();
        }
        self.collect();
        while self.may_submit(context) && self.fill() {
            match self.ring.get_ref().submit() {
                Ok(_) => {}
                // The kernel is short of memory. The entries stay in the ring for the next turn.
                Err(error)
                    if matches!(error.raw_os_error(), Some(libc::EAGAIN | libc::EBUSY | libc::EINTR)) =>
                {
                    context.waker().wake_by_ref();
                    break;
                }
                Err(error) => panic!("io_uring refused a submission: {error}"),
            }
            self.collect();
        }
        let is_read = |(operation, _): &(Operation, _)| matches!(operation.step, Step::Read(_));
        if self.running.len() != 1 || !self.running.values().all(is_read) {
            self.vigil.end(Instant::now());
        } else if self.vigil.wait(Instant::now()) {
            yield_turn(context);
        }
        let mut queues = self.queues.borrow_mut();
        if queues.closed && self.running.is_empty() && !self.lacks_thread {
            return Poll::Ready(());
        }
        queues.driver = Some(context.waker().clone());
        Poll::Pending
    }

    fn may_submit(&mut self, context: &mut Context) -> bool {
        static WARNING: std::sync::Once = std::sync::Once::new();
        if self.lacks_thread {
            WARNING.call_once(|| tracing::warn!("a drive waits for a thread; raise the limit on tasks"));
            if self
                .pause
                .get_or_insert_with(|| Box::pin(sleep(SHORTAGE_PAUSE)))
                .as_mut()
                .poll(context)
                .is_ready()
            {
                (self.lacks_thread, self.pause) = (false, None);
            }
        }
        !self.lacks_thread
    }

    /// Moves waiting operations into the ring, and says whether it has any for the kernel.
    fn fill(&mut self) -> bool {
        let mut submissions = self.ring.get_mut().submission();
        for queue in self.queues.borrow_mut().by_file.values_mut() {
            while self.running.len() < DEPTH
                && queue.running < DEPTH_PER_FILE
                && let Some(mut operation) = queue.waiting.pop_front()
            {
                self.last_ticket += 1;
                let entry = operation.entry().user_data(self.last_ticket);
                self.running.insert(self.last_ticket, (operation, self.outstanding.submit()));
                queue.running += 1;
                // SAFETY: the entry points at a heap buffer and a descriptor that the operation owns. It
                // stays untouched in `running` until the kernel is done, even if the driver is dropped.
                unsafe { submissions.push(&entry) }.expect("the ring has room for every running operation");
            }
        }
        !submissions.is_empty()
    }

    fn collect(&mut self) {
        let mut queues = self.queues.borrow_mut();
        for completion in self.ring.get_mut().completion() {
            let (operation, _) =
                self.running.remove(&completion.user_data()).expect("each operation completes once");
            // An emptied queue is kept: descriptors are reused, so there are never many.
            let queue = queues.by_file.entry(operation.descriptor()).or_default();
            queue.running -= 1;
            self.lacks_thread |= completion.result() == -libc::ECANCELED;
            let trial = operation.trial;
            if let Some(unfinished) = operation.advance(completion.result()) {
                queue.waiting.push_front(unfinished);
            } else if let Some(trial) = trial {
                queues.dsync.end(trial, Instant::now());
            }
        }
    }
}

impl Drop for Driver {
    /// The event loop is ending, and the kernel may still be using buffers.
    fn drop(&mut self) {
        while (!self.lacks_thread && self.fill()) || !self.running.is_empty() {
            match self.ring.get_ref().submit_and_wait(1) {
                Err(error) if error.kind() != ErrorKind::Interrupted => {
                    return std::mem::forget(std::mem::take(&mut self.running));
                }
                _ => self.collect(),
            }
        }
    }
}
