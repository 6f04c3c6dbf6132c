//! Serving a QEMU that connects without a handshake.
//!
//! If QEMU 7.2 loses its back end while the device is stopped, it stops listening for its socket's events. It still
//! connects again, but carries on as if the old connection had never ended. Nothing need be remembered of that one:
//! the protocol's features only say which messages may come, and QEMU sends all the rest with each start of the rings.

use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::os::unix::net::UnixStream;
use std::sync::Arc;

use vhost::vhost_user::message::{FrontendReq, VhostUserProtocolFeatures, VhostUserVirtioFeatures};
use vhost::vhost_user::{BackendReqHandler, Error, Result, VhostUserBackendReqHandler};

use crate::config::PROTOCOL_FEATURES;

const PROTOCOL_VERSION: u32 = 1;

pub fn begins_with(code: u32) -> bool {
    code == u32::from(FrontendReq::GET_FEATURES)
}

/// A handler for `stream` that takes the handshake as made.
///
/// The `vhost` crate learns what was agreed only from messages. So it is played those, and then has its socket swapped.
pub fn assume<S: VhostUserBackendReqHandler>(
    stream: &UnixStream,
    backend: Arc<S>,
) -> Result<BackendReqHandler<S>> {
    let (mut player, played) = UnixStream::pair().map_err(Error::SocketError)?;
    let mut handler = BackendReqHandler::from_stream(played, backend);
    let protocol = PROTOCOL_FEATURES | VhostUserProtocolFeatures::REPLY_ACK;
    let messages: [(_, &[u8]); 3] = [
        (FrontendReq::GET_FEATURES, &[]),
        (FrontendReq::SET_PROTOCOL_FEATURES, &protocol.bits().to_ne_bytes()),
        (FrontendReq::SET_FEATURES, &VhostUserVirtioFeatures::PROTOCOL_FEATURES.bits().to_ne_bytes()),
    ];
    for (code, payload) in messages {
        let header = [code.into(), PROTOCOL_VERSION, payload.len() as u32].map(u32::to_ne_bytes);
        player.write_all(&[header.as_flattened(), payload].concat()).map_err(Error::SocketError)?;
        handler.handle_request()?;
    }
    // SAFETY: both descriptors are open, and the handler stays the only owner of the one that is replaced.
    if unsafe { libc::dup3(stream.as_raw_fd(), handler.as_raw_fd(), libc::O_CLOEXEC) } < 0 {
        return Err(Error::SocketError(io::Error::last_os_error()));
    }
    Ok(handler)
}
