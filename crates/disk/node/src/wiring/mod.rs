//! The node's threads, and what joins its parts to them.

pub(crate) mod context;
pub(crate) mod handle;
pub(crate) mod holder_thread;
pub(crate) mod keeper_thread;
pub(crate) mod label;
pub(crate) mod parts;
pub(crate) mod shards;
pub(crate) mod thread_peers;
pub(crate) mod upkeep;
