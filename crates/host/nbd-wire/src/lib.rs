//! The NBD protocol's numbers and layouts, for the server, the load generator and the cluster tests.
//!
//! Everything on the wire is big-endian. The server's own tests and the audit spell the protocol out for
//! themselves, so a mistake here can't hide by being made at both ends.

pub mod client;
pub mod handshake;
pub mod transmission;
