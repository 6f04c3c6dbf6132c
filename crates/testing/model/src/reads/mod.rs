//! One read at a writer that is being replaced, as "Reads" in `docs/internals/log.md` has it.
//!
//! There is no clock: any step may be put off for any length of time. A read is stale if it arrived after
//! the successor had saved a write, and it is then never to be answered.
//!
//! Records are left to [`log`](crate::log). Here a successor saves its write as soon as it may go on, and a
//! keeper that an operator has removed keeps running: the old writer hears it, and the successor doesn't.
//! Each keeper is on a host of its own, and the old writer's sets have no vacant seats.

mod rules;
pub mod scenarios;
mod steps;

pub use rules::Rule;
use scenarios::Scenario;
use stateright::{Model, Property};

use crate::check::{Narrate, check};
use crate::{Report, Search};

const KEEPERS: usize = 6;

/// A set of keepers, one bit each.
pub type Keepers = u8;

/// Visits every state of a scenario, with all the rules or without one.
pub fn explore(scenario: Scenario, without: Option<Rule>, search: Search) -> Report {
    check(Reads { scenario, without }, search)
}

struct Reads {
    scenario: Scenario,
    without: Option<Rule>,
}

/// The versions of the log's configuration, in order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Configuration {
    #[default]
    Old,
    Joint,
    New,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    /// What each keeper has stored. `None` if it doesn't have the log.
    stored: [Option<Configuration>; KEEPERS],
    /// The keepers that remember a promise to the successor.
    fenced: Keepers,
    /// Those that are no longer the incarnation that the configuration names.
    reincarnated: Keepers,
    removed: Keepers,
    losses: u8,
    reboots: u8,
    writer: Writer,
    successor: Successor,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Writer {
    /// Whose sets make its quorum.
    counts_on: Configuration,
    /// The newest that it has sent, and the keepers that have acknowledged that.
    sent: Configuration,
    stored_on: Keepers,
    read: Read,
    confirmed_by: Keepers,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Read {
    #[default]
    NotYet,
    Waiting {
        is_stale: bool,
    },
    Answered {
        is_stale: bool,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Successor {
    /// The keepers that have answered its fence.
    answered: Keepers,
    /// Those that did so as the incarnation that the configuration names.
    trusted: Keepers,
    /// Those that didn't have the log.
    empty: Keepers,
    newest_heard: Option<Configuration>,
    has_saved: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    ReadArrives,
    Confirm { keeper: usize },
    AnswerRead,
    Reconfigure,
    Store { keeper: usize },
    Fence { keeper: usize },
    SuccessorSaves,
    Reboot { keeper: usize },
    RollBack { keeper: usize },
    Empty { keeper: usize },
    Remove { keeper: usize },
}

impl Reads {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn keepers(&self) -> impl Iterator<Item = usize> {
        let all = self.scenario.old_set | self.scenario.new_set.unwrap_or(0);
        (0..KEEPERS).filter(move |keeper| all >> keeper & 1 == 1)
    }

    /// What the keeper had at the start, and goes back to in a rollback.
    fn at_first(&self, keeper: usize) -> Option<Configuration> {
        (self.scenario.old_set >> keeper & 1 == 1).then_some(Configuration::Old)
    }
}

impl Model for Reads {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State { stored: std::array::from_fn(|keeper| self.at_first(keeper)), ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        if matches!(state.writer.read, Read::Answered { .. }) {
            return;
        }
        // A read that comes before the successor's write may show either version. It is there to show that
        // reads get answered at all, so it isn't multiplied by the faults and the reconfiguration.
        let has_early_read = state.writer.read == Read::Waiting { is_stale: false };
        if state.successor.has_saved || (state.losses + state.reboots == 0 && state.successor.answered == 0) {
            actions.push(ReadArrives);
        }
        actions.extend([AnswerRead, SuccessorSaves]);
        actions.extend(self.keepers().flat_map(|keeper| [Confirm { keeper }, Fence { keeper }]));
        if !has_early_read {
            actions.push(Reconfigure);
            for keeper in self.keepers() {
                actions.push(Store { keeper });
                actions.extend([Reboot { keeper }, RollBack { keeper }, Empty { keeper }, Remove { keeper }]);
            }
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        self.apply(&mut state, action)?;
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no stale read is answered", |_, state: &State| {
                state.writer.read != Read::Answered { is_stale: true }
            }),
            Property::sometimes("a read that raced a takeover is answered", |_, state: &State| {
                state.writer.read == Read::Answered { is_stale: false } && state.successor.has_saved
            }),
            Property::sometimes("some keeper confirms a stale read", |_, state: &State| {
                state.writer.read == Read::Waiting { is_stale: true } && state.writer.confirmed_by != 0
            }),
            Property::sometimes(
                "a read is answered at the last configuration",
                |model: &Self, state: &State| {
                    let is_last =
                        model.scenario.new_set.is_none() || state.writer.counts_on == Configuration::New;
                    is_last && state.writer.read == Read::Answered { is_stale: false }
                },
            ),
        ]
    }
}

impl Narrate for Reads {
    fn setting(&self, _: &State) -> String {
        let Scenario { old_set, new_set, .. } = self.scenario;
        format!("the keepers are {old_set:06b}, and may become {:06b}", new_set.unwrap_or(old_set))
    }

    fn step(&self, _: &State, action: &Action) -> String {
        format!("{action:?}")
    }
}
