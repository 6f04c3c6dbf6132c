//! One node: what it holds, and all that the writers and the rosters know of it.

use std::cmp::Ordering;
use std::hash::{Hash, Hasher};

use super::WRITERS;
use super::names::{Generation, Records, STAMPS, Seat, Stamp};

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
    pub promise: Generation,
    pub installed: Stamp,
    pub roster: Stamp,
    pub mark: u8,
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
    /// The seat that it answered a fence as. It is [`Seat::NONE`] if it lacks the log, or was removed.
    pub answer: Option<Seat>,
    /// The records in that answer, where the scenario has a use for them.
    pub listed: Records,
    pub newcomer: Seat,
    /// A weak takeover is waiting for it to store the roster.
    pub awaited: bool,
}

impl Hash for View {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let [old, new] = self.acks;
        if self.answer.is_some() {
            Hash::hash_slice(&self.listed, hasher);
        }
        let flags = [old.mark, new.mark, self.awaited, self.answer.is_some()];
        let flags = flags.iter().fold(0, |bits, &flag| bits << 1 | u8::from(flag));
        hasher.write_u64(u64::from_le_bytes([
            old.records,
            new.records,
            flags,
            self.answer.map_or(0, Seat::byte),
            0,
            self.newcomer.byte(),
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
    pub exists: bool,
    pub incarnation: u8,
    /// How many tenures it has begun, which stands in for drawing them at random.
    pub tenures: u8,
    /// The incarnation that began with its latest rollback or loss, or zero. No writer can see this.
    pub harmed_in: u8,
    /// An operator has given it up. It may still be running, and any writer may not have heard.
    pub removed: bool,
    views: [View; WRITERS],
    /// Its column of every roster.
    seats: [Seat; 2 * STAMPS],
    /// What a rollback restores: at first, the folder as it was when the log was created.
    pub backup: Folder,
    pub name: Name,
}

impl Node {
    /// As it is when the log is created. A node that doesn't exist never runs.
    pub fn new(index: usize, is_keeper: bool, exists: bool) -> Node {
        let tenure = u8::from(is_keeper);
        let roster = if is_keeper { Stamp::first(1) } else { Stamp::default() };
        let folder = Folder { tenure, roster, ..Folder::default() };
        let mut node = Node {
            folder,
            exists,
            incarnation: 0,
            tenures: tenure,
            harmed_in: 0,
            removed: false,
            views: Default::default(),
            seats: [Seat::NONE; 2 * STAMPS],
            backup: folder,
            name: Name(char::from(b'A' + index as u8)),
        };
        node.set_seats(roster, [node.seat(); 2]);
        node
    }

    pub fn seat(&self) -> Seat {
        Seat::new(self.incarnation, self.folder.tenure)
    }

    pub fn seat_in(&self, roster: Stamp, side: Side) -> Seat {
        self.seats[2 * roster.index() + side as usize]
    }

    pub fn seats_in(&self, roster: Stamp) -> [Seat; 2] {
        SIDES.map(|side| self.seat_in(roster, side))
    }

    pub fn set_seats(&mut self, roster: Stamp, seats: [Seat; 2]) {
        self.seats[2 * roster.index()..][..2].copy_from_slice(&seats);
    }

    pub fn view(&self, generation: Generation) -> &View {
        &self.views[usize::from(generation) - 1]
    }

    pub fn view_mut(&mut self, generation: Generation) -> &mut View {
        &mut self.views[usize::from(generation) - 1]
    }

    pub fn forget_writers(&mut self) {
        self.views = Default::default();
    }
}
