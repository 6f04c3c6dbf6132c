//! The bounds within which staged writes are explored.

use super::Rule;

#[derive(Clone, Copy, Debug)]
pub struct Scenario {
    pub name: &'static str,
    /// The blocks of each write, as bits. They begin in this order, and get their pointers in any.
    pub writes: &'static [u8],
    /// Whether a snapshot follows every record, so that no block is ever replaced.
    pub snapshots: bool,
    pub gateway_crashes: u8,
    /// Whether the fourth holder may become a home in place of the first.
    pub moves: bool,
    /// Whether it may stand in for a late home while it isn't one, in staging and in write-back alike.
    pub stands_in: bool,
}

const OVERWRITES: Scenario = Scenario {
    name: "staged_overwrites",
    writes: &[0b11, 0b01, 0b10],
    snapshots: false,
    gateway_crashes: 1,
    moves: false,
    stands_in: false,
};
const SNAPSHOTS: Scenario = Scenario { name: "staged_snapshots", snapshots: true, ..OVERWRITES };
const MOVE: Scenario = Scenario { name: "staged_move", writes: &[0b11, 0b01], moves: true, ..OVERWRITES };
const STAND_IN: Scenario = Scenario { name: "staged_stand_in", moves: false, stands_in: true, ..MOVE };

/// Checked by the tests.
pub const QUICK: &[Scenario] = &[OVERWRITES, SNAPSHOTS, MOVE, STAND_IN];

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
    (Rule::MissingSourceRefused, STAND_IN),
    (Rule::DropNeedsAllHomes, STAND_IN),
    (Rule::SuccessorAsksStandIns, STAND_IN),
];
