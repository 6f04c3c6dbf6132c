//! What both ends of the API must agree on. It is public for the server; a caller needs only the crate's root.

pub mod authority;
pub mod bodies;
pub mod credentials;
pub mod fault;
pub mod transfer;

pub use crate::calls::receive;
