//! Agreement on epochs, as "Agreement" in `docs/internals/epochs.md` has it: one instance of Paxos for each
//! epoch, among voters that may forget.
//!
//! There are no clocks. Any request may arrive at any later time or never, which covers silence of any
//! length. A restart whose marker matches changes nothing that is modelled, so it needs no action.
//!
//! The faults are worse than real ones. A rollback may land on any state that a voter could have had.
//! A node that is removed, or whose name an empty data directory has taken, may go on voting too. Once
//! the others have made up for it, it is **retired**: it is no loss any more, and may still not know.
//!
//! A round's probe is one step, which notes the incarnations that exist at that moment. A real probe
//! hears them at different times, but only those that last until it has ended can go on to vote.

pub mod eras;
pub mod given_up;
pub mod rivals;
mod rules;
pub mod scenarios;
mod steps;

use std::hash::{Hash, Hasher};

pub use rules::Rule;
use scenarios::Scenario;
use stateright::{Model, Property};

use crate::check::{Narrate, check};
use crate::{Report, Search};

const HOSTS: usize = 5;
const ROUNDS: usize = 3;
/// The epochs that have voters. The one after them is only decided.
const EPOCHS: usize = 2;

/// Visits every state of a scenario, with all the rules or without one.
pub fn explore(scenario: Scenario, without: Option<Rule>, search: Search) -> Report {
    check(Epochs { scenario, without }, search)
}

struct Epochs {
    scenario: Scenario,
    without: Option<Rule>,
}

/// A round's index, which also names the value that it would propose of its own.
type Ballot = u8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Directory {
    #[default]
    Intact,
    RolledBack,
    /// Emptied, removed or replaced, and not yet made up for.
    Gone,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Answer {
    /// Granted by the incarnation that the epoch seated.
    Seated,
    /// Granted by another incarnation.
    Unproven,
    /// The same, with an operator's word that it has forgotten nothing.
    Attested,
    /// Unproven, on a data directory that is evidently a copy.
    Copied,
    Gone,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Host {
    is_voter: [bool; EPOCHS],
    /// Whether each epoch names its present incarnation.
    is_seated: [bool; EPOCHS],
    is_attested: bool,
    epoch: u8,
    promised: Option<Ballot>,
    accepted: Option<Ballot>,
    directory: Directory,
    is_retired: bool,
    /// It stays a loss until it catches up, so it can't be retired. That leaves out bug 136, where
    /// rollbacks don't show.
    /// Noted only where hosts can be.
    is_rolled_back: bool,
    /// If it is lost, the first epoch in which it has forgotten nothing.
    repaired_in: u8,
    /// Whether each round has counted it in its present phase.
    is_counted: [bool; ROUNDS],
    /// Whether each round's probe met its present incarnation.
    was_met: [bool; ROUNDS],
    /// Whether each round's probe found it gone.
    was_gone: [bool; ROUNDS],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Round {
    Unstarted,
    Preparing { highest_accepted: Option<Ballot> },
    Accepting { value: Ballot },
    Decided { value: Ballot },
}

/// Of the answers in a round's present phase.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Tally {
    seated: u8,
    attested: u8,
    copied: u8,
    gone: u8,
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct State {
    hosts: [Host; HOSTS],
    rounds: [Round; ROUNDS],
    tallies: [Tally; ROUNDS],
    /// Whether each round has an operator's word, truly given, that none of its voters is retired.
    is_confirmed: [bool; ROUNDS],
    /// What each epoch's voters decided first.
    decided: [Option<Ballot>; EPOCHS],
}

/// Nothing refers to a host by its index, so states that differ only in the hosts' order are visited once.
impl Hash for State {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let mut hosts = self.hosts;
        hosts.sort_unstable();
        (hosts, self.rounds, self.tallies, self.is_confirmed, self.decided).hash(hasher);
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Probe {
        round: usize,
    },
    /// The round's prepare or accept reaches the host, and the answer gets back.
    Vote {
        host: usize,
        round: usize,
    },
    /// An empty data directory answers for the host, or the proposer has the operator's word on it.
    Excuse {
        host: usize,
        round: usize,
    },
    Reboot {
        host: usize,
    },
    RollBack {
        host: usize,
        epoch: u8,
        accepted: Option<Ballot>,
    },
    Depart {
        host: usize,
    },
    /// An operator says, truly, that the sole voter has forgotten nothing.
    Confirm {
        host: usize,
    },
    /// A host that is lost catches up with the newest epoch.
    Repair {
        host: usize,
    },
    /// The others make up for a host that is gone, and its data directory stays as it was.
    Retire {
        host: usize,
    },
}

impl Round {
    fn value(self) -> Option<Ballot> {
        match self {
            Self::Unstarted | Self::Preparing { .. } => None,
            Self::Accepting { value } | Self::Decided { value } => Some(value),
        }
    }
}

impl State {
    fn newest_epoch(&self) -> u8 {
        self.decided.iter().flatten().count() as u8
    }
}

impl Epochs {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn epoch_of(&self, round: usize) -> usize {
        self.scenario.rounds[round].into()
    }

    fn voter_count(&self, epoch: usize) -> u8 {
        self.scenario.voters[epoch].count_ones() as u8
    }

    fn rounds(&self) -> std::ops::Range<usize> {
        0..self.scenario.rounds.len()
    }

    fn has_one_history(&self, state: &State) -> bool {
        self.rounds().all(|round| match state.rounds[round] {
            Round::Decided { value } => state.decided[self.epoch_of(round)] == Some(value),
            _ => true,
        })
    }

    /// Whether a round lacks only one acceptance, and has had answers like these.
    fn is_deciding(&self, state: &State, is_like: impl Fn(Tally) -> bool) -> bool {
        self.rounds().any(|round| {
            matches!(state.rounds[round], Round::Accepting { .. })
                && self.silent(state, round) == 1
                && is_like(state.tallies[round])
        })
    }
}

impl Model for Epochs {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let host = |index: usize| {
            let is_voter = self.scenario.voters.map(|voters| voters >> index & 1 == 1);
            Host { is_voter, is_seated: [is_voter[0], false], ..Host::default() }
        };
        let rounds = [Round::Unstarted; ROUNDS];
        let (tallies, is_confirmed, decided) = Default::default();
        vec![State { hosts: std::array::from_fn(host), rounds, tallies, is_confirmed, decided }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        let Scenario { reboots, rollbacks, departures, copies, new_drives, .. } = self.scenario;
        let is_ordered = copies || new_drives;
        for round in self.rounds().filter(|&round| self.epoch_of(round) <= state.newest_epoch().into()) {
            if is_ordered && round > 0 && state.newest_epoch() == 0 {
                continue;
            }
            let (epoch, is_unstarted) =
                (self.scenario.rounds[round], state.rounds[round] == Round::Unstarted);
            let has_proposed =
                |&it: &usize| self.scenario.rounds[it] == epoch && state.rounds[it].value().is_some();
            let pasts = self.rounds().filter(has_proposed).map(|it| Some(it as Ballot)).chain([None]);
            // Under all the rules, a later fault only silences the host, as far as this round goes.
            let may_strike = is_unstarted || (self.without.is_some() && !is_ordered);
            actions.extend(is_unstarted.then_some(Probe { round }));
            for host in (0..HOSTS).filter(|&host| state.hosts[host].is_voter[usize::from(epoch)]) {
                if !is_unstarted && !state.hosts[host].is_counted[round] {
                    actions.extend([Vote { host, round }, Excuse { host, round }]);
                }
                if self.voter_count(epoch.into()) == 1 && state.hosts[host].epoch == epoch {
                    actions.push(Confirm { host });
                }
                if may_strike {
                    actions.extend(reboots.then_some(Reboot { host }));
                    actions.extend(departures.then_some(Depart { host }));
                    let pasts = pasts.clone().filter(|_| rollbacks && (round > 0 || !is_ordered));
                    actions.extend(pasts.map(|accepted| RollBack { host, epoch, accepted }));
                }
            }
        }
        actions.extend((0..HOSTS).map(|host| Repair { host }));
        if state.hosts.iter().filter(|host| host.is_retired).count() < self.scenario.retirements {
            actions.extend((0..HOSTS).map(|host| Retire { host }));
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        self.apply(&mut state, action)?;
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no two epochs have one number", Self::has_one_history),
            Property::sometimes("every round decides", |model: &Self, state: &State| {
                model.rounds().all(|round| matches!(state.rounds[round], Round::Decided { .. }))
            }),
            Property::sometimes("a proposal is accepted after a power cut", |model: &Self, state: &State| {
                !model.scenario.reboots
                    || model.scenario.attestations
                    || model.is_deciding(state, |tally| tally == Tally::default())
            }),
            Property::sometimes("attested voters decide without the rest", |model: &Self, state: &State| {
                let count = |test: fn(&Host) -> bool| state.hosts.iter().filter(|it| test(it)).count();
                let enough = usize::from(model.voter_count(0)).min(3 + usize::from(model.scenario.margin));
                !model.scenario.attestations
                    || (state.decided[0].is_some()
                        && count(|it| it.promised.is_some()) == enough
                        && count(|it| it.promised.is_some() && it.is_attested) == enough)
            }),
            Property::sometimes("a proposal is made with two voters gone", |model: &Self, state: &State| {
                !model.scenario.departures || model.is_deciding(state, |tally| tally.gone == 2)
            }),
        ]
    }
}

impl Narrate for Epochs {
    fn setting(&self, _: &State) -> String {
        let Scenario { voters: [first, second], rounds, .. } = self.scenario;
        format!("the voters are {first:05b} and then {second:05b}; the rounds are in epochs {rounds:?}")
    }

    fn step(&self, _: &State, action: &Action) -> String {
        format!("{action:?}")
    }
}
