//! A second place for a guest's stamp, which outlasts a reset of its device.
//!
//! Linux resets the device to suspend, and wakes with blank rings and all its caches. QEMU then sends exactly what it
//! does for a boot. But it saves all of the memory's file, and a PC never uses the 128 KiB behind its VGA window as RAM.
//! So each stop also leaves the stamp in a page there, and the next start takes it out. A guest that boots has none.
//!
//! It is a table, since each of a VM's disks has a relay of its own. A guest may come from a relay of 0.2.0 or go to one, so
//! that release's table is kept as well, although a rename hides its entries. See journal/bugs/860 for what was rejected.
//!
//! A third table says which disk each socket had. A stamp is still found by its disk, since paths may differ between hosts.

use std::fs::File;
use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use vm_memory::{GuestAddress, MmapRegion, VolatileMemory};

use crate::memory::{Region, map};
use crate::stamp::{Stamp, mix, mix_bytes};
use crate::wire::Disk;

/// Saved VMs have these and the tables' layouts, so all must be the same in every release.
///
/// They end the window of the monochrome adapter. SeaBIOS keeps its SMM state below that, and colour text goes above.
pub const ADDRESS: GuestAddress = GuestAddress(BY_SOCKET.0 as u64);
pub const SIZE: u64 = 4 * 4096;
/// The identity of the disk that each socket had. 0.3.0's relays neither make nor clear these entries.
const BY_SOCKET: Table<1> = Table(0xb_4000);
/// After the stamp come the rest of a [`Memento`].
const BY_IDENTITY: Table<3> = Table(0xb_5000);
const BY_SERIAL: Table<1> = Table(0xb_7000);
/// With a display the pages are in no region. QEMU reads its log of the region below in words of 256 KiB, and so finds them.
const _: () = assert!(ADDRESS.0 >> 18 == 0x9_ffff >> 18 && (ADDRESS.0 + SIZE - 1) >> 18 == 0x9_ffff >> 18);
const ENTRIES: usize = 256;
const MAGIC: u64 = u16::from_be_bytes(*b"KS") as u64;

/// Its address. Each entry is a key, or zero if it is free, and `N` words. A stamp is a word with `MAGIC` above its 48 bits.
struct Table<const N: usize>(usize);

/// What a guest's next relay must know of its last.
#[derive(Clone, Copy)]
pub struct Memento {
    pub stamp: Stamp,
    pub writer_in_doubt: Option<u64>,
    /// The disk's, as the guest was last told.
    pub size: Option<u64>,
}

/// A mapping of its own, since QEMU leaves the page out of its table if the guest has a display.
pub struct StampPage {
    memory: MmapRegion,
    socket: u64,
}

/// The key of the socket at this path.
pub fn key_of_socket(path: &Path) -> u64 {
    mix_bytes(0, path.as_os_str().as_encoded_bytes()) | 1
}

impl StampPage {
    /// Any other machine than a PC may have ordinary memory at that address. So only a PC's may be `put` in.
    pub fn find(table: &[(Region, File)], socket: u64) -> Option<Self> {
        let (low, file) = table.iter().find(|(region, _)| region.guest_address == 0)?;
        // All of the region, since part of a huge page can't be mapped.
        let memory = map(file.try_clone().ok()?, low.file_offset, low.size.max(ADDRESS.0 + SIZE)).ok()?;
        Some(Self { memory, socket })
    }

    /// It does nothing if 256 other disks have filled the table, or the guest has.
    pub fn put(&self, disk: &Disk, Memento { stamp, writer_in_doubt, size }: Memento) {
        self.take(disk);
        let Some(long) = stamp.long else { return };
        let word = MAGIC << 48 | u64::from(stamp.short) << 32 | u64::from(long);
        self.put_in(BY_SERIAL, key_of(disk), [word]);
        if let Some(identity) = disk.identity {
            self.put_in(BY_IDENTITY, identity | 1, [word, writer_in_doubt.unwrap_or(0), size.unwrap_or(0)]);
            self.put_in(BY_SOCKET, self.socket, [identity]);
        }
    }

    /// If the guest had another disk at this socket, returns that one's identity, and forgets it.
    pub fn take_other_disk(&self, disk: &Disk) -> Option<u64> {
        let ([had], has) = (self.take_from(BY_SOCKET, self.socket)?, disk.identity?);
        (had != has).then_some(had)
    }

    pub fn take(&self, disk: &Disk) -> Option<Memento> {
        // It may have had another path, which another disk may get.
        for (key, [had]) in self.entries(BY_SOCKET) {
            if key.load(SeqCst) == self.socket || Some(had.load(SeqCst)) == disk.identity {
                had.store(0, SeqCst);
                key.store(0, SeqCst);
            }
        }
        let whole = disk.identity.and_then(|identity| self.take_from(BY_IDENTITY, identity | 1));
        let [word, writer, size] = match self.take_from(BY_SERIAL, key_of(disk)) {
            // If they differ, a relay of 0.2.0 had the guest last.
            Some([word]) => whole.filter(|whole| whole[0] == word).unwrap_or([word, 0, 0]),
            None => whole?,
        };
        let stamp = Stamp { short: (word >> 32) as u16, long: Some(word as u32) };
        let [writer_in_doubt, size] = [writer, size].map(|word| Some(word).filter(|&word| word != 0));
        (word >> 48 == MAGIC).then_some(Memento { stamp, writer_in_doubt, size })
    }

    fn put_in<const N: usize>(&self, table: Table<N>, own: u64, words: [u64; N]) {
        let free = self.entries(table).find(|(key, _)| key.compare_exchange(0, own, SeqCst, SeqCst).is_ok());
        for (place, word) in free.into_iter().flat_map(|(_, places)| places).zip(words) {
            place.store(word, SeqCst);
        }
    }

    fn take_from<const N: usize>(&self, table: Table<N>, own: u64) -> Option<[u64; N]> {
        let (key, places) = self.entries(table).find(|(key, _)| key.load(SeqCst) == own)?;
        let words = places.map(|place| place.swap(0, SeqCst));
        key.store(0, SeqCst);
        Some(words)
    }

    fn entries<const N: usize>(
        &self,
        table: Table<N>,
    ) -> impl Iterator<Item = (&AtomicU64, [&AtomicU64; N])> {
        let word = move |nth| {
            self.memory.get_atomic_ref::<AtomicU64>(table.0 + 8 * nth).expect("the page is mapped")
        };
        let starts = (0..ENTRIES).map(|entry| entry * (1 + N));
        starts.map(move |start| (word(start), std::array::from_fn(|nth| word(start + 1 + nth))))
    }
}

/// Disks of two clusters may have one id or one serial number, but hardly both.
fn key_of(disk: &Disk) -> u64 {
    mix_bytes(mix(disk.id), &disk.serial) | 1
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::*;
    use crate::wire::Version;

    #[test]
    fn each_disk_has_its_own_entry_in_a_frozen_layout() {
        let file = tempfile::tempfile().unwrap();
        file.set_len(1 << 20).unwrap();
        let low = Region { guest_address: 0, size: 0xa_0000, host_address: 0, file_offset: 0 };
        let page =
            StampPage::find(&[(low, file.try_clone().unwrap())], key_of_socket(Path::new("/a"))).unwrap();
        let version = Version { writer: 0, writes: 0 };
        let disk = |id| Disk { size: 0, version, id, serial: [b's'; 20], identity: Some(id << 4) };
        for (id, short) in [(1, 5), (2, 6), (1, 7)] {
            let stamp = Stamp { short, long: Some(9) };
            page.put(&disk(id), Memento { stamp, writer_in_doubt: Some(3), size: Some(512) });
        }
        let words_at = |address| {
            let mut words = [[0; 8]; 4];
            file.read_exact_at(words.as_flattened_mut(), address).unwrap();
            words.map(u64::from_ne_bytes)
        };
        assert_eq!(words_at(0xb_7000)[..2], [0x943f_78e3_6434_ee39, 0x4b53_0007_0000_0009]);
        assert_eq!(words_at(0xb_5000), [0x11, 0x4b53_0007_0000_0009, 3, 512]);
        assert_eq!(words_at(0xb_4000)[..2], [0xcc16_d654_7d7d_1023, 0x10]);
        let taken = [1, 1, 2].map(|id| page.take(&disk(id)).map(|it| it.stamp.short));
        assert_eq!(taken, [Some(7), None, Some(6)]);
    }
}
