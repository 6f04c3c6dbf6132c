//! The HTTP management API and the dashboard. `docs/api.md` describes the protocol, and `kelpie-client` has its types.
//!
//! The server has a thread of its own, so that parsing, TLS and slow clients cost guests nothing.
//! It hands each call to the node's thread through a bounded queue.

mod server;

pub use server::{Calls, Certificate, CertificateError, Server, ServerKeys, openapi};
