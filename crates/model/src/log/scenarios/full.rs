//! Scenarios with full keepers, which note what they accept again, and whose writers abandon records.

use super::Sight::*;
use super::Task::{Abandon, Append, Mark};
use super::{Budget, NO_FAULTS, REPLACE_ONE, Scenario};

/// More notes than any of these has a use for. The other scenarios store every record again.
const NOTES: Budget = Budget { notes: 32, ..NO_FAULTS };

/// Two takeovers in a row, with nothing but notes to tell which record was accepted last.
pub const REACCEPT: Scenario = Scenario {
    name: "reaccept",
    acts: &[&[&[Append]], &[&[]], &[&[]]],
    keepers: 5,
    spares: 0,
    budget: Budget { harms: 1, ..NOTES },
    reaches: &[NoteInherited],
};

/// The same with four keepers, which is small enough for the tests.
pub const FOUR_REACCEPT: Scenario = Scenario { name: "four_reaccept", keepers: 4, ..REACCEPT };

/// A keeper accepts records again on both sides of a hole, and is trimmed.
pub const THREE_REACCEPT: Scenario = Scenario {
    name: "three_reaccept",
    acts: &[&[&[Append, Append, Append]], &[&[Mark]]],
    keepers: 3,
    spares: 0,
    budget: NOTES,
    reaches: &[NoteOverHole],
};

/// The next writer may be the abandoner's successor or a stranger, and so may the one after.
pub const ABANDON: Scenario = Scenario {
    name: "abandon",
    acts: &[&[&[Append, Abandon]], &[&[]]],
    keepers: 5,
    spares: 0,
    budget: Budget { restarts: 1, harms: 1, ..NOTES },
    reaches: &[QuorumOverruled, AbandonedCommitted, WeakTakeoverServes],
};

/// Another writer has taken over by the time that the record is abandoned.
pub const ABANDON_RACE: Scenario = Scenario {
    name: "abandon_race",
    acts: &[&[&[Append, Abandon], &[]]],
    keepers: 5,
    spares: 0,
    budget: Budget { restarts: 1, harms: 1, ..NOTES },
    reaches: &[StaleWriterServes, AbandonedCommitted],
};

/// The abandoner has inherited a record, and so have its successors.
pub const THREE_ABANDON_INHERITED: Scenario = Scenario {
    name: "three_abandon_inherited",
    acts: &[&[&[Append]], &[&[Append, Abandon]], &[&[]]],
    keepers: 3,
    spares: 0,
    budget: Budget { harms: 1, ..NOTES },
    reaches: &[QuorumOverruled],
};

/// A record is abandoned at any point of a move.
pub const THREE_ABANDON_MOVE: Scenario = Scenario {
    name: "three_abandon_move",
    acts: &[&[&[Append, REPLACE_ONE, Abandon]], &[&[]]],
    keepers: 3,
    spares: 1,
    budget: NOTES,
    reaches: &[JointInherited, QuorumOverruled],
};

/// An abandoned record may lie beyond the START that replaces the one before it.
pub const ABANDON_TWO: Scenario = Scenario {
    name: "abandon_two",
    acts: &[&[&[Append, Append, Abandon]], &[&[]]],
    keepers: 5,
    spares: 0,
    budget: Budget { harms: 1, ..NOTES },
    reaches: &[Hole, QuorumOverruled],
};

/// The abandoner's successor races with a stranger, and either has the higher generation.
pub const FOUR_ABANDON_RIVALS: Scenario = Scenario {
    name: "four_abandon_rivals",
    acts: &[&[&[Append, Abandon]], &[&[], &[]]],
    keepers: 4,
    spares: 0,
    budget: Budget { harms: 1, ..NOTES },
    reaches: &[RivalTakeovers, QuorumOverruled, AbandonedCommitted],
};
