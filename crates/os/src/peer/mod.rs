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

/// For comparing ways to use threads. With `roles` there are no workers for the network, with `direct` the
/// holder's thread reads its own sockets, and with `both` workers read its bulk for it.
fn layout() -> &'static str {
    static LAYOUT: std::sync::LazyLock<String> =
        std::sync::LazyLock::new(|| std::env::var("KELPIE_THREADS").unwrap_or_else(|_| "both".into()));
    &LAYOUT
}

/// Whether the lane's connections are left to worker threads.
fn is_bulky(lane: Lane) -> bool {
    layout() != "roles" && matches!(lane, Lane::GuestBulk | Lane::HolderBulk | Lane::Bulk | Lane::Repair)
}

/// The ALPN name, which tells the server the wire version and the lane.
fn protocol_name(lane: Lane) -> &'static [u8] {
    match lane {
        Lane::Control => b"kelpie/5/control",
        Lane::Guest => b"kelpie/5/guest",
        Lane::GuestBulk => b"kelpie/5/guest-bulk",
        Lane::Read => b"kelpie/5/read",
        Lane::HolderBulk => b"kelpie/5/holder-bulk",
        Lane::Bulk => b"kelpie/5/bulk",
        Lane::Repair => b"kelpie/5/repair",
        Lane::Probe => b"kelpie/5/probe",
    }
}
