//! The bounds within which reads are explored.

use super::{Keepers, Rule};

#[derive(Clone, Copy, Debug)]
pub struct Scenario {
    pub name: &'static str,
    pub old_set: Keepers,
    /// What the writer may reconfigure the log to, if anything.
    pub new_set: Option<Keepers>,
    /// How many keepers may be rolled back, emptied or removed, in all.
    pub losses: u8,
    /// How many more may reboot, which loses nothing but can't be told from a rollback.
    pub reboots: u8,
}

const FIVE: Scenario = Scenario { name: "read_five", old_set: 0b11111, new_set: None, losses: 2, reboots: 1 };
const FOUR: Scenario = Scenario { name: "read_four", old_set: 0b1111, ..FIVE };
const THREE: Scenario = Scenario { name: "read_three", old_set: 0b111, ..FIVE };
const THREE_MOVE: Scenario = Scenario { name: "read_three_move", new_set: Some(0b1110), reboots: 0, ..THREE };
const FAR_MOVE: Scenario =
    Scenario { name: "read_far_move", new_set: Some(0b111000), losses: 0, ..THREE_MOVE };

/// Checked by the tests.
pub const QUICK: &[Scenario] = &[FIVE, FOUR, THREE, THREE_MOVE, FAR_MOVE];

/// Too big for the tests.
pub const DEEP: &[Scenario] = &[
    Scenario { name: "read_five_reboots", reboots: 3, ..FIVE },
    Scenario { name: "read_growth", new_set: Some(0b11111), ..THREE_MOVE },
    Scenario { name: "read_five_move", old_set: 0b11111, new_set: Some(0b111110), ..THREE_MOVE },
];

/// Each rule, with a scenario that is safe with it and unsafe without.
pub const NEEDED: &[(Rule, Scenario)] = &[
    (Rule::AskedAfterArrival, FIVE),
    (Rule::FencedKeeperRefuses, FIVE),
    (Rule::SameIncarnation, FIVE),
    (Rule::ThreeConfirm, THREE),
    (Rule::ThreeOfEachSet, THREE_MOVE),
    (Rule::OldSetConfirms, FAR_MOVE),
    (Rule::NewSetConfirms, FAR_MOVE),
];
