//! Disk names, in a fixed number of shards. Each shard is a small state machine on a log of its own,
//! run by whichever node is that log's writer.
//!
//! The catalog says which id a name stands for, what labels it has, and which ids are dead. Everything else about a disk
//! is in the disk's own log; what the catalog shows of it is a copy, for listing.

mod client;
mod clones;
mod groups;
mod messages;
mod owner;
mod rename;
mod schedules;
mod shard;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use bytes::Bytes;
pub use client::shard_of_name;
use kelpie_log::Logs;
use kelpie_peers::Peers;
use kelpie_types::{LogId, Map, Set};
pub use messages::{Fate, Link, Listed, Listing, claim_of};
pub use rename::PreparedRename;
use shard::Shard;
pub use shard::{Chore, GroupFate, Recalled, SnapshotDigest, is_among};

pub const SHARDS: u64 = 16;

/// Both the client of all shards and the owner of some.
pub struct Catalog {
    peers: Peers,
    logs: Logs,
    owned: RefCell<BTreeMap<LogId, Rc<owner::Owned>>>,
    /// One takeover of a shard at a time.
    turns: RefCell<Map<LogId, Rc<tokio::sync::Mutex<()>>>>,
    /// The shards that this node gave up because it is none of their homes. Its old callers mustn't bring them back.
    left_to_homes: RefCell<Set<LogId>>,
    clone_searches: clones::CloneSearches,
}

impl Catalog {
    pub fn start(peers: Peers, logs: Logs) -> Rc<Self> {
        let catalog = Self::client(peers.clone(), logs);
        peers.serve(&catalog, Self::answer);
        catalog
    }

    /// One that answers no calls, and so owns no shard: for a node's other threads.
    pub fn client(peers: Peers, logs: Logs) -> Rc<Self> {
        Rc::new(Self {
            peers,
            logs,
            owned: RefCell::default(),
            turns: RefCell::default(),
            left_to_homes: RefCell::default(),
            clone_searches: Default::default(),
        })
    }

    /// The logs that a new cluster starts with, and their first states.
    pub fn founding_logs() -> impl Iterator<Item = (LogId, Bytes)> {
        (0..SHARDS).map(|shard| (LogId(shard), Shard::new(LogId(shard)).encode()))
    }
}
