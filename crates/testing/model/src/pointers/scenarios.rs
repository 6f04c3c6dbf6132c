//! The bounds within which pointers are explored.
//!
//! Long routes are explored at a smaller scale: sets of three, quorums of two, and one loss. The rules
//! depend only on a full set's being twice the losses and one more.

use super::{Nodes, Rule};

#[derive(Clone, Copy, Debug)]
pub struct Scenario {
    pub name: &'static str,
    /// How many nodes may be emptied, rolled back or silent at once.
    pub losses: u8,
    /// The sets that keep the log, one after another.
    pub route: &'static [Nodes],
    /// The log's hashed placement, in one epoch after another.
    pub homes: &'static [Nodes],
    /// While the log is healthy, nodes that have no part in it may be emptied, and that counts as no loss.
    pub years_pass: bool,
    /// Without this a successor never hears every member, which shows how far pointers protect a log by themselves.
    pub may_hear_all: bool,
    /// While the log is healthy, nodes that have no part in it may be out, and be rolled back as no loss.
    pub has_absentees: bool,
}

const TOUR: Scenario = Scenario {
    name: "pointers_tour",
    losses: 1,
    route: &[0o007, 0o070, 0o700],
    homes: &[0o007],
    years_pass: false,
    may_hear_all: false,
    has_absentees: false,
};
const YEARS: Scenario = Scenario { name: "pointers_years", route: &[0o070, 0o700], years_pass: true, ..TOUR };
const OVERLAP: Scenario =
    Scenario { name: "pointers_overlap", route: &[0b000111, 0b011100, 0b111000, 0b000111], ..TOUR };
const NEW_HOMES: Scenario =
    Scenario { name: "pointers_new_homes", route: &[0o0070, 0o0700], homes: &[0o0007, 0o7000], ..TOUR };
const SMALL_SET: Scenario = Scenario { name: "pointers_small_set", route: &[0o0030, 0o0700], ..NEW_HOMES };

const FIVE: Nodes = 0b11111;
const FIVE_LEAVE: Scenario =
    Scenario { name: "pointers_five_leave", losses: 2, route: &[FIVE, FIVE << 5], homes: &[FIVE], ..TOUR };
const FIVE_RETURN: Scenario =
    Scenario { name: "pointers_five_return", route: &[FIVE << 5, FIVE], years_pass: true, ..FIVE_LEAVE };
const FIVE_ONWARD: Scenario =
    Scenario { name: "pointers_five_onward", route: &[FIVE << 5, FIVE << 10], ..FIVE_RETURN };

/// A keeper is replaced. Later its successor goes out, and a node that never had the log becomes a home.
const THREE_OUT: Scenario = Scenario {
    name: "pointers_three_out",
    losses: 2,
    route: &[0b00111, 0b01011],
    homes: &[0b00111, 0b01011, 0b10011],
    years_pass: true,
    may_hear_all: true,
    has_absentees: false,
};
/// The same, but the keeper that was left out comes back on an old folder.
const THREE_RETURN: Scenario = Scenario {
    name: "pointers_three_return",
    homes: &[0b00111, 0b01011, 0b00111],
    has_absentees: true,
    ..THREE_OUT
};
/// One keeper sleeps through a move, beside the old writer, and another comes back on an old folder.
const SLEEPER: Scenario = Scenario {
    name: "pointers_sleeper",
    losses: 1,
    route: &[0b00111, 0b11001],
    homes: &[0b00111, 0b11001, 0b00111],
    ..THREE_RETURN
};
const FOUR_OUT: Scenario = Scenario {
    name: "pointers_four_out",
    route: &[0b001111, 0b110011],
    homes: &[0b001111, 0b110011, 0b001111],
    ..THREE_OUT
};
/// Four keepers leave, perhaps unawares. Later their successors go out, and the first five are the homes again.
const FIVE_OUT: Scenario = Scenario {
    name: "pointers_five_out",
    route: &[FIVE, FIVE << 4],
    homes: &[FIVE, FIVE << 4, FIVE],
    ..THREE_OUT
};
/// A set grows as it is left, so that a successor may find one of either size, or both.
const GROWN_OUT: Scenario = Scenario {
    name: "pointers_grown_out",
    route: &[0b0000111, 0b1111100],
    homes: &[0b0000111, 0b1111100, 0b0000111],
    ..THREE_OUT
};
/// The log follows a gateway, and all the homes that point to it are replaced.
const HOMES_OUT: Scenario =
    Scenario { name: "pointers_homes_out", years_pass: true, may_hear_all: true, ..NEW_HOMES };

/// Checked by the tests.
pub const QUICK: &[Scenario] = &[
    TOUR,
    YEARS,
    OVERLAP,
    NEW_HOMES,
    SMALL_SET,
    FIVE_LEAVE,
    FIVE_RETURN,
    THREE_OUT,
    THREE_RETURN,
    SLEEPER,
    FOUR_OUT,
    FIVE_OUT,
    GROWN_OUT,
    HOMES_OUT,
];

/// Too big for the tests.
pub const DEEP: &[Scenario] = &[
    FIVE_ONWARD,
    Scenario {
        name: "pointers_five_new_homes",
        homes: &[FIVE, FIVE << 15],
        years_pass: false,
        ..FIVE_ONWARD
    },
];

/// Each rule, with a scenario that is safe with it and unsafe without.
pub const NEEDED: &[(Rule, Scenario)] = &[
    (Rule::HealthNeedsPointers, YEARS),
    (Rule::WeakTakeoverHearsHomes, YEARS),
    (Rule::LostSeatHearsAll, THREE_OUT),
    (Rule::LostSeatHearsAll, FOUR_OUT),
    (Rule::LostSeatHearsAll, FIVE_OUT),
    (Rule::LostSeatHearsAll, GROWN_OUT),
    (Rule::LostSeatHearsAll, HOMES_OUT),
    (Rule::AbsenteeHearsAll, THREE_RETURN),
    (Rule::DateNeedsQuorum, SLEEPER),
    (Rule::UnknownIsLost, NEW_HOMES),
    (Rule::HomesKeepPointers, TOUR),
    (Rule::DropAfterHomesKnow, TOUR),
    (Rule::DropAfterPeersRetired, NEW_HOMES),
    (Rule::SmallSetsKeepPointers, SMALL_SET),
];
