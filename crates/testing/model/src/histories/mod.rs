//! A log whose cluster goes back to a backup, after which folders of the undone history turn up: "Branches" in
//! `docs/internals/log.md`. It runs the shipping [`kelpie_log::ancestry`], and a registry of keeper sets for comparison.
//!
//! A run has three stages: before the backup, the history that is undone, and the real one. Sets have five seats
//! and quorums three. There is one writer at a time and a keeper's records have no holes, since the
//! [`log`](crate::log) model covers those. No epoch is ever made, so nothing else tells the histories apart.
//!
//! The registry is an atomic register whose terms grow across a restore. That takes for granted that its own log
//! is safe from undone keepers.

mod forks;
mod resume;
mod rules;
pub mod scenarios;
mod takeover;
mod writer;

use std::sync::Arc;

use kelpie_log::ancestry::{Ancestry, BranchId, Stranding};
pub use rules::Rule;
use scenarios::{Budget, Design, Scenario};
use stateright::{Model, Property};
use takeover::TakeoverEnd;
use writer::MoveEnd;

use crate::check::{Narrate, check};
use crate::{Report, Search};

const NODES: usize = 8;
const LOSSES_MAX: u32 = 2;
const QUORUM: u32 = 3;
const HOMES: Nodes = 0b11111;

/// A set of nodes, one bit each.
pub type Nodes = u8;
/// A registry's term, a round, and a number that no other writer has.
type Generation = (u8, u8, u8);
/// The writes in a log, in order.
type Writes = Vec<u8>;
type Folders = [Folder; NODES];

/// Visits every state of a scenario, with all the rules or without one.
pub fn explore(scenario: Scenario, without: Option<Rule>, search: Search) -> Report {
    check(Histories { scenario, without }, search)
}

struct Histories {
    scenario: Scenario,
    without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Seat {
    /// A vacant seat has none.
    tenure: Option<u8>,
    incarnation: u8,
}

impl Seat {
    const VACANT: Self = Self { tenure: None, incarnation: 0 };
}

type Set = [Option<Seat>; NODES];

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Roster {
    stamp: (Generation, u8),
    ancestry: Ancestry,
    seats: Set,
    next: Option<Set>,
    provisional: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Folder {
    tenure: Option<u8>,
    promised: Generation,
    roster: Option<Arc<Roster>>,
    joining: Option<BranchId>,
    /// With the term in which it was stored.
    mark: Option<(u8, Writes)>,
    /// With what they were accepted under.
    records: Option<(Generation, Writes)>,
    stranding: Option<Stranding<usize>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Writer {
    roster: Arc<Roster>,
    mark: Writes,
    log: Writes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Registry {
    term: u8,
    set: Nodes,
}

/// All that a backup holds, and what is left running beside a drill.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Cluster {
    folders: Folders,
    incarnations: [u8; NODES],
    registry: Registry,
    writer: Option<Writer>,
    /// What has been saved or shown. After a restore there is nothing, until a recovery has served.
    saved: Option<Writes>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    now: Cluster,
    backup: Option<Arc<Cluster>>,
    undone: Option<Arc<Folders>>,
    /// The writes that the folders had, if a restore's first recovery found the log stranded, or that the copies had.
    stranded_with: Option<Writes>,
    left: Budget,
    lost: Nodes,
    /// Those of them that are on a folder of another time.
    swapped: Nodes,
    /// Those that some takeover went on without.
    absent: Nodes,
    /// Those whose folders are back under new ids.
    renamed: Nodes,
    is_wrong: bool,
    has_served_beside_undone: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Loss {
    Emptied,
    Backup,
    Undone,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Write {
        on: Nodes,
        is_checkpointed: bool,
    },
    Move {
        to: Nodes,
        end: MoveEnd,
    },
    /// `asking` are the nodes that it begins with. With a power cut, every node reboots first.
    TakeOver {
        after_power_cut: bool,
        asking: Nodes,
        /// It hears only those, on an operator's word.
        has_word: bool,
        end: TakeoverEnd,
    },
    Lose {
        node: usize,
        loss: Loss,
    },
    FindStranded,
    SalvageWithoutUnmounted,
    BackUp,
    /// These nodes go back, and the rest keep their later folders.
    Restore {
        nodes: Nodes,
    },
    /// The history since the backup was only a copy's. The real cluster goes on from the backup, without a reboot.
    EndDrill,
}

fn each(nodes: Nodes) -> impl Iterator<Item = usize> {
    (0..NODES).filter(move |node| nodes >> node & 1 == 1)
}

fn those(test: impl Fn(usize) -> bool) -> Nodes {
    (0..NODES).filter(|&node| test(node)).map(|node| 1 << node).sum()
}

impl Roster {
    fn sets(&self) -> impl Iterator<Item = &Set> {
        [Some(&self.seats), self.next.as_ref()].into_iter().flatten()
    }

    fn nodes(&self) -> Nodes {
        those(|node| self.sets().any(|set| set[node].is_some()))
    }

    fn reseated(&self, seat_now: impl Fn(usize, Seat) -> Seat) -> Self {
        let reseat = |set: Set| std::array::from_fn(|node| set[node].map(|seat| seat_now(node, seat)));
        Self { seats: reseat(self.seats), next: self.next.map(reseat), ..self.clone() }
    }

    /// The fewest and the most seats of any one set that pass the test.
    fn count(&self, test: impl Fn(usize, Seat) -> bool) -> (u32, u32) {
        let counts =
            || self.sets().map(|set| those(|node| set[node].is_some_and(|it| test(node, it))).count_ones());
        (counts().min().unwrap_or(0), counts().max().unwrap_or(0))
    }
}

impl Folder {
    fn is_on(&self, branch: BranchId) -> bool {
        let by_roster = || self.roster.as_ref().is_none_or(|roster| roster.ancestry.is_on(branch));
        self.joining.map_or_else(by_roster, |joining| joining == branch)
    }
}

impl Cluster {
    fn seat(&self, node: usize) -> Seat {
        Seat { tenure: self.folders[node].tenure, incarnation: self.incarnations[node] }
    }

    fn is_seated(&self, node: usize, seat: Seat) -> bool {
        seat.tenure.is_some() && self.seat(node) == seat
    }
}

impl State {
    fn stage(&self) -> u8 {
        u8::from(self.backup.is_some()) + u8::from(self.undone.is_some())
    }

    /// Stands for a random number: each step that draws one has used up some of its stage's budget.
    fn fresh(&self) -> u8 {
        let Budget { writes, moves, takeovers, losses } = self.left;
        1 + 32 * self.stage() + writes + moves + takeovers + losses
    }

    fn serve(&mut self, log: &Writes) {
        let is_undone = |write: &u8| write / 32 == 1;
        if let Some(saved) = &self.now.saved {
            let is_back = self.stage() == 2 && log.iter().skip(saved.len()).any(is_undone);
            self.is_wrong |= is_back || !log.starts_with(saved);
        } else if let Some(found) = &self.stranded_with {
            self.is_wrong |= log.iter().any(|write| !found.contains(write));
        }
        self.now.saved = Some(log.clone());
    }
}

impl Histories {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn has_registry(&self) -> bool {
        self.scenario.design == Design::Registry
    }

    /// Some subsets of the nodes with that many members: all, or else the lowest and the highest.
    fn subsets(&self, of: Nodes, size: u32) -> Vec<Nodes> {
        let mut all: Vec<_> =
            (0..=Nodes::MAX).filter(|it| it & !of == 0 && it.count_ones() == size).collect();
        if !self.scenario.tries_all_subsets && all.len() > 2 {
            all.drain(1..all.len() - 1);
        }
        all
    }

    fn apply(&self, state: &mut State, action: Action) -> Option<()> {
        match action {
            Action::Write { on, is_checkpointed } => self.write(state, on, is_checkpointed)?,
            Action::Move { to, end } => self.move_log(state, to, end)?,
            Action::TakeOver { after_power_cut, asking, has_word, end } => {
                state.left.takeovers -= 1;
                if after_power_cut {
                    state.now.incarnations = [state.fresh(); NODES];
                }
                let plan =
                    if has_word { self.plan_on_word(state, asking) } else { self.plan(&state.now, asking) }?;
                state.absent |= if has_word { plan.absent() } else { 0 };
                self.take_over(state, &plan, end)?;
            }
            Action::SalvageWithoutUnmounted => self.salvage_without_unmounted(state)?,
            Action::Lose { node, loss } => {
                state.left.losses -= 1;
                state.lost |= 1 << node;
                state.swapped |= Nodes::from(self.scenario.has_word() && loss != Loss::Emptied) << node;
                state.now.incarnations[node] = state.fresh();
                state.now.folders[node] = match loss {
                    Loss::Emptied => Folder::default(),
                    Loss::Backup => state.backup.as_ref()?.folders[node].clone(),
                    Loss::Undone => state.undone.as_ref()?[node].clone(),
                };
            }
            Action::FindStranded => self.find_stranded(state)?,
            Action::BackUp => {
                (state.backup, state.left) = (Some(Arc::new(state.now.clone())), self.scenario.stages[1]);
                if self.scenario.is_drill {
                    (state.now.incarnations, state.now.writer) = ([32; NODES], None);
                }
            }
            Action::Restore { .. } | Action::EndDrill => {
                let later = std::mem::replace(&mut state.now, Cluster::clone(state.backup.as_ref()?));
                if let Action::Restore { nodes } = action {
                    each(!nodes).for_each(|node| state.now.folders[node] = later.folders[node].clone());
                    (state.now.incarnations, state.now.writer, state.now.saved) = ([64; NODES], None, None);
                    if self.scenario.is_by_files {
                        self.start_on_copies(state, nodes);
                    }
                    // A host that is absent may be only cut off, and still be the seat that it was.
                    for node in each(!nodes).filter(|_| self.scenario.has_word()) {
                        state.now.incarnations[node] = later.incarnations[node];
                    }
                }
                (state.undone, state.left) = (Some(Arc::new(later.folders)), self.scenario.stages[2]);
            }
        }
        Some(())
    }
}

impl Model for Histories {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let seat = Seat { tenure: Some(0), incarnation: 0 };
        let roster = Arc::new(Roster {
            stamp: Default::default(),
            ancestry: Ancestry::default(),
            seats: std::array::from_fn(|node| (HOMES >> node & 1 == 1).then_some(seat)),
            next: None,
            provisional: false,
        });
        let keeper = Folder {
            tenure: seat.tenure,
            roster: Some(roster.clone()),
            mark: Some((0, vec![])),
            ..Folder::default()
        };
        let now = Cluster {
            folders: roster.seats.map(|seat| seat.map_or_else(Folder::default, |_| keeper.clone())),
            incarnations: [0; NODES],
            registry: Registry { term: 0, set: HOMES },
            writer: Some(Writer { roster, mark: vec![], log: vec![] }),
            saved: Some(vec![]),
        };
        let (left, is_wrong, has_served_beside_undone) = (self.scenario.stages[0], false, false);
        vec![State {
            now,
            backup: None,
            undone: None,
            stranded_with: None,
            left,
            lost: 0,
            swapped: 0,
            absent: 0,
            renamed: 0,
            is_wrong,
            has_served_beside_undone,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        self.writer_actions(state, actions);
        self.takeover_actions(state, actions);
        actions.extend(
            (self.scenario.may_salvage && state.left.moves > 0).then_some(Action::SalvageWithoutUnmounted),
        );
        match state.stage() {
            0 => actions.push(Action::BackUp),
            1 if self.scenario.is_drill => actions.push(Action::EndDrill),
            1 => actions.extend(self.scenario.restored.iter().map(|&nodes| Action::Restore { nodes })),
            // Where nothing shows the restore, a later folder that is there for the first recovery is taken up.
            _ if state.now.saved.is_none() && state.stranded_with.is_none() => {
                actions.push(Action::FindStranded)
            }
            _ if state.left.losses == 0 => {}
            _ => {
                // In the order of the nodes, since the other order leads to much the same.
                for node in each(self.scenario.may_be_lost).filter(|node| state.lost >> node == 0) {
                    actions.extend(self.scenario.losses.iter().map(|&loss| Action::Lose { node, loss }));
                }
            }
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        self.apply(&mut state, action)?;
        assert!(state.lost.count_ones() <= LOSSES_MAX);
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("every saved write is served, and no undone one", |_, state: &State| {
                !state.is_wrong
            }),
            Property::always("a salvage takes up no stray's history", |model: &Self, state| {
                model.has_registry() || !model.is_salvage_wrong(state)
            }),
            Property::always("a takeover that hears everybody can go on", |model: &Self, state| {
                !model.is_stuck(state)
            }),
            Property::sometimes(
                "a takeover serves beside two lost folders",
                |model: &Self, state: &State| {
                    state.has_served_beside_undone || u32::from(model.scenario.stages[2].losses) < LOSSES_MAX
                },
            ),
            Property::sometimes("a writer goes on without two keepers", |model: &Self, state: &State| {
                !model.scenario.has_word() || (state.absent.count_ones() >= 2 && state.now.writer.is_some())
            }),
        ]
    }
}

impl Narrate for Histories {
    fn setting(&self, _: &State) -> String {
        format!("{:?}, with the log on its homes {HOMES:#b}", self.scenario.design)
    }

    fn step(&self, _: &State, action: &Action) -> String {
        format!("{action:?}")
    }
}
