//! The state of the log model, packed into bytes because the checker copies and hashes it at every step.

use std::cmp::Ordering;
use std::fmt;
use std::hash::{Hash, Hasher};

use super::scenarios::{Budget, Scenario};

/// How many hosts a commit needs. Every node here is a host of its own.
pub const COPIES: usize = 3;
pub const NODES: usize = 7;
pub const POSITIONS: usize = 8;
const WRITERS: usize = 3;
/// Enough for a restamp, the end of an inherited move or a confirmation, and two moves.
const SERIALS: u8 = 6;
const STAMPS: usize = WRITERS * SERIALS as usize + 1;

/// Also names the writer. The first is 1.
pub type Generation = u8;
pub type Records = [Record; POSITIONS];

/// A record's author and position identify it, so it needs no content. Ordered by acceptance.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Record(u8);

impl Record {
    pub const HOLE: Record = Record(0);

    pub fn data(author: Generation) -> Record {
        Record(author << 1).accepted_under(author)
    }

    pub fn start(author: Generation) -> Record {
        Record(author << 1 | 1).accepted_under(author)
    }

    pub fn accepted_under(self, generation: Generation) -> Record {
        Record(generation << 4 | self.0 & 0xf)
    }

    pub fn author(self) -> Generation {
        self.0 >> 1 & 7
    }

    pub fn accepted(self) -> Generation {
        self.0 >> 4
    }

    /// Whether this was proposed on top of `previous`. Only START can follow another writer's record.
    pub fn follows(self, previous: Record) -> bool {
        self.0 & 1 == 1 || self.author() == previous.author()
    }
}

/// A life and a tenure. The node is wherever the seat is stored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Seat(u8);

impl Seat {
    pub const NONE: Seat = Seat(0);

    pub fn new(life: u8, tenure: u8) -> Seat {
        if tenure == 0 { Seat::NONE } else { Seat(tenure << 4 | life) }
    }

    pub fn life(self) -> u8 {
        self.0 & 0xf
    }

    pub fn tenure(self) -> u8 {
        self.0 >> 4
    }
}

/// Hashes arrays of a one-byte type eight at a time, where the derived code would go one by one.
macro_rules! hash_by_words {
    ($name:ty) => {
        impl Hash for $name {
            fn hash<H: Hasher>(&self, hasher: &mut H) {
                hasher.write_u8(self.0);
            }

            fn hash_slice<H: Hasher>(items: &[Self], hasher: &mut H) {
                for chunk in items.chunks(8) {
                    hasher.write_u64(chunk.iter().rev().fold(0, |word, item| word << 8 | u64::from(item.0)));
                }
            }
        }
    };
}
hash_by_words!(Record);
hash_by_words!(Seat);

/// Names a roster. The default is below every real one, and has no seats.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Stamp(u8);

impl Stamp {
    pub fn first(generation: Generation) -> Stamp {
        Stamp((generation - 1) * SERIALS + 1)
    }

    /// The stamp that `generation` gives to the roster after this one.
    pub fn next(self, generation: Generation) -> Stamp {
        let next = Stamp(self.0 + 1).max(Stamp::first(generation));
        assert!(next < Stamp::first(generation + 1), "the scenario needs more serials");
        next
    }

    pub fn all() -> impl Iterator<Item = Stamp> {
        (1..STAMPS as u8).map(Stamp)
    }

    pub fn bit(self) -> u32 {
        1 << self.0
    }
}

impl fmt::Display for Stamp {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "({}, {})", (self.0 - 1) / SERIALS + 1, (self.0 - 1) % SERIALS)
    }
}

/// Every roster has two sets here. They are equal unless it is a joint one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Side {
    Old,
    New,
}

pub const SIDES: [Side; 2] = [Side::Old, Side::New];

/// What a keeper holds durably.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Folder {
    /// As they were first stored.
    pub records: Records,
    /// Records that were accepted again without being stored again.
    pub notes: Records,
    /// Zero if it doesn't have the log.
    pub tenure: u8,
    /// A bit for each life that has run in this folder.
    pub lives: u8,
    pub promise: Generation,
    pub installed: Stamp,
    pub roster: Stamp,
    pub mark: u8,
}

/// A keeper's answer to a fence, less the parts that are merged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Answer {
    pub seat: Seat,
    pub lives: u8,
}

/// The newest of a writer's rosters that a seat has acknowledged.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Briefed {
    #[default]
    Never,
    Earlier,
    /// The present one, as it was while still provisional.
    SameSets,
    Present,
}

/// What one seat has acknowledged to one writer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Acks {
    /// A bit for each position.
    pub records: u8,
    pub roster: Briefed,
    pub mark: bool,
}

/// What one writer remembers about one node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct View {
    pub acks: [Acks; 2],
    pub answer: Option<Answer>,
    pub newcomer: Seat,
    /// A weak takeover is waiting for it to store the roster.
    pub awaited: bool,
}

impl Hash for View {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let [old, new] = self.acks;
        let flags = [old.mark, new.mark, self.awaited, self.answer.is_some()];
        let flags = flags.iter().fold(0, |bits, &flag| bits << 1 | u8::from(flag));
        let (seat, lives) = self.answer.map_or((0, 0), |answer| (answer.seat.0, answer.lives));
        hasher.write_u64(u64::from_le_bytes([
            old.records,
            new.records,
            flags,
            seat,
            lives,
            self.newcomer.0,
            old.roster as u8,
            new.roster as u8,
        ]));
    }
}

/// A letter for counterexamples. All are equal, so that it doesn't spoil the symmetry.
#[derive(Clone, Copy, Debug, Default, Eq)]
pub struct Name(pub char);

impl PartialEq for Name {
    fn eq(&self, _: &Name) -> bool {
        true
    }
}

impl PartialOrd for Name {
    fn partial_cmp(&self, other: &Name) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Ord for Name {
    fn cmp(&self, _: &Name) -> Ordering {
        Ordering::Equal
    }
}

impl Hash for Name {
    fn hash<H: Hasher>(&self, _: &mut H) {}
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Node {
    pub folder: Folder,
    pub life: u8,
    /// How many tenures it has begun, which stands in for drawing them at random.
    pub tenures: u8,
    /// The life that began with its latest rollback or loss, or zero. Only the assumption can see this.
    pub harmed_in: u8,
    views: [View; WRITERS],
    /// Its column of every roster.
    seats: [Seat; 2 * STAMPS],
    /// What a rollback restores: at first, the folder as it was when the log was created.
    pub backup: Folder,
    pub name: Name,
}

impl Node {
    pub fn seat(&self) -> Seat {
        Seat::new(self.life, self.folder.tenure)
    }

    pub fn seat_in(&self, roster: Stamp, side: Side) -> Seat {
        self.seats[2 * usize::from(roster.0) + side as usize]
    }

    pub fn seats_in(&self, roster: Stamp) -> [Seat; 2] {
        SIDES.map(|side| self.seat_in(roster, side))
    }

    pub fn set_seats(&mut self, roster: Stamp, seats: [Seat; 2]) {
        self.seats[2 * usize::from(roster.0)..][..2].copy_from_slice(&seats);
    }

    pub fn view(&self, generation: Generation) -> &View {
        &self.views[usize::from(generation) - 1]
    }

    pub fn view_mut(&mut self, generation: Generation) -> &mut View {
        &mut self.views[usize::from(generation) - 1]
    }
}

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
        let nodes = std::array::from_fn(|index| {
            let tenure = u8::from(index < keepers);
            let roster = if index < keepers { Stamp::first(1) } else { Stamp::default() };
            // A node beyond the spares has no folder at all, and never runs.
            let lives = u8::from(index < keepers + spares);
            let folder = Folder { tenure, lives, roster, ..Folder::default() };
            let mut node = Node {
                folder,
                life: 0,
                tenures: tenure,
                harmed_in: 0,
                views: Default::default(),
                seats: [Seat::NONE; 2 * STAMPS],
                backup: folder,
                name: Name(char::from(b'A' + index as u8)),
            };
            node.set_seats(roster, [node.seat(); 2]);
            node
        });
        let mut history = Records::default();
        history[0] = Record::start(1).accepted_under(0);
        let writers = Default::default();
        State {
            nodes,
            writers,
            act: 0,
            budget,
            provisional: 0,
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
            node.views[0].acks = [Acks { records: 0, roster: Briefed::Present, mark: true }; 2];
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
        (0..NODES).filter(move |&node| self.nodes[node].folder.lives != 0 && is_first(node))
    }

    pub fn size(&self, roster: Stamp, side: Side) -> usize {
        self.nodes.iter().filter(|node| node.seat_in(roster, side) != Seat::NONE).count()
    }

    pub fn majority(&self, roster: Stamp, side: Side) -> usize {
        self.size(roster, side) / 2 + 1
    }

    pub fn is_joint(&self, roster: Stamp) -> bool {
        self.nodes.iter().any(|node| node.seat_in(roster, Side::Old) != node.seat_in(roster, Side::New))
    }

    pub fn is_provisional(&self, roster: Stamp) -> bool {
        self.provisional & roster.bit() != 0
    }

    /// Promises go too, since every writer still to come is above them all.
    pub fn end_act(&mut self) {
        self.act += 1;
        self.writers = Default::default();
        for node in &mut self.nodes {
            node.views = Default::default();
            node.folder.promise = 0;
            node.backup.promise = 0;
        }
    }

    /// The audit needs no restarts: they turn strong takeovers into weak ones, and it tries both.
    pub fn forget_all_but_audit(&mut self) {
        self.budget.restarts = 0;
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
        for roster in Stamp::all().filter(|roster| named & roster.bit() == 0) {
            self.nodes.iter_mut().for_each(|node| node.set_seats(roster, [Seat::NONE; 2]));
        }
        self.nodes.sort_unstable();
    }
}
