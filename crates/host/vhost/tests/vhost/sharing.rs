//! Memory is served only if the process that connected is seen to share it.

use std::fs::File;
use std::os::unix::fs::FileExt;

use vm_memory::mmap::MmapRegionBuilder;
use vm_memory::{FileOffset, MmapRegion};

use crate::driver::*;
use crate::hostile::sealed_memory;
use crate::node::Node;
use crate::{MIB, run};

/// The disk begins with sevens.
async fn boot_with_blank_dimm(node: &Node) -> (Driver, File) {
    let (mut driver, dimm) = (Driver::boot(&node.socket("disk")).await, sealed_memory());
    driver.put(DATA, &[7; 512]);
    assert_eq!(driver.ask(OUT, 0, 512).await, OK);
    dimm.set_len(MIB).unwrap();
    (driver, dimm)
}

fn map(dimm: &File, sharing: i32) -> MmapRegion {
    let builder = MmapRegionBuilder::new(MIB as usize)
        .with_file_offset(FileOffset::new(dimm.try_clone().unwrap(), 0))
        .with_mmap_prot(libc::PROT_READ | libc::PROT_WRITE);
    builder.with_mmap_flags(sharing).build().unwrap()
}

async fn ask_from_dimm(driver: &mut Driver, kind: u32) -> u8 {
    let (header, status) = driver.prepare(0, kind, 0);
    let access = if kind == IN { WRITABLE } else { 0 };
    driver.offer(0, &[header, (MEMORY_SIZE, 512, NEXT | access, 2), status]);
    driver.answer().await.1
}

/// Bug 2063.
#[test]
fn a_read_into_a_shared_dimm_that_stays_blank_is_served() {
    run(async |node, _| {
        let (mut driver, dimm) = boot_with_blank_dimm(&node).await;
        let mapping = map(&dimm, libc::MAP_SHARED);
        driver.plug_in_dimm(&dimm, mapping.as_ptr() as u64).await;
        assert_eq!(ask_from_dimm(&mut driver, IN).await, OK);
        let mut read = [0; 512];
        dimm.read_exact_at(&mut read, 0).unwrap();
        assert_eq!(read, [7; 512]);
    });
}

/// Bug 2063.
#[test]
fn a_write_from_a_private_dimm_whose_file_another_back_end_has_written_saves_no_zeros() {
    run(async |node, disk| {
        let (mut driver, dimm) = boot_with_blank_dimm(&node).await;
        let mapping = map(&dimm, libc::MAP_PRIVATE);
        dimm.write_all_at(&[1], MIB - 1).unwrap();
        driver.plug_in_dimm(&dimm, mapping.as_ptr() as u64).await;
        assert_eq!(ask_from_dimm(&mut driver, OUT).await, IOERR);
        assert_eq!(disk.contents(0, 512), [7; 512]);
    });
}

/// Bug 3041. So it is with a launcher that connects, and hands QEMU the descriptor.
#[test]
fn a_write_from_memory_that_the_connecting_process_has_not_mapped_fails() {
    run(async |node, disk| {
        let (mut driver, dimm) = boot_with_blank_dimm(&node).await;
        driver.plug_in_dimm(&dimm, 1 << 40).await;
        assert_eq!(ask_from_dimm(&mut driver, OUT).await, IOERR);
        assert_eq!(disk.contents(0, 512), [7; 512]);
    });
}
