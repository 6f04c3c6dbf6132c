//! A log that follows its gateway, and the pointers that lead to it: "Where a log lives" in `docs/internals/log.md`.
//!
//! The [`log`](crate::log) model shows that a takeover is right if it starts from a set that still commits.
//! This one leaves records out, and asks whether a successor can be led to a set that was left, and whether it
//! finds the present one from the homes alone. The writer may die in any state, so every state is asked both.
//!
//! The homes change at any time, as when nodes go out, are drained or return. A node that is removed is like one
//! that is emptied: it tells a successor nothing, and counts as a loss unless it had no part in a healthy log.
//!
//! A set that has lost a keeper isn't mended, which only makes things harder. A reboot isn't a step, since a
//! weak takeover is tried in every state anyway.

mod rules;
pub mod scenarios;
mod steps;
mod successor;

pub use rules::Rule;
use scenarios::Scenario;
use stateright::{Model, Property};

use crate::check::{Narrate, check};
use crate::{Report, Search};

const NODES: usize = 20;

/// A set of nodes, one bit each.
pub type Nodes = u32;

/// Of a configuration. `2 * n` is the route's set `n` alone, and the odd ones between are joint.
type Version = u8;

/// Visits every state of a scenario, with all the rules or without one.
pub fn explore(scenario: Scenario, without: Option<Rule>, search: Search) -> Report {
    check(Pointers { scenario, without }, search)
}

struct Pointers {
    scenario: Scenario,
    without: Option<Rule>,
}

/// What a node has on its drive.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Stored {
    /// On a node with no seat, this is its pointer.
    configuration: Option<Version>,
    /// The set of the route that it was installed for. It stands for the tenure.
    seat: Option<u8>,
    /// The route's sets, one bit each, in the configurations that it has stored as a keeper.
    peers: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Node {
    stored: Stored,
    /// It is no longer the incarnation that had its seat.
    has_forgotten: bool,
    /// It was out when health was last ok.
    was_out: bool,
    /// Its configuration is dated after every such absence so far.
    is_redated: bool,
    /// The writer has its answer to the configuration that it last sent.
    has_acknowledged: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    nodes: [Node; NODES],
    sent: Version,
    /// The newest configuration of one set that a quorum has stored. That set may have commits that no earlier has.
    standing: Version,
    epoch: u8,
    losses: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Reconfigure,
    Store {
        node: usize,
    },
    /// A retirement and a pointer for a home are one message, which may come late.
    Point {
        node: usize,
        to: Version,
    },
    DropPointer {
        node: usize,
    },
    NextEpoch,
    /// Back to that, which may be nothing.
    RollBack {
        node: usize,
        to: Stored,
    },
    EmptyOverTheYears {
        node: usize,
    },
    /// The writer of the node's configuration, which may have been replaced long ago, dates that anew.
    Redate {
        node: usize,
    },
    /// Health is ok without the node, so this counts as no loss.
    RollBackWhileOut {
        node: usize,
        to: Stored,
    },
}

fn each(nodes: Nodes) -> impl Iterator<Item = usize> {
    (0..NODES).filter(move |node| nodes >> node & 1 == 1)
}

impl State {
    fn those(&self, test: impl Fn(usize, &Node) -> bool) -> Nodes {
        self.nodes.iter().enumerate().map(|(index, node)| Nodes::from(test(index, node)) << index).sum()
    }

    fn knowing(&self, version: Version) -> Nodes {
        self.those(|_, node| node.stored.configuration >= Some(version))
    }
}

impl Pointers {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn has_quorum(&self, set: Nodes, among: Nodes) -> bool {
        (set & among).count_ones() > self.scenario.losses.into()
    }

    /// Each with its place in the route.
    fn sets(&self, version: Version) -> impl Iterator<Item = (u8, Nodes)> {
        (version / 2..=version.div_ceil(2)).map(|index| (index, self.scenario.route[usize::from(index)]))
    }

    fn keepers(&self, version: Version) -> Nodes {
        self.sets(version).fold(0, |all, (_, set)| all | set)
    }

    fn homes(&self, state: &State) -> Nodes {
        self.scenario.homes[usize::from(state.epoch)]
    }

    /// The seat that the writer gives the node in that set. It keeps one for as long as it stays.
    fn seat(&self, node: usize, set: u8) -> Option<u8> {
        (0..=set).rev().take_while(|&set| self.scenario.route[usize::from(set)] >> node & 1 == 1).last()
    }

    /// The sets and placements that the node is in, one bit each.
    fn roles(&self, node: usize) -> u32 {
        let sets = self.scenario.route.iter().chain(self.scenario.homes);
        sets.fold(0, |roles, set| roles << 1 | set >> node & 1)
    }

    /// Sorts neighbours that have the same roles, so that symmetric states have one form.
    fn normalise(&self, state: &mut State) {
        let roles: [u32; NODES] = std::array::from_fn(|node| self.roles(node));
        let mut start = 0;
        for alike in roles.chunk_by(|a, b| a == b) {
            state.nodes[start..start + alike.len()].sort_unstable();
            start += alike.len();
        }
    }
}

impl Model for Pointers {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        each(self.homes(&state)).for_each(|node| state.nodes[node].stored.configuration = Some(0));
        each(self.keepers(0)).for_each(|node| state.nodes[node].stored = self.as_keeper(node, 0, 0));
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([Reconfigure, NextEpoch]);
        for node in (0..NODES).filter(|&node| self.roles(node) != 0) {
            actions.extend([Store { node }, DropPointer { node }, EmptyOverTheYears { node }]);
            actions.extend((0..=state.standing).step_by(2).map(|to| Point { node, to }));
            if self.scenario.has_absentees {
                actions.push(Redate { node });
                actions.extend(self.pasts(state, node).map(|to| RollBackWhileOut { node, to }));
            }
            if state.losses < self.scenario.losses {
                actions.extend(self.pasts(state, node).map(|to| RollBack { node, to }));
            }
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        self.apply(&mut state, action)?;
        self.normalise(&mut state);
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no takeover goes on from a set that was left", |model: &Self, state| {
                !model.allows_stale_takeover(state)
            }),
            Property::always("the homes lead to the log", |model: &Self, state| model.is_found(state)),
            Property::sometimes("the route ends, and no needless pointer is left", |model: &Self, state| {
                let needed = model.homes(state) | model.keepers(state.standing);
                let has_needless = |index, node: &Node| {
                    needed >> index & 1 == 0
                        && node.stored != Stored::default()
                        && !model.sat_in_small_set(node)
                };
                let has_ended = usize::from(state.standing / 2) + 1 == model.scenario.route.len();
                has_ended && state.losses == 0 && state.those(has_needless) == 0
            }),
        ]
    }
}

impl Narrate for Pointers {
    fn setting(&self, _: &State) -> String {
        let list = |sets: &[Nodes]| sets.iter().map(|&set| each(set).collect()).collect::<Vec<Vec<_>>>();
        format!("the route is {:?}, and the homes {:?}", list(self.scenario.route), list(self.scenario.homes))
    }

    fn step(&self, _: &State, action: &Action) -> String {
        format!("{action:?}")
    }
}
