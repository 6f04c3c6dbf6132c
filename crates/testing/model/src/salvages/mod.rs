//! One block of a salvaged disk, as "After a salvage" in `docs/internals/objects.md` has it. It runs the store's own rules.
//!
//! Two homes and a surplus node each begin with any of the write-backs, those of the lost records among them, and with
//! or without the freeing that followed. So each may as well be a host or a drive that returns. The salvaged disk then
//! needs its last intact version, and its snapshot's. Fetches, evidence, audits and the drop come in any order.

pub mod scenarios;

use kelpie_store::OneBlock;
use kelpie_types::{Content, Coverage, Position};
use scenarios::Scenario;
use stateright::{Model, Property};

use crate::check::{Narrate, check};
use crate::{Report, Search};

const HOMES: [usize; 2] = [0, 1];
const SURPLUS: usize = 2;

/// The rules that can be switched off. Each comment says what happens instead.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A fetch merges as write-back does.
    FetchOnlyFills,
    /// A surplus copy is dropped once the homes cover as much.
    DropNeedsEvidence,
    /// A home confirms once it has the evidence, before it has the blocks.
    DropNeedsBytes,
    /// Only a surplus copy gives evidence.
    HomesCompareEvidence,
}

/// Visits every state of a scenario, with all the rules or without one.
pub fn explore(scenario: Scenario, without: Option<Rule>, search: Search) -> Report {
    check(Salvages { scenario, without }, search)
}

struct Salvages {
    scenario: Scenario,
    without: Option<Rule>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    copies: [OneBlock; 3],
    has_confirmed: [bool; 2],
    /// A bit for each needed version that some copy has served.
    shown: u8,
    /// And for each that the first copies prove between them.
    provable: u8,
}

/// Each has a source and a target, or the one node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    Fetch(usize, usize),
    /// The blocks are stored, and the coverage isn't.
    InterruptedFetch(usize, usize),
    RuleOut(usize, usize),
    Supply(usize, usize),
    Confirm(usize),
    Audit(usize),
    Drop,
}

impl Salvages {
    fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn positions_of(&self, letter: char) -> impl Iterator<Item = u64> {
        (1..).zip(self.scenario.log.chars()).filter(move |&(_, it)| it == letter).map(|(at, _)| at)
    }

    /// The versions that a disk needs whose log ends at `last`.
    fn needed_at(&self, last: u64) -> Vec<Position> {
        let is_deleted = self.positions_of('d').any(|at| at <= last);
        self.positions_of('s').filter(|&at| at <= last && !is_deleted).chain([last]).map(Position).collect()
    }

    /// The write that is due at each version which the salvaged disk needs, with that version's bit.
    fn due(&self) -> impl Iterator<Item = (u8, Position, Position)> {
        (0..).zip(self.needed_at(self.scenario.intact)).map(|(nth, version)| {
            let write = self.positions_of('w').filter(|&at| at <= version.0).last();
            (1 << nth, version, Position(write.expect("each log begins with a write")))
        })
    }

    fn first_copies(&self) -> Vec<OneBlock> {
        let (checkpoints, mut all) = (self.scenario.checkpoints, Vec::new());
        for chosen in 0..1u32 << checkpoints.len() {
            let mut copy = OneBlock::default();
            for nth in (0..checkpoints.len()).filter(|nth| chosen & 1 << nth != 0) {
                let (from, to) = (nth.checked_sub(1).map_or(0, |it| checkpoints[it]), checkpoints[nth]);
                let write = |at| {
                    let needed = self.needed_at(at);
                    OneBlock::write(Position(at), needed.iter().rev().nth(1).copied().unwrap_or_default())
                };
                let blocks = self.positions_of('w').filter(|&at| from < at && at <= to).map(write);
                copy.merge(&Coverage::span(Position(from), Position(to)), &Vec::from_iter(blocks));
            }
            let (mut freed, last) = (copy.clone(), self.scenario.log.len() as u64);
            freed.retain(Position(last), &self.needed_at(last));
            all.extend((freed != copy).then_some(freed));
            all.push(copy);
        }
        all
    }

    fn served_by(&self, copy: &OneBlock) -> u8 {
        self.due().filter(|&(_, version, _)| copy.read(version).is_ok()).map(|(bit, ..)| bit).sum()
    }

    fn served(&self, state: &State) -> u8 {
        state.copies.iter().fold(0, |bits, copy| bits | self.served_by(copy))
    }

    /// Some copy has the write, and for each later position some copy shows that there was no other.
    fn provable(&self, copies: &[OneBlock]) -> u8 {
        let has = |copy: &OneBlock, write| {
            copy.blocks().iter().any(|it| it.position == write && matches!(it.content, Content::Data(_)))
        };
        let rules_out = |copy: &OneBlock, at| {
            copy.coverage.contains(at) && !copy.blocks().iter().any(|it| it.floor < at && at <= it.position)
        };
        let is_provable = |&(_, version, write): &(u8, Position, Position)| {
            copies.iter().any(|copy| has(copy, write))
                && (write.0 + 1..=version.0).all(|at| copies.iter().any(|copy| rules_out(copy, Position(at))))
        };
        self.due().filter(is_provable).map(|(bit, ..)| bit).sum()
    }

    /// Whether recovery has nothing left to do.
    fn is_settled(&self, state: &State) -> bool {
        let mut actions = Vec::new();
        self.actions(state, &mut actions);
        let is_idle = |action| self.next_state(state, action).is_none();
        state.copies[SURPLUS] == OneBlock::default() && actions.into_iter().all(is_idle)
    }
}

impl Model for Salvages {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let (copies, mut states) = (self.first_copies(), Vec::new());
        for (nth, first) in copies.iter().enumerate() {
            for (second, third) in copies[nth..].iter().flat_map(|it| copies.iter().map(move |to| (it, to))) {
                let mut state =
                    State { copies: [first, second, third].map(Clone::clone), ..State::default() };
                (state.shown, state.provable) = (self.served(&state), self.provable(&state.copies));
                states.push(state);
            }
        }
        states
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (source, target) in (0..3).flat_map(|source| HOMES.map(|target| (source, target))) {
            if !state.copies[target].coverage.includes(&state.copies[source].coverage) {
                actions.extend([Action::Fetch(source, target), Action::InterruptedFetch(source, target)]);
            }
            if source != target && (source == SURPLUS || self.has(Rule::HomesCompareEvidence)) {
                actions.extend([Action::RuleOut(source, target), Action::Supply(source, target)]);
            }
        }
        actions.extend(HOMES.map(Action::Confirm).into_iter().chain((0..3).map(Action::Audit)));
        actions.extend((state.has_confirmed == [true; 2]).then_some(Action::Drop));
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let (mut state, nothing) = (before.clone(), Coverage::default());
        match action {
            Action::Fetch(source, target) | Action::InterruptedFetch(source, target) => {
                let (source, target) = (&before.copies[source], &mut state.copies[target]);
                let gained = if matches!(action, Action::Fetch(..)) { &source.coverage } else { &nothing };
                match self.has(Rule::FetchOnlyFills) {
                    true => target.fill(gained, source.blocks()),
                    false => target.merge(gained, &source.blocks()),
                }
            }
            Action::RuleOut(source, target) => drop(state.copies[target].rule_out(&before.copies[source])),
            Action::Supply(source, target) => {
                let lacking = state.copies[target].rule_out(&before.copies[source]);
                let mut blocks = before.copies[source].blocks();
                blocks.retain(|block| lacking.contains(&block.position));
                state.copies[target].fill(&nothing, blocks);
            }
            Action::Confirm(home) => {
                let (surplus, mut copy) = (&before.copies[SURPLUS], before.copies[home].clone());
                let has_bytes = copy.rule_out(surplus).is_empty() || !self.has(Rule::DropNeedsBytes);
                let serves_all =
                    (copy == before.copies[home] && has_bytes) || !self.has(Rule::DropNeedsEvidence);
                state.has_confirmed[home] |= serves_all && copy.coverage.includes(&surplus.coverage);
            }
            // The salvaged disk's own checkpoints go on past whatever was lost.
            Action::Audit(node) => {
                state.copies[node].retain(Position(99), &self.needed_at(self.scenario.intact))
            }
            Action::Drop => state.copies[SURPLUS] = OneBlock::default(),
        }
        state.shown |= self.served(&state);
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no read is wrong", |model: &Self, state: &State| {
                let is_right = |copy: &OneBlock| {
                    model
                        .due()
                        .all(|(_, version, write)| copy.read(version).ok().is_none_or(|it| it == write))
                };
                state.copies.iter().all(is_right)
            }),
            Property::always("what could be read stays so", |model: &Self, state: &State| {
                model.served(state) == state.shown
            }),
            Property::always("the homes end with all that was provable", |model: &Self, state: &State| {
                let has_all = |home: usize| state.provable & !model.served_by(&state.copies[home]) == 0;
                HOMES.into_iter().all(has_all) || !model.is_settled(state)
            }),
            Property::sometimes("a block is lost for good", |model: &Self, state: &State| {
                state.shown == 0 && model.is_settled(state)
            }),
            Property::sometimes("copies that cover the same differ", |model: &Self, state: &State| {
                let [one, other] = HOMES.map(|home| &state.copies[home]);
                one.coverage == other.coverage && model.served_by(one) != model.served_by(other)
            }),
        ]
    }
}

impl Narrate for Salvages {
    fn setting(&self, start: &State) -> String {
        let describe = |copy: &OneBlock| {
            let blocks = copy.blocks().into_iter().map(|block| {
                let note = if block.content == Content::Discarded { " discarded" } else { "" };
                format!("({}, {}]{note}", block.floor, block.position)
            });
            format!("{:?} with {:?}", copy.coverage.spans(), Vec::from_iter(blocks))
        };
        start.copies.each_ref().map(describe).join("; ")
    }

    fn step(&self, _: &State, action: &Action) -> String {
        format!("{action:?}")
    }
}
