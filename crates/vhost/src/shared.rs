//! What QEMU may share with the node. A guest may have broken out of it, and the node serves every other guest.
//!
//! These checks run on the connection's own thread, since even closing a stranger's descriptor can block.

use std::fs::File;
use std::os::fd::{AsFd, AsRawFd};

use rustix::fs::{SealFlags, fcntl_get_seals, fstatfs};
use rustix::net::AddressFamily;
use rustix::net::sockopt::socket_domain;

/// Of one message's files together. A sparse file costs QEMU nothing, but its mapping takes the node's address space.
const MAPPED_SIZE_MAX: u64 = 4 << 40;

#[derive(Debug, thiserror::Error)]
pub enum Unsafe {
    #[error("its memory could shrink, which would crash the node; use memory-backend-memfd, with seal=on")]
    Unsealed,
    #[error(
        "its memory is in huge pages, which could run out and crash the node; use ordinary pages, or NBD"
    )]
    HugePages,
    #[error("it has over 4 TiB of memory")]
    TooLarge,
    #[error("a ring's kick or call descriptor is not an eventfd")]
    NotAnEventfd,
    #[error("its channel for notices is not a Unix socket")]
    NotAUnixSocket,
}

impl From<Unsafe> for vhost::vhost_user::Error {
    fn from(cause: Unsafe) -> Self {
        Self::ReqHandlerError(std::io::Error::other(cause))
    }
}

/// Each file comes with how much of it is to be mapped. Touching a page that has gone raises SIGBUS.
pub fn check_memory<'a>(files: impl IntoIterator<Item = (&'a File, u64)>) -> Result<(), Unsafe> {
    let mut total = 0_u64;
    for (file, size) in files {
        if !fcntl_get_seals(file).is_ok_and(|seals| seals.contains(SealFlags::SHRINK)) {
            return Err(Unsafe::Unsealed);
        }
        // The seal doesn't stop holes being punched, and a huge page can't always be had again.
        if !fstatfs(file).is_ok_and(|found| found.f_type == libc::TMPFS_MAGIC) {
            return Err(Unsafe::HugePages);
        }
        total = total.saturating_add(size);
    }
    if total <= MAPPED_SIZE_MAX { Ok(()) } else { Err(Unsafe::TooLarge) }
}

pub fn check_eventfd(file: &File) -> Result<(), Unsafe> {
    let kind = std::fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd()));
    kind.is_ok_and(|kind| kind.as_os_str() == "anon_inode:[eventfd]")
        .then_some(())
        .ok_or(Unsafe::NotAnEventfd)
}

pub fn check_unix_socket(socket: impl AsFd) -> Result<(), Unsafe> {
    (socket_domain(socket) == Ok(AddressFamily::UNIX)).then_some(()).ok_or(Unsafe::NotAUnixSocket)
}
