//! The HTTP management API, its client and the dashboard. `docs/api.md` describes the protocol.
//!
//! The server has a thread of its own, so that parsing, hashing and slow clients cost guests nothing.
//! It hands each call to the node's thread through a bounded queue.

mod bodies;
mod client;
mod fault;
mod server;
mod signing;
mod transfer;

pub use bodies::{About, LossPreview};
pub use client::{Client, ClientError, Session};
pub use fault::Fault;
pub use server::{Calls, Server, openapi};
pub use signing::Key;
pub use transfer::{CHUNK_SIZE, Reply, Request, Run};
