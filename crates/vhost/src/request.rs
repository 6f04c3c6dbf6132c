//! Carries out one virtio-blk request.

use std::cell::RefCell;
use std::rc::Rc;

use bytes::{Buf, Bytes};
use futures::future::try_join_all;
use kelpie_front::{BLOCK_SIZE, IoError, OutagePolicy, SECTOR_SIZE, Volume};
use kelpie_turns::{Outage, yield_now};
use tokio::time::Instant;
use tracing::debug;
use virtio_bindings::virtio_blk::*;

use crate::Hangup;
use crate::chain::{Buffers, Chain, Malformed};
use crate::config::ZERO_RANGES_MAX;
use crate::copying::Copying;
use crate::memory::Memory;
use crate::unsaved::Unsaved;

/// Longer reads and writes go a piece at a time, so the guest can't choose how much memory they take.
pub const PIECE_SIZE_MAX: u64 = 1 << 20;
const HEADER_SIZE: usize = 16;
const ZERO_RANGE_SIZE: u64 = 16;

#[derive(Debug, thiserror::Error)]
enum Failure {
    #[error(transparent)]
    Malformed(#[from] Malformed),
    #[error("the request's type or flags are unknown")]
    Unsupported,
    #[error("the disk could not be attached")]
    Unattached,
    #[error(transparent)]
    Volume(#[from] IoError),
}

pub struct Request<V> {
    pub chain: Chain,
    /// Unset if attaching was refused, or is taking too long.
    pub volume: Option<Rc<V>>,
    /// Borrowed only between waits, since QEMU may change it at any time.
    pub memory: Rc<RefCell<Memory>>,
    pub copying: Rc<Copying>,
    pub disk_name: Rc<str>,
    pub unsaved: Rc<Unsaved>,
    /// Set if it was seen waiting in its ring, and may not wait for ever.
    pub queued_since: Option<Instant>,
    pub outage: Rc<Outage<IoError>>,
    /// For a guest that doesn't know about flushing.
    pub fua: bool,
}

impl<V: Volume> Request<V> {
    /// Returns how many bytes it gave the guest.
    pub async fn run(mut self) -> Result<u32, Hangup> {
        let room = self.chain.writable.length();
        let volume = self.volume.clone();
        let result = match self.queued_since {
            None => self.attempt().await,
            Some(since) => {
                let outcome = Box::pin(self.outage.clone().limit(since, self.attempt())).await;
                outcome.unwrap_or_else(|cause| {
                    volume.inspect(|volume| volume.note_overdue(cause));
                    Err(cause.into())
                })
            }
        };
        let status = match result {
            Ok(()) => VIRTIO_BLK_S_OK,
            // An error would break the guest, but the node's next life answers what this one doesn't.
            Err(Failure::Volume(IoError::ShuttingDown)) => return Err(Hangup::ShuttingDown),
            Err(failure) => {
                debug!(disk = &*self.disk_name, %failure, "a guest's request failed");
                if matches!(failure, Failure::Unsupported) { VIRTIO_BLK_S_UNSUPP } else { VIRTIO_BLK_S_IOERR }
            }
        };
        let told =
            self.chain.status.is_some_and(|at| self.memory.borrow().write(at, &[status as u8]).is_ok());
        Ok((room - self.chain.writable.length() + u64::from(told)).try_into().unwrap_or(u32::MAX))
    }

    async fn attempt(&mut self) -> Result<(), Failure> {
        let result = self.execute().await;
        match result {
            Ok(()) => self.outage.note_success(),
            Err(Failure::Volume(error)) if error.is_timeout() => self.outage.note_timeout(error),
            Err(Failure::Volume(error)) => self.unsaved.note_failure(error),
            Err(_) => {}
        }
        result
    }

    async fn execute(&mut self) -> Result<(), Failure> {
        if let Some(flaw) = self.chain.flaw {
            return Err(flaw.into());
        }
        let header: [u8; HEADER_SIZE] = self.chain.readable.read_array(&self.memory.borrow())?;
        let (kind, sector) = ((&header[..4]).get_u32_le(), (&header[8..]).get_u64_le());
        let volume = &*self.volume.take().ok_or(Failure::Unattached)?;
        if let Some(since) = self.queued_since {
            volume.note_queued(since.elapsed());
        }
        match kind {
            VIRTIO_BLK_T_IN if self.chain.readable.length() == 0 => self.read(volume, sector).await,
            VIRTIO_BLK_T_OUT if self.chain.writable.length() == 0 => self.write(volume, sector).await,
            VIRTIO_BLK_T_IN | VIRTIO_BLK_T_OUT => Err(Malformed::BadLength.into()),
            VIRTIO_BLK_T_FLUSH => Ok(self.unsaved.flush(volume).await?),
            VIRTIO_BLK_T_GET_ID => self.identify(volume).await,
            VIRTIO_BLK_T_DISCARD | VIRTIO_BLK_T_WRITE_ZEROES => self.zero(volume, kind).await,
            _ => Err(Failure::Unsupported),
        }
    }

    async fn read(&mut self, volume: &V, sector: u64) -> Result<(), Failure> {
        let total = self.chain.writable.length();
        for (offset, length) in pieces(locate(volume, sector, total)?, total) {
            let began = Instant::now();
            let parts = volume.read(offset, length).await?;
            self.until_pages_may_change(volume, began).await?;
            assert_eq!(parts.iter().map(Bytes::len).sum::<usize>(), length, "a read has the wrong length");
            parts.iter().try_for_each(|part| self.chain.writable.write(&self.memory.borrow(), part))?;
            give_way_if_more(&self.chain.writable).await;
        }
        Ok(())
    }

    async fn write(&mut self, volume: &V, sector: u64) -> Result<(), Failure> {
        let total = self.chain.readable.length();
        for (offset, length) in pieces(locate(volume, sector, total)?, total) {
            let data = self.chain.readable.read_vec(&self.memory.borrow(), length)?;
            volume.write(offset, data.into(), self.fua).await?;
            self.unsaved.note_change(volume, self.fua);
            give_way_if_more(&self.chain.readable).await;
        }
        Ok(())
    }

    async fn zero(&mut self, volume: &V, kind: u32) -> Result<(), Failure> {
        let encoded = &mut self.chain.readable;
        let count = encoded.length() / ZERO_RANGE_SIZE;
        if !encoded.length().is_multiple_of(ZERO_RANGE_SIZE) || !(1..=ZERO_RANGES_MAX.into()).contains(&count)
        {
            return Err(Malformed::BadLength.into());
        }
        let ranges = (0..count).map(|_| zero_range(volume, kind, encoded.read_array(&self.memory.borrow())?));
        let ranges = ranges.collect::<Result<Vec<_>, _>>()?.into_iter().filter(|&(_, length)| length > 0);
        try_join_all(ranges.map(|(offset, length)| volume.zero(offset, length, self.fua))).await?;
        self.unsaved.note_change(volume, self.fua);
        Ok(())
    }

    /// The guest sees the disk's name as its serial number.
    async fn identify(&mut self, volume: &V) -> Result<(), Failure> {
        self.until_pages_may_change(volume, Instant::now()).await?;
        let mut id = self.disk_name.as_bytes().to_vec();
        id.resize(self.chain.writable.length().min(VIRTIO_BLK_ID_BYTES.into()) as usize, 0);
        Ok(self.chain.writable.write(&self.memory.borrow(), &id)?)
    }

    /// Comes just before data is put in the guest's memory, since a migration may begin during any wait.
    async fn until_pages_may_change(&self, volume: &V, since: Instant) -> Result<(), Failure> {
        while self.memory.borrow().logging && !self.copying.is_recorded() {
            let is_recorded = match volume.outage() {
                OutagePolicy::Wait => self.copying.record().await,
                OutagePolicy::Fail => {
                    Box::pin(self.outage.clone().limit(since, self.copying.record())).await?
                }
            };
            is_recorded.then_some(()).ok_or(Failure::Unattached)?;
        }
        Ok(())
    }
}

/// Descriptors may all name the same memory, so a request can be as long as its disk. And a piece may wait for
/// nothing, as when it reads a snapshot's holes.
async fn give_way_if_more(rest: &Buffers) {
    if rest.length() > 0 {
        yield_now().await;
    }
}

/// Checks the whole request first, so that a refused one changes nothing.
fn locate(volume: &impl Volume, sector: u64, length: u64) -> Result<u64, Failure> {
    if !length.is_multiple_of(SECTOR_SIZE) {
        return Err(Malformed::BadLength.into());
    }
    let fits = |offset: &u64| offset.checked_add(length).is_some_and(|end| end <= volume.info().size);
    Ok(sector.checked_mul(SECTOR_SIZE).filter(fits).ok_or(IoError::OutOfRange)?)
}

/// Its offset and length.
fn zero_range(
    volume: &impl Volume,
    kind: u32,
    encoded: [u8; ZERO_RANGE_SIZE as usize],
) -> Result<(u64, u64), Failure> {
    let mut encoded = &encoded[..];
    let (sector, sectors, flags) = (encoded.get_u64_le(), encoded.get_u32_le(), encoded.get_u32_le());
    let known_flags = if kind == VIRTIO_BLK_T_WRITE_ZEROES { VIRTIO_BLK_WRITE_ZEROES_FLAG_UNMAP } else { 0 };
    if flags & !known_flags != 0 {
        return Err(Failure::Unsupported);
    }
    let length = u64::from(sectors) * SECTOR_SIZE;
    Ok((locate(volume, sector, length)?, length))
}

/// Cuts fall between blocks, which are the unit of atomicity.
fn pieces(mut offset: u64, length: u64) -> impl Iterator<Item = (u64, usize)> {
    let end = offset + length;
    std::iter::from_fn(move || {
        let start = offset;
        offset =
            if end - start <= PIECE_SIZE_MAX { end } else { start + PIECE_SIZE_MAX - start % BLOCK_SIZE };
        (start < end).then_some((start, (offset - start) as usize))
    })
}
