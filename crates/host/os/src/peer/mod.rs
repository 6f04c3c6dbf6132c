//! Calls between nodes, over TLS.
//!
//! A node has one lasting connection to each peer, which all lanes share (`streams`). A lane that sends a good
//! part of its calls to one peer gets a dedicated connection there too (`usage`). So the number of sockets is
//! little over two for each peer, and no call but a pair's first waits for a handshake.
//!
//! Requests flow only from the end that connected. Each connection is one task, which both reads
//! and writes, and has no timer of its own. Rustls makes the `handshake`, and `record` does the rest of TLS.

mod body;
mod client;
mod dispatch;
pub mod frame;
mod handshake;
mod handshakes;
mod inbound;
mod link;
mod listener;
mod network;
mod outbox;
mod record;
mod room;
mod segment;
mod server;
mod streams;
mod tcp;
mod ticker;
mod usage;
mod wire;
mod writer;

use std::time::Duration;

use kelpie_env::{Class, Lane};
pub use listener::{Destination, PeerListener};
pub use network::PeerNetwork;
pub(crate) use tcp::mark;

/// After a power cut every node connects to every other. If hosts are short of CPU, a handshake that is given up has
/// cost as much as one that ends, and is then begun again. So the kernel's word says whether a peer is still there.
const HANDSHAKE_TIME_MAX: Duration = Duration::from_secs(60);
const LANES: [Lane; 11] = [
    Lane::Control,
    Lane::Synced,
    Lane::Guest,
    Lane::GuestBulk,
    Lane::Read,
    Lane::HolderBulk,
    Lane::Bulk,
    Lane::Repair,
    Lane::Probe,
    Lane::Confirm,
    Lane::Surge,
];

/// What a connection carries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Channel {
    Shared,
    Dedicated(Lane),
}

impl Channel {
    fn all() -> impl Iterator<Item = Self> {
        LANES.into_iter().map(Self::Dedicated).chain([Self::Shared])
    }

    /// A shared connection has all kinds of calls, and its packets mustn't overtake each other.
    fn class(self) -> Class {
        match self {
            Self::Shared => Class::Guest,
            Self::Dedicated(lane) => lane.class(),
        }
    }

    /// The ALPN name, which tells the server the wire version and the channel.
    fn protocol_name(self) -> &'static [u8] {
        match self {
            Self::Shared => b"kelpie/11/shared",
            Self::Dedicated(Lane::Control) => b"kelpie/11/control",
            Self::Dedicated(Lane::Synced) => b"kelpie/11/synced",
            Self::Dedicated(Lane::Guest) => b"kelpie/11/guest",
            Self::Dedicated(Lane::GuestBulk) => b"kelpie/11/guest-bulk",
            Self::Dedicated(Lane::Read) => b"kelpie/11/read",
            Self::Dedicated(Lane::HolderBulk) => b"kelpie/11/holder-bulk",
            Self::Dedicated(Lane::Bulk) => b"kelpie/11/bulk",
            Self::Dedicated(Lane::Repair) => b"kelpie/11/repair",
            Self::Dedicated(Lane::Probe) => b"kelpie/11/probe",
            Self::Dedicated(Lane::Confirm) => b"kelpie/11/confirm",
            Self::Dedicated(Lane::Surge) => b"kelpie/11/surge",
        }
    }
}
