//! The contents of the pretend node's disks.

use bytes::Bytes;
use kelpie_node_api::{Error, Exports, Extent, IoError, SECTOR_SIZE, Volume, VolumeInfo};

use crate::{Disk, Pretend};

impl Exports for Pretend {
    type Volume = Handle;

    async fn describe(&self, export: &str) -> Result<VolumeInfo, Error> {
        self.with(export, |disk| VolumeInfo { size: disk.summary.size, read_only: false })
    }

    async fn open(&self, export: &str) -> Result<Handle, Error> {
        let info = self.describe(export).await?;
        self.with(export, |disk| disk.clients += 1)?;
        Ok(Handle { node: self.clone(), name: export.into(), info })
    }
}

pub struct Handle {
    node: Pretend,
    name: String,
    info: VolumeInfo,
}

impl Handle {
    fn with<T>(&self, offset: u64, length: u64, act: impl FnOnce(&mut Disk) -> T) -> Result<T, IoError> {
        let fits = |disk: &Disk| offset.checked_add(length).is_some_and(|end| end <= disk.summary.size);
        let outcome = self.node.with(&self.name, |disk| fits(disk).then(|| act(disk)));
        outcome.map_err(|_| IoError::Fenced)?.ok_or(IoError::OutOfRange)
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        let _ = self.with(0, 0, |disk| disk.clients -= 1);
    }
}

impl Volume for Handle {
    fn info(&self) -> VolumeInfo {
        self.info
    }

    async fn read(&self, offset: u64, length: usize) -> Result<Vec<Bytes>, IoError> {
        self.node.state().read_failure.map_or(Ok(()), Err)?;
        self.with(offset, length as u64, |disk| {
            let sector = |at| disk.sectors.get(&at).cloned().unwrap_or(Bytes::from_static(&[0; 512]));
            (offset..offset + length as u64).step_by(SECTOR_SIZE as usize).map(sector).collect()
        })
    }

    async fn write(&self, offset: u64, data: Bytes) -> Result<(), IoError> {
        self.node.state().write_failure.map_or(Ok(()), Err)?;
        self.with(offset, data.len() as u64, |disk| {
            let sectors = data.chunks(SECTOR_SIZE as usize).map(|sector| data.slice_ref(sector));
            disk.sectors.extend((offset..).step_by(SECTOR_SIZE as usize).zip(sectors));
            disk.flushed = false;
        })
    }

    async fn zero(&self, offset: u64, length: u64) -> Result<(), IoError> {
        self.with(offset, length, |disk| disk.sectors.retain(|at, _| !(offset..offset + length).contains(at)))
    }

    async fn flush(&self) -> Result<(), IoError> {
        self.with(0, 0, |disk| disk.flushed = true)
    }

    /// One extent at a time, which is the least that a node may give.
    async fn extents(&self, offset: u64, length: u64) -> Result<Vec<Extent>, IoError> {
        self.node.state().extent_requests += 1;
        self.with(offset, length, |disk| {
            let data = || disk.sectors.range(offset..offset + length).map(|(at, _)| *at);
            let run =
                data().zip((offset..).step_by(SECTOR_SIZE as usize)).take_while(|(at, next)| at == next);
            match run.count() as u64 {
                0 => vec![Extent { length: data().next().map_or(length, |at| at - offset), hole: true }],
                sectors => vec![Extent { length: sectors * SECTOR_SIZE, hole: false }],
            }
        })
    }
}
