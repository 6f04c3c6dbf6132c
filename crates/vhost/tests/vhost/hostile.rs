//! A QEMU that its guest has broken out of, and what it can share with the node.

use std::fs::File;
use std::os::fd::{AsRawFd, BorrowedFd, FromRawFd, IntoRawFd};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::mpsc;
use std::time::Duration;

use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, memfd_create};
use vhost::vhost_user::message::{VhostUserHeaderFlag, VhostUserInflight};
use vhost::vhost_user::{Frontend, VhostUserFrontend};
use vhost::{VhostBackend, VhostUserDirtyLogRegion, VhostUserMemoryRegionInfo};
use vmm_sys_util::eventfd::{EFD_NONBLOCK, EventFd};

use crate::driver::*;
use crate::run;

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

#[test]
fn memory_that_could_be_taken_from_under_the_node_is_refused() {
    run(async |node, _| {
        let socket = node.socket("disk").await;
        for share in [as_guest_memory, as_log, as_records] {
            let unsealed = [memory(MemfdFlags::empty()).unwrap(), tempfile::tempfile().unwrap()];
            for file in unsealed.into_iter().chain(memory(MemfdFlags::HUGETLB).map(sealed)) {
                let file = of_size(file, MEMORY_SIZE);
                assert!(offer(&socket, share, &file).await.is_none(), "it took {file:?}");
            }
            offer(&socket, share, &of_size(sealed_memory(), MEMORY_SIZE)).await.expect("QEMU's own is fine");
        }
        assert!(offer(&socket, as_guest_memory, &of_size(sealed_memory(), 32 << 40)).await.is_none());
        assert_eq!(Driver::start(&socket).await.ask(FLUSH, 0, 0).await, OK);
    });
}

// Known issue: bug 114.
#[test]
#[should_panic(expected = "a VM with memory-backend-file is refused")]
fn memory_in_a_shared_file_is_served() {
    run(async |node, _| {
        let file = of_size(tempfile::tempfile().unwrap(), MEMORY_SIZE);
        let connection = offer(&node.socket("disk").await, as_guest_memory, &file).await;
        connection.expect("a VM with memory-backend-file is refused");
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
