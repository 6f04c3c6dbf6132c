//! A QEMU that its guest has broken out of, and what it can share with the node.

use std::fs::File;
use std::io::Read;
use std::net::Shutdown;
use std::os::fd::{AsRawFd, BorrowedFd, FromRawFd, IntoRawFd};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::mpsc;
use std::time::Duration;

use rustix::fs::{FallocateFlags, MemfdFlags, SealFlags, fcntl_add_seals, memfd_create};
use vhost::vhost_user::message::{VhostUserHeaderFlag, VhostUserInflight};
use vhost::vhost_user::{Frontend, VhostUserFrontend};
use vhost::{VhostBackend, VhostUserDirtyLogRegion, VhostUserMemoryRegionInfo, VringConfigData};
use vmm_sys_util::eventfd::{EFD_NONBLOCK, EventFd};

use crate::driver::*;
use crate::{SIZE, run};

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

fn as_guest_memory(frontend: &mut Frontend, file: &File) -> vhost::Result<()> {
    let (memory_size, mmap_handle) = (file.metadata().unwrap().len(), file.as_raw_fd());
    frontend
        .set_mem_table(&[VhostUserMemoryRegionInfo { memory_size, mmap_handle, ..Default::default() }])
        .map(drop)
}

fn as_log(frontend: &mut Frontend, file: &File) -> vhost::Result<()> {
    let region = VhostUserDirtyLogRegion { mmap_size: 4096, mmap_offset: 0, mmap_handle: file.as_raw_fd() };
    frontend.set_log_base(0, Some(region))
}

fn as_records(frontend: &mut Frontend, file: &File) -> vhost::Result<()> {
    let (shape, _) = frontend.get_inflight_fd(&VhostUserInflight::new(0, 0, 1, RING_SIZE))?;
    frontend.set_inflight_fd(&shape, file.as_raw_fd())
}

fn as_call(frontend: &mut Frontend, file: &File) -> vhost::Result<()> {
    // SAFETY: the descriptor is open, and nothing else owns this copy of it.
    frontend.set_vring_call(0, &unsafe { EventFd::from_raw_fd(file.try_clone().unwrap().into_raw_fd()) })
}

/// The next client would be refused if the back end had yet to see the last one leave.
pub async fn until_free(socket: &Path) {
    let socket = socket.to_owned();
    let is_free = move || {
        let mut stream = UnixStream::connect(&socket).unwrap();
        let is_served = Frontend::from_stream(stream.try_clone().unwrap(), 1).get_features().is_ok();
        is_served && stream.shutdown(Shutdown::Write).and_then(|()| stream.read(&mut [0])).is_ok()
    };
    tokio::task::spawn_blocking(move || while !is_free() {}).await.unwrap();
}

/// The connection, unless the back end has refused the file.
async fn offer(socket: &Path, share: Share, file: &File) -> Option<Frontend> {
    until_free(socket).await;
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

fn files_in_ram() -> [File; 2] {
    [memory(MemfdFlags::empty()).unwrap(), tempfile::tempfile_in("/dev/shm").unwrap()]
}

#[test]
fn memory_that_could_block_the_node_is_refused() {
    run(async |node, _| {
        let socket = node.socket("disk").await;
        for share in [as_guest_memory, as_log, as_records] {
            assert!(offer(&socket, share, &file_on_a_drive()).await.is_none());
            offer(&socket, share, &of_size(sealed_memory(), MEMORY_SIZE)).await.expect("QEMU's own is fine");
        }
        for size in [5 << 40, 32 << 40] {
            assert!(offer(&socket, as_guest_memory, &of_size(sealed_memory(), size)).await.is_none());
        }
        until_free(&socket).await;
        assert_eq!(Driver::start(&socket).await.ask(FLUSH, 0, 0).await, OK);
    });
}

#[test]
fn memory_in_a_shared_file_is_served() {
    run(async |node, _| {
        let socket = node.socket("disk").await;
        for (byte, file) in (1..).zip(files_in_ram()) {
            let mut driver = Driver::boot_in(file, &socket).await;
            driver.put(DATA, &[byte; 4096]);
            assert_eq!(driver.ask(OUT, 0, 4096).await, OK);
            driver.put(DATA, &[0; 4096]);
            assert_eq!(driver.ask(IN, 0, 4096).await, OK);
            assert_eq!(driver.get(DATA, 4096), [byte; 4096]);
            assert_eq!(driver.ask(FLUSH, 0, 0).await, OK);
            drop(driver);
            until_free(&socket).await;
        }
    });
}

// Known issue: bug 114.
#[test]
#[should_panic(expected = "a VM with its memory in a file on a drive is refused")]
fn memory_in_a_file_on_a_drive_is_served() {
    run(async |node, _| {
        let connection = offer(&node.socket("disk").await, as_guest_memory, &file_on_a_drive()).await;
        connection.expect("a VM with its memory in a file on a drive is refused");
    });
}

#[test]
fn a_request_whose_memory_has_gone_is_neither_carried_out_nor_answered() {
    const KEPT: [u8; 8192] = [7; 8192];
    run(async |node, _| {
        let socket = node.socket("disk").await;
        for kind in [OUT, IN] {
            for file in files_in_ram() {
                let mut driver = Driver::boot_in(file.try_clone().unwrap(), &socket).await;
                driver.put(DATA, &KEPT);
                assert_eq!((driver.ask(OUT, 0, 8192).await, driver.ask(FLUSH, 0, 0).await), (OK, OK));
                // The rings stay, and so does half of the data.
                file.set_len(DATA + 4096).unwrap();
                driver.submit(0, kind, 0, 8192);
                driver.until_hung_up().await;
                assert_eq!(driver.used_index(), 2, "it was answered");
                until_free(&socket).await;

                let mut next = Driver::boot(&socket).await;
                assert_eq!(next.ask(IN, 0, 8192).await, OK);
                assert_eq!(next.get(DATA, 8192), KEPT);
                drop(next);
                until_free(&socket).await;
            }
        }
    });
}

/// Starts a ring at the beginning of the guest's memory, which has the back end touch that and the records.
fn start_a_ring(frontend: &mut Frontend) -> vhost::Result<EventFd> {
    let ring = VringConfigData { queue_max_size: RING_SIZE, queue_size: RING_SIZE, ..Default::default() };
    frontend.set_vring_num(0, RING_SIZE)?;
    frontend.set_vring_addr(0, &VringConfigData { used_ring_addr: 4096, avail_ring_addr: 8192, ..ring })?;
    let kick = EventFd::new(EFD_NONBLOCK).unwrap();
    frontend.set_vring_kick(0, &kick).map(|()| kick)
}

#[test]
fn whatever_is_taken_from_under_the_node_ends_only_that_connection() {
    let shares: [Share; 3] = [
        |frontend, file| {
            as_guest_memory(frontend, file).unwrap();
            file.set_len(0).unwrap();
            start_a_ring(frontend).map(drop)
        },
        |frontend, file| {
            as_guest_memory(frontend, &of_size(sealed_memory(), MEMORY_SIZE)).unwrap();
            as_records(frontend, file).unwrap();
            file.set_len(0).unwrap();
            start_a_ring(frontend).map(drop)
        },
        |frontend, file| {
            let memory = of_size(sealed_memory(), MEMORY_SIZE);
            as_guest_memory(frontend, &memory).unwrap();
            frontend.set_features(frontend.get_features().unwrap()).unwrap();
            as_log(frontend, file).unwrap();
            file.set_len(0).unwrap();
            let kick = start_a_ring(frontend)?;
            // The log is first written when the ring is served, so it offers a request.
            memory.write_all_at(&1_u16.to_le_bytes(), 8192 + 2).unwrap();
            kick.write(1).unwrap();
            loop {
                frontend.get_features()?;
            }
        },
    ];
    run(async |node, _| {
        let socket = node.migratable_socket();
        for share in shares {
            for file in files_in_ram() {
                assert!(offer(&socket, share, &of_size(file, MEMORY_SIZE)).await.is_none());
            }
        }
        until_free(&socket).await;
        assert_eq!(Driver::boot(&socket).await.ask(FLUSH, 0, 0).await, OK);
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
            as_guest_memory(frontend, file).expect("huge pages are refused");
            start_a_ring(frontend).map(drop)
        };
        assert_eq!(offer(&node.socket("disk").await, share, &file).await.is_some(), can_be_backed);
        // A mapping that ends within one could never be undone.
        assert!(offer(&node.socket("disk@snap").await, as_log, &file).await.is_none());
    });
}

#[test]
fn a_vm_with_many_disks_gets_only_a_share_of_the_nodes_address_space() {
    run(async |node, _| {
        let (file, mut connections) = (of_size(sealed_memory(), 4 << 40), Vec::new());
        for number in 0..32 {
            node.disks.add(&format!("disk{number}"), SIZE);
            connections
                .extend(offer(&node.socket(&format!("disk{number}")).await, as_guest_memory, &file).await);
        }
        assert_eq!(connections.len(), 6);
        connections.clear();
        let socket = node.socket("disk").await;
        while offer(&socket, as_guest_memory, &file).await.is_none() {}
    });
}

#[test]
fn a_guests_memory_is_left_out_of_core_files() {
    run(async |node, _| {
        let file = of_size(sealed_memory(), MEMORY_SIZE);
        let _connection = offer(&node.socket("disk").await, as_guest_memory, &file).await.unwrap();
        // Only the back end has mapped it.
        let (maps, inode) =
            (std::fs::read_to_string("/proc/self/smaps").unwrap(), file.metadata().unwrap().ino());
        let is_guests = |line: &&str| line.contains("/memfd:guest") && line.contains(&format!(" {inode} "));
        let flags =
            maps.lines().skip_while(|line| !is_guests(line)).find(|line| line.starts_with("VmFlags:"));
        assert!(flags.unwrap().split(' ').any(|flag| flag == "dd"), "{flags:?}");
    });
}

#[test]
fn only_an_eventfd_is_taken_for_interrupts() {
    run(async |node, _| {
        let (_reader, writer) = std::io::pipe().unwrap();
        let pipe = File::from(std::os::fd::OwnedFd::from(writer));
        assert!(offer(&node.socket("disk").await, as_call, &pipe).await.is_none());
    });
}

#[test]
fn an_eventfd_that_would_block_does_not_stop_the_node() {
    run(async |node, _| {
        let mut driver = Driver::start(&node.socket("disk").await).await;
        let call = EventFd::new(EFD_NONBLOCK).unwrap();
        // More than the kernel has room for, unless each is cleared away.
        for _ in 0..5000 {
            driver.set_call(call.try_clone().unwrap()).await;
        }
        assert_eq!(call.read().unwrap(), 5000, "each gives the guest an interrupt");

        call.write(u64::MAX - 1).unwrap();
        // SAFETY: `call` is open until after this.
        rustix::io::ioctl_fionbio(unsafe { BorrowedFd::borrow_raw(call.as_raw_fd()) }, false).unwrap();
        // The back end shares this thread, so it takes another to set it free.
        let (done, watching) = mpsc::channel();
        let rescuer = std::thread::spawn(move || {
            watching.recv_timeout(Duration::from_secs(30)).is_err() && call.read().is_ok()
        });
        assert_eq!(driver.ask(FLUSH, 0, 0).await, OK);
        let _ = done.send(());
        assert!(!rescuer.join().unwrap(), "the node's thread was blocked");
    });
}
