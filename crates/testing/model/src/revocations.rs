//! How a node finds out that no token has been revoked behind its back: `membership/src/freshness.rs`.
//!
//! A node has epoch 0, and checks it with that epoch's voters while up to two more are decided, one of which is a
//! revocation. Paxos itself is in [`crate::epochs`], so each epoch here has one proposal, and nobody forgets.

use stateright::{Model, Property};

use crate::check::{Narrate, Search, check};
use crate::suite::Suite;

const VOTERS: usize = 5;
const QUORUM: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// More than half of the voters must answer.
    Majority,
    /// An answer counts only for the calls that came before it was asked for.
    AskAfterTheCall,
    /// A voter that has accepted a revocation doesn't count, since that may have been decided.
    HeedRevocations,
    /// Nor does one that has accepted other voters, who may have revoked anything since.
    HeedNewVoters,
}

/// What the first proposal does. Unless that is the revocation, the second is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum First {
    Revokes,
    SeatsOthers,
    DoesNeither,
}

pub const SUITE: Suite<First, Rule> = Suite {
    quick: &[First::Revokes, First::SeatsOthers, First::DoesNeither],
    deep: &[],
    needed: &[
        (Rule::Majority, First::DoesNeither),
        (Rule::AskAfterTheCall, First::Revokes),
        (Rule::HeedRevocations, First::Revokes),
        (Rule::HeedNewVoters, First::SeatsOthers),
    ],
    harmless: &[],
    hunt: Search::BreadthFirst,
    name: |first| match first {
        First::Revokes => "revocation",
        First::SeatsOthers => "revocation by new voters",
        First::DoesNeither => "later revocation",
    },
    explore: |first, without, search| check(Revocations { first, without }, search),
};

struct Revocations {
    first: First,
    without: Option<Rule>,
}

/// Each stage follows the one before.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Voter {
    #[default]
    Idle,
    AcceptedFirst,
    InNextEpoch,
    AcceptedSecond,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct State {
    voters: [Voter; VOTERS],
    counted: [bool; VOTERS],
    /// Once the token's call has come: whether the revocation had been decided by then.
    came_late: Option<bool>,
    is_admitted: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Advance(usize),
    Call,
    Answer(usize),
    Admit,
}

impl State {
    fn has_quorum_at(&self, stage: Voter) -> bool {
        self.voters.iter().filter(|&&it| it >= stage).count() >= QUORUM
    }
}

impl Revocations {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn is_revoked(&self, state: &State) -> bool {
        state.has_quorum_at(match self.first {
            // New voters need nothing more of these.
            First::Revokes | First::SeatsOthers => Voter::AcceptedFirst,
            First::DoesNeither => Voter::AcceptedSecond,
        })
    }

    fn counts(&self, voter: Voter) -> bool {
        match (voter, self.first) {
            (Voter::Idle, _) | (Voter::AcceptedFirst, First::DoesNeither) => true,
            (Voter::AcceptedFirst, First::Revokes) => !self.keeps(Rule::HeedRevocations),
            (Voter::AcceptedFirst, First::SeatsOthers) => !self.keeps(Rule::HeedNewVoters),
            (Voter::InNextEpoch | Voter::AcceptedSecond, _) => false,
        }
    }
}

impl Model for Revocations {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.push(if state.came_late.is_none() { Action::Call } else { Action::Admit });
        actions.extend((0..VOTERS).map(Action::Advance));
        if state.came_late.is_some() || !self.keeps(Rule::AskAfterTheCall) {
            actions.extend((0..VOTERS).map(Action::Answer));
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = *before;
        match action {
            Action::Advance(index) => {
                state.voters[index] = match before.voters[index] {
                    Voter::Idle => Voter::AcceptedFirst,
                    Voter::AcceptedFirst if before.has_quorum_at(Voter::AcceptedFirst) => Voter::InNextEpoch,
                    Voter::InNextEpoch => Voter::AcceptedSecond,
                    _ => return None,
                }
            }
            Action::Call => state.came_late = Some(self.is_revoked(before)),
            Action::Answer(index) => state.counted[index] |= self.counts(before.voters[index]),
            Action::Admit => {
                let needed = VOTERS / 2 + usize::from(self.keeps(Rule::Majority));
                state.is_admitted = before.counted.iter().filter(|&&it| it).count() >= needed;
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("a call that comes after the revocation is refused", |_, state: &State| {
                !(state.is_admitted && state.came_late == Some(true))
            }),
            Property::sometimes("an earlier call is admitted", |_, state: &State| state.is_admitted),
        ]
    }
}

impl Narrate for Revocations {
    fn setting(&self, _: &State) -> String {
        format!("a node has epoch 0, and the next proposal is {:?}", self.first)
    }

    fn step(&self, _: &State, action: &Action) -> String {
        format!("{action:?}")
    }
}
