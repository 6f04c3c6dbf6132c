//! Whether a host can be stopped on purpose, beside those that are down or in maintenance already.

use std::collections::{BTreeMap, BTreeSet};

use kelpie_types::{COPIES, KEEPERS};

use crate::{Epoch, Member, State};

/// Why a host can't be stopped.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StopRefusal {
    /// How many other hosts would be left to take writes.
    pub hosts_left: usize,
    /// The names of the nodes on other hosts that are down or in maintenance.
    pub absent: Vec<String>,
}

impl Epoch {
    /// A host in maintenance may go down at any moment, so it counts as absent. Any hosts may share a log, but for
    /// the limit on how many of its keepers are in one rack.
    pub fn check_stop(&self, host: &str) -> Result<(), StopRefusal> {
        let placed = || self.members.iter().filter(|it| it.takes_data());
        let is_absent = |it: &&Member| it.host == host || it.state == State::Down || it.maintenance;
        let hosts_left = BTreeSet::from_iter(placed().filter(|it| !is_absent(it)).map(|it| &it.host)).len();
        let mut absent_by_rack: BTreeMap<&str, BTreeSet<&str>> = BTreeMap::new();
        for member in placed().filter(is_absent) {
            absent_by_rack.entry(&member.rack).or_default().insert(&member.host);
        }
        let per_rack_max = self.keepers_per_rack_max();
        let keepers_absent: usize = absent_by_rack.values().map(|hosts| hosts.len().min(per_rack_max)).sum();
        let keeps_logs = placed().any(|member| member.host == host);
        if hosts_left >= COPIES && (!keeps_logs || keepers_absent <= KEEPERS - COPIES) {
            return Ok(());
        }
        let others = placed().filter(is_absent).filter(|member| member.host != host);
        let mut absent: Vec<_> = others.map(|member| member.name.clone()).collect();
        absent.sort();
        Err(StopRefusal { hosts_left, absent })
    }
}

impl std::fmt::Display for StopRefusal {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self.hosts_left {
            left @ ..COPIES => {
                write!(f, "would stop every disk: a write needs {COPIES} hosts, and {left} would be left")?
            }
            _ => {
                write!(f, "could stop disks, by leaving them fewer than {COPIES} of their {KEEPERS} keepers")?
            }
        }
        match self.absent.is_empty() {
            true => write!(
                f,
                ". Add a host first. Or stop the VMs, and run `kelpie cluster resume` once it is back"
            ),
            false => write!(
                f,
                ". First wait for the nodes that are down or in maintenance: {}",
                self.absent.join(", ")
            ),
        }
    }
}
