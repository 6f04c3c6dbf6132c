//! Choosing the voters.

use kelpie_epoch::{Member, State};
use kelpie_types::NodeId;

use crate::quorum::QUORUM;

/// With more, two quorums could miss each other.
pub const SEATS: usize = 2 * QUORUM - 1;
/// Two voters would halt agreement if either failed, so there is one until there can be three.
const SEATS_LEAST: usize = 3;

/// How many seats a cluster of these members should have filled.
pub fn wanted<'a>(members: impl Iterator<Item = &'a Member>) -> usize {
    match members.filter(|member| member.state != State::Out).count() {
        ..SEATS_LEAST => 1,
        count => count.min(SEATS),
    }
}

/// Seats nodes that are up, over as many hosts and racks as there are, and otherwise leaves the
/// `sitting` voters be. One that is down keeps its seat until somebody can take it. A `doubted` node
/// may be dead, and is seated only for want of others.
pub fn choose(members: &[&Member], sitting: &[NodeId], doubted: impl Fn(NodeId) -> bool) -> Vec<NodeId> {
    let sits = |member: &Member| sitting.contains(&member.id);
    let mut candidates: Vec<_> = members.iter().filter(|it| it.state == State::Up || sits(it)).collect();
    let count = wanted(candidates.iter().map(|member| **member));
    let mut chosen: Vec<&Member> = Vec::new();
    while chosen.len() < count {
        let best = candidates.iter().enumerate().min_by_key(|(_, member)| {
            (
                member.state as u8,
                doubted(member.id) && !sits(member),
                chosen.iter().filter(|other| other.host == member.host).count(),
                member.draining || member.maintenance,
                chosen.iter().filter(|other| other.rack == member.rack).count(),
                sitting.iter().position(|&id| id == member.id).unwrap_or(usize::MAX),
            )
        });
        let Some((index, _)) = best else { break };
        chosen.push(candidates.remove(index));
    }
    chosen.iter().map(|member| member.id).collect()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::ledger::Ledger;

    #[test]
    fn seats_fill_as_the_cluster_grows() {
        assert_eq!([1, 2, 3, 4, 5, 9].map(|count| Ledger::sample(count, 1).voters.len()), [1, 1, 3, 4, 5, 5]);
    }

    #[test]
    fn a_voter_that_is_down_is_replaced_from_a_rack_without_one() {
        let before = Ledger::sample(50, 5);
        let after = before.with(State::Down, [before.voters[2].0]);
        let racks: BTreeSet<_> = after.voters.iter().map(|id| id.0 % 5).collect();
        assert_eq!(racks.len(), 5);
        assert!(after.voters.iter().all(|&id| after.is_up(id)));
        assert_eq!(after.voters.iter().filter(|id| before.voters.contains(id)).count(), 4);
    }

    #[test]
    fn seats_shrink_for_nodes_that_are_out_but_not_for_those_that_are_down() {
        assert_eq!(Ledger::sample(5, 1).with(State::Down, [0, 1]).voters.len(), 5);
        assert_eq!(Ledger::sample(5, 1).with(State::Out, [0, 1]).voters, [2, 3, 4].map(NodeId));
    }
}
