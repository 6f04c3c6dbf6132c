//! Why the peers' port can't be listened on, for TCP and UDP alike.

use std::io;
use std::net::SocketAddr;

/// A port could not be taken.
#[derive(Debug, thiserror::Error)]
pub enum BindError {
    #[error("{0} is already in use: is another node running there?")]
    InUse(SocketAddr),
    #[error("can't listen on {0}: {1}")]
    Failed(SocketAddr, io::Error),
}

impl BindError {
    pub(crate) fn new(address: SocketAddr, error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::AddrInUse => Self::InUse(address),
            _ => Self::Failed(address, error),
        }
    }
}
