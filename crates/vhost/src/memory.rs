//! The guest's memory, and the log of pages written that live migration needs.

use std::fs::File;
use std::io;
use std::sync::atomic::{AtomicU8, Ordering};

use vhost::vhost_user::message::{VhostUserLog, VhostUserMemoryRegion};
use vm_memory::{
    Bytes, FileOffset, GuestAddress, GuestMemoryError, GuestMemoryMmap, GuestRegionMmap, MmapRegion,
    VolatileMemory,
};

use crate::Hangup;

const LOG_PAGE_SIZE: u64 = 4096;

#[derive(Default)]
pub struct Memory {
    pub guest: GuestMemoryMmap,
    table: Vec<VhostUserMemoryRegion>,
    /// A bit for each guest page.
    log: Option<MmapRegion>,
    pub logging: bool,
}

/// Checks the file's length, since touching a mapping beyond it would kill the node.
pub fn map(file: File, offset: u64, size: u64) -> Result<MmapRegion, Hangup> {
    let length = file.metadata()?.len();
    if offset.checked_add(size).is_none_or(|end| end > length) {
        return Err(Hangup::Protocol("shared memory is shorter than it claims"));
    }
    Ok(MmapRegion::from_file(FileOffset::new(file, offset), size as usize).map_err(io::Error::other)?)
}

impl Memory {
    pub fn set_table(&mut self, mut table: Vec<(VhostUserMemoryRegion, File)>) -> Result<(), Hangup> {
        const BAD_TABLE: Hangup = Hangup::Protocol("memory regions overlap or wrap around");
        table.sort_by_key(|(entry, _)| entry.guest_phys_addr);
        self.table = table.iter().map(|(entry, _)| *entry).collect();
        let regions = table.into_iter().map(|(entry, file)| {
            let mapping = map(file, entry.mmap_offset, entry.memory_size)?;
            GuestRegionMmap::new(mapping, GuestAddress(entry.guest_phys_addr)).ok_or(BAD_TABLE)
        });
        self.guest =
            GuestMemoryMmap::from_regions(regions.collect::<Result<_, _>>()?).map_err(|_| BAD_TABLE)?;
        Ok(())
    }

    pub fn set_log(&mut self, log: VhostUserLog, file: File) -> Result<(), Hangup> {
        self.log = Some(map(file, log.mmap_offset, log.mmap_size)?);
        Ok(())
    }

    /// Rings are named by where they are in QEMU's own address space.
    pub fn translate(&self, address: u64) -> Result<GuestAddress, Hangup> {
        let found = self.table.iter().find_map(|entry| {
            let offset = address.checked_sub(entry.user_addr).filter(|&offset| offset < entry.memory_size)?;
            Some(GuestAddress(entry.guest_phys_addr + offset))
        });
        found.ok_or(Hangup::Protocol("a ring is outside the guest's memory"))
    }

    pub fn write(&self, address: GuestAddress, data: &[u8]) -> Result<(), GuestMemoryError> {
        let result = self.guest.write_slice(data, address);
        self.mark_written(address, data.len() as u64);
        result
    }

    /// Must follow the write: QEMU clears a page's bit and then copies the page.
    pub fn mark_written(&self, address: GuestAddress, length: u64) {
        let Some(log) = self.log.as_ref().filter(|_| self.logging) else { return };
        for page in address.0 / LOG_PAGE_SIZE..address.0.saturating_add(length).div_ceil(LOG_PAGE_SIZE) {
            let Ok(byte) = log.get_atomic_ref::<AtomicU8>((page / 8) as usize) else { return };
            byte.fetch_or(1 << (page % 8), Ordering::SeqCst);
        }
    }
}
