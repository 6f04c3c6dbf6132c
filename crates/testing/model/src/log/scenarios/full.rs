//! Scenarios with full keepers, which note what they accept again, and whose writers abandon records.

use super::Sight::*;
use super::Task::{Abandon, Append, Mark};
use super::{REPLACE_ONE, REPLACE_TWO, Scenario};

/// Two takeovers in a row, with nothing but notes to tell which record was accepted last.
pub const REACCEPT: Scenario = Scenario::new("reaccept", 5, &[&[&[Append]], &[&[]], &[&[]]])
    .harms(1)
    .with_notes()
    .reaching(&[NoteInherited]);

/// The same with four keepers, which is small enough for the tests.
pub const FOUR_REACCEPT: Scenario = Scenario { name: "four_reaccept", keepers: 4, ..REACCEPT };

/// A keeper accepts records again on both sides of a hole, and is trimmed.
pub const THREE_REACCEPT: Scenario =
    Scenario::new("three_reaccept", 3, &[&[&[Append, Append, Append]], &[&[Mark]]])
        .with_notes()
        .reaching(&[NoteOverHole]);

/// The next writer may be the abandoner's successor or a stranger, and so may the one after.
pub const ABANDON: Scenario = Scenario::new("abandon", 5, &[&[&[Append, Abandon]], &[&[]]])
    .reboots(2)
    .harms(1)
    .with_notes()
    .reaching(&[QuorumOverruled, AbandonedCommitted, WeakTakeoverServes]);

/// Another writer has taken over by the time that the record is abandoned.
pub const ABANDON_RACE: Scenario = Scenario::new("abandon_race", 5, &[&[&[Append, Abandon], &[]]])
    .reboots(1)
    .harms(1)
    .with_notes()
    .reaching(&[StaleWriterServes, AbandonedCommitted]);

/// The abandoner has inherited a record, and so have its successors.
pub const THREE_ABANDON_INHERITED: Scenario =
    Scenario::new("three_abandon_inherited", 3, &[&[&[Append]], &[&[Append, Abandon]], &[&[]]])
        .harms(1)
        .with_notes()
        .reaching(&[QuorumOverruled]);

/// A record is abandoned at any point of a move.
pub const THREE_ABANDON_MOVE: Scenario =
    Scenario::new("three_abandon_move", 3, &[&[&[Append, REPLACE_ONE, Abandon]], &[&[]]])
        .spares(1)
        .with_notes()
        .reaching(&[JointInherited, QuorumOverruled]);

/// An abandoned record may lie beyond the START that replaces the one before it.
pub const ABANDON_TWO: Scenario = Scenario::new("abandon_two", 5, &[&[&[Append, Append, Abandon]], &[&[]]])
    .harms(1)
    .with_notes()
    .reaching(&[Hole, QuorumOverruled]);

/// The abandoner's successor races with a stranger, and either has the higher generation.
pub const FOUR_ABANDON_RIVALS: Scenario =
    Scenario::new("four_abandon_rivals", 4, &[&[&[Append, Abandon]], &[&[], &[]]])
        .harms(1)
        .with_notes()
        .reaching(&[RivalTakeovers, QuorumOverruled, AbandonedCommitted]);

/// A takeover leaves out a record that too few have, while its writer lives and keepers forget.
pub const LEAVE_OUT: Scenario = Scenario::new("leave_out", 5, &[&[&[Append], &[]]])
    .reboots(2)
    .harms(2)
    .lacking_room()
    .reaching(&[StaleWriterServes, WeakTakeoverServes]);

/// A takeover commits what it inherits on a new set alone.
pub const THREE_EVACUATION: Scenario =
    Scenario::new("three_evacuation", 3, &[&[&[Append]], &[&[REPLACE_ONE]]])
        .spares(1)
        .harms(1)
        .lacking_room()
        .reaching(&[Evacuated, MoveEnds]);

/// The same with five keepers, so that a quorum of the old set can know nothing of it.
pub const EVACUATION: Scenario = Scenario::new("evacuation", 5, &[&[&[]], &[&[REPLACE_TWO]]])
    .spares(2)
    .lacking_room()
    .reaching(&[Evacuated]);

/// Another takeover finds the evacuation unfinished.
pub const THREE_EVACUATION_INHERITED: Scenario =
    Scenario::new("three_evacuation_inherited", 3, &[&[&[]], &[&[REPLACE_ONE, Append]], &[&[]]])
        .spares(1)
        .harms(1)
        .lacking_room()
        .reaching(&[Evacuated, JointInherited, WeakJointTakeover]);

/// It does so while the first is still at work.
pub const THREE_EVACUATION_RACE: Scenario =
    Scenario::new("three_evacuation_race", 3, &[&[&[]], &[&[REPLACE_TWO], &[]]])
        .spares(2)
        .lacking_room()
        .reaching(&[Evacuated, StaleWriterServes]);
