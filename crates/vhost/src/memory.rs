//! The guest's memory, and the log of pages written that live migration needs.

use std::fs::File;
use std::io;
use std::sync::atomic::{AtomicU8, AtomicU64, Ordering};

use rustix::mm::{Advice, madvise};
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

/// QEMU clears each bit as it reads it, all in one pass. So one page stands for the rest.
pub struct UnreadLog {
    log: MmapRegion,
    page: u64,
}

impl UnreadLog {
    pub fn has_been_read(&self) -> bool {
        let byte =
            self.log.get_atomic_ref::<AtomicU8>((self.page / 8) as usize).expect("the page is in the log");
        byte.load(Ordering::SeqCst) & 1 << (self.page % 8) == 0
    }
}

/// Checks the file's length, since touching a mapping beyond it would kill the node. Its seal has been checked already.
pub fn map(file: File, offset: u64, size: u64) -> Result<MmapRegion, Hangup> {
    let length = file.metadata()?.len();
    if offset.checked_add(size).is_none_or(|end| end > length) {
        return Err(Hangup::Protocol("shared memory is shorter than it claims"));
    }
    let region =
        MmapRegion::from_file(FileOffset::new(file, offset), size as usize).map_err(io::Error::other)?;
    // Or a core file would hold all of every guest's memory.
    // SAFETY: the range is the mapping just made, and this advice changes neither its contents nor its protection.
    unsafe { madvise(region.as_ptr().cast(), region.size(), Advice::LinuxDontDump) }
        .map_err(io::Error::from)?;
    Ok(region)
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
        let is_late = self.awaits_log();
        self.log = Some(map(file, log.mmap_offset, log.mmap_size)?);
        // On a hang-up QEMU drops the last log unread, and nothing says which pages were in that.
        if is_late {
            self.table
                .iter()
                .for_each(|at| self.mark_written(GuestAddress(at.guest_phys_addr), at.memory_size));
        }
        Ok(())
    }

    /// During a migration, QEMU starts the rings before it sends the log.
    pub fn awaits_log(&self) -> bool {
        self.logging && self.log.is_none()
    }

    /// For when the rings have stopped, since QEMU then reads the log once more and frees it.
    pub fn close_log(&mut self, used_ring: u64) -> Option<UnreadLog> {
        self.mark_written(GuestAddress(used_ring), 1);
        let (log, page) = (self.log.take().filter(|_| self.logging)?, used_ring / LOG_PAGE_SIZE);
        (page / 64 < log.size() as u64 / 8).then_some(UnreadLog { log, page })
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
        let (mut page, end) =
            (address.0 / LOG_PAGE_SIZE, address.0.saturating_add(length).div_ceil(LOG_PAGE_SIZE));
        // A word at a time, since this may be all of the guest's memory.
        while page < end {
            let Ok(word) = log.get_atomic_ref::<AtomicU64>((page / 64 * 8) as usize) else { return };
            let count = (64 - page % 64).min(end - page);
            word.fetch_or((u64::MAX >> (64 - count) << (page % 64)).to_le(), Ordering::SeqCst);
            page += count;
        }
    }
}
