//! The NBD front end: serves any [`kelpie_node_api::Exports`].
//!
//! A connection is one task. `handshake` settles its export, and `handoff` takes it to its disk's thread.
//! There `transmission` moves requests
//! from `intake` through `piece` to `outbox`, within the memory that `budget` allows. For a
//! connection that runs out of it, `read_ahead` times the queue with the help of `spool`, and `backlog` refuses
//! what is out of sight in an outage, or what `window` says that the client may have kept to itself. `long_read` holds a
//! simple reply that outgrows memory. `witness` shows a migrating disk that its client is still there.

mod backlog;
mod block_status;
mod bypass;
mod courier;
mod handoff;
mod handshake;
mod inbox;
mod intake;
mod listener;
mod local_user;
mod long_read;
mod lookups;
mod option;
mod outbox;
mod pace;
mod piece;
mod read_ahead;
mod request;
mod server;
mod silence;
mod socket;
mod spool;
mod stream;
mod tls;
mod transmission;
mod unseen;
mod url;
mod window;
mod witness;

pub use listener::{BindError, Endpoint, EndpointError, Listener};
pub use server::{Departure, Options, Server};
pub use spool::SpoolDirectory;
pub use stream::Stream;
pub use tls::{PskError, Tls};
pub use url::url_template;

/// Why a connection ended other than by agreement.
#[derive(Debug, thiserror::Error)]
enum Hangup {
    #[error("the client left")]
    Left,
    #[error("the client took too long")]
    TooSlow,
    #[error("the client's host has stopped answering")]
    Silent,
    #[error("a write needs evidence that the client is still there, and there is no way left to get any")]
    Unproven,
    #[error("the client broke the protocol: {0}")]
    Protocol(&'static str),
    #[error("the client was refused: {0}")]
    Refused(kelpie_node_api::Error),
    #[error("the client did not use TLS, which is required")]
    NoTls,
    #[error("TLS failed; does the client have the right name and key? {0}")]
    Tls(openssl::ssl::Error),
    #[error("the node has too many connections, or is stopping")]
    NoRoom,
    #[error("its disk has been fenced, and its next connection will be told whether that is for good")]
    Relink,
    #[error("its disk has grown, and an operator has asked that it learn the new size")]
    Outgrown,
    #[error("a read failed after its reply had begun")]
    BrokenReply,
    #[error(transparent)]
    Io(std::io::Error),
}

impl From<std::io::Error> for Hangup {
    fn from(error: std::io::Error) -> Self {
        use std::io::ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof};
        if matches!(error.kind(), BrokenPipe | ConnectionReset | UnexpectedEof) {
            Self::Left
        } else {
            Self::Io(error)
        }
    }
}
