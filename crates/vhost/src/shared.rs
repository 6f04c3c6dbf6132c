//! What QEMU may share with the node. A guest may have broken out of it, and the node serves every other guest.
//!
//! These checks run on the connection's own thread, since even closing a stranger's descriptor can block.
//! `mapping` has those on the files that it maps.

use std::fs::File;
use std::os::fd::{AsFd, AsRawFd};

use rustix::net::sockopt::{socket_domain, socket_type};
use rustix::net::{AddressFamily, SocketType};
use vhost::vhost_user::message::VhostUserMemoryRegion;

use crate::mapping::MapError;

/// A migration may have the node mark every page in the log, in one go.
const GUEST_MEMORY_MAX: u64 = 4 << 40;

#[derive(Debug, thiserror::Error)]
pub enum Unsafe {
    #[error("it has over 4 TiB of memory")]
    TooLarge,
    #[error("a ring's kick or call descriptor is not an eventfd")]
    NotAnEventfd,
    #[error("its channel for notices is not a Unix stream socket")]
    NotAUnixSocket,
    #[error(transparent)]
    Memory(#[from] MapError),
}

impl From<Unsafe> for vhost::vhost_user::Error {
    fn from(cause: Unsafe) -> Self {
        Self::ReqHandlerError(std::io::Error::other(cause))
    }
}

pub fn check_table(regions: &[VhostUserMemoryRegion]) -> Result<(), Unsafe> {
    let total = regions.iter().map(|region| region.memory_size).fold(0, u64::saturating_add);
    if total <= GUEST_MEMORY_MAX { Ok(()) } else { Err(Unsafe::TooLarge) }
}

pub fn check_eventfd(file: &File) -> Result<(), Unsafe> {
    let kind = std::fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd()));
    kind.is_ok_and(|kind| kind.as_os_str() == "anon_inode:[eventfd]")
        .then_some(())
        .ok_or(Unsafe::NotAnEventfd)
}

/// Sending on a datagram socket whose peer has gone empties its own queue, and closes the descriptors there.
pub fn check_unix_socket(socket: impl AsFd) -> Result<(), Unsafe> {
    let kind = (socket_domain(&socket), socket_type(&socket));
    (kind == (Ok(AddressFamily::UNIX), Ok(SocketType::STREAM))).then_some(()).ok_or(Unsafe::NotAUnixSocket)
}
