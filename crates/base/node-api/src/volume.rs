//! Guest I/O.

use std::ops::ControlFlow;
use std::task::Waker;
use std::time::Duration;

use bytes::Bytes;

use crate::{DiffPage, Error, OutagePolicy, Refusal, RelayFault};

/// Disk sizes are multiples of this. Requests may have any alignment.
pub const SECTOR_SIZE: u64 = 512;
/// A write is atomic within each aligned block of this size, so a long one is cut between blocks.
pub const BLOCK_SIZE: u64 = kelpie_types::BLOCK_SIZE as u64;
/// The longest read or write. Zeroing has no limit.
pub const REQUEST_SIZE_MAX: usize = 32 << 20;
/// How long a request or command waits for the cluster before it fails.
pub const PATIENCE: Duration = Duration::from_secs(25);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum IoError {
    #[error("the request is too long, or goes past the end of the disk")]
    OutOfRange,
    #[error("snapshots are read-only")]
    ReadOnly,
    /// Final: every later request on this volume fails too.
    #[error("the disk was detached, attached elsewhere, or deleted")]
    Fenced,
    #[error("the cluster has no space left")]
    NoSpace,
    #[error("the disk did not serve it in time, because too few nodes answer or because of overload")]
    TimedOut,
    #[error("the node is shutting down")]
    ShuttingDown,
}

impl IoError {
    /// Whether the client has been replaced, so that no other connection would do better.
    pub fn is_ended(self) -> bool {
        self == Self::Fenced
    }

    /// Whether the request waited for all of [`PATIENCE`].
    pub fn is_timeout(self) -> bool {
        matches!(self, Self::TimedOut | Self::NoSpace)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct VolumeInfo {
    pub size: u64,
    pub read_only: bool,
}

/// A stretch of a disk that holds data, or is a hole and reads as zeros.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Extent {
    pub length: u64,
    pub hole: bool,
}

/// Comes when a client has lost its right to a volume.
pub type Withdrawal = std::pin::Pin<Box<dyn Future<Output = ()>>>;

/// One client's handle on a disk or snapshot. Dropping it is the client leaving.
///
/// Any number of requests may be under way. Each may be dropped early, and ends within about 25 s unless
/// [`outage`](Self::outage) says that it waits.
pub trait Volume: 'static {
    fn info(&self) -> VolumeInfo;
    /// Tells a snapshot from others that have had its name. It is the same in every life of every node.
    fn snapshot_id(&self) -> Option<u64> {
        None
    }
    /// Whether a vhost-user guest had the disk in folder format 9, and so knows it by the first 20 bytes of its name.
    fn keeps_old_serial(&self) -> bool {
        false
    }
    /// Whether full drives are holding its writes up, and so are why a request that is overdue has failed.
    fn lacks_space(&self) -> bool {
        false
    }
    /// Whether the operator's limits on its rate may be why no request has ended in the last few seconds.
    fn is_throttled(&self) -> bool {
        false
    }
    fn outage(&self) -> OutagePolicy {
        OutagePolicy::Fail
    }
    /// Set while a write waits for evidence that its client is still there, because the other node of a
    /// migration may have served requests since it was sent. It begins only when a write is polled.
    fn doubt(&self) -> Option<u64> {
        None
    }
    /// The client has been seen since [`doubt`](Self::doubt) gave this number. No write waits for that unless
    /// the front end has begun by dispelling 0.
    fn dispel_doubt(&self, _doubt: u64) {}
    /// The front end has failed a request that queued for too long. It is logged and counted like any other.
    fn note_overdue(&self, _cause: IoError) {}
    /// The request that the front end makes next has queued there for this long.
    fn note_queued(&self, _time: Duration) {}
    /// Runs `job` with this volume on the thread that serves its disk, so that its requests cross no threads. All
    /// volumes of one export have the same at any one time. Dropping the future drops the job soon after.
    ///
    /// Until then a volume reports only what held at its opening, and takes no part in [doubts](Self::doubt).
    async fn on_own_thread<F>(self, job: impl FnOnce(Self) -> F + Send + 'static) -> F::Output
    where
        Self: Sized,
        F: Future<Output: Send> + 'static,
    {
        job(self).await
    }
    /// Whether its disk is waiting to move to another thread. The front end should then begin no request, and once it has
    /// none, let [`follow`](Self::follow) go on. `waker` is woken when this changes, which is soon if it is true.
    fn is_asked_to_move(&self, _waker: &Waker) -> bool {
        false
    }
    /// Like [`on_own_thread`](Self::on_own_thread), for a job that gives the volume back when it is asked to move. It is then
    /// run again, on whichever thread has the disk.
    async fn follow<S: Send + 'static, T: Send + 'static, F>(self, state: S, job: fn(Self, S) -> F) -> T
    where
        Self: Sized,
        F: Future<Output = ControlFlow<T, (Self, S)>> + 'static,
    {
        let run = async move |mut volume: Self| {
            let mut state = state;
            loop {
                match Box::pin(job(volume, state)).await {
                    ControlFlow::Break(outcome) => return outcome,
                    ControlFlow::Continue(paused) => (volume, state) = paused,
                }
            }
        };
        self.on_own_thread(run).await
    }
    /// The front end must then hang up.
    fn withdrawal(&self) -> Withdrawal {
        Box::pin(std::future::pending())
    }
    /// Returns when an operator next asks that the disk's clients learn its size.
    async fn until_asked_to_reconnect(&self) {
        std::future::pending().await
    }
    /// The parts add up to `length`.
    async fn read(&self, offset: u64, length: usize) -> Result<Vec<Bytes>, IoError>;
    /// It is saved once it is answered. `data` is kept until write-back, so it should not be a slice of a much larger buffer.
    async fn write(&self, offset: u64, data: Bytes) -> Result<(), IoError>;
    /// Both trim and write-zeroes.
    async fn zero(&self, offset: u64, length: u64) -> Result<(), IoError>;
    /// Every answered write is saved already, so this only fails if the client is known to have been replaced.
    async fn flush(&self) -> Result<(), IoError>;
    /// The [`Relay::writer`] that had last changed the disk when this was opened. After anybody else's write, a
    /// rollback or a salvage, and in a new disk, it is a number that no relay has had.
    fn last_writer(&self) -> u64 {
        0
    }
    /// How many records of relays' writes the disk has committed, as of its opening or of the last write that it has
    /// answered. So it covers every answered write, and goes down only if the cluster has lost one.
    fn relay_writes(&self) -> u64 {
        0
    }
    /// Describes at least one byte, and at most `length`, from `offset` on.
    async fn extents(&self, offset: u64, length: u64) -> Result<Vec<Extent>, IoError>;
    /// Chooses the snapshot of the same disk that [`changes`](Self::changes) compares this one with, or else an empty disk.
    async fn compare_with(&self, _old: Option<&str>) -> Result<(), Error> {
        Err(Refusal::NoSuchSnapshot.into())
    }
    /// Describes at least one byte, and at most `length`, from `offset` on. It needs a [comparison](Self::compare_with).
    async fn changes(&self, _offset: u64, _length: u64) -> Result<DiffPage, IoError> {
        Err(IoError::OutOfRange)
    }
}

/// A process that serves one vhost-user device, and outlives its connections to the node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Relay {
    /// Random.
    pub id: u64,
    /// It has yet to hear that an opening has succeeded, and so has served its guest nothing.
    pub is_new: bool,
    /// Random, and what its writes set [`Volume::last_writer`] to. If the volume finds that to be neither this nor what it
    /// was at the opening, its guest may be behind its disk, and it gives [`IoError::Fenced`].
    pub writer: u64,
}

/// The disks that a node serves, by export name: a URL's or a reservation's. Any other name is refused, and none is listed.
pub trait Exports: 'static {
    type Volume: Volume;

    /// Looks without attaching.
    async fn describe(&self, export: &str) -> Result<VolumeInfo, Error>;
    /// The snapshots that the export can be [compared with](Volume::compare_with). Only a snapshot's URL has any.
    async fn comparable_snapshots(&self, _export: &str) -> Result<Vec<String>, Error> {
        Ok(Vec::new())
    }
    /// A reserved export has one volume at a node. Until that is dropped, another is refused as in use.
    async fn open(&self, export: &str) -> Result<Self::Volume, Error>;
    /// Like `open`. The log names each part's latest relay, which a new one becomes. An earlier one is refused for ever.
    async fn open_for_relay(&self, export: &str, _relay: Relay) -> Result<Self::Volume, Error> {
        self.open(export).await
    }
    /// Tells the operator what has become of a relay, if the log still names it.
    async fn report_relay(&self, _export: &str, _relay: u64, _fault: RelayFault) -> Result<(), Error> {
        Ok(())
    }
}
