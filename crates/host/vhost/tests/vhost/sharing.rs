//! Bug 2063: a relay that can't see QEMU's mappings, and a DIMM that may be shared or not.

use std::fs::File;
use std::os::unix::fs::FileExt;

use vm_memory::mmap::MmapRegionBuilder;
use vm_memory::{Bytes, FileOffset, VolatileMemory};

use crate::driver::*;
use crate::hostile::sealed_memory;
use crate::node::Node;
use crate::{MIB, idle, run};

/// The disk begins with sevens.
async fn boot_with_blank_dimm(node: &mut Node) -> (Driver, File) {
    node.is_blind = true;
    let (mut driver, dimm) = (Driver::boot(&node.socket("disk")).await, sealed_memory());
    driver.put(DATA, &[7; 512]);
    assert_eq!(driver.ask(OUT, 0, 512).await, OK);
    dimm.set_len(MIB).unwrap();
    driver.plug_in_dimm(&dimm).await;
    (driver, dimm)
}

fn submit_from_dimm(driver: &mut Driver, kind: u32) {
    let (header, status) = driver.prepare(0, kind, 0);
    let access = if kind == IN { WRITABLE } else { 0 };
    driver.offer(0, &[header, (MEMORY_SIZE, 512, NEXT | access, 2), status]);
}

#[test]
fn a_read_into_a_blank_dimm_waits_until_the_guest_has_written_some_of_it() {
    run(async |mut node, _| {
        let (mut driver, dimm) = boot_with_blank_dimm(&mut node).await;
        submit_from_dimm(&mut driver, IN);
        idle().await;
        assert_eq!(driver.used_index(), 1, "the read has been answered");
        dimm.write_all_at(&[1], MIB - 1).unwrap();
        assert_eq!(driver.answer().await.1, OK);
        let mut read = [0; 512];
        dimm.read_exact_at(&mut read, 0).unwrap();
        assert_eq!(read, [7; 512]);
    });
}

// Known issue: bug 2063.
#[test]
#[should_panic(expected = "a read into shared memory has failed")]
fn a_read_into_a_shared_dimm_that_stays_blank_is_served() {
    run(async |mut node, _| {
        let (mut driver, _dimm) = boot_with_blank_dimm(&mut node).await;
        submit_from_dimm(&mut driver, IN);
        assert_eq!(driver.answer().await.1, OK, "a read into shared memory has failed");
    });
}

// Known issue: bug 2063.
#[test]
#[should_panic(expected = "a write has succeeded and saved other bytes")]
fn a_write_from_a_private_dimm_whose_file_another_back_end_has_written_saves_no_zeros() {
    run(async |mut node, _| {
        let (mut driver, dimm) = boot_with_blank_dimm(&mut node).await;
        let private = MmapRegionBuilder::<()>::new(MIB as usize)
            .with_file_offset(FileOffset::new(dimm.try_clone().unwrap(), 0))
            .with_mmap_prot(libc::PROT_READ | libc::PROT_WRITE)
            .with_mmap_flags(libc::MAP_PRIVATE);
        private.build().unwrap().as_volatile_slice().write_slice(&[8; 512], 0).unwrap();
        dimm.write_all_at(&[1], MIB - 1).unwrap();
        submit_from_dimm(&mut driver, OUT);
        if driver.answer().await.1 == OK {
            assert_eq!(driver.ask(IN, 0, 512).await, OK);
            assert!(driver.get(DATA, 512) == [8; 512], "a write has succeeded and saved other bytes");
        }
    });
}
