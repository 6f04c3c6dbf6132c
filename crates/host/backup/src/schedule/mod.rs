//! Carrying out schedules. `docs/schedules.md` has the rules.
//!
//! A **run** is one snapshot of each of a VM's disks, all of one instant, and for some schedules a backup of each. A
//! runner stores nothing: it reads what has been done from the snapshots and the store. So it may be killed at any
//! moment, and several may work on the same VMs.

pub(crate) mod expiry;
mod job;
mod plan;
pub(crate) mod policy;
mod runner;
mod runs;
mod vms;

pub(crate) use job::check_store;
pub use runner::{Health, Runner, Share};

use kelpie_client::Client;

use crate::Repository;
use crate::error::Result;

/// All that a runner is given from outside.
pub struct Equipment<'a> {
    /// Of one cluster, and at least one.
    pub nodes: &'a [Client],
    /// With the runner's key. It gives `None` for a URL that is another runner's.
    pub open_store: &'a dyn Fn(&str) -> Result<Option<Repository>>,
    /// A chain with one of these is followed by a full backup with the present key.
    pub old_key_ids: &'a [String],
    pub trusts_store: bool,
    pub log: &'a dyn Fn(String),
}
