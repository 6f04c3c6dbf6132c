//! Whether the cluster could lose a whole rack.
//!
//! Placement spreads five keepers, and five voters, as evenly over the racks as it can, and three of each must be
//! left.

use std::collections::{BTreeMap, BTreeSet};

use kelpie_types::{COPIES, KEEPERS, NodeId};

use crate::Epoch;

/// The worst that losing a rack would do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RackLoss {
    /// There is no other rack.
    EveryCopy,
    /// Too few hosts would be left for three copies.
    TooFewHosts,
    /// Some logs would have fewer than three keepers left.
    Keepers,
    /// Fewer than three voters would be left.
    Voters,
}

impl Epoch {
    fn hosts_by_rack(&self) -> BTreeMap<&str, BTreeSet<&str>> {
        let mut hosts: BTreeMap<&str, BTreeSet<&str>> = BTreeMap::new();
        for member in self.members.iter().filter(|member| member.takes_data()) {
            hosts.entry(&member.rack).or_default().insert(&member.host);
        }
        hosts
    }

    /// Racks take turns, for as long as they have hosts. Any rack may be the one to get the last seat.
    pub(crate) fn keepers_per_rack_max(&self) -> usize {
        let hosts = self.hosts_by_rack();
        let seated_after = |turns: usize| hosts.values().map(|hosts| hosts.len().min(turns)).sum::<usize>();
        let seats = seated_after(KEEPERS).min(KEEPERS);
        (1..KEEPERS).find(|&turns| seated_after(turns) >= seats).unwrap_or(KEEPERS)
    }

    /// The racks that the cluster can't do without, by label. None if no node has a label.
    pub fn critical_racks(&self) -> Vec<(&str, RackLoss)> {
        let hosts = self.hosts_by_rack();
        if hosts.keys().all(|rack| rack.is_empty()) {
            return Vec::new();
        }
        let seats = hosts.values().map(BTreeSet::len).sum::<usize>().min(KEEPERS);
        let turns = self.keepers_per_rack_max();
        let loss_of = |rack: &str| {
            let elsewhere = hosts.iter().filter(|(other, _)| **other != rack);
            let hosts_left: usize = elsewhere.map(|(_, hosts)| hosts.len()).sum();
            let keepers_left = seats - hosts[rack].len().min(turns);
            let voters = self.voters.iter().filter_map(|&voter| self.member(voter));
            let voters_left = voters.filter(|voter| voter.rack != rack).count();
            match hosts_left {
                0 => Some(RackLoss::EveryCopy),
                1..COPIES => Some(RackLoss::TooFewHosts),
                _ if keepers_left < COPIES => Some(RackLoss::Keepers),
                _ => (voters_left < COPIES).then_some(RackLoss::Voters),
            }
        };
        hosts.keys().filter_map(|&rack| Some((rack, loss_of(rack)?))).collect()
    }

    pub fn same_rack(&self, a: NodeId, b: NodeId) -> bool {
        self.member(a).zip(self.member(b)).is_some_and(|(a, b)| a.rack == b.rack)
    }
}
