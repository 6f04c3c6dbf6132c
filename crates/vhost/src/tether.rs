//! Keeping a migration's destination from running its guest while the node is away.
//!
//! A QEMU that has lost its connection asks nobody before it runs a guest that arrives. So one that awaits a guest is
//! given the node's own end of the connection as it makes its device. It then sees no hang-up, and blocks at its
//! first question if the node has gone. Nor does it ever reconnect, so the node's next process has to report it.
//!
//! QEMU keeps only the descriptors of the latest answer that had any, and is sent another as it starts the device.
//! Just before that, the node's end is left on the socket for notices, which QEMU doesn't read until the start is over.
//! So a guest that runs has no tether.

use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::net::UnixStream;

use rustix::net::SendFlags;
use vhost::vhost_user::message::{BackendReq, FrontendReq, VhostUserConfig};
use vhost::vhost_user::{Error, Result};

use crate::config;
use crate::status::{PROTOCOL_VERSION, encode_reply, read, read_into, send_start, send_with};

/// The longest config space that QEMU asks for.
const CONFIG_SIZE_MAX: u32 = 256;

/// Answers the question about the config space that is waiting.
pub fn tie(stream: &UnixStream, disk_size: u64) -> Result<()> {
    let word = || read(stream).map(u32::from_ne_bytes);
    let (_code, _flags, length) = (word()?, word()?, word()?);
    let (offset, size, flags) = (word()?, word()?, word()?);
    if size > CONFIG_SIZE_MAX || length != size_of::<VhostUserConfig>() as u32 + size {
        return Err(Error::InvalidMessage);
    }
    read_into(stream, &mut vec![0; size as usize])?;
    let range = [offset, size, flags].map(u32::to_ne_bytes);
    let body = [range.as_flattened(), &config::part(disk_size, offset, size)].concat();
    let answer = encode_reply(FrontendReq::GET_CONFIG.into(), &body);
    send_with(stream, &answer, stream.as_fd())
}

/// The notice is of a feature that wasn't offered, so QEMU only closes what it carries.
pub fn extend(notices: BorrowedFd, stream: &UnixStream) -> rustix::io::Result<()> {
    let notice = [BackendReq::VRING_HOST_NOTIFIER_MSG.into(), PROTOCOL_VERSION, 0].map(u32::to_ne_bytes);
    send_start(notices, notice.as_flattened(), stream.as_fd(), SendFlags::DONTWAIT).map(drop)
}

/// Blocks QEMU at once, on the start of a notice whose rest never comes. The migration then stalls, with the guest
/// still running at its source.
pub fn stall(notices: BorrowedFd) -> rustix::io::Result<()> {
    send_start(notices, &[0], notices, SendFlags::DONTWAIT).map(drop)
}
