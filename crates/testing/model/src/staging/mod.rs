//! Staged writes to one slot of two blocks, as "Staged writes" in `docs/internals/objects.md` has them.
//!
//! Nothing is destroyed here. Instead every block that is needed must be within a successor's reach on
//! three holders in every state, so any two could go at any moment, and the gateway with them.
//! Floors, patches and fetches in chunks are left to [`objects`](crate::objects), and an append commits at once.
//! Every message that was ever sent may arrive at any later time, and again.

mod rules;
pub mod scenarios;
mod steps;

pub use rules::Rule;
use scenarios::Scenario;
use stateright::{Model, Property};

use crate::check::{Narrate, check};
use crate::{Report, Search};

const HOLDERS: usize = 4;
const WRITES: usize = 3;
const BLOCKS: usize = 2;
const COPIES: u32 = 3;

/// Visits every state of a scenario, with all the rules or without one.
pub fn explore(scenario: Scenario, without: Option<Rule>, search: Search) -> Report {
    check(Staging { scenario, without }, search)
}

struct Staging {
    scenario: Scenario,
    without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Holder {
    /// By birth, the write whose bytes it has.
    staged: [Option<u8>; WRITES],
    /// The real object: a bit for each block of each write.
    object: u8,
}

/// The records `from..to` of the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Fold {
    from: u8,
    to: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    holders: [Holder; HOLDERS],
    has_moved: bool,
    /// The birth of each write that has begun.
    births: Vec<u8>,
    /// The writes that have pointers.
    log: Vec<u8>,
    /// Of the last checkpoint.
    through: u8,
    horizon: u8,
    /// Every write-back that any gateway has begun, sorted.
    sent: Vec<Fold>,
    crashes: u8,
    gateway: Gateway,
}

/// What a crash forgets.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Gateway {
    next_birth: u8,
    /// For each write that may still get a pointer, the holders that have acknowledged it.
    open: [Option<u8>; WRITES],
    /// With the holders that have acknowledged it.
    fold: Option<(Fold, u8)>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Begin,
    Stage { holder: usize, write: usize },
    Point { write: usize },
    Fold,
    SendBytes { holder: usize, fold: Fold },
    Promote { holder: usize, fold: Fold },
    TornPromote { holder: usize, fold: Fold },
    Checkpoint,
    Free { holder: usize, birth: usize },
    GatewayCrash,
    Move,
    FetchStaged { from: usize, to: usize, birth: usize },
    FetchObject { from: usize, to: usize },
    DropStaged { birth: usize },
    DropObject,
}

fn bits_of(write: u8, blocks: u8) -> u8 {
    blocks << (usize::from(write) * BLOCKS)
}

impl State {
    fn birth(&self, write: u8) -> u8 {
        self.births[usize::from(write)]
    }

    fn homes(&self) -> std::ops::Range<usize> {
        if self.has_moved { 1..4 } else { 0..3 }
    }

    /// The holder that is no home.
    fn outsider(&self) -> usize {
        if self.has_moved { 0 } else { HOLDERS - 1 }
    }

    fn has_staged(&self, holder: usize, write: u8) -> bool {
        self.holders[holder].staged[usize::from(self.birth(write))] == Some(write)
    }

    fn acknowledge(&mut self, holder: usize, fold: Fold) {
        if let Some((_, stored_on)) = self.gateway.fold.as_mut().filter(|(present, _)| *present == fold) {
            *stored_on |= 1 << holder;
        }
    }
}

impl Staging {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    /// Each write of a fold, with those of its blocks that no later one of the fold replaces.
    fn survivors(&self, state: &State, fold: Fold) -> Vec<(u8, u8)> {
        let (mut survivors, mut replaced) = (Vec::new(), 0);
        for &write in state.log[fold.from.into()..fold.to.into()].iter().rev() {
            let blocks = self.scenario.writes[usize::from(write)] & !replaced;
            survivors.extend((blocks != 0).then_some((write, blocks)));
            replaced |= if self.scenario.snapshots { 0 } else { blocks };
        }
        survivors
    }

    fn has_three_copies(&self, state: &State) -> bool {
        let reaches = |holder: usize, write: u8, block: u8| {
            let in_object = state.holders[holder].object & bits_of(write, block) != 0;
            if state.log[..state.through.into()].contains(&write) {
                in_object
            } else if holder == state.outsider() && !self.keeps(Rule::SuccessorAsksStandIns) {
                false
            } else {
                state.has_staged(holder, write) || (in_object && self.keeps(Rule::SuccessorLooksInObject))
            }
        };
        let needed = self.survivors(state, Fold { from: 0, to: state.log.len() as u8 });
        needed.into_iter().all(|(write, blocks)| {
            let mut blocks = (0..BLOCKS).map(|index| 1 << index).filter(|block| blocks & block != 0);
            blocks.all(|block| (0..HOLDERS).filter(|&at| reaches(at, write, block)).count() as u32 >= COPIES)
        })
    }
}

impl Model for Staging {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        let begun = 0..state.births.len();
        actions.extend([Begin, Fold, Checkpoint, GatewayCrash, Move]);
        actions.extend(begun.clone().map(|write| Point { write }));
        // A former home still gets what was sent under the old epoch.
        let uses_all = state.has_moved || self.scenario.stands_in;
        for holder in 0..if uses_all { HOLDERS } else { state.homes().end } {
            actions.extend(begun.clone().map(|write| Stage { holder, write }));
            actions.extend(begun.clone().map(|birth| Free { holder, birth }));
            for &fold in &state.sent {
                actions.extend([
                    SendBytes { holder, fold },
                    Promote { holder, fold },
                    TornPromote { holder, fold },
                ]);
            }
            for to in state.homes().filter(|&to| uses_all && to != holder) {
                actions.push(FetchObject { from: holder, to });
                actions.extend(begun.clone().map(|birth| FetchStaged { from: holder, to, birth }));
            }
        }
        if uses_all {
            actions.extend(begun.map(|birth| DropStaged { birth }).chain([DropObject]));
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        self.apply(&mut state, action)?;
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("every needed block is within reach on three holders", Self::has_three_copies),
            Property::always("no pointer leads to another write's bytes", |_, state: &State| {
                state.log[state.through.into()..].iter().all(|&write| {
                    let birth = usize::from(state.birth(write));
                    state.holders.iter().all(|holder| holder.staged[birth].is_none_or(|it| it == write))
                })
            }),
            Property::sometimes("a successor inherits a partial promotion", |_, state: &State| {
                let is_partial = |&write: &u8| state.has_staged(1, write) && !state.has_staged(2, write);
                state.crashes > 0 && state.through == 0 && state.log.iter().any(is_partial)
            }),
            Property::sometimes("every write is checkpointed and freed", |model: &Self, state: &State| {
                usize::from(state.through) == model.scenario.writes.len()
                    && state.holders.iter().all(|holder| holder.staged == [None; WRITES])
            }),
        ]
    }
}

impl Narrate for Staging {
    fn setting(&self, _: &State) -> String {
        format!("the writes are to blocks {:?}, as bits", self.scenario.writes)
    }

    fn step(&self, _: &State, action: &Action) -> String {
        format!("{action:?}")
    }
}
