//! Telling systemd that the node has started.

use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};

use crate::environment;

/// So that `systemctl start` reports bad settings, and the command after it finds the API open.
pub fn notify_ready() -> std::io::Result<()> {
    let Some(socket) = environment::notify_socket() else { return Ok(()) };
    let address = match socket.as_encoded_bytes().strip_prefix(b"@") {
        Some(name) => SocketAddr::from_abstract_name(name),
        None => SocketAddr::from_pathname(&socket),
    };
    UnixDatagram::unbound()?.send_to_addr(b"READY=1", &address?).map(drop)
}
