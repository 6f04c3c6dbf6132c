//! The clock, sockets and files of a real Linux host: every trait of `kelpie-env`, and no protocol.
//!
//! Start with [`run`]. Everything else here belongs to the thread that it was made on, except for
//! [`Secret`] and the sockets that are bound but not yet started.

mod folder;
mod heartbeat;
mod peer;
mod runtime;
mod secret;
mod tls;

use std::io;
use std::net::SocketAddr;

pub use folder::{DataFolder, Engine, FolderError, UnknownEngine};
pub use heartbeat::{DatagramKey, HeartbeatSocket};
pub use peer::{PeerListener, PeerNetwork, frame};
pub use runtime::{raise_file_limit, run};
pub use rustls;
pub use secret::{Secret, SecretError};

/// A port could not be taken.
#[derive(Debug, thiserror::Error)]
pub enum BindError {
    #[error("{0} is already in use: is another node running there?")]
    InUse(SocketAddr),
    #[error("can't listen on {0}: {1}")]
    Failed(SocketAddr, io::Error),
}

impl BindError {
    fn new(address: SocketAddr, error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::AddrInUse => Self::InUse(address),
            _ => Self::Failed(address, error),
        }
    }
}
