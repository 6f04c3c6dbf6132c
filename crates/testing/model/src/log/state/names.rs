//! What names a writer, a record, a seat and a roster, each in one byte.

use std::fmt;
use std::hash::{Hash, Hasher};

use super::{POSITIONS, WRITERS};

/// Enough for a restamp, the end of an inherited move or a confirmation, and two moves.
const SERIALS: u8 = 6;
pub const STAMPS: usize = WRITERS * SERIALS as usize + 1;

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

/// An incarnation and a tenure. The node is wherever the seat is stored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Seat(u8);

impl Seat {
    pub const NONE: Seat = Seat(0);
    /// The place of a keeper that a weak takeover found lost. No node ever answers as this.
    pub const VACANT: Seat = Seat(u8::MAX);

    pub fn new(incarnation: u8, tenure: u8) -> Seat {
        if tenure == 0 { Seat::NONE } else { Seat(tenure << 4 | incarnation) }
    }

    pub fn byte(self) -> u8 {
        self.0
    }

    pub fn incarnation(self) -> u8 {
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

    pub fn index(self) -> usize {
        self.0.into()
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
