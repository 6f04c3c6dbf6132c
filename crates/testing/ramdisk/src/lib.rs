//! Disks in memory behind the [`Exports`] trait, for testing front ends.
//!
//! A test can hold requests up, make them fail, and see which were started in what order.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use kelpie_node_api::{
    BLOCK_SIZE, Error, Exports, Extent, IoError, OutagePolicy, PATIENCE, REQUEST_SIZE_MAX, Refusal, Relay,
    Volume, VolumeInfo,
};
use tokio::sync::watch;

const EXTENTS_MAX: usize = 16 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Call {
    Read { offset: u64, length: u64 },
    Write { offset: u64, length: u64 },
    Zero { offset: u64, length: u64 },
    Flush,
    Extents { offset: u64, length: u64 },
}

#[derive(Default)]
pub struct RamDisks {
    disks: RefCell<BTreeMap<String, Rc<RamDisk>>>,
    added: Cell<u64>,
}

impl RamDisks {
    /// A name with an `@` makes a read-only disk.
    pub fn add(&self, name: &str, size: u64) -> Rc<RamDisk> {
        let (id, read_only) = (self.added.replace(self.added.get() + 1), name.contains('@'));
        let disk = Rc::new(RamDisk { id, size: Cell::new(size), read_only, ..RamDisk::default() });
        self.disks.borrow_mut().insert(name.to_owned(), disk.clone());
        disk
    }

    fn find(&self, name: &str) -> Result<Rc<RamDisk>, Error> {
        self.disks.borrow().get(name).cloned().ok_or(Refusal::NoSuchDisk.into())
    }
}

impl Exports for RamDisks {
    type Volume = RamVolume;

    async fn describe(&self, export: &str) -> Result<VolumeInfo, Error> {
        let disk = self.find(export)?;
        if *disk.refusal.borrow() == Some(Error::Unavailable) {
            return Err(Error::Unavailable);
        }
        Ok(disk.info())
    }

    async fn open(&self, export: &str) -> Result<RamVolume, Error> {
        let disk = self.find(export)?;
        if let Some(error) = disk.refusal.borrow().clone() {
            return Err(error);
        }
        disk.clients.send_modify(|count| *count += 1);
        disk.most_clients.set(disk.most_clients.get().max(disk.clients()));
        let (writer, last_writer) = (disk.calls.borrow().len() as u64 + 1, disk.last_writer.get());
        Ok(RamVolume(disk, Writers { own: writer, last: last_writer }))
    }

    async fn open_for_relay(&self, export: &str, relay: Relay) -> Result<RamVolume, Error> {
        let mut volume = self.open(export).await?;
        volume.1.own = relay.writer;
        Ok(volume)
    }
}

#[derive(Default)]
pub struct RamDisk {
    id: u64,
    size: Cell<u64>,
    read_only: bool,
    throttled: Cell<bool>,
    lacks_space: Cell<bool>,
    outage: Cell<OutagePolicy>,
    blocks: RefCell<BTreeMap<u64, Vec<u8>>>,
    clients: watch::Sender<usize>,
    most_clients: Cell<usize>,
    calls: watch::Sender<Vec<Call>>,
    held: watch::Sender<Range<u64>>,
    failure: RefCell<Option<(Range<u64>, IoError)>>,
    refusal: RefCell<Option<Error>>,
    is_out: Cell<bool>,
    is_yielding: Cell<bool>,
    handoff_time: Cell<Option<Duration>>,
    /// Set while it behaves like a gateway.
    latency: Cell<Option<Duration>>,
    /// Each [`Lent`] has a clone.
    loans: Arc<()>,
    lands_late: Cell<bool>,
    last_writer: Cell<u64>,
    changes: Cell<u64>,
    doubts_per_write: Cell<u32>,
    doubts_raised: Cell<u64>,
    /// Unset until a front end looks for evidence.
    doubts_dispelled: watch::Sender<Option<u64>>,
}

/// The buffer behind a read's data.
struct Lent {
    data: Vec<u8>,
    _loan: Arc<()>,
}

impl AsRef<[u8]> for Lent {
    fn as_ref(&self) -> &[u8] {
        &self.data
    }
}

impl RamDisk {
    pub fn resize(&self, size: u64) {
        self.size.set(size);
    }

    /// Only what it says of itself changes: [`Self::hold`] stands for the limits.
    pub fn claim_throttled(&self) {
        self.throttled.set(true);
    }

    pub fn claim_to_lack_space(&self) {
        self.lacks_space.set(true);
    }

    /// Only what it says of itself changes: [`Self::hold`] stands for the outage.
    pub fn claim_to_wait(&self) {
        self.outage.set(OutagePolicy::Wait);
    }

    /// Requests that start in `offsets` wait, until another call leaves them out. A flush starts at 0.
    pub fn hold(&self, offsets: Range<u64>) {
        self.held.send_replace(offsets);
    }

    /// Requests that start in `offsets` fail.
    pub fn fail(&self, offsets: Range<u64>, error: IoError) {
        self.failure.replace(Some((offsets, error)));
    }

    /// From now on, requests time out as they do when a cluster can't be reached.
    pub fn begin_outage(&self) {
        self.is_out.set(true);
    }

    /// From now on, it takes this long for a connection to get to the disk's thread.
    pub fn delay_handoffs(&self, time: Duration) {
        self.handoff_time.set(Some(time));
    }

    /// From now on, each request begins by giving way to other work, as a gateway's long ones do.
    pub fn begin_yielding(&self) {
        self.is_yielding.set(true);
    }

    /// From now on, each request takes this long, and one that is held for too long times out.
    pub fn behave_like_a_gateway(&self, latency: Duration) {
        self.latency.set(Some(latency));
    }

    /// From now on, each write needs evidence of its client this many times over, as when another node keeps
    /// taking the log. That comes after any [`Self::hold`].
    pub fn doubt_writes(&self, times: u32) {
        self.doubts_per_write.set(times);
    }

    /// While that is [`Error::Unavailable`], the disk can't be described either.
    pub fn refuse_clients(&self, error: Option<Error>) {
        self.refusal.replace(error);
    }

    /// It is answered as having timed out, and takes effect all the same.
    pub fn land_next_write_late(&self) {
        self.lands_late.set(true);
    }

    /// Returns what puts the disk back as it is now, as when a whole cluster is restored.
    pub fn back_up(&self) -> impl FnOnce() {
        let (blocks, last_writer, changes) =
            (self.blocks.borrow().clone(), self.last_writer.get(), self.changes.get());
        move || {
            self.blocks.replace(blocks);
            self.last_writer.set(last_writer);
            self.changes.set(changes);
        }
    }

    /// Every request so far, in the order that they were started.
    pub fn calls(&self) -> Vec<Call> {
        self.calls.borrow().clone()
    }

    pub async fn until_calls(&self, enough: impl Fn(&[Call]) -> bool) {
        self.calls.subscribe().wait_for(|calls| enough(calls)).await.expect("the sender is in self");
    }

    /// How many reads' buffers are being kept alive. In a gateway, each could be far larger than its read.
    pub fn buffers_lent(&self) -> usize {
        Arc::strong_count(&self.loans) - 1
    }

    pub fn clients(&self) -> usize {
        *self.clients.borrow()
    }

    /// The most that there have ever been at once.
    pub fn most_clients(&self) -> usize {
        self.most_clients.get()
    }

    pub async fn until_clients(&self, count: usize) {
        self.clients.subscribe().wait_for(|&now| now == count).await.expect("the sender is in self");
    }

    pub fn contents(&self, offset: u64, length: usize) -> Vec<u8> {
        let blocks = self.blocks.borrow();
        let mut data = Vec::with_capacity(length);
        for (block, within) in spans(offset, length as u64) {
            match blocks.get(&block) {
                Some(stored) => data.extend_from_slice(&stored[within]),
                None => data.resize(data.len() + within.len(), 0),
            }
        }
        data
    }

    pub fn store(&self, offset: u64, mut data: &[u8]) {
        let mut blocks = self.blocks.borrow_mut();
        for (block, within) in spans(offset, data.len() as u64) {
            let (now, later) = data.split_at(within.len());
            blocks.entry(block).or_insert_with(|| vec![0; BLOCK_SIZE as usize])[within].copy_from_slice(now);
            data = later;
        }
    }

    fn info(&self) -> VolumeInfo {
        VolumeInfo { size: self.size.get(), read_only: self.read_only }
    }

    async fn admit(&self, call: Call, offset: u64, length: u64) -> Result<(), IoError> {
        self.calls.send_modify(|calls| calls.push(call));
        let mut must_yield = self.is_yielding.get();
        poll_fn(|cx| {
            if !std::mem::take(&mut must_yield) {
                return Poll::Ready(());
            }
            cx.waker().wake_by_ref();
            Poll::Pending
        })
        .await;
        if self.is_out.get() {
            tokio::time::sleep(PATIENCE).await;
            return Err(IoError::TimedOut);
        }
        let mut held = self.held.subscribe();
        let release = async { drop(held.wait_for(|held| !held.contains(&offset)).await) };
        if let Some(latency) = self.latency.get() {
            tokio::time::timeout(PATIENCE, release).await.map_err(|_| IoError::TimedOut)?;
            tokio::time::sleep(latency).await;
        } else {
            release.await;
        }
        if let Some((offsets, error)) = &*self.failure.borrow()
            && offsets.contains(&offset)
        {
            return Err(*error);
        }
        let too_long =
            matches!(call, Call::Read { .. } | Call::Write { .. }) && length > REQUEST_SIZE_MAX as u64;
        if too_long || offset.checked_add(length).is_none_or(|end| end > self.size.get()) {
            return Err(IoError::OutOfRange);
        }
        if self.read_only && matches!(call, Call::Write { .. } | Call::Zero { .. }) {
            return Err(IoError::ReadOnly);
        }
        Ok(())
    }
}

/// The blocks that a range touches, with the part of each.
fn spans(offset: u64, length: u64) -> impl Iterator<Item = (u64, Range<usize>)> {
    let end = offset + length;
    (offset / BLOCK_SIZE..end.div_ceil(BLOCK_SIZE)).map(move |block| {
        let start = block * BLOCK_SIZE;
        (block, offset.saturating_sub(start) as usize..(end - start).min(BLOCK_SIZE) as usize)
    })
}

pub struct RamVolume(Rc<RamDisk>, Writers);

/// What its writes are known by, and what the disk's last was at its opening.
struct Writers {
    own: u64,
    last: u64,
}

impl RamVolume {
    fn note_change(&self) {
        self.0.last_writer.set(self.1.own);
        self.0.changes.update(|count| count + 1);
    }

    async fn admit(&self, call: Call, offset: u64, length: u64) -> Result<(), IoError> {
        self.0.admit(call, offset, length).await
    }
}

impl Drop for RamVolume {
    fn drop(&mut self) {
        self.0.clients.send_modify(|count| *count -= 1);
    }
}

impl Volume for RamVolume {
    async fn on_own_thread<F: Future>(self, job: impl FnOnce(Self) -> F) -> F::Output {
        if let Some(time) = self.0.handoff_time.get() {
            tokio::time::sleep(time).await;
        }
        job(self).await
    }

    fn info(&self) -> VolumeInfo {
        self.0.info()
    }

    fn last_writer(&self) -> u64 {
        self.1.last
    }

    fn relay_writes(&self) -> u64 {
        self.0.changes.get()
    }

    fn snapshot_id(&self) -> Option<u64> {
        self.0.read_only.then_some(self.0.id)
    }

    fn lacks_space(&self) -> bool {
        self.0.lacks_space.get()
    }

    fn is_throttled(&self) -> bool {
        self.0.throttled.get()
    }

    fn outage(&self) -> OutagePolicy {
        self.0.outage.get()
    }

    fn doubt(&self) -> Option<u64> {
        let newest = self.0.doubts_raised.get();
        self.0.doubts_dispelled.borrow().filter(|&dispelled| dispelled < newest).map(|_| newest)
    }

    fn dispel_doubt(&self, doubt: u64) {
        self.0.doubts_dispelled.send_modify(|dispelled| *dispelled = (*dispelled).max(Some(doubt)));
    }

    async fn read(&self, offset: u64, length: usize) -> Result<Vec<Bytes>, IoError> {
        self.admit(Call::Read { offset, length: length as u64 }, offset, length as u64).await?;
        // In uneven parts, since a front end mustn't count on their sizes.
        let mut rest =
            Bytes::from_owner(Lent { data: self.0.contents(offset, length), _loan: self.0.loans.clone() });
        Ok(vec![rest.split_to(length / 3), rest])
    }

    async fn write(&self, offset: u64, data: Bytes) -> Result<(), IoError> {
        let length = data.len() as u64;
        self.admit(Call::Write { offset, length }, offset, length).await?;
        for _ in 0..self.0.doubts_per_write.get() {
            self.0.doubts_raised.update(|count| count + 1);
            let (doubt, mut dispelled) = (self.0.doubts_raised.get(), self.0.doubts_dispelled.subscribe());
            drop(dispelled.wait_for(|dispelled| dispelled.is_none_or(|dispelled| dispelled >= doubt)).await);
        }
        self.note_change();
        self.0.store(offset, &data);
        if self.0.lands_late.take() { Err(IoError::TimedOut) } else { Ok(()) }
    }

    async fn zero(&self, offset: u64, length: u64) -> Result<(), IoError> {
        self.admit(Call::Zero { offset, length }, offset, length).await?;
        self.note_change();
        let mut blocks = self.0.blocks.borrow_mut();
        for (block, within) in spans(offset, length) {
            if within.len() == BLOCK_SIZE as usize {
                blocks.remove(&block);
            } else if let Some(stored) = blocks.get_mut(&block) {
                stored[within].fill(0);
            }
        }
        Ok(())
    }

    async fn flush(&self) -> Result<(), IoError> {
        self.admit(Call::Flush, 0, 0).await
    }

    async fn extents(&self, offset: u64, length: u64) -> Result<Vec<Extent>, IoError> {
        self.admit(Call::Extents { offset, length }, offset, length).await?;
        let blocks = self.0.blocks.borrow();
        let extent = |(block, within): (u64, Range<usize>)| Extent {
            length: within.len() as u64,
            hole: !blocks.contains_key(&block),
        };
        Ok(spans(offset, length).take(EXTENTS_MAX).map(extent).collect())
    }
}
