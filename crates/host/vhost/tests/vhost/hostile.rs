//! A QEMU that its guest has broken out of, and what it can share with its relay.

use std::fs::File;
use std::io::Write;
use std::os::fd::{AsRawFd, BorrowedFd, FromRawFd, IntoRawFd};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use rustix::fs::{FallocateFlags, MemfdFlags, SealFlags, fcntl_add_seals, memfd_create};
use vhost::vhost_user::message::VhostUserHeaderFlag;
use vhost::vhost_user::{Frontend, VhostUserFrontend};
use vhost::{VhostBackend, VhostUserDirtyLogRegion, VhostUserMemoryRegionInfo, VringConfigData};
use vm_memory::{FileOffset, MmapRegion};
use vmm_sys_util::eventfd::{EFD_NONBLOCK, EventFd};

use crate::driver::*;
use crate::{Node, SIZE, idle, run, until};

fn memory(flags: MemfdFlags) -> rustix::io::Result<File> {
    memfd_create("guest", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING | flags).map(File::from)
}

fn sealed(file: File) -> File {
    fcntl_add_seals(&file, SealFlags::SHRINK).unwrap();
    file
}

/// As QEMU makes its guest's memory and its log, but empty.
pub fn sealed_memory() -> File {
    sealed(memory(MemfdFlags::empty()).unwrap())
}

type Share = fn(&mut Frontend, &File) -> vhost::Result<()>;

/// Returns where it was mapped. That lasts only until the relay has answered, so this process has no hold on it.
fn lend_as_guest_memory(frontend: &mut Frontend, file: &File) -> vhost::Result<u64> {
    let (memory_size, mmap_handle) = (file.metadata().unwrap().len(), file.as_raw_fd());
    let mapping =
        MmapRegion::<()>::from_file(FileOffset::new(file.try_clone().unwrap(), 0), memory_size as usize)
            .unwrap();
    let userspace_addr = mapping.as_ptr() as u64;
    let region = VhostUserMemoryRegionInfo { memory_size, mmap_handle, userspace_addr, ..Default::default() };
    frontend.set_mem_table(&[region]).map(|_| userspace_addr)
}

fn as_guest_memory(frontend: &mut Frontend, file: &File) -> vhost::Result<()> {
    lend_as_guest_memory(frontend, file).map(drop)
}

fn as_log(frontend: &mut Frontend, file: &File) -> vhost::Result<()> {
    let region = VhostUserDirtyLogRegion { mmap_size: 4096, mmap_offset: 0, mmap_handle: file.as_raw_fd() };
    frontend.set_log_base(0, Some(region))
}

/// The connection, unless the back end has refused the file.
async fn offer(socket: &Path, share: Share, file: &File) -> Option<Frontend> {
    let (mut frontend, file) = (Frontend::connect(socket, 1).unwrap(), file.try_clone().unwrap());
    let talk = move || {
        frontend.get_features().unwrap();
        let protocol = frontend.get_protocol_features().unwrap();
        frontend.set_protocol_features(protocol).unwrap();
        frontend.set_hdr_flags(VhostUserHeaderFlag::NEED_REPLY);
        share(&mut frontend, &file).ok().map(|()| frontend)
    };
    tokio::task::spawn_blocking(talk).await.unwrap()
}

fn of_size(file: File, size: u64) -> File {
    file.set_len(size).unwrap();
    file
}

/// `/var/tmp` outlasts a reboot, so it is never in RAM.
fn file_on_a_drive() -> File {
    of_size(tempfile::tempfile_in("/var/tmp").unwrap(), MEMORY_SIZE)
}

fn shared_files() -> [File; 3] {
    [memory(MemfdFlags::empty()).unwrap(), tempfile::tempfile_in("/dev/shm").unwrap(), file_on_a_drive()]
}

#[test]
fn memory_in_a_shared_file_is_served_even_on_a_drive() {
    run(async |node, _| {
        let socket = node.socket("disk");
        for (byte, file) in (1..).zip(shared_files()) {
            let mut driver = Driver::boot_in(file, &socket).await;
            driver.put(DATA, &[byte; 4096]);
            assert_eq!(driver.ask(OUT, 0, 4096).await, OK);
            driver.put(DATA, &[0; 4096]);
            assert_eq!(driver.ask(IN, 0, 4096).await, OK);
            assert_eq!(driver.get(DATA, 4096), [byte; 4096]);
            assert_eq!(driver.ask(FLUSH, 0, 0).await, OK);
            drop(driver);
        }
    });
}

/// Only the anchor is left.
async fn until_dead(node: &Node) {
    until(|| node.relay_processes().len() == 1).await;
}

async fn assert_neighbour_is_served(node: &Node) {
    assert_eq!(Driver::boot(&node.socket("disk@snap")).await.ask(IN, 0, 512).await, OK);
}

#[test]
fn a_request_whose_memory_has_gone_is_neither_carried_out_nor_answered() {
    const KEPT: [u8; 8192] = [7; 8192];
    run(async |node, _| {
        let socket = node.socket("disk");
        for kind in [OUT, IN] {
            for file in shared_files() {
                let mut driver = Driver::boot_in(file.try_clone().unwrap(), &socket).await;
                driver.put(DATA, &KEPT);
                assert_eq!((driver.ask(OUT, 0, 8192).await, driver.ask(FLUSH, 0, 0).await), (OK, OK));
                // The rings stay, and so does half of the data.
                file.set_len(DATA + 4096).unwrap();
                driver.submit(0, kind, 0, 8192);
                until_dead(&node).await;
                assert_eq!(driver.used_index(), 2, "it was answered");
                assert!(!driver.sees_hang_up(), "QEMU would carry on without its relay");
                driver.hang_up();

                let mut next = Driver::boot(&socket).await;
                assert_eq!(next.ask(IN, 0, 8192).await, OK);
                assert_eq!(next.get(DATA, 8192), KEPT);
                next.hang_up();
                until(|| node.relay_processes().is_empty()).await;
            }
        }
    });
}

/// Starts a ring at the beginning of the guest's memory, which has the relay touch that. It awaits no answer to the start.
fn start_a_ring(frontend: &mut Frontend, base: u64) -> vhost::Result<EventFd> {
    let ring = VringConfigData {
        queue_max_size: RING_SIZE,
        queue_size: RING_SIZE,
        desc_table_addr: base,
        ..Default::default()
    };
    frontend.set_vring_num(0, RING_SIZE)?;
    frontend.set_vring_addr(
        0,
        &VringConfigData { used_ring_addr: base + 4096, avail_ring_addr: base + 8192, ..ring },
    )?;
    frontend.set_hdr_flags(VhostUserHeaderFlag::empty());
    let kick = EventFd::new(EFD_NONBLOCK).unwrap();
    frontend.set_vring_kick(0, &kick).map(|()| kick)
}

#[test]
fn whatever_is_taken_from_under_a_relay_ends_only_that_relay() {
    let shares: [Share; 2] = [
        |frontend, file| {
            let base = lend_as_guest_memory(frontend, file).unwrap();
            file.set_len(0).unwrap();
            start_a_ring(frontend, base).map(drop)
        },
        |frontend, file| {
            let memory = of_size(sealed_memory(), MEMORY_SIZE);
            let base = lend_as_guest_memory(frontend, &memory).unwrap();
            frontend.set_features(frontend.get_features().unwrap()).unwrap();
            frontend.set_vring_enable(0, true).unwrap();
            as_log(frontend, file).unwrap();
            file.set_len(0).unwrap();
            // The log is first written when the ring is served, so it offers a request.
            memory.write_all_at(&1_u16.to_le_bytes(), 8192 + 2).unwrap();
            start_a_ring(frontend, base).map(drop)
        },
    ];
    run(async |node, _| {
        let socket = node.socket("disk");
        for share in shares {
            for file in shared_files() {
                let connection = offer(&socket, share, &of_size(file, MEMORY_SIZE)).await.unwrap();
                until_dead(&node).await;
                drop(connection);
                until(|| node.relay_processes().is_empty()).await;
            }
        }
        assert_eq!(Driver::boot(&socket).await.ask(IN, 0, 512).await, OK);
    });
}

#[test]
fn huge_pages_are_taken_and_the_node_outlives_an_empty_pool() {
    let Ok(file) = memory(MemfdFlags::HUGETLB) else { return eprintln!("SKIPPED: there are no huge pages") };
    let size = file.metadata().unwrap().blksize();
    let file = sealed(of_size(file, size));
    let can_be_backed = rustix::fs::fallocate(&file, FallocateFlags::empty(), 0, size).is_ok();
    run(async |node, _| {
        let share: Share = |frontend, file| {
            let base = lend_as_guest_memory(frontend, file).expect("huge pages are refused");
            start_a_ring(frontend, base).map(drop)
        };
        let _connection = offer(&node.socket("disk"), share, &file).await.unwrap();
        if can_be_backed {
            idle().await
        } else {
            until_dead(&node).await
        }
        assert_eq!(node.relay_processes().len(), 1 + usize::from(can_be_backed));
        assert_neighbour_is_served(&node).await;
    });
}

#[test]
fn a_vm_with_many_disks_takes_none_of_the_nodes_address_space() {
    run(async |node, _| {
        let (file, mut connections) = (of_size(sealed_memory(), 4 << 40), Vec::new());
        for number in 0..32 {
            node.disks.add(&format!("disk{number}"), SIZE);
            connections.extend(offer(&node.socket(&format!("disk{number}")), as_guest_memory, &file).await);
        }
        assert_eq!(connections.len(), 32);
        let inode = format!(" {} ", file.metadata().unwrap().ino());
        let maps = std::fs::read_to_string("/proc/self/maps").unwrap();
        assert!(!maps.lines().any(|line| line.contains("/memfd:guest") && line.contains(&inode)));
        assert_neighbour_is_served(&node).await;
    });
}

/// A relay may take these or refuse them.
#[test]
fn more_memory_than_any_guest_has_harms_no_neighbour_and_leaves_nothing_behind() {
    run(async |node, _| {
        for size in [5 << 40, 32 << 40] {
            let connection =
                offer(&node.socket("disk"), as_guest_memory, &of_size(sealed_memory(), size)).await;
            assert_neighbour_is_served(&node).await;
            drop(connection);
            until(|| node.relay_processes().is_empty()).await;
        }
    });
}

#[test]
fn a_full_pipe_for_interrupts_harms_no_neighbour_and_leaves_nothing_behind() {
    run(async |node, _| {
        let mut driver = Driver::start(&node.socket("disk")).await;
        let (_reader, mut writer) = std::io::pipe().unwrap();
        // SAFETY: the descriptor is open, and nothing else owns this copy of it.
        driver.set_call(unsafe { EventFd::from_raw_fd(writer.try_clone().unwrap().into_raw_fd()) }).await;
        rustix::io::ioctl_fionbio(&writer, true).unwrap();
        while writer.write(&[0; 8]).is_ok() {}
        rustix::io::ioctl_fionbio(&writer, false).unwrap();
        driver.submit(0, IN, 0, 512);
        idle().await;
        assert_neighbour_is_served(&node).await;
        driver.hang_up();
        until(|| node.relay_processes().is_empty()).await;
    });
}

#[test]
fn a_guests_memory_is_left_out_of_core_files() {
    run(async |node, _| {
        let file = of_size(sealed_memory(), MEMORY_SIZE);
        let _connection = offer(&node.socket("disk"), as_guest_memory, &file).await.unwrap();
        // A relay lets nobody else look into it.
        let read = |pid| std::fs::read_to_string(format!("/proc/{pid}/smaps"));
        let Ok(maps) = node.relay_processes().into_iter().map(read).collect::<Result<String, _>>() else {
            return eprintln!("SKIPPED: seeing a relay's mappings takes root");
        };
        let inode = file.metadata().unwrap().ino();
        let is_guests = |line: &&str| line.contains("/memfd:guest") && line.contains(&format!(" {inode} "));
        let flags =
            maps.lines().skip_while(|line| !is_guests(line)).find(|line| line.starts_with("VmFlags:"));
        assert!(flags.unwrap().split(' ').any(|flag| flag == "dd"), "{flags:?}");
    });
}

#[test]
fn an_eventfd_that_would_block_does_not_stop_the_node() {
    run(async |node, _| {
        let mut driver = Driver::start(&node.socket("disk")).await;
        let call = EventFd::new(EFD_NONBLOCK).unwrap();
        for _ in 0..5000 {
            driver.set_call(call.try_clone().unwrap()).await;
        }
        assert_eq!(call.read().unwrap(), 5000, "each gives the guest an interrupt");

        call.write(u64::MAX - 1).unwrap();
        // SAFETY: `call` is open until after this.
        rustix::io::ioctl_fionbio(unsafe { BorrowedFd::borrow_raw(call.as_raw_fd()) }, false).unwrap();
        driver.submit(0, IN, 0, 512);
        assert_eq!(driver.answer().await.1, OK);
        assert_neighbour_is_served(&node).await;
        // Its worker is stuck, and must not outlast its QEMU.
        driver.hang_up();
        until(|| node.relay_processes().is_empty()).await;
    });
}
