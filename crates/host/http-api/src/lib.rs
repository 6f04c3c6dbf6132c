//! The HTTP management API, its client and the dashboard. `docs/api.md` describes the protocol.
//!
//! The server has a thread of its own, so that parsing, TLS and slow clients cost guests nothing.
//! It hands each call to the node's thread through a bounded queue.

mod authority;
mod bodies;
mod client;
mod credentials;
mod fault;
mod server;
mod transfer;

pub use bodies::{About, IssuedToken, LossPreview, NewToken};
pub use client::{Changes, Client, ClientError, Session};
pub use credentials::{Credential, Key, MalformedToken};
pub use fault::Fault;
pub use server::{Calls, Certificate, CertificateError, Server, ServerKeys, openapi};
pub use transfer::{CHUNK_SIZE, Reply, Request, Run, nonzero_ranges};
