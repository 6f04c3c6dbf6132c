//! Judging a guest's memory as it arrives, before it runs.
//!
//! QEMU's emulator now and then fails to send a page that its CPU has written (journal/emulated-guests.md). A relay
//! that didn't log a write would do the same harm. So every page is compared, and a wrong one is the emulator's only
//! if no relay has ever had it in its page tables. Such a page is left to the guest's checks. Any other fails the test.

use std::collections::BTreeSet;
use std::fs::File;
use std::os::unix::fs::{FileExt, MetadataExt};

use super::vm::Vm;

pub const PAGE: usize = 4096;
/// In an entry of `/proc/PID/pagemap`: present, or swapped out.
const IS_MAPPED: u64 = 3 << 62;
const MEMFD: &str = "/memfd:memory-backend-memfd";

pub fn memory_file(vm: &Vm) -> File {
    let descriptors = std::fs::read_dir(format!("/proc/{}/fd", vm.pid())).unwrap().flatten();
    let mut paths = descriptors.map(|entry| entry.path());
    let path =
        paths.find(|path| path.read_link().is_ok_and(|link| link.to_string_lossy().starts_with(MEMFD)));
    File::options().read(true).write(true).open(path.expect("QEMU has its memory")).unwrap()
}

pub fn contents(file: &File) -> Vec<u8> {
    let mut bytes = vec![0; file.metadata().unwrap().len() as usize];
    file.read_exact_at(&mut bytes, 0).unwrap();
    bytes
}

/// The guest's pages that any process but QEMU has touched. It is known only while that process lives.
pub fn touched_by_relays(vm: &Vm) -> BTreeSet<usize> {
    let inode = memory_file(vm).metadata().unwrap().ino().to_string();
    let names = std::fs::read_dir("/proc").unwrap().flatten().map(|entry| entry.file_name());
    let others = names.filter_map(|name| name.to_str()?.parse::<u32>().ok()).filter(|&pid| pid != vm.pid());
    let mut touched = BTreeSet::new();
    for pid in others {
        let maps = std::fs::read_to_string(format!("/proc/{pid}/maps")).unwrap_or_default();
        for line in maps.lines().filter(|line| line.contains(MEMFD)) {
            let fields = Vec::from_iter(line.split_whitespace());
            if fields[4] != inode {
                continue;
            }
            let (start, end) = fields[0].split_once('-').unwrap();
            let [start, end, first] =
                [start, end, fields[2]].map(|hex| usize::from_str_radix(hex, 16).unwrap() / PAGE);
            let mut entries = vec![[0; 8]; end - start];
            let table = File::open(format!("/proc/{pid}/pagemap")).unwrap();
            table.read_exact_at(entries.as_flattened_mut(), start as u64 * 8).unwrap();
            let mapped =
                (first..).zip(entries).filter(|(_, entry)| u64::from_ne_bytes(*entry) & IS_MAPPED != 0);
            touched.extend(mapped.map(|(page, _)| page));
        }
    }
    touched
}

/// What a source held when its migration or save had completed.
pub struct Departed {
    bytes: Vec<u8>,
    touched_by_relays: BTreeSet<usize>,
}

impl Departed {
    pub fn from(source: &Vm) -> Self {
        Self::with(source, touched_by_relays(source))
    }

    pub fn with(source: &Vm, touched_by_relays: BTreeSet<usize>) -> Self {
        Self { bytes: contents(&memory_file(source)), touched_by_relays }
    }

    /// For a destination that was told to `hold_on_arrival`.
    #[track_caller]
    pub fn judge(&self, destination: &Vm) {
        destination.await_completion();
        let file = memory_file(destination);
        let arrived = contents(&file);
        assert_eq!(arrived.len(), self.bytes.len());
        for (page, (sent, arrived)) in self.bytes.chunks(PAGE).zip(arrived.chunks(PAGE)).enumerate() {
            if sent != arrived {
                assert!(
                    !self.touched_by_relays.contains(&page),
                    "wrong: the guest's memory, in page {page}, which a relay has touched"
                );
                println!("outcome: the emulator lost a page");
            }
        }
    }
}

/// The judge is tried on a page of each kind that the test itself spoils.
#[test]
#[should_panic(expected = "which a relay has touched")]
fn a_wrong_page_is_excused_only_if_no_relay_has_touched_it() {
    let (cluster, _sockets) = super::start();
    let source = Vm::boot(&super::Vhost.attach(&cluster, 0, ""));
    // The superblock, in a page of the guest's cache that only the relay has written.
    source.run("exec 7</dev/vda; head -c 4096 <&7 >/dev/null");
    let destination = Vm::await_migration(&super::Vhost.migrate(&cluster, 1));
    destination.hold_on_arrival();
    source.migrate_to(&destination);
    let (departed, file) = (Departed::from(&source), memory_file(&destination));
    let spoil =
        |page: usize| file.write_all_at(&[!departed.bytes[page * PAGE]], (page * PAGE) as u64).unwrap();

    spoil((0..).find(|page| !departed.touched_by_relays.contains(page)).unwrap());
    let verdict = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| departed.judge(&destination)));
    assert!(verdict.is_ok(), "a relay is blamed for the emulator's page");

    let mut block = [0; PAGE];
    File::open(cluster.path("blank")).unwrap().read_exact_at(&mut block, 0).unwrap();
    departed
        .bytes
        .chunks(PAGE)
        .enumerate()
        .filter(|(_, page)| *page == block)
        .for_each(|(page, _)| spoil(page));
    departed.judge(&destination);
}
