//! Calls between nodes, over one TLS connection for each peer and lane.
//!
//! Requests flow only from the end that connected. Each connection is one task, which both reads
//! and writes, and has no timer of its own.

mod client;
mod dispatch;
pub mod frame;
mod handshakes;
mod listener;
mod network;
mod outbox;
mod room;
mod server;
mod tcp;
mod ticker;
mod wire;

use std::time::Duration;

use kelpie_env::Lane;
pub use listener::{Destination, PeerListener};
pub use network::PeerNetwork;

const TLS_PURPOSE: &str = "peer";
const HANDSHAKE_TIME_MAX: Duration = Duration::from_secs(5);
const LANES: [Lane; 8] = [
    Lane::Control,
    Lane::Guest,
    Lane::GuestBulk,
    Lane::Read,
    Lane::HolderBulk,
    Lane::Bulk,
    Lane::Repair,
    Lane::Probe,
];

/// Whether the lane's connections are left to worker threads.
fn is_bulky(lane: Lane) -> bool {
    matches!(lane, Lane::GuestBulk | Lane::HolderBulk | Lane::Bulk | Lane::Repair)
}

/// The ALPN name, which tells the server the wire version and the lane.
fn protocol_name(lane: Lane) -> &'static [u8] {
    match lane {
        Lane::Control => b"kelpie/6/control",
        Lane::Guest => b"kelpie/6/guest",
        Lane::GuestBulk => b"kelpie/6/guest-bulk",
        Lane::Read => b"kelpie/6/read",
        Lane::HolderBulk => b"kelpie/6/holder-bulk",
        Lane::Bulk => b"kelpie/6/bulk",
        Lane::Repair => b"kelpie/6/repair",
        Lane::Probe => b"kelpie/6/probe",
    }
}
