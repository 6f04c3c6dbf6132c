//! Carries out one virtio-blk request.

use std::cell::RefCell;
use std::rc::Rc;

use bytes::Buf;
use kelpie_front::{IoError, SECTOR_SIZE, Volume};
use tracing::debug;
use virtio_bindings::virtio_blk::*;

use crate::Hangup;
use crate::chain::{Chain, Malformed};
use crate::config::ZERO_RANGES_MAX;
use crate::memory::Memory;
use crate::unsaved::Unsaved;

/// Longer reads and writes go a piece at a time, so the guest can't choose how much memory they take.
pub const PIECE_SIZE_MAX: u64 = 1 << 20;
const BLOCK_SIZE: u64 = 4096;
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
    /// Unset if attaching was refused.
    pub volume: Option<Rc<V>>,
    /// Borrowed only between waits, since QEMU may change it at any time.
    pub memory: Rc<RefCell<Memory>>,
    pub export: Rc<str>,
    pub unsaved: Rc<Unsaved>,
    /// For a guest that doesn't know about flushing.
    pub fua: bool,
}

impl<V: Volume> Request<V> {
    /// Returns how many bytes it gave the guest.
    pub async fn run(mut self) -> Result<u32, Hangup> {
        let room = self.chain.writable.length();
        let status = match self.execute().await {
            Ok(()) => VIRTIO_BLK_S_OK,
            // An error would break the guest, but the node's next life answers what this one doesn't.
            Err(Failure::Volume(IoError::ShuttingDown)) => return Err(Hangup::ShuttingDown),
            Err(failure) => {
                debug!(export = &*self.export, %failure, "a guest's request failed");
                if matches!(failure, Failure::Unsupported) { VIRTIO_BLK_S_UNSUPP } else { VIRTIO_BLK_S_IOERR }
            }
        };
        let told =
            self.chain.status.is_some_and(|at| self.memory.borrow().write(at, &[status as u8]).is_ok());
        Ok((room - self.chain.writable.length() + u64::from(told)).try_into().unwrap_or(u32::MAX))
    }

    async fn execute(&mut self) -> Result<(), Failure> {
        if let Some(flaw) = self.chain.flaw {
            return Err(flaw.into());
        }
        let Chain { readable, writable, .. } = &mut self.chain;
        let header: [u8; 16] = readable.read_array(&self.memory.borrow())?;
        let (kind, sector) = ((&header[..4]).get_u32_le(), (&header[8..]).get_u64_le());
        let volume = self.volume.as_deref().ok_or(Failure::Unattached)?;
        match kind {
            VIRTIO_BLK_T_IN if readable.length() == 0 => {
                for (offset, length) in pieces(locate(volume, sector, writable.length())?, writable.length())
                {
                    let parts = volume.read(offset, length).await?;
                    assert_eq!(
                        parts.iter().map(|part| part.len()).sum::<usize>(),
                        length,
                        "a read has the wrong length"
                    );
                    parts.iter().try_for_each(|part| writable.write(&self.memory.borrow(), part))?;
                }
            }
            VIRTIO_BLK_T_OUT if writable.length() == 0 => {
                for (offset, length) in pieces(locate(volume, sector, readable.length())?, readable.length())
                {
                    let data = readable.read_vec(&self.memory.borrow(), length)?;
                    volume.write(offset, data.into(), self.fua).await?;
                    self.unsaved.note_change(volume, self.fua);
                }
            }
            VIRTIO_BLK_T_IN | VIRTIO_BLK_T_OUT => return Err(Malformed::BadLength.into()),
            VIRTIO_BLK_T_FLUSH => self.unsaved.flush(volume).await?,
            VIRTIO_BLK_T_GET_ID => {
                let mut id = self.export.as_bytes().to_vec();
                id.resize(writable.length().min(VIRTIO_BLK_ID_BYTES.into()) as usize, 0);
                writable.write(&self.memory.borrow(), &id)?;
            }
            VIRTIO_BLK_T_DISCARD | VIRTIO_BLK_T_WRITE_ZEROES => {
                let count = readable.length() / ZERO_RANGE_SIZE;
                if !readable.length().is_multiple_of(ZERO_RANGE_SIZE)
                    || !(1..=ZERO_RANGES_MAX.into()).contains(&count)
                {
                    return Err(Malformed::BadLength.into());
                }
                let ranges =
                    (0..count).map(|_| zero_range(volume, kind, readable.read_array(&self.memory.borrow())?));
                let ranges = ranges.collect::<Result<Vec<_>, _>>()?;
                let zeroings = ranges.into_iter().filter(|&(_, length)| length > 0);
                futures::future::try_join_all(
                    zeroings.map(|(offset, length)| volume.zero(offset, length, self.fua)),
                )
                .await?;
                self.unsaved.note_change(volume, self.fua);
            }
            _ => return Err(Failure::Unsupported),
        }
        Ok(())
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
