//! Hosts that `accept-loss` has given up, and that boot out of the survivors' reach: "The rule of a tenth" in
//! `docs/internals/epochs.md`. This model calls the shipping rules.
//!
//! Hosts are only counted. The survivors accept a loss at any size, and then the others boot one by one. They are taken to
//! have all the voters that they could want, and no operator. Up to two survivors are emptied, and answer them.

use kelpie_epoch::{QUORUM_WITH_MARGIN, is_majority, may_restart_without, survivors_needed};
use stateright::{Model, Property};

use crate::check::{Narrate, check};
use crate::{Report, Search};

/// Every size up to the first, and then these.
const HOSTS: [usize; 4] = [64, 599, 600, 1000];
const EMPTIED_MAX: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A majority of the hosts may restart.
    RestartLacksATenth,
    /// A loss may leave any number of hosts.
    LossKeepsMore,
    /// A loss keeps no more while hosts may still run 0.3.0.
    LastReleaseCounts,
    /// A loss leaves no hosts to spare for survivors that are emptied.
    EmptiedSurvivorsCount,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scenario {
    Upgraded,
    /// Before `cluster upgrade`, the hosts may boot into either release.
    Mixed,
}

impl Scenario {
    pub fn name(&self) -> &'static str {
        match self {
            Self::Upgraded => "given_up",
            Self::Mixed => "given_up_mixed",
        }
    }
}

pub const QUICK: &[Scenario] = &[Scenario::Upgraded, Scenario::Mixed];
pub const NEEDED: &[(Rule, Scenario)] = &[
    (Rule::RestartLacksATenth, Scenario::Upgraded),
    (Rule::LossKeepsMore, Scenario::Upgraded),
    (Rule::LastReleaseCounts, Scenario::Mixed),
    (Rule::EmptiedSurvivorsCount, Scenario::Upgraded),
];

pub fn explore(scenario: Scenario, without: Option<Rule>, search: Search) -> Report {
    check(GivenUp { is_mixed: scenario == Scenario::Mixed, without }, search)
}

struct GivenUp {
    is_mixed: bool,
    without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct State {
    hosts: usize,
    /// Given up, and still off.
    off: usize,
    booted: usize,
    has_accepted: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    GiveUp(usize),
    Boot,
}

impl GivenUp {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn may_give_up(&self, lost: usize, hosts: usize) -> bool {
        let needed = match self.keeps(Rule::EmptiedSurvivorsCount) {
            true => survivors_needed(hosts, self.is_mixed && self.keeps(Rule::LastReleaseCounts)),
            false => hosts / 10 + 1,
        };
        hosts - lost >= needed || !self.keeps(Rule::LossKeepsMore)
    }

    /// Fewer than a margin never go on without an operator, even with `--trust-drives`. An empty folder is heard,
    /// and is no part of a margin.
    fn restart(&self, booted: usize, hosts: usize) -> bool {
        let needs_only_a_majority = self.is_mixed || !self.keeps(Rule::RestartLacksATenth);
        let heard = hosts.min(booted + EMPTIED_MAX);
        booted >= QUORUM_WITH_MARGIN
            && (may_restart_without(hosts - heard, hosts)
                || (needs_only_a_majority && is_majority(heard, hosts)))
    }
}

impl Model for GivenUp {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let sizes = (3..HOSTS[0]).chain(HOSTS);
        sizes.map(|hosts| State { hosts, off: 0, booted: 0, has_accepted: false }).collect()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Step>) {
        if !state.has_accepted {
            actions.extend(
                (1..state.hosts).filter(|&lost| self.may_give_up(lost, state.hosts)).map(Step::GiveUp),
            );
        }
        actions.extend((state.off > 0).then_some(Step::Boot));
    }

    fn next_state(&self, &state: &State, step: Step) -> Option<State> {
        Some(match step {
            Step::GiveUp(off) => State { off, has_accepted: true, ..state },
            Step::Boot => State { off: state.off - 1, booted: state.booted + 1, ..state },
        })
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("hosts that were given up never restart unasked", |model: &Self, it: &State| {
                !model.restart(it.booted, it.hosts)
            }),
            Property::always(
                "a loss is refused only if its hosts could restart",
                |model: &Self, it: &State| {
                    let is_needless =
                        |lost| !model.may_give_up(lost, it.hosts) && !model.restart(lost, it.hosts);
                    it.has_accepted || !(1..it.hosts).any(is_needless)
                },
            ),
            Property::sometimes("hundreds of hosts were given up, and have booted", |_, it: &State| {
                it.booted >= 300
            }),
        ]
    }
}

impl Narrate for GivenUp {
    fn setting(&self, start: &State) -> String {
        format!("{} hosts", start.hosts)
    }

    fn step(&self, _: &State, step: &Step) -> String {
        format!("{step:?}")
    }
}
