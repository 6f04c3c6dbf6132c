//! Staged writes to one slot of two blocks, as "Staged writes" in `docs/objects.md` has them.
//!
//! Nothing is destroyed here. Instead every block that is needed must be within a successor's reach on
//! three holders in every state, so any two could go at any moment, and the gateway with them.
//! Floors, patches and fetches in chunks are left to [`objects`](crate::objects), and an append commits at once.
//! Every message that was ever sent may arrive at any later time, and again.

use stateright::{Model, Property};

use crate::check::{Narrate, check};
use crate::{Report, Search};

const HOLDERS: usize = 4;
const WRITES: usize = 3;
const BLOCKS: usize = 2;
const COPIES: u32 = 3;

/// The rules that can be switched off. Each comment says what happens instead.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// The pointer is appended once two holders have the staged object.
    StageOnThree,
    /// A successor goes on from the highest birth in the log.
    BirthsAreUnique,
    /// The horizon passes writes that are still being staged.
    HorizonCoversOpenWrites,
    /// The horizon passes pointers that were appended during the write-back.
    HorizonCoversLaterRecords,
    /// Staged objects are freed as soon as their write-back begins.
    FreeAfterCheckpoint,
    /// A holder may crash having emptied the source and not yet filled the object.
    PromotionIsAtomic,
    /// A holder that lacks the source acknowledges the merge all the same.
    MissingSourceRefused,
    /// A successor looks only in the staged object.
    SuccessorLooksInObject,
    /// A surplus staged object is dropped once two homes have it.
    DropNeedsAllHomes,
}

#[derive(Clone, Copy, Debug)]
pub struct Scenario {
    pub name: &'static str,
    /// The blocks of each write, as bits. They begin in this order, and get their pointers in any.
    writes: &'static [u8],
    /// Whether a snapshot follows every record, so that no block is ever replaced.
    snapshots: bool,
    gateway_crashes: u8,
    /// Whether the fourth holder may become a home in place of the first.
    moves: bool,
}

const OVERWRITES: Scenario = Scenario {
    name: "staged_overwrites",
    writes: &[0b11, 0b01, 0b10],
    snapshots: false,
    gateway_crashes: 1,
    moves: false,
};
const SNAPSHOTS: Scenario = Scenario { name: "staged_snapshots", snapshots: true, ..OVERWRITES };
const MOVE: Scenario = Scenario { name: "staged_move", writes: &[0b11, 0b01], moves: true, ..OVERWRITES };

/// Checked by the tests.
pub const QUICK: &[Scenario] = &[OVERWRITES, SNAPSHOTS, MOVE];

/// Each rule, with a scenario that is safe with it and unsafe without.
pub const NEEDED: &[(Rule, Scenario)] = &[
    (Rule::StageOnThree, OVERWRITES),
    (Rule::BirthsAreUnique, OVERWRITES),
    (Rule::HorizonCoversOpenWrites, OVERWRITES),
    (Rule::HorizonCoversLaterRecords, OVERWRITES),
    (Rule::FreeAfterCheckpoint, SNAPSHOTS),
    (Rule::PromotionIsAtomic, OVERWRITES),
    (Rule::MissingSourceRefused, MOVE),
    (Rule::SuccessorLooksInObject, SNAPSHOTS),
    (Rule::DropNeedsAllHomes, MOVE),
];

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
    fn follows(&self, rule: Rule) -> bool {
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

    fn horizon(&self, state: &State, through: u8) -> u8 {
        let later = state.log[through.into()..].iter().copied();
        let later = later.filter(|_| self.follows(Rule::HorizonCoversLaterRecords));
        let open = (0..WRITES as u8).filter(|&write| state.gateway.open[usize::from(write)].is_some());
        let open = open.filter(|_| self.follows(Rule::HorizonCoversOpenWrites));
        later.chain(open).map(|write| state.birth(write)).fold(state.gateway.next_birth, u8::min)
    }

    /// Any block of a source that the fold doesn't need is dropped with it.
    fn promote(&self, state: &mut State, holder: usize, fold: Fold, is_torn: bool) -> Option<()> {
        for (write, blocks) in self.survivors(state, fold) {
            if state.has_staged(holder, write) {
                let birth = usize::from(state.birth(write));
                state.holders[holder].staged[birth] = None;
                state.holders[holder].object |= if is_torn { 0 } else { bits_of(write, blocks) };
            } else if self.follows(Rule::MissingSourceRefused) {
                return None;
            }
        }
        Some(())
    }

    /// `None` if the action can't be taken.
    fn apply(&self, state: &mut State, action: Action) -> Option<()> {
        let require = |condition: bool| condition.then_some(());
        match action {
            Action::Begin => {
                require(state.births.len() < self.scenario.writes.len())?;
                state.gateway.open[state.births.len()] = Some(0);
                state.births.push(state.gateway.next_birth);
                state.gateway.next_birth += 1;
            }
            Action::Stage { holder, write } => {
                // Of two blocks with the same index and position, a merge keeps the one that it has.
                state.holders[holder].staged[usize::from(state.births[write])].get_or_insert(write as u8);
                state.gateway.open[write].iter_mut().for_each(|stored_on| *stored_on |= 1 << holder);
            }
            Action::Point { write } => {
                let needed = if self.follows(Rule::StageOnThree) { COPIES } else { COPIES - 1 };
                require(state.gateway.open[write].take()?.count_ones() >= needed)?;
                state.log.push(write as u8);
            }
            Action::Fold => {
                let fold = Fold { from: state.through, to: state.log.len() as u8 };
                require(state.gateway.fold.is_none() && fold.from < fold.to)?;
                state.gateway.fold = Some((fold, 0));
                if let Err(at) = state.sent.binary_search(&fold) {
                    state.sent.insert(at, fold);
                }
                if !self.follows(Rule::FreeAfterCheckpoint) {
                    state.horizon = self.horizon(state, fold.to);
                }
            }
            Action::SendBytes { holder, fold } => {
                for (write, blocks) in self.survivors(state, fold) {
                    state.holders[holder].object |= bits_of(write, blocks);
                }
                state.acknowledge(holder, fold);
            }
            Action::Promote { holder, fold } => {
                self.promote(state, holder, fold, false)?;
                state.acknowledge(holder, fold);
            }
            Action::TornPromote { holder, fold } => {
                require(!self.follows(Rule::PromotionIsAtomic))?;
                self.promote(state, holder, fold, true)?;
            }
            Action::Checkpoint => {
                let (fold, stored_on) = state.gateway.fold.take()?;
                require(stored_on.count_ones() >= COPIES)?;
                (state.through, state.horizon) = (fold.to, self.horizon(state, fold.to));
            }
            Action::Free { holder, birth } => {
                require(birth < state.horizon.into())?;
                state.holders[holder].staged[birth] = None;
            }
            Action::GatewayCrash => {
                require(state.crashes < self.scenario.gateway_crashes)?;
                state.crashes += 1;
                let logged = state.log.iter().map(|&write| state.birth(write) + 1).max().unwrap_or(0);
                let next_birth =
                    if self.follows(Rule::BirthsAreUnique) { state.gateway.next_birth } else { logged };
                state.gateway = Gateway { next_birth, ..Gateway::default() };
            }
            Action::Move => state.has_moved = self.scenario.moves,
            Action::FetchStaged { from, to, birth } => {
                let write = state.holders[from].staged[birth]?;
                state.holders[to].staged[birth].get_or_insert(write);
            }
            Action::FetchObject { from, to } => state.holders[to].object |= state.holders[from].object,
            Action::DropStaged { birth } => {
                let confirmed = state.homes().filter(|&home| state.holders[home].staged[birth].is_some());
                let needed = if self.follows(Rule::DropNeedsAllHomes) { COPIES } else { COPIES - 1 };
                require(confirmed.count() as u32 >= needed)?;
                state.holders[0].staged[birth] = None;
            }
            Action::DropObject => {
                let surplus = std::mem::take(&mut state.holders[0].object);
                require(state.homes().all(|home| surplus & !state.holders[home].object == 0))?;
            }
        }
        Some(())
    }

    fn has_three_copies(&self, state: &State) -> bool {
        let reaches = |holder: usize, write: u8, block: u8| {
            let in_object = state.holders[holder].object & bits_of(write, block) != 0;
            if state.log[..state.through.into()].contains(&write) {
                in_object
            } else {
                state.has_staged(holder, write) || (in_object && self.follows(Rule::SuccessorLooksInObject))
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
        for holder in 0..state.homes().end {
            actions.extend(begun.clone().map(|write| Stage { holder, write }));
            actions.extend(begun.clone().map(|birth| Free { holder, birth }));
            for &fold in &state.sent {
                actions.extend([
                    SendBytes { holder, fold },
                    Promote { holder, fold },
                    TornPromote { holder, fold },
                ]);
            }
            for to in state.homes().filter(|&to| state.has_moved && to != holder) {
                actions.push(FetchObject { from: holder, to });
                actions.extend(begun.clone().map(|birth| FetchStaged { from: holder, to, birth }));
            }
        }
        if state.has_moved {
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
