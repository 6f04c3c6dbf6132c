//! Scenarios that begin with one, three or four keepers. These leave room for more to happen at once.

use super::Sight::*;
use super::Task::{Append, Mark};
use super::{ADD_ONE, ADD_TWO, REPLACE_ONE, REPLACE_TWO, RESEAT_ONE, RESEAT_TWO, Scenario};

/// A founder's log reaches three hosts, and the founder may come back as it was when alone.
pub const FOUNDING: Scenario = Scenario::new("founding", 1, &[&[&[ADD_TWO, Append]], &[&[ADD_TWO]]])
    .spares(2)
    .reboots(1)
    .harms(2)
    .reaching(&[MoveBeforeStart, ProvisionalMove, MoveEnds]);

/// Two writers try to spread a founder's log, to different hosts.
pub const FOUNDING_RACE: Scenario = Scenario::new("founding_race", 1, &[&[&[ADD_TWO], &[ADD_TWO]]])
    .spares(3)
    .reaching(&[MoveBeforeStart, MoveEnds]);

/// One of three keepers is lost or reboots, so that no START can commit without a move.
pub const THREE_RESEAT: Scenario = Scenario::new("three_reseat", 3, &[&[&[Append]], &[&[RESEAT_ONE]]])
    .reboots(2)
    .harms(2)
    .reaching(&[MoveBeforeStart, ProvisionalMove, HarmedKeeperSeated]);

/// A set of three is left, with a record on the way, and two of it go back to before that.
pub const THREE_TWO_HARMS: Scenario = Scenario::new("three_two_harms", 3, &[&[&[REPLACE_ONE, Append]]])
    .spares(1)
    .harms(2)
    .reaching(&[MoveEnds]);

/// The last of three keepers gives the log back to the other two, while the old writer carries on.
pub const THREE_REBUILT: Scenario = Scenario::new("three_rebuilt", 3, &[&[&[Append], &[RESEAT_TWO]]])
    .reboots(1)
    .harms(2)
    .reaching(&[ServesAfterTwoLosses, MoveEnds]);

/// Two of four keepers are replaced, though they may only have been removed, and still serve the old writer.
pub const FOUR_REBUILT: Scenario = Scenario::new("four_rebuilt", 4, &[&[&[Append], &[REPLACE_TWO]]])
    .spares(2)
    .evident_harms(2)
    .reaching(&[ServesAfterTwoLosses, MoveEnds]);

/// A successor replaces most of three keepers while it commits what it inherited.
pub const THREE_EARLY_MOVE: Scenario =
    Scenario::new("three_early_move", 3, &[&[&[Append]], &[&[REPLACE_TWO]]])
        .spares(2)
        .harms(2)
        .reaching(&[MoveBeforeStart, MoveEnds]);

/// A move changes its destination, with a record on the way.
pub const THREE_REDIRECT: Scenario =
    Scenario::new("three_redirect", 3, &[&[&[REPLACE_TWO, Append, REPLACE_ONE]]])
        .spares(2)
        .harms(2)
        .retirements(1)
        .reaching(&[MoveEnds, Retired]);

/// A successor changes the destination of a move whose final roster may be out already.
pub const THREE_CROSSED_MOVES: Scenario =
    Scenario::new("three_crossed_moves", 3, &[&[&[REPLACE_TWO]], &[&[REPLACE_ONE]]]).spares(2).reaching(&[
        JointInherited,
        MoveBeforeStart,
        MoveEnds,
    ]);

/// A takeover races with a move, and may be a weak one.
pub const THREE_MOVE_RACE: Scenario = Scenario::new("three_move_race", 3, &[&[&[REPLACE_ONE], &[]]])
    .spares(1)
    .reboots(1)
    .harms(2)
    .reaching(&[JointInherited, WeakJointTakeover, StaleWriterServes, WeakTakeoverServes]);

/// Three keepers become four, and a takeover follows.
pub const THREE_TO_FOUR: Scenario = Scenario::new("three_to_four", 3, &[&[&[Append, ADD_ONE]], &[&[]]])
    .spares(1)
    .reboots(1)
    .harms(2)
    .reaching(&[JointInherited, HarmedKeeperSeated]);

/// A weak takeover begins a move while two of its four keepers lack a record.
pub const FOUR_WEAK_MOVE: Scenario = Scenario::new("four_weak_move", 4, &[&[&[Append]], &[&[ADD_ONE]]])
    .spares(1)
    .harms(2)
    .reaching(&[ProvisionalMove, MoveEnds]);

/// A leaver of a set of three may be brought back before its retirement arrives.
pub const THREE_MOVE_BACK: Scenario =
    Scenario::new("three_move_back", 3, &[&[&[REPLACE_ONE, REPLACE_ONE, Append]]])
        .spares(1)
        .harms(2)
        .retirements(1)
        .reaching(&[Retired]);

/// Two writers move the log at once, while keepers roll back and retire.
pub const THREE_RIVAL_MOVES: Scenario =
    Scenario::new("three_rival_moves", 3, &[&[&[REPLACE_ONE], &[REPLACE_ONE]]])
        .spares(1)
        .harms(2)
        .retirements(1)
        .reaching(&[WeakJointTakeover, ProvisionalMove, Retired]);

/// A stale writer moves, commits and trims during a takeover.
pub const THREE_TRIMMED_RACE: Scenario =
    Scenario::new("three_trimmed_race", 3, &[&[&[REPLACE_ONE, Append, Mark], &[]]])
        .spares(1)
        .reboots(1)
        .harms(2)
        .reaching(&[WeakJointTakeover, StartFromMark]);

/// Two takeovers at once inherit a move.
pub const THREE_JOINT_RIVALS: Scenario =
    Scenario::new("three_joint_rivals", 3, &[&[&[REPLACE_ONE]], &[&[], &[]]])
        .spares(1)
        .reboots(1)
        .harms(2)
        .reaching(&[WeakJointTakeover, RivalTakeovers]);

/// A successor changes the destination with a record to carry, and a keeper rolls back.
pub const THREE_TAIL_REDIRECT: Scenario =
    Scenario::new("three_tail_redirect", 3, &[&[&[Append, REPLACE_ONE]], &[&[REPLACE_ONE]]])
        .spares(2)
        .harms(2)
        .reaching(&[JointInherited, MoveBeforeStart, MoveEnds]);
