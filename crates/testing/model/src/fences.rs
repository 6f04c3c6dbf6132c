//! What a lost log's writer had sent before `accept-loss`: `holder/src/fence.rs`.
//!
//! A salvage goes back to a block's older version. The write-back that would replace it, or the order that would free it,
//! was sent earlier and may arrive at any time. It then waits in the drive's queue for any time.

use stateright::{Model, Property};

use crate::check::{Narrate, Report, Search, check};
use crate::suite::Suite;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A holder that knows of the loss refuses what was sent before it.
    RefuseEarlierChanges,
    /// No log is salvaged until every holder knows of it.
    AllHoldersFirst,
    /// Such a holder serves no read until the changes that it had taken have ended.
    ReadsWaitForEarlierChanges,
}

pub const SUITE: Suite<(), Rule> = Suite {
    quick: &[()],
    deep: &[],
    needed: &[
        (Rule::RefuseEarlierChanges, ()),
        (Rule::AllHoldersFirst, ()),
        (Rule::ReadsWaitForEarlierChanges, ()),
    ],
    harmless: &[],
    hunt: Search::BreadthFirst,
    name: |()| "fences",
    explore,
};

fn explore((): (), without: Option<Rule>, search: Search) -> Report {
    check(Fences { without }, search)
}

struct Fences {
    without: Option<Rule>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
enum Change {
    #[default]
    InFlight,
    Queued,
    Stored,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Holder {
    knows_of_loss: bool,
    change: Change,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct State {
    holders: [Holder; kelpie_types::COPIES],
    is_salvaged: bool,
    was_read: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    HearOfLoss(usize),
    Arrive(usize),
    Store(usize),
    Salvage,
    Read(usize),
}

impl Fences {
    /// `None` if the rule is kept, and forbids the step.
    fn require(&self, rule: Rule, holds: bool) -> Option<()> {
        (holds || self.without == Some(rule)).then_some(())
    }
}

impl Model for Fences {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.push(Action::Salvage);
        for (index, holder) in state.holders.iter().enumerate() {
            actions.push(Action::HearOfLoss(index));
            match holder.change {
                Change::InFlight => actions.push(Action::Arrive(index)),
                Change::Queued => actions.push(Action::Store(index)),
                Change::Stored => continue,
            }
            actions.extend(state.is_salvaged.then_some(Action::Read(index)));
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = *before;
        let holders = &mut state.holders;
        match action {
            Action::HearOfLoss(index) => holders[index].knows_of_loss = true,
            Action::Arrive(index) => {
                self.require(Rule::RefuseEarlierChanges, !holders[index].knows_of_loss)?;
                holders[index].change = Change::Queued;
            }
            Action::Store(index) => holders[index].change = Change::Stored,
            Action::Salvage => {
                self.require(Rule::AllHoldersFirst, holders.iter().all(|it| it.knows_of_loss))?;
                state.is_salvaged = true;
            }
            Action::Read(index) => {
                let Holder { knows_of_loss, change } = holders[index];
                self.require(Rule::ReadsWaitForEarlierChanges, !knows_of_loss || change != Change::Queued)?;
                state.was_read = true;
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("a block that was read stays readable", |_, state: &State| {
                !state.was_read || state.holders.iter().any(|it| it.change != Change::Stored)
            }),
            Property::sometimes("it is read although one copy was replaced", |_, state: &State| {
                state.was_read && state.holders.iter().any(|it| it.change == Change::Stored)
            }),
        ]
    }
}

impl Narrate for Fences {
    fn setting(&self, _: &State) -> String {
        "a loss has been accepted, and a change is on its way to each holder".into()
    }

    fn step(&self, _: &State, action: &Action) -> String {
        format!("{action:?}")
    }
}
