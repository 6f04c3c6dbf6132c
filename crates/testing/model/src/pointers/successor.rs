//! What a successor would make of a state. To it, a silent node is no better than an emptied one.

use super::{Node, Nodes, Pointers, Rule, State, Version, each};

impl Pointers {
    /// Whether all its sets have been left.
    fn is_stale(&self, state: &State, version: Version) -> bool {
        version + 1 < state.standing
    }

    /// A successor may hear of any configuration that some node has, and miss every node that it needn't hear.
    pub(super) fn allows_stale_takeover(&self, state: &State) -> bool {
        let mut heard = state.nodes.iter().filter_map(|node| node.stored.configuration);
        heard.any(|version| self.is_stale(state, version) && self.may_go_on(state, version))
    }

    fn may_go_on(&self, state: &State, version: Version) -> bool {
        let pointing_onward = state.knowing(version + 1);
        let seated = |set| state.those(|index, node| node.stored.seat == self.seat(index, set));
        let trusted = state.those(|_, node| !node.has_forgotten) & !pointing_onward;
        let is_strong = self.sets(version).all(|(index, set)| self.has_quorum(set, seated(index) & trusted));

        let homes = if self.keeps(Rule::WeakTakeoverHearsHomes) { self.homes(state) } else { 0 };
        let has_lost_a_seat = self.sets(version).any(|(index, set)| set & !seated(index) != 0);
        let is_redated =
            state.nodes.iter().any(|it| it.is_redated && it.stored.configuration == Some(version));
        let has_an_absentee = !is_redated && self.keepers(version) & state.those(|_, node| node.was_out) != 0;
        let hears_all = self.scenario.may_hear_all
            && (has_lost_a_seat && self.keeps(Rule::LostSeatHearsAll)
                || has_an_absentee && self.keeps(Rule::AbsenteeHearsAll));
        let heard = if hears_all { Nodes::MAX } else { self.keepers(version) | homes };
        let hears_nothing_newer = heard & pointing_onward == 0;
        let has_lost_few = self.sets(version).all(|(index, set)| {
            let lost = (set & !seated(index)).count_ones();
            lost < set.count_ones()
                && (lost <= self.scenario.losses.into() || !self.keeps(Rule::UnknownIsLost))
        });
        is_strong || (hears_nothing_newer && has_lost_few)
    }

    /// Whether following the newest configuration heard ends at one that isn't stale. The search starts at
    /// the homes, and at earlier ones, which are the runners-up of the placement.
    pub(super) fn is_found(&self, state: &State) -> bool {
        let newest = |asked: Nodes| {
            each(asked)
                .map(|node| &state.nodes[node])
                .filter_map(|node: &Node| node.stored.configuration)
                .max()
        };
        let mut asked = self.scenario.homes[..=usize::from(state.epoch)].iter().fold(0, |all, set| all | set);
        while let Some(version) = newest(asked) {
            if self.keepers(version) & !asked == 0 {
                return !self.is_stale(state, version);
            }
            asked |= self.keepers(version);
        }
        false
    }
}
