//! Calls between nodes, over one TLS connection for each peer and lane.
//!
//! Requests flow only from the end that connected. Each connection is one task, which both reads
//! and writes, and has no timer of its own.

mod client;
pub mod frame;
mod handshakes;
mod outbox;
mod room;
mod server;
mod tcp;
mod ticker;
mod wire;

use std::time::Duration;

pub use client::PeerNetwork;
use kelpie_env::Lane;
pub use server::PeerListener;

const TLS_PURPOSE: &str = "peer";
const HANDSHAKE_TIME_MAX: Duration = Duration::from_secs(5);
const LANES: [Lane; 5] = [Lane::Control, Lane::Guest, Lane::Bulk, Lane::Repair, Lane::Probe];

/// The ALPN name, which tells the server the wire version and the lane.
fn protocol_name(lane: Lane) -> &'static [u8] {
    match lane {
        Lane::Control => b"kelpie/5/control",
        Lane::Guest => b"kelpie/5/guest",
        Lane::Bulk => b"kelpie/5/bulk",
        Lane::Repair => b"kelpie/5/repair",
        Lane::Probe => b"kelpie/5/probe",
    }
}
