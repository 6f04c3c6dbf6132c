//! One object of `docs/internals/objects.md`: write-back, checkpoints, Retain, fetches and the dropping of surplus.
//!
//! Every merge and every Retain that was ever sent can reach any holder, at any time and any number of
//! times. That covers stale gateways, stand-ins and patches without naming them. The gateway keeps nothing
//! but its fold, so a crash and a successor are just a new fold from the same checkpoint.

mod copy;
mod history;
mod properties;
mod recovery;
mod rules;
pub mod scenarios;

use stateright::{Model, Property};

use crate::check::{Narrate, Report, Search, check};
use copy::{Replica, Store};
pub use history::Change;
use history::{History, POSITIONS};
use recovery::{Fetch, Recovery, Surplus};
pub use rules::Rule;
use scenarios::{Budget, Gateway, Histories, Scenario};

const HOLDERS: usize = 5;
const COPIES: u32 = 3;

/// Explores `scenario` under all the rules but `without`.
pub fn explore(scenario: Scenario, without: Option<Rule>, search: Search) -> Report {
    let histories = match scenario.histories {
        Histories::UpTo(length) => History::all(length, false),
        Histories::Branching(length) => {
            let passes_on_ancestry = without != Some(Rule::ChildrenInheritAncestry);
            History::all(length, true)
                .iter()
                .map(|it| History::under(&it.changes, passes_on_ancestry))
                .collect()
        }
        Histories::Just(changes) => vec![History::of(changes)],
    };
    check(Objects { scenario, without, histories }, search)
}

struct Objects {
    scenario: Scenario,
    without: Option<Rule>,
    histories: Vec<History>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Holder {
    copy: Replica,
    epoch: u8,
    surplus: Option<Surplus>,
    has_unseen_rot: bool,
}

/// The write-back that the present gateway is waiting for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Fold {
    to: u8,
    /// A bit for each holder that has acknowledged it.
    stored_on: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    history: usize,
    holders: [Holder; HOLDERS],
    /// The furthest that any gateway has folded. The log is committed at least this far.
    committed: u8,
    /// A bit for each committed checkpoint, any of which may yet arrive in a Retain.
    checkpoints: u16,
    /// For each position, a bit for each later one that a gateway has folded up to from there.
    sent: [u16; POSITIONS],
    fold: Option<Fold>,
    fetch: Option<Fetch>,
    backup: Option<(usize, Replica)>,
    /// How many holders have been lost since health was last ok.
    recent_losses: u8,
    /// A bit for each of those, in scenarios where health can be ok again.
    lost: u8,
    budget: Budget,
}

impl State {
    fn checkpoint(&self) -> u8 {
        self.checkpoints.ilog2() as u8
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Fold {
        to: u8,
    },
    Checkpoint,
    Merge {
        holder: usize,
        from: u8,
        to: u8,
    },
    TornMerge {
        holder: usize,
        from: u8,
        to: u8,
    },
    Retain {
        holder: usize,
        as_of: u8,
        after: u8,
        until: u8,
    },
    BackUp {
        holder: usize,
    },
    /// The holder comes back with its backup if it has one, and otherwise with nothing.
    Lose {
        holder: usize,
    },
    /// Its blocks go bad while three others have all that it has. So it is no loss, and nothing shows it.
    RotWhileAway {
        holder: usize,
    },
    /// Health is ok: the losses are repaired, and every node has an epoch that shows them. Two more may follow.
    ClearLosses,
    Recover(Recovery),
}

impl Objects {
    fn store(&self, state: &State) -> Store<'_> {
        Store { history: &self.histories[state.history], without: self.without }
    }

    fn initial(&self, history: usize) -> State {
        let mut state = State {
            history,
            holders: Default::default(),
            committed: 0,
            checkpoints: 1,
            sent: [0; POSITIONS],
            fold: None,
            fetch: None,
            backup: None,
            recent_losses: 0,
            lost: 0,
            budget: self.scenario.budget,
        };
        if self.scenario.gateway == Gateway::Finished {
            let history = &self.histories[history];
            state.committed = history.end();
            state.checkpoints |= copy::span(0, history.end());
            // Folds that end between the same two writes send the same merge.
            let writes: u16 =
                (0..POSITIONS).filter(|&at| history.writes[at].is_some()).map(|at| 1 << at).sum();
            for from in positions(writes | 1) {
                state.sent[usize::from(from)] = writes & copy::span(from, history.end());
            }
        }
        state
    }

    fn gateway_actions(&self, state: &State, actions: &mut Vec<Action>) {
        let store = self.store(state);
        if state.fold.is_none() || state.budget.gateway_crashes > 0 {
            actions.extend((state.checkpoint() + 1..=store.history.end()).map(|to| Action::Fold { to }));
        }
        if let Some(fold) = state.fold {
            let needed = if store.keeps(Rule::WriteBackOnThree) { COPIES } else { 2 };
            let unchanged = store.history.at(fold.to).version <= state.checkpoint();
            if unchanged || fold.stored_on.count_ones() >= needed {
                actions.push(Action::Checkpoint);
            }
        }
    }

    /// Whether recovery has nothing left to do. Nobody can see what a gateway has been answered.
    fn is_repaired(&self, state: &State) -> bool {
        let version = self.store(state).history.at(state.checkpoint()).version;
        let homes = self.scenario.homes[0].iter().map(|&home| state.holders[home].copy);
        let all = state.holders.iter().fold(copy::span(0, version), |all, holder| all | holder.copy.coverage);
        homes.into_iter().all(|copy| copy.damaged() == 0 && copy.covers(all))
    }

    fn holder_actions(&self, state: &State, holder: usize, actions: &mut Vec<Action>) {
        for (from, ends) in (0..).zip(state.sent) {
            for to in positions(ends) {
                actions.push(Action::Merge { holder, from, to });
                if state.budget.tears > 0 {
                    actions.push(Action::TornMerge { holder, from, to });
                }
            }
        }
        let copy = state.holders[holder].copy;
        if copy != Replica::default() {
            for as_of in positions(state.checkpoints & !1) {
                let may_be_partial = matches!(self.scenario.histories, Histories::Branching(_));
                let ranges = ranges(as_of).filter(|&range| may_be_partial || range == (0, as_of));
                actions.extend(ranges.map(|(after, until)| Action::Retain { holder, as_of, after, until }));
            }
            let has_all = |it: &&Holder| it.copy == copy && it.surplus.is_none();
            if state.budget.rots > 0 && state.holders.iter().filter(has_all).count() > COPIES as usize {
                actions.push(Action::RotWhileAway { holder });
            }
            if state.budget.losses > 0 {
                actions.push(Action::Lose { holder });
                if state.budget.backups > 0 {
                    actions.push(Action::BackUp { holder });
                }
            }
        }
    }

    fn apply(&self, state: &mut State, action: Action) {
        let store = self.store(state);
        match action {
            Action::Fold { to } => {
                state.budget.gateway_crashes -= u8::from(state.fold.is_some());
                state.fold = Some(Fold { to, stored_on: 0 });
                state.committed = state.committed.max(to);
                if store.history.at(to).version > state.checkpoint() {
                    state.sent[usize::from(state.checkpoint())] |= 1 << to;
                }
            }
            Action::Checkpoint => state.checkpoints |= state.fold.take().map_or(0, |fold| 1 << fold.to),
            Action::Merge { holder, from, to } => {
                let present = from == state.checkpoint();
                if let Some(fold) = state.fold.as_mut().filter(|fold| present && fold.to == to) {
                    fold.stored_on |= 1 << holder;
                }
                let copy = &mut state.holders[holder].copy;
                *copy = store.merge(copy, &store.write_back(from, to));
            }
            Action::TornMerge { holder, from, to } => {
                state.budget.tears -= 1;
                state.restart(holder);
                let copy = &mut state.holders[holder].copy;
                *copy = store.merge(copy, &store.write_back(from, to).torn());
            }
            Action::Retain { holder, as_of, after, until } => {
                let copy = &mut state.holders[holder].copy;
                *copy = store.retain(copy, as_of, after, until);
            }
            Action::BackUp { holder } => {
                state.budget.backups -= 1;
                state.backup = Some((holder, state.holders[holder].copy));
            }
            Action::Lose { holder } => {
                state.budget.losses -= 1;
                state.recent_losses += 1;
                state.lost |= u8::from(state.budget.clearings > 0) << holder;
                state.restart(holder);
                let backup = state.backup.take_if(|(of, _)| *of == holder);
                state.holders[holder].copy = backup.map(|(_, copy)| copy).unwrap_or_default();
            }
            Action::RotWhileAway { holder } => {
                state.budget.rots -= 1;
                state.restart(holder);
                let node = &mut state.holders[holder];
                (node.copy, node.has_unseen_rot) = (node.copy.torn(), true);
            }
            Action::ClearLosses => {
                state.budget.clearings -= 1;
                if let Some(fold) = state.fold.as_mut().filter(|_| store.keeps(Rule::AnswersEndWithLoss)) {
                    fold.stored_on &= !state.lost;
                }
                (state.recent_losses, state.lost) = (0, 0);
            }
            Action::Recover(step) => self.recover(state, step),
        }
    }
}

fn positions(set: u16) -> impl Iterator<Item = u8> {
    (0..POSITIONS as u8).filter(move |position| set >> position & 1 == 1)
}

/// Every (`after`, `until`] that a checkpoint can speak for.
fn ranges(as_of: u8) -> impl Iterator<Item = (u8, u8)> {
    (1..=as_of).flat_map(|until| (0..until).map(move |after| (after, until)))
}

impl Model for Objects {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        (0..self.histories.len()).map(|history| self.initial(history)).collect()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        self.gateway_actions(state, actions);
        if state.lost != 0 && self.is_repaired(state) {
            actions.push(Action::ClearLosses);
        }
        for holder in 0..self.scenario.holders {
            self.holder_actions(state, holder, actions);
            self.recovery_actions(state, holder, actions);
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        self.apply(&mut state, action);
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        properties::of(&self.scenario)
    }
}

impl Narrate for Objects {
    fn setting(&self, start: &State) -> String {
        format!("the log is {:?}", self.histories[start.history].changes)
    }

    fn step(&self, _: &State, action: &Action) -> String {
        format!("{action:?}")
    }
}
