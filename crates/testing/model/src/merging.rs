//! Merging a disk's layers while its hosts are backed up one after another: "Merging layers" in `docs/internals/objects.md`.
//!
//! Each of two slots has a block that the guest writes, and one that it never does. That one begins in an object of an
//! earlier branch. The keepers are backed up at one moment and the holders at another, in either order.

use stateright::{Model, Property};

use crate::check::{Narrate, Report, Search, check};
use crate::suite::Suite;

const SLOTS: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A copy is appended only while a guest's write waits for the same checkpoint.
    OnlyBesideAWrite,
    /// And that write is to the same slot.
    OnlyInTheWrittenSlot,
}

#[derive(Clone, Copy, Debug)]
pub struct Scenario {
    /// Otherwise old objects are kept for ever. That is the most that freeing them later could do, or finding their
    /// blocks in the new object.
    frees: bool,
}

const FREEING: Scenario = Scenario { frees: true };
const KEEPING: Scenario = Scenario { frees: false };

pub const SUITE: Suite<Scenario, Rule> = Suite {
    quick: &[FREEING],
    deep: &[],
    needed: &[
        (Rule::OnlyBesideAWrite, FREEING),
        (Rule::OnlyBesideAWrite, KEEPING),
        (Rule::OnlyInTheWrittenSlot, FREEING),
    ],
    harmless: &[],
    hunt: Search::BreadthFirst,
    name: |scenario| if scenario.frees { "merging" } else { "merging_that_frees_nothing" },
    explore,
};

fn explore(scenario: Scenario, without: Option<Rule>, search: Search) -> Report {
    check(Merging { scenario, without }, search)
}

struct Merging {
    scenario: Scenario,
    without: Option<Rule>,
}

/// A slot's new object, as the log, a checkpoint or the holders have it.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Object {
    writes: u8,
    has_copy: bool,
}

type Objects = [Object; SLOTS];

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Holders {
    new: Objects,
    has_freed_old: [bool; SLOTS],
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct State {
    head: Objects,
    /// What the newest checkpoint to have begun takes up.
    taken: Objects,
    checkpoint: Objects,
    holders: Holders,
    keepers_backup: Option<Objects>,
    holders_backup: Option<Holders>,
    /// Whether a guest's write to the slot was yet to be written back at any time from the first backup on.
    was_busy: [bool; SLOTS],
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Write(usize),
    Copy(usize),
    BeginCheckpoint,
    Store,
    CommitCheckpoint,
    Free(usize),
    BackUpKeepers,
    BackUpHolders,
}

impl State {
    /// Whether the backups have every object that they name in the slot, at the version that they name.
    fn is_whole(&self, slot: usize) -> Option<bool> {
        let (named, holders) = (self.keepers_backup?[slot], self.holders_backup?);
        let has_cold_block =
            if named.has_copy { holders.new[slot].has_copy } else { !holders.has_freed_old[slot] };
        Some(has_cold_block && holders.new[slot].writes == named.writes)
    }
}

impl Model for Merging {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.is_whole(0).is_some() {
            return;
        }
        let is_written = |slot: usize| state.head[slot].writes > state.taken[slot].writes;
        for slot in 0..SLOTS {
            let may_copy = match self.without {
                None => is_written(slot),
                Some(Rule::OnlyInTheWrittenSlot) => (0..SLOTS).any(is_written),
                Some(Rule::OnlyBesideAWrite) => true,
            };
            actions.extend((state.head[slot].writes < 2).then_some(Action::Write(slot)));
            actions.extend(may_copy.then_some(Action::Copy(slot)));
            actions.extend(
                (self.scenario.frees && state.checkpoint[slot].has_copy).then_some(Action::Free(slot)),
            );
        }
        actions.push(match (state.taken == state.checkpoint, state.taken == state.holders.new) {
            (true, _) => Action::BeginCheckpoint,
            (false, false) => Action::Store,
            (false, true) => Action::CommitCheckpoint,
        });
        actions.extend(state.keepers_backup.is_none().then_some(Action::BackUpKeepers));
        actions.extend(state.holders_backup.is_none().then_some(Action::BackUpHolders));
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        match action {
            Action::Write(slot) => state.head[slot].writes += 1,
            Action::Copy(slot) => state.head[slot].has_copy = true,
            Action::BeginCheckpoint => state.taken = state.head,
            Action::Store => state.holders.new = state.taken,
            Action::CommitCheckpoint => state.checkpoint = state.taken,
            Action::Free(slot) => state.holders.has_freed_old[slot] = true,
            Action::BackUpKeepers => state.keepers_backup = Some(state.checkpoint),
            Action::BackUpHolders => state.holders_backup = Some(state.holders),
        }
        if state.keepers_backup.is_some() || state.holders_backup.is_some() {
            (0..SLOTS)
                .for_each(|it| state.was_busy[it] |= state.head[it].writes > state.checkpoint[it].writes);
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("the backups have all of an idle slot", |_, state: &State| {
                (0..SLOTS).all(|slot| state.was_busy[slot] || state.is_whole(slot) != Some(false))
            }),
            Property::sometimes("an idle slot is backed up merged", |_, state: &State| {
                let is_merged = state.holders_backup.is_some_and(|holders| holders.has_freed_old[0]);
                is_merged && !state.was_busy[0] && state.is_whole(0) == Some(true)
            }),
        ]
    }
}

impl Narrate for Merging {
    fn setting(&self, _: &State) -> String {
        "Each slot has one layer, of an earlier branch".into()
    }

    fn step(&self, _: &State, action: &Action) -> String {
        format!("{action:?}")
    }
}
