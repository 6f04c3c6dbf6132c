//! How long nodes have been down, and how often: the clocks for going out and for flapping.
//!
//! They run on every node from the epochs that it sees, so a newly seated voter has them too. They
//! aren't stored, so a restart makes them later.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kelpie_env::Instant;
use kelpie_epoch::State;
use kelpie_types::NodeId;

use crate::ledger::Ledger;

/// A node that went down more often than `FALLS_FREE` in this time is flapping.
const FALLS_KEPT: Duration = Duration::from_secs(180);
const FALLS_FREE: usize = 3;
/// Each further fall doubles the time that it must stay down, up to this.
const PENALTY_MAX: Duration = Duration::from_secs(20);
/// A node that is down but answers has this much longer to get itself marked up, before it goes out.
const REPRIEVE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Downtime {
    repair_after: Duration,
    /// For each node that is down, when its wait for going out began.
    down: BTreeMap<NodeId, Instant>,
    /// When those of them that answer were last heard from.
    met: BTreeMap<NodeId, Instant>,
    /// Those of them whose absence is planned.
    in_maintenance: BTreeSet<NodeId>,
    /// When each node was lately seen to go down.
    falls: BTreeMap<NodeId, Vec<Instant>>,
    was_mass_failure: bool,
    /// The number of the last epoch that was seen.
    followed: u64,
}

impl Downtime {
    pub fn new(repair_after: Duration) -> Self {
        Self { repair_after, ..Self::default() }
    }

    /// Takes note of a new epoch.
    pub fn follow(&mut self, epoch: &Ledger, now: Instant) {
        let before = std::mem::take(&mut self.down);
        let planned = std::mem::take(&mut self.in_maintenance);
        for member in epoch.everybody().filter(|member| member.state == State::Down) {
            let since = before.get(&member.id).copied();
            if since.is_none() && !member.maintenance {
                self.falls.entry(member.id).or_default().push(now);
            }
            // The wait starts afresh when a reason for suspending it ends.
            let suspended = self.was_mass_failure || planned.contains(&member.id);
            // It takes two epochs to come up and go down again, and this node may have missed them.
            let may_have_been_up = epoch.changed(member.id) > self.followed + 1;
            self.down.insert(member.id, since.filter(|_| !suspended && !may_have_been_up).unwrap_or(now));
            self.in_maintenance.extend(member.maintenance.then_some(member.id));
        }
        self.met.retain(|node, _| self.down.contains_key(node));
        self.falls.retain(|_, falls| {
            falls.retain(|&at| now - at < FALLS_KEPT);
            !falls.is_empty()
        });
        (self.was_mass_failure, self.followed) = (epoch.mass_failure, epoch.number);
    }

    /// Says that `node` has been heard from.
    pub fn meet(&mut self, node: NodeId, now: Instant) {
        if self.down.contains_key(&node) {
            self.met.insert(node, now);
        }
    }

    pub fn has_nodes_down(&self) -> bool {
        !self.down.is_empty()
    }

    /// Whether `node` has flapped, and must stay down a little longer.
    pub fn is_penalised(&self, node: NodeId, now: Instant) -> bool {
        let falls = self.falls.get(&node).map_or(&[][..], Vec::as_slice);
        let excess = falls.len().saturating_sub(FALLS_FREE).min(8);
        let penalty = Duration::from_secs(1 << excess).min(PENALTY_MAX);
        excess > 0 && falls.last().is_some_and(|&last| now - last < penalty)
    }

    /// The nodes that have been down, unplanned, for long enough to go out.
    pub fn overdue(&self, now: Instant) -> impl Iterator<Item = NodeId> {
        let is_overdue = move |node: &NodeId, since: Instant| {
            let answers = self.met.get(node).is_some_and(|&at| now - at < REPRIEVE);
            let wait = if answers { self.repair_after + REPRIEVE } else { self.repair_after };
            now - since >= wait && !self.in_maintenance.contains(node)
        };
        self.down.iter().filter(move |&(node, &since)| is_overdue(node, since)).map(|(&node, _)| node)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_wait_starts_afresh_for_a_node_that_was_up_in_an_epoch_that_was_missed() {
        let (wait, fell) = (Duration::from_secs(60), Instant::default());
        let both_down = Ledger::sample(7, 1).with(State::Down, [0, 1]);
        let mut downtime = Downtime::new(wait);
        downtime.follow(&both_down, fell);
        downtime.follow(&both_down.with(State::Up, [0]).with(State::Down, [0]), fell + wait);
        assert_eq!(Vec::from_iter(downtime.overdue(fell + wait)), [NodeId(1)]);
    }
}
