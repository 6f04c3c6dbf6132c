//! A second place for a guest's stamp, which outlasts a reset of its device.
//!
//! Linux resets the device to suspend, and wakes with blank rings and all its caches. QEMU then sends exactly what it
//! does for a boot. But it saves all of the memory's file, and a PC never uses the 128 KiB behind its VGA window as RAM.
//! So each stop also leaves the stamp in a page there, and the next start takes it out. A guest that boots has none.
//!
//! The page is a table, since each of a VM's disks has a relay of its own. See journal/bugs/860 for what was rejected.

use std::fs::File;
use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use rustix::process::Pid;
use vm_memory::{GuestAddress, MmapRegion, VolatileMemory};

use crate::memory::{Region, map};
use crate::stamp::{Stamp, mix};
use crate::wire::Disk;

/// Saved VMs have this and the table's layout, so both must be the same in every release.
///
/// It ends the window of the monochrome adapter. SeaBIOS keeps its SMM state below that, and colour text goes above.
pub const ADDRESS: GuestAddress = GuestAddress(0xb_7000);
pub const SIZE: u64 = 4096;
const VGA_WINDOW: u64 = 0xa_0000;
const HIGH_MEMORY: u64 = 0x10_0000;
/// A disk's key, or zero if the entry is free, and then `MAGIC` above the stamp's 48 bits.
const ENTRY_SIZE: usize = 16;
const MAGIC: u64 = u16::from_be_bytes(*b"KS") as u64;

/// A mapping of its own, since QEMU leaves the page out of its table if the guest has a display.
pub struct StampPage(MmapRegion);

/// Whether the process is a QEMU that makes only PCs.
pub fn makes_pcs(process: Pid) -> bool {
    let line = std::fs::read(format!("/proc/{}/cmdline", process.as_raw_nonzero())).unwrap_or_default();
    let line = String::from_utf8_lossy(&line);
    let name = line.split('\0').next().and_then(|program| Path::new(program).file_name()?.to_str());
    let is_like_its_host = matches!(name, Some("qemu-kvm" | "kvm"));
    matches!(name, Some("qemu-system-x86_64" | "qemu-system-i386"))
        || (is_like_its_host && cfg!(target_arch = "x86_64"))
}

/// A PC's memory stops for its display or its ROMs, and goes on at 1 MiB as if it hadn't. Huge pages hide that gap.
fn has_pc_layout(low: &Region, table: &[(Region, File)]) -> bool {
    let goes_on = |high: &Region| {
        HIGH_MEMORY.checked_sub(high.guest_address).is_some_and(|within| within < high.size)
            && high.file_offset.checked_sub(high.guest_address) == Some(low.file_offset)
    };
    (VGA_WINDOW..HIGH_MEMORY).contains(&low.size) && table.iter().any(|(region, _)| goes_on(region))
}

impl StampPage {
    /// `None` unless the guest is surely a PC. Any other machine may have ordinary memory at that address.
    pub fn find(table: &[(Region, File)], is_pc: bool) -> Option<Self> {
        let (low, file) = table.iter().find(|(region, _)| region.guest_address == 0)?;
        if !is_pc && !has_pc_layout(low, table) {
            return None;
        }
        // All of the region, since part of a huge page can't be mapped.
        map(file.try_clone().ok()?, low.file_offset, low.size.max(ADDRESS.0 + SIZE)).ok().map(Self)
    }

    /// It does nothing if 256 other disks have filled the table, or the guest has.
    pub fn put(&self, disk: &Disk, stamp: Stamp) {
        self.take(disk);
        let Some(long) = stamp.long else { return };
        let claim =
            |[key, _]: &[&AtomicU64; 2]| key.compare_exchange(0, key_of(disk), SeqCst, SeqCst).is_ok();
        if let Some([_, value]) = self.entries().find(claim) {
            value.store(MAGIC << 48 | u64::from(stamp.short) << 32 | u64::from(long), SeqCst);
        }
    }

    pub fn take(&self, disk: &Disk) -> Option<Stamp> {
        let own = key_of(disk);
        let [key, value] = self.entries().find(|[key, _]| key.load(SeqCst) == own)?;
        let found = value.swap(0, SeqCst);
        key.store(0, SeqCst);
        (found >> 48 == MAGIC).then_some(Stamp { short: (found >> 32) as u16, long: Some(found as u32) })
    }

    fn entries(&self) -> impl Iterator<Item = [&AtomicU64; 2]> {
        let word = |offset| self.0.get_atomic_ref::<AtomicU64>(offset).expect("the page is mapped");
        let page = ADDRESS.0 as usize..(ADDRESS.0 + SIZE) as usize;
        page.step_by(ENTRY_SIZE).map(move |entry| [entry, entry + ENTRY_SIZE / 2].map(word))
    }
}

/// Disks of two clusters may have one id or one serial number, but hardly both.
fn key_of(disk: &Disk) -> u64 {
    disk.serial.iter().fold(mix(disk.id), |key, &byte| mix(key ^ u64::from(byte))) | 1
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::*;
    use crate::wire::Version;

    /// Each region is an address, a size and a place in the file.
    fn find(file: &File, regions: &[[u64; 3]], is_pc: bool) -> Option<StampPage> {
        file.set_len(4 * HIGH_MEMORY).unwrap();
        let entry = |&[guest_address, size, file_offset]: &[u64; 3]| {
            (Region { guest_address, size, host_address: 0, file_offset }, file.try_clone().unwrap())
        };
        StampPage::find(&Vec::from_iter(regions.iter().map(entry)), is_pc)
    }

    #[test]
    fn only_a_pc_has_one() {
        let (file, low) = (tempfile::tempfile().unwrap(), [0, VGA_WINDOW, 0]);
        assert!(find(&file, &[low, [HIGH_MEMORY; 3]], false).is_some());
        assert!(find(&file, &[[0, 2 * HIGH_MEMORY, 0]], true).is_some());
        assert!(find(&file, &[[0, 2 * HIGH_MEMORY, 0]], false).is_none());
        assert!(find(&file, &[low, [HIGH_MEMORY, HIGH_MEMORY, VGA_WINDOW]], false).is_none());
    }

    #[test]
    fn each_disk_has_its_own_entry_in_a_frozen_layout() {
        let file = tempfile::tempfile().unwrap();
        let page = find(&file, &[[0, VGA_WINDOW, 0]], true).unwrap();
        let disk = |id| Disk { size: 0, version: Version { writer: 0, writes: 0 }, id, serial: [b's'; 20] };
        for (id, short) in [(1, 5), (2, 6), (1, 7)] {
            page.put(&disk(id), Stamp { short, long: Some(9) });
        }
        let mut entry = [[0; 8]; 2];
        file.read_exact_at(entry.as_flattened_mut(), 0xb_7000).unwrap();
        assert_eq!(entry.map(u64::from_ne_bytes), [0x943f_78e3_6434_ee39, 0x4b53_0007_0000_0009]);
        let taken = [1, 1, 2].map(|id| page.take(&disk(id)).map(|stamp| stamp.short));
        assert_eq!(taken, [Some(7), None, Some(6)]);
    }
}
