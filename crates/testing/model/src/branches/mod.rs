//! One slot of two blocks, whose log goes back while its holder may not, as "Branches" in `docs/internals/objects.md` has it.
//!
//! The one holder stands for any. Its files of an undone history may turn up at any time, and are then merged in.
//! An audit may go by the checkpoint before the last, or even by an undone one. Snapshots, patches and recovery
//! are left to [`objects`](crate::objects), and an append commits at once.

mod rules;
pub mod scenarios;
mod steps;

use std::collections::BTreeMap;

pub use rules::Rule;
use scenarios::Scenario;
use stateright::{Model, Property};

use crate::check::{Narrate, check};
use crate::{Report, Search};

const BLOCKS: usize = 2;

/// Visits every state of a scenario, with all the rules or without one.
pub fn explore(scenario: Scenario, without: Option<Rule>, search: Search) -> Report {
    check(Branches { scenario, without }, search)
}

struct Branches {
    scenario: Scenario,
    without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Id {
    is_staged: bool,
    birth: u8,
    branch: u8,
}

/// In a merge the greater wins, so of two writes at one position it is the earlier, which is the undone one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Block {
    position: u8,
    is_discarded: bool,
    write: std::cmp::Reverse<u8>,
}

type Store = BTreeMap<Id, [Option<Block>; BLOCKS]>;

/// Where the inode has a block, and which write that should show.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Mapping {
    object: Id,
    version: u8,
    write: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Checkpoint {
    through: u8,
    branch: u8,
    /// The branches that have ended, a bit for each.
    past: u8,
    inode: [Option<Mapping>; BLOCKS],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Record {
    Write { index: usize, write: u8, staged: Option<Id> },
    Branch(u8),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Log {
    checkpoint: Checkpoint,
    tail: Vec<Record>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    log: Log,
    store: Store,
    /// The whole tail has been written back.
    is_stored: bool,
    previous: Checkpoint,
    backup: Option<(Log, Store)>,
    /// What the last restore undid.
    undone: Option<(Checkpoint, Store)>,
    /// The writes that a restore may have made errors of, a bit for each.
    exposed: u8,
    writes: u8,
    power_cuts: u8,
    restores: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Mark {
    Last,
    Previous,
    Undone,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Write { index: usize },
    WriteBack,
    Checkpoint,
    PowerCut,
    BackUp,
    Restore { holder_too: bool, uncommitted: Option<usize> },
    TurnUp,
    Audit { object: Id, by: Mark },
}

impl Log {
    fn last(&self) -> u8 {
        self.checkpoint.through + self.tail.len() as u8
    }

    fn records(&self) -> impl DoubleEndedIterator<Item = (u8, Record)> {
        (0..self.tail.len()).map(|nth| (self.checkpoint.through + 1 + nth as u8, self.tail[nth]))
    }

    fn branches(&self) -> impl Iterator<Item = u8> {
        self.tail.iter().filter_map(|record| if let Record::Branch(it) = *record { Some(it) } else { None })
    }

    fn branch(&self) -> u8 {
        self.branches().last().unwrap_or(self.checkpoint.branch)
    }

    /// The position of the tail's newest write to a block.
    fn newest(&self, block: usize) -> Option<(u8, Record)> {
        self.records().rfind(|(_, record)| matches!(record, Record::Write { index, .. } if *index == block))
    }
}

fn read(store: &Store, object: Id, version: u8, index: usize) -> Option<u8> {
    let block = store.get(&object)?[index].filter(|it| it.position <= version && !it.is_discarded)?;
    Some(block.write.0)
}

impl Branches {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    /// For each block that has been written, the write that it should show and the one that it does.
    fn reads(&self, state: &State) -> impl Iterator<Item = (u8, Option<u8>)> {
        (0..BLOCKS).filter_map(move |index| match state.log.newest(index) {
            Some((position, Record::Write { write, .. })) => Some((write, self.load(state, position))),
            _ => state.log.checkpoint.inode[index]
                .map(|it| (it.write, read(&state.store, it.object, it.version, index))),
        })
    }

    fn audits_leave_no_garbage(&self, state: &State) -> bool {
        let is_named = |id| state.log.checkpoint.inode.iter().flatten().any(|it| it.object == id);
        let is_freed = |object| {
            let mut state = state.clone();
            self.apply(&mut state, Action::Audit { object, by: Mark::Last });
            !state.store.contains_key(&object)
        };
        !state.log.tail.is_empty() || state.store.keys().all(|&id| is_named(id) || is_freed(id))
    }
}

impl Model for Branches {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([WriteBack, Checkpoint, PowerCut, BackUp, TurnUp]);
        actions.extend((0..BLOCKS).map(|index| Write { index }));
        let uncommitted = (0..BLOCKS).map(Some).filter(|_| self.scenario.has_uncommitted_record);
        for uncommitted in uncommitted.chain([None]) {
            actions.extend([false, true].map(|holder_too| Restore { holder_too, uncommitted }));
        }
        for &object in state.store.keys() {
            actions.extend([Mark::Last, Mark::Previous, Mark::Undone].map(|by| Audit { object, by }));
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        self.apply(&mut state, action)?;
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no read shows another write", |model: &Self, state| {
                model.reads(state).all(|(write, shown)| shown.is_none_or(|shown| shown == write))
            }),
            Property::always("no write since the last restore is lost", |model: &Self, state: &State| {
                model.reads(state).all(|(write, shown)| shown.is_some() || state.exposed >> write & 1 == 1)
            }),
            Property::always("audits leave no garbage", Self::audits_leave_no_garbage),
            Property::sometimes("the last branch stores a write", |model: &Self, state: &State| {
                let is_new =
                    |it: &Mapping| it.object.branch == state.log.branch() && it.write + 1 == state.writes;
                (state.restores, state.power_cuts) == (model.scenario.restores, model.scenario.power_cuts)
                    && state.log.checkpoint.inode.iter().flatten().any(is_new)
            }),
        ]
    }
}

impl Narrate for Branches {
    fn setting(&self, _: &State) -> String {
        format!("{:?}", self.scenario)
    }

    fn step(&self, _: &State, action: &Action) -> String {
        format!("{action:?}")
    }
}
