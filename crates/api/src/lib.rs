//! The HTTP management API, its client and the dashboard. `docs/api.md` describes the protocol.
//!
//! The server has a thread of its own, so that parsing, hashing and slow clients cost guests nothing.
//! It hands each call to the node's thread through a bounded queue.

mod client;
mod fault;
#[cfg(feature = "pretend")]
pub mod pretend;
mod server;
mod signing;
mod transfer;

pub use client::{Client, ClientError, Session};
pub use fault::Fault;
pub use server::{Calls, Server, openapi};
pub use signing::Key;
pub use transfer::{CHUNK_SIZE, Reply, Request, Run};

use kelpie_front::{DiskCommand, Ticket};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The second step of a change to a disk.
#[derive(Serialize, Deserialize, ToSchema)]
struct Execute {
    command: DiskCommand,
    ticket: Ticket,
}

/// What the node that was asked says of itself, without asking any other.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct About {
    pub name: String,
    pub version: String,
    /// Until it has joined, a node answers only this call and `status`.
    pub joined: bool,
}
