//! Who watches whom, and when the watchers' word is enough to mark a node down.

use std::collections::{BTreeMap, BTreeSet};

use kelpie_epoch::{Epoch, State};
use kelpie_types::NodeId;

/// How many nodes on each side are neighbours.
const REACH: usize = 3;

/// The storage nodes that are up, in the order of their ids. Ids are random, so a rack is scattered around it.
///
/// A gateway-only node isn't on it, so that no storage node's state depends on one. Its neighbours watch it all the same.
pub struct Ring(Vec<NodeId>);

impl Ring {
    pub fn new(epoch: &Epoch) -> Self {
        Self(
            epoch.members.iter().filter(|member| member.state == State::Up).map(|member| member.id).collect(),
        )
    }

    /// The gateway-only nodes that are up, and that `watcher` is a neighbour of.
    pub fn wards(&self, epoch: &Epoch, watcher: NodeId) -> Vec<NodeId> {
        let up = epoch.gateways.iter().filter(|it| it.state == State::Up).map(|it| it.id);
        up.filter(|&gateway| self.neighbours(gateway).contains(&watcher)).collect()
    }

    /// Whom `node` watches and, if it is up, is watched by.
    pub fn neighbours(&self, node: NodeId) -> Vec<NodeId> {
        let (before, rest) = self.0.split_at(self.0.partition_point(|&id| id < node));
        let onwards = rest.iter().chain(before).copied().filter(|&id| id != node);
        let mut neighbours: Vec<_> = onwards.clone().take(REACH).chain(onwards.rev().take(REACH)).collect();
        neighbours.sort_unstable();
        neighbours.dedup();
        neighbours
    }
}

/// For each suspect, its accusers.
pub type Accusations = BTreeMap<NodeId, BTreeSet<NodeId>>;

#[derive(Debug, Default)]
pub struct Verdict {
    pub condemned: BTreeSet<NodeId>,
    /// Watchers that say nothing about a node that several others accuse. They may be dead too.
    pub reticent: BTreeSet<NodeId>,
}

/// A node is condemned by two accusers and a majority of its watchers. Watchers that are condemned
/// themselves, or `absent` from a roll call, don't count: otherwise the dead would shield each other.
pub fn judge(epoch: &Epoch, accusations: &Accusations, absent: &BTreeSet<NodeId>) -> Verdict {
    let mut verdict = Verdict::default();
    if accusations.is_empty() {
        return verdict;
    }
    let ring = Ring::new(epoch);
    let least = if epoch.members.len() > 2 { 2 } else { 1 };
    loop {
        verdict.reticent.clear();
        let mut found = Vec::new();
        for (&suspect, accusers) in accusations {
            if accusers.len() < least || verdict.condemned.contains(&suspect) {
                continue;
            }
            let watchers = ring.neighbours(suspect).into_iter().filter(|id| !verdict.condemned.contains(id));
            let (accusing, mut others): (Vec<_>, Vec<_>) = watchers.partition(|id| accusers.contains(id));
            others.retain(|id| !absent.contains(id));
            if accusing.len() > others.len() || others.is_empty() {
                found.push(suspect);
            } else {
                verdict.reticent.extend(others);
            }
        }
        if found.is_empty() {
            return verdict;
        }
        verdict.condemned.extend(found);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ledger::Ledger;

    fn condemned(nodes: u64, accusations: &[(u64, &[u64])], absent: &[u64]) -> Vec<u64> {
        let ids = |ids: &[u64]| ids.iter().copied().map(NodeId).collect::<BTreeSet<_>>();
        let accusations = accusations.iter().map(|&(suspect, by)| (NodeId(suspect), ids(by))).collect();
        judge(&Ledger::sample(nodes, 1), &accusations, &ids(absent)).condemned.iter().map(|id| id.0).collect()
    }

    #[test]
    fn watching_is_mutual_and_bounded() {
        for count in [1, 2, 5, 7, 8, 100] {
            let ring = Ring::new(&Ledger::sample(count, 1));
            for node in (0..count).map(NodeId) {
                let neighbours = ring.neighbours(node);
                assert_eq!(neighbours.len() as u64, (count - 1).min(6));
                assert!(neighbours.iter().all(|&other| ring.neighbours(other).contains(&node)));
            }
        }
    }

    #[test]
    fn it_takes_most_watchers() {
        assert_eq!(condemned(3, &[(0, &[1]), (1, &[0])], &[]), [0u64; 0]);
        assert_eq!(condemned(3, &[(0, &[1, 2])], &[]), [0]);
        assert_eq!(condemned(7, &[(0, &[1, 2, 3])], &[]), [0u64; 0]);
        assert_eq!(condemned(7, &[(0, &[1, 2, 3, 4])], &[]), [0]);
    }

    #[test]
    fn dead_watchers_shield_nobody() {
        assert_eq!(condemned(20, &[(9, &[6, 7, 8, 12]), (10, &[7, 8, 12])], &[]), [9, 10]);
        assert_eq!(condemned(20, &[(10, &[7, 8])], &[9, 11, 12]), [10]);
    }
}
