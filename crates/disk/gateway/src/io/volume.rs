//! Requests to a disk that is attached to this node, or to a snapshot: bounds, time limits and counting.

use std::cell::Cell;
use std::future::ready;
use std::ops::{Range, RangeInclusive};
use std::pin::{Pin, pin};
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::OptionFuture;
use kelpie_env::{Wait, race};
use kelpie_node_api::{
    Extent, Histogram, IoError, OutagePolicy, PATIENCE, REQUEST_SIZE_MAX, Traffic, Volume, VolumeInfo,
};

use crate::disk::Disk;
use crate::io::client::Client;
use crate::io::deadlines::Deadlines;
use crate::io::image::{BLOCK, blocks_of, extents};
use crate::io::meter::Demand;
use crate::io::read::Asker;
use crate::io::write::Data;
use crate::ownership::attachment::Attachment;
use crate::snapshot::OpenSnapshot;
use crate::url::Url;
use crate::{Gateway, timeouts};

pub(crate) struct Direct {
    gateway: Rc<Gateway>,
    target: Target,
    outage: OutagePolicy,
    deadlines: Rc<Deadlines>,
    /// Of a snapshot's socket.
    is_closed: Option<Arc<AtomicBool>>,
}

enum Target {
    Live(Client),
    Snapshot(OpenSnapshot),
}

/// A live one that has no request under way, on its way to another thread.
pub(crate) struct PackedDirect {
    size: u64,
    relay_writes: u64,
    outage: OutagePolicy,
}

impl PackedDirect {
    pub fn unpack(self, disk: Rc<Disk>, attachment: Rc<Attachment>) -> Direct {
        let (gateway, client) = (disk.gateway.clone(), Client::new(disk, attachment, self.size));
        client.relay_writes.set(self.relay_writes);
        Direct::live(gateway, client, self.outage)
    }
}

impl Direct {
    /// `None` unless it is a client of this attachment.
    pub fn pack(&self, attachment: &Rc<Attachment>) -> Option<PackedDirect> {
        let client = self.client().ok().filter(|client| Rc::ptr_eq(&client.attachment, attachment))?;
        Some(PackedDirect {
            size: client.size(),
            relay_writes: client.relay_writes.get(),
            outage: self.outage,
        })
    }

    pub fn live(gateway: Rc<Gateway>, client: Client, outage: OutagePolicy) -> Self {
        Self::new(gateway, Target::Live(client), outage)
    }

    pub fn snapshot(gateway: Rc<Gateway>, snapshot: OpenSnapshot, url: &Url) -> Self {
        Self {
            is_closed: url.is_closed.clone(),
            ..Self::new(gateway, Target::Snapshot(snapshot), url.outage)
        }
    }

    fn new(gateway: Rc<Gateway>, target: Target, outage: OutagePolicy) -> Self {
        Self { deadlines: Deadlines::new(gateway.rt(), PATIENCE), gateway, target, outage, is_closed: None }
    }

    /// Gives `None` if the request has waited for as long as it may.
    fn in_time<T>(&self, request: impl Future<Output = T>) -> impl Future<Output = Option<T>> {
        race(request.map(Some), async {
            match self.outage {
                OutagePolicy::Fail => self.deadlines.expiry().await,
                OutagePolicy::Wait => std::future::pending().await,
            }
            None
        })
    }

    /// A request that waits out an outage must end too, so this looks again now and then.
    async fn unless_closed<T>(
        &self,
        request: impl Future<Output = Result<T, IoError>>,
    ) -> Result<T, IoError> {
        let Some(is_closed) = &self.is_closed else { return request.await };
        let closing = async {
            while !is_closed.load(Ordering::SeqCst) {
                self.gateway.rt().sleep(timeouts::CLOSING_POLL).await;
            }
            Err(IoError::Fenced)
        };
        race(closing, request).await
    }

    fn range(&self, offset: u64, length: u64, length_max: u64) -> Result<Range<u64>, IoError> {
        let end = offset.checked_add(length).filter(|&end| end <= self.info().size && length <= length_max);
        Ok(offset..end.ok_or(IoError::OutOfRange)?)
    }

    /// Runs one request within the disk's limits, if it has a `demand`, and the time limit, and counts it.
    /// It has `grace` longer if the disk lacks space. The caller pins it, because this function would keep two more copies of its large state.
    async fn serve<T>(
        &self,
        demand: Option<Demand>,
        grace: Option<Duration>,
        count: impl FnOnce(&mut Traffic) -> &mut Histogram,
        mut request: Pin<&mut impl Future<Output = Result<T, IoError>>>,
    ) -> Result<T, IoError> {
        if self.gateway.stopping.get() {
            return Err(IoError::ShuttingDown);
        }
        let (rt, began) = (self.gateway.rt(), self.gateway.rt().now());
        let client = self.client().ok();
        if let Some((client, demand)) = client.zip(demand) {
            client.throttle(demand, began).await;
        }
        let result = match (self.in_time(request.as_mut()).await, grace) {
            (Some(result), _) => result,
            _ if !client.is_some_and(Client::lacks_space) => Err(IoError::TimedOut),
            (None, Some(grace)) => {
                Box::pin(rt.timeout(grace, request)).await.unwrap_or(Err(IoError::NoSpace))
            }
            (None, None) => Err(IoError::NoSpace),
        };
        let traffic = &mut *self.gateway.traffic.borrow_mut();
        count(traffic).record((rt.now() - began).as_micros() as u64);
        result
    }

    pub fn client(&self) -> Result<&Client, IoError> {
        if let Target::Live(client) = &self.target { Ok(client) } else { Err(IoError::ReadOnly) }
    }

    /// `serials` is as for [`Client::write`]. It waits for `clearance` once it has its place in the order.
    pub async fn change(
        &self,
        offset: u64,
        length: u64,
        data: Data,
        serials: &Cell<Option<RangeInclusive<u64>>>,
        clearance: impl Future<Output = ()>,
    ) -> Result<(), IoError> {
        let length_max = if matches!(data, Data::Zeros) { u64::MAX } else { REQUEST_SIZE_MAX as u64 };
        let bytes = self.range(offset, length, length_max)?;
        let size = data.size();
        let client = self.client()?;
        let demand = Demand { bytes: size, blocks: blocks_of(&bytes), is_write: true };
        let turn = client.take_turn(blocks_of(&bytes));
        let write = pin!(async {
            clearance.await;
            client.write(turn, bytes, data, serials).await
        });
        self.serve(Some(demand), None, |traffic| &mut traffic.writes, write).await?;
        self.gateway.traffic.borrow_mut().bytes_written += size;
        Ok(())
    }

    pub async fn read_for(&self, asker: Asker, offset: u64, length: usize) -> Result<Vec<Bytes>, IoError> {
        let bytes = self.range(offset, length as u64, REQUEST_SIZE_MAX as u64)?;
        let blocks = blocks_of(&bytes);
        let demand = Demand { bytes: length as u64, blocks: blocks.clone(), is_write: false };
        let demand = asker.is_limited().then_some(demand);
        let read = pin!(self.read_blocks(blocks.clone(), asker));
        let mut parts = self
            .serve(demand, Some(timeouts::BLOCKED_READ_GRACE), |traffic| &mut traffic.reads, read)
            .await?;
        self.gateway.traffic.borrow_mut().bytes_read += length as u64;
        if let Some(last) = parts.last_mut() {
            last.truncate(last.len() - (blocks.end * BLOCK - bytes.end) as usize);
            drop(parts[0].split_to((offset % BLOCK) as usize));
        }
        Ok(parts)
    }

    /// Returns once the keepers have shown that this node was still the writer when it was called.
    pub async fn confirm(&self) -> Result<(), IoError> {
        self.in_time(self.client()?.confirm()).await.ok_or(IoError::TimedOut)?
    }

    fn earlier_writes(&self, blocks: Range<u64>, asker: Asker) -> OptionFuture<impl Future<Output = ()>> {
        self.client().ok().map(|client| client.earlier_writes(blocks, asker)).into()
    }

    fn read_blocks(
        &self,
        blocks: Range<u64>,
        asker: Asker,
    ) -> impl Future<Output = Result<Vec<Bytes>, IoError>> {
        let earlier_writes = self.earlier_writes(blocks.clone(), asker);
        async move {
            earlier_writes.await;
            match &self.target {
                Target::Live(client) => client.read(blocks, asker).await,
                Target::Snapshot(snapshot) => {
                    Wait::Holders
                        .during(Box::pin(self.unless_closed(snapshot.read(&self.gateway, blocks))))
                        .await
                }
            }
        }
    }
}

impl Volume for Direct {
    fn info(&self) -> VolumeInfo {
        match &self.target {
            Target::Live(client) => VolumeInfo { size: client.size(), read_only: false },
            Target::Snapshot(snapshot) => VolumeInfo { size: snapshot.size(), read_only: true },
        }
    }

    fn snapshot_id(&self) -> Option<u64> {
        match &self.target {
            Target::Live(_) => None,
            Target::Snapshot(snapshot) => Some(snapshot.id()),
        }
    }

    fn lacks_space(&self) -> bool {
        self.client().is_ok_and(Client::lacks_space)
    }

    fn is_throttled(&self) -> bool {
        self.client().is_ok_and(Client::is_throttled)
    }

    fn outage(&self) -> OutagePolicy {
        self.outage
    }

    fn read(&self, offset: u64, length: usize) -> impl Future<Output = Result<Vec<Bytes>, IoError>> {
        self.read_for(Asker::Connection, offset, length)
    }

    async fn write(&self, offset: u64, data: Bytes) -> Result<(), IoError> {
        self.change(offset, data.len() as u64, Data::Bytes(data), &Cell::default(), ready(())).await
    }

    async fn zero(&self, offset: u64, length: u64) -> Result<(), IoError> {
        self.change(offset, length, Data::Zeros, &Cell::default(), ready(())).await
    }

    async fn flush(&self) -> Result<(), IoError> {
        let Ok(client) = self.client() else { return Ok(()) };
        self.serve(None, None, |traffic| &mut traffic.flushes, pin!(async { client.flush() })).await
    }

    async fn extents(&self, offset: u64, length: u64) -> Result<Vec<Extent>, IoError> {
        let bytes = self.range(offset, length, u64::MAX)?;
        let blocks = blocks_of(&bytes);
        let earlier_writes = self.earlier_writes(blocks.clone(), Asker::Connection);
        if let Ok(client) = self.client() {
            client.await_throttled_writes(&blocks).await;
        }
        let mapped = async {
            earlier_writes.await;
            match &self.target {
                Target::Live(client) => client.mapped(blocks.clone()).await,
                Target::Snapshot(snapshot) => {
                    self.unless_closed(snapshot.mapped(&self.gateway, blocks.clone())).await
                }
            }
        };
        let mapped = self.in_time(Box::pin(mapped)).await.ok_or(IoError::TimedOut)??;
        Ok(extents(mapped, bytes))
    }
}
