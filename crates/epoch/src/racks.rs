//! Whether the cluster could lose a whole rack.
//!
//! Placement spreads five keepers, and five voters, as evenly over the racks as it can, and three of each must be
//! left. A rack gets a third only once every other rack has two, or has run out of hosts.

use std::collections::{BTreeMap, BTreeSet};

use kelpie_types::{COPIES, KEEPERS, NodeId};

use crate::{Epoch, State};

/// How many of five keepers or voters can be lost.
const SPARE: usize = KEEPERS - COPIES;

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
    /// The racks that the cluster can't do without, by label. None if no node has a label.
    pub fn critical_racks(&self) -> Vec<(&str, RackLoss)> {
        let mut hosts: BTreeMap<&str, BTreeSet<&str>> = BTreeMap::new();
        for member in self.members.iter().filter(|member| member.state != State::Out && !member.draining) {
            hosts.entry(&member.rack).or_default().insert(&member.host);
        }
        if hosts.keys().all(|rack| rack.is_empty()) {
            return Vec::new();
        }
        let loss_of = |rack: &str| {
            let elsewhere =
                || hosts.iter().filter(|(other, _)| **other != rack).map(|(_, hosts)| hosts.len());
            let hosts_left: usize = elsewhere().sum();
            let keepers_left: usize = elsewhere().map(|hosts| hosts.min(SPARE)).sum();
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
