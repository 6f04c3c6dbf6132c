//! The guest's memory, and the log of pages written that live migration needs.

use std::sync::atomic::{AtomicU8, AtomicU64, Ordering};

use vhost::vhost_user::message::VhostUserMemoryRegion;
use vm_memory::{Bytes, GuestAddress, GuestMemoryError, GuestMemoryMmap, GuestRegionMmap, VolatileMemory};

use crate::Hangup;
use crate::mapping::Mapping;

const LOG_PAGE_SIZE: u64 = 4096;

#[derive(Default)]
pub struct Memory {
    pub guest: GuestMemoryMmap,
    /// They are dropped after `guest`, which shares them.
    mappings: Vec<Mapping>,
    table: Vec<VhostUserMemoryRegion>,
    /// A bit for each guest page.
    log: Option<Mapping>,
    pub logging: bool,
}

/// QEMU clears each bit as it reads it, all in one pass. So one page stands for the rest.
pub struct UnreadLog {
    log: Mapping,
    page: u64,
}

impl UnreadLog {
    pub fn has_been_read(&self) -> bool {
        let byte =
            self.log.get_atomic_ref::<AtomicU8>((self.page / 8) as usize).expect("the page is in the log");
        byte.load(Ordering::SeqCst) & 1 << (self.page % 8) == 0
    }
}

impl Memory {
    pub fn set_table(&mut self, mut table: Vec<(VhostUserMemoryRegion, Mapping)>) -> Result<(), Hangup> {
        const BAD_TABLE: Hangup = Hangup::Protocol("memory regions overlap or wrap around");
        table.sort_by_key(|(entry, _)| entry.guest_phys_addr);
        let regions = table.iter().map(|(entry, mapping)| {
            GuestRegionMmap::with_arc(mapping.share(), GuestAddress(entry.guest_phys_addr)).ok_or(BAD_TABLE)
        });
        self.guest =
            GuestMemoryMmap::from_regions(regions.collect::<Result<_, _>>()?).map_err(|_| BAD_TABLE)?;
        (self.table, self.mappings) = table.into_iter().unzip();
        Ok(())
    }

    pub fn set_log(&mut self, log: Mapping) {
        let is_late = self.awaits_log();
        self.log = Some(log);
        // On a hang-up QEMU drops the last log unread, and nothing says which pages were in that.
        if is_late {
            self.table
                .iter()
                .for_each(|at| self.mark_written(GuestAddress(at.guest_phys_addr), at.memory_size));
        }
    }

    pub fn is_lost(&self) -> bool {
        self.mappings.iter().chain(&self.log).any(Mapping::is_lost)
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
