//! The guest's memory, and the log of pages written that live migration needs.
//!
//! QEMU can take a page away, or make touching it slow. That kills or holds up only its own relay.

use std::cell::Cell;
use std::fs::File;
use std::sync::atomic::{AtomicU64, Ordering};

use rustix::mm::{Advice, madvise};
use vm_memory::{
    Bytes, FileOffset, GuestAddress, GuestMemoryError, GuestMemoryMmap, GuestRegionMmap, MmapRegion,
    VolatileMemory,
};

use crate::Fault;

const LOG_PAGE_SIZE: u64 = 4096;

/// An entry of QEMU's memory table.
#[derive(Clone, Copy)]
pub struct Region {
    pub guest_address: u64,
    pub size: u64,
    /// Where it is in QEMU's own address space.
    pub host_address: u64,
    pub file_offset: u64,
}

#[derive(Default)]
pub struct Memory {
    pub guest: GuestMemoryMmap,
    table: Vec<Region>,
    /// A bit for each guest page.
    log: Option<MmapRegion>,
    pub logging: bool,
    /// A page was written while there was no log to say so in.
    has_missed_page: Cell<bool>,
}

pub fn map(file: File, offset: u64, size: u64) -> Result<MmapRegion, Fault> {
    let found = file.metadata()?;
    if found.is_file() && offset.checked_add(size).is_none_or(|end| end > found.len()) {
        return Err(Fault::Protocol("its memory is shorter than it claims"));
    }
    let region =
        MmapRegion::from_file(FileOffset::new(file, offset), size as usize).map_err(Fault::Unmappable)?;
    // SAFETY: this advice changes neither the contents of memory nor its protection.
    unsafe { madvise(region.as_ptr().cast(), region.size(), Advice::LinuxDontDump) }?;
    Ok(region)
}

impl Memory {
    pub fn set_table(&mut self, mut table: Vec<(Region, File)>) -> Result<(), Fault> {
        const BAD_TABLE: Fault = Fault::Protocol("memory regions overlap or wrap around");
        table.sort_by_key(|(entry, _)| entry.guest_address);
        let entries = table.iter().map(|(entry, _)| *entry).collect();
        let regions = table.into_iter().map(|(entry, file)| {
            let mapping = map(file, entry.file_offset, entry.size)?;
            GuestRegionMmap::new(mapping, GuestAddress(entry.guest_address)).ok_or(BAD_TABLE)
        });
        self.guest =
            GuestMemoryMmap::from_regions(regions.collect::<Result<_, _>>()?).map_err(|_| BAD_TABLE)?;
        self.table = entries;
        Ok(())
    }

    pub fn set_log(&mut self, file: File, offset: u64, size: u64) -> Result<(), Fault> {
        self.log = Some(map(file, offset, size)?);
        if self.has_missed_page.take() {
            self.table.iter().for_each(|at| self.mark_written(GuestAddress(at.guest_address), at.size));
        }
        Ok(())
    }

    /// During a migration, QEMU starts the rings before it sends the log.
    pub fn awaits_log(&self) -> bool {
        self.logging && self.log.is_none()
    }

    /// For when the rings have stopped, since QEMU then reads the log once more and frees it.
    pub fn close_log(&mut self) {
        self.log = None;
    }

    /// Rings are named by where they are in QEMU's own address space.
    pub fn translate(&self, address: u64) -> Result<GuestAddress, Fault> {
        let found = self.table.iter().find_map(|entry| {
            let offset = address.checked_sub(entry.host_address).filter(|&offset| offset < entry.size)?;
            Some(GuestAddress(entry.guest_address + offset))
        });
        found.ok_or(Fault::NotShared)
    }

    pub fn write(&self, address: GuestAddress, data: &[u8]) -> Result<(), GuestMemoryError> {
        let result = self.guest.write_slice(data, address);
        self.mark_written(address, data.len() as u64);
        result
    }

    /// Must follow the write: QEMU clears a page's bit and then copies the page.
    pub fn mark_written(&self, address: GuestAddress, length: u64) {
        if !self.logging {
            return;
        }
        let Some(log) = &self.log else { return self.has_missed_page.set(true) };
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
