//! The state of the log model, packed into bytes because the checker copies and hashes it at every step.

mod names;
mod node;

pub use names::{Generation, Record, Records, Seat, Stamp};
pub use node::{Acks, Briefed, Folder, Node, SIDES, Side};

use super::scenarios::{Budget, Scenario};

/// How many hosts a commit needs. Every node here is a host of its own.
pub const COPIES: usize = 3;
pub const NODES: usize = 7;
pub const POSITIONS: usize = 8;
const WRITERS: usize = 3;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Phase {
    #[default]
    Dead,
    Fencing,
    StoringRoster,
    CommittingPrefix,
    CommittingStart,
    Serving,
}

/// While fencing, `log`, `mark` and `roster` are the highest heard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Writer {
    pub phase: Phase,
    pub log: Records,
    pub mark: u8,
    /// The roster that it is sending.
    pub roster: Stamp,
    /// The roster that commits, which stays the joint one until the final one is stored.
    pub quorum: Stamp,
    /// It has sent the final roster, which a majority has yet to store.
    pub ending: bool,
    pub proposed: u8,
    pub committed: u8,
    pub tasks_done: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    pub nodes: [Node; NODES],
    writers: [Writer; WRITERS],
    pub act: u8,
    pub budget: Budget,
    /// A bit for each provisional roster.
    pub provisional: u32,
    /// A bit for each joint roster whose destination is final.
    pub evacuating: u32,
    /// A bit for each single-set roster that a majority has stored, which may make others retire.
    pub settled: u32,
    /// The last writer to abandon its records, and how far it had committed.
    pub abandoned: Option<(Generation, u8)>,
    /// Every record that any writer has seen committed. No writer or keeper can see this.
    pub history: Records,
    /// Two writers have committed different records at one position.
    pub forked: bool,
}

impl State {
    /// A new log, whose first START is at position zero and under the mark.
    pub fn new(&Scenario { keepers, spares, budget, .. }: &Scenario) -> State {
        let nodes = std::array::from_fn(|index| Node::new(index, index < keepers, index < keepers + spares));
        let mut history = Records::default();
        history[0] = Record::start(1).accepted_under(0);
        let writers = Default::default();
        State {
            nodes,
            writers,
            act: 0,
            budget,
            provisional: 0,
            evacuating: 0,
            settled: 0,
            abandoned: None,
            history,
            forked: false,
        }
    }

    /// With too few keepers to commit anything, the first writer has yet to get its START in.
    pub fn begin_first_writer(&mut self) {
        let roster = Stamp::first(1);
        let phase =
            if self.size(roster, Side::Old) < COPIES { Phase::CommittingPrefix } else { Phase::Serving };
        self.writers[0] = Writer { phase, roster, quorum: roster, ..Writer::default() };
        for node in self.nodes.iter_mut().filter(|node| node.tenures > 0) {
            node.view_mut(1).acks = [Acks { records: 0, roster: Briefed::Present, mark: true }; 2];
        }
    }

    pub fn writer(&self, generation: Generation) -> &Writer {
        &self.writers[usize::from(generation) - 1]
    }

    pub fn writer_mut(&mut self, generation: Generation) -> &mut Writer {
        &mut self.writers[usize::from(generation) - 1]
    }

    /// The writers that are running.
    pub fn generations(&self) -> impl Iterator<Item = Generation> {
        (1..=WRITERS as u8).filter(|&generation| self.writer(generation).phase != Phase::Dead)
    }

    /// One of each kind of running node: a step at its twin would lead to the same state.
    pub fn distinct_nodes(&self) -> impl Iterator<Item = usize> {
        let is_first = |node: usize| node == 0 || self.nodes[node] != self.nodes[node - 1];
        (0..NODES).filter(move |&node| self.nodes[node].exists && is_first(node))
    }

    pub fn size(&self, roster: Stamp, side: Side) -> usize {
        self.nodes.iter().filter(|node| node.seat_in(roster, side) != Seat::NONE).count()
    }

    pub fn is_joint(&self, roster: Stamp) -> bool {
        self.nodes.iter().any(|node| node.seat_in(roster, Side::Old) != node.seat_in(roster, Side::New))
    }

    pub fn is_provisional(&self, roster: Stamp) -> bool {
        self.provisional & roster.bit() != 0
    }

    pub fn is_evacuating(&self, roster: Stamp) -> bool {
        self.evacuating & roster.bit() != 0
    }

    /// Promises go too, since every writer still to come is above them all.
    pub fn end_act(&mut self) {
        self.act += 1;
        self.writers = Default::default();
        for node in &mut self.nodes {
            node.forget_writers();
            node.folder.promise = 0;
            node.backup.promise = 0;
        }
    }

    /// The audit needs no reboots: they turn strong takeovers into weak ones, and it tries both.
    pub fn forget_all_but_audit(&mut self) {
        self.budget.reboots = 0;
        self.budget.backups = 0;
        self.budget.notes = 0;
    }

    /// Erases what can no longer make a difference, and sorts the nodes.
    pub fn normalise(&mut self) {
        if self.budget.retirements == 0 {
            self.settled = 0;
        }
        let mut named = self.settled;
        for writer in &self.writers {
            named |= writer.roster.bit() | writer.quorum.bit();
        }
        for node in &mut self.nodes {
            if self.budget.harms == 0 {
                node.backup = Folder::default();
            }
            if self.budget.retirements == 0 {
                node.folder.installed = Stamp::default();
            }
            named |= node.folder.roster.bit() | node.backup.roster.bit();
        }
        self.provisional &= named;
        self.evacuating &= named;
        for roster in Stamp::all().filter(|roster| named & roster.bit() == 0) {
            self.nodes.iter_mut().for_each(|node| node.set_seats(roster, [Seat::NONE; 2]));
        }
        self.nodes.sort_unstable();
    }
}
