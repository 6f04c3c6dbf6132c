//! Scenarios that begin with five keepers.

use super::Sight::*;
use super::Task::{Append, Mark};
use super::{REPLACE_ONE, REPLACE_TWO, RESEAT_ONE, Scenario};

/// A takeover among records that each reached any keepers at all.
pub const HOLES: Scenario =
    Scenario::new("holes", 5, &[&[&[Append, Append]], &[&[]]]).reboots(1).harms(1).reaching(&[Hole]);

/// One takeover dies half way, and another finds what it left.
pub const THREE_WRITERS: Scenario =
    Scenario::new("three_writers", 5, &[&[&[Append]], &[&[]], &[&[]]]).harms(1);

/// Keepers are trimmed to different points.
pub const MARKS: Scenario = Scenario::new("marks", 5, &[&[&[Append, Mark, Append]], &[&[]]])
    .reboots(1)
    .harms(1)
    .reaching(&[StartFromMark]);

/// A power cut, after which some keepers are older than they seem.
pub const WEAK_TAKEOVER: Scenario = Scenario::new("weak_takeover", 5, &[&[&[Append]], &[&[]]])
    .reboots(3)
    .harms(2)
    .reaching(&[WeakTakeoverServes, HarmedKeeperSeated]);

/// More is lost than promised, in plain sight, and no takeover may go on as if it weren't.
pub const THREE_LOST: Scenario = Scenario::new("three_lost", 5, &[&[&[Append]], &[&[]]])
    .reboots(1)
    .evident_harms(3)
    .reaching(&[ServesAfterTwoLosses]);

/// The old writer carries on through the takeover.
pub const STALE_WRITER: Scenario = Scenario::new("stale_writer", 5, &[&[&[Append], &[]]])
    .reboots(2)
    .harms(1)
    .reaching(&[StaleWriterServes, WeakTakeoverServes]);

/// Two takeovers at once, with a keeper that may forget its promise to either.
pub const RIVALS: Scenario =
    Scenario::new("rivals", 5, &[&[&[]], &[&[], &[]]]).reboots(1).harms(1).reaching(&[RivalTakeovers]);

/// Appends before and during a move.
pub const MOVE: Scenario =
    Scenario::new("move", 5, &[&[&[Append, REPLACE_TWO, Append]]]).spares(2).harms(1).reaching(&[MoveEnds]);

/// The newcomers can get a record only as part of a mark.
pub const TRIMMED_MOVE: Scenario = Scenario::new("trimmed_move", 5, &[&[&[Append, Mark, REPLACE_TWO]]])
    .spares(2)
    .harms(1)
    .reaching(&[MoveEnds]);

/// A keeper that rebooted or forgot is seated anew, and then the writer dies.
pub const RESEAT: Scenario = Scenario::new("reseat", 5, &[&[&[Append, RESEAT_ONE]], &[&[]]])
    .reboots(2)
    .harms(1)
    .reaching(&[HarmedKeeperSeated, JointInherited]);

/// A takeover races with the seating of such a keeper.
pub const RESEAT_RACE: Scenario = Scenario::new("reseat_race", 5, &[&[&[RESEAT_ONE], &[]]])
    .reboots(2)
    .harms(1)
    .reaching(&[StaleWriterServes, MoveEnds, WeakTakeoverServes]);

/// A takeover races with a move, while keepers reboot and roll back.
pub const MOVE_RACE: Scenario = Scenario::new("move_race", 5, &[&[&[REPLACE_ONE], &[]]])
    .spares(1)
    .reboots(2)
    .harms(1)
    .reaching(&[JointInherited, StaleWriterServes, HarmedKeeperSeated]);

/// A successor appends while it finishes a move, or turns back.
pub const INHERITED_MOVE: Scenario = Scenario::new("inherited_move", 5, &[&[&[REPLACE_ONE]], &[&[Append]]])
    .spares(1)
    .reaching(&[JointInherited, MoveEnds]);

/// Two writers move the log to different sets.
pub const CROSSED_MOVES: Scenario =
    Scenario::new("crossed_moves", 5, &[&[&[REPLACE_ONE]], &[&[REPLACE_ONE]]])
        .spares(2)
        .reaching(&[JointInherited, MoveEnds]);

/// The leaver retires, and keepers roll back to before the move.
pub const RETIREMENT: Scenario = Scenario::new("retirement", 5, &[&[&[REPLACE_ONE, Append]]])
    .spares(1)
    .harms(2)
    .retirements(2)
    .reaching(&[Retired]);

/// A leaver may be brought back before its retirement arrives.
pub const MOVE_BACK: Scenario = Scenario::new("move_back", 5, &[&[&[REPLACE_ONE, REPLACE_ONE, Append]]])
    .spares(1)
    .harms(1)
    .retirements(1)
    .reaching(&[Retired]);

/// The successor appends over what is left of its predecessor's records.
pub const HOLES_TWICE: Scenario = Scenario::new("holes_twice", 5, &[&[&[Append, Append]], &[&[Append]]])
    .reboots(1)
    .harms(1)
    .reaching(&[Hole]);

/// Both writers trim, and a keeper rolls back to any moment.
pub const MARKS_WITH_BACKUPS: Scenario =
    Scenario::new("marks_with_backups", 5, &[&[&[Append, Mark]], &[&[Mark]]])
        .reboots(2)
        .harms(2)
        .backups(1)
        .reaching(&[StartFromMark, HarmedKeeperSeated]);

/// A weak takeover finds what another left.
pub const WEAK_TWICE: Scenario = Scenario::new("weak_twice", 5, &[&[&[Append]], &[&[]], &[&[]]])
    .reboots(2)
    .harms(1)
    .reaching(&[WeakTakeoverServes]);

/// Both rivals may be weak.
pub const WEAK_RIVALS: Scenario = Scenario::new("weak_rivals", 5, &[&[&[]], &[&[], &[]]])
    .reboots(2)
    .harms(2)
    .reaching(&[RivalTakeovers, WeakTakeoverServes]);

/// A record, a move and a takeover, while keepers reboot and roll back.
pub const TAIL_MOVE: Scenario = Scenario::new("tail_move", 5, &[&[&[Append, REPLACE_ONE]], &[&[]]])
    .spares(1)
    .reboots(2)
    .harms(1)
    .reaching(&[JointInherited, HarmedKeeperSeated]);

/// The two sets share only a bare majority.
pub const WIDE_TAIL_MOVE: Scenario = Scenario::new("wide_tail_move", 5, &[&[&[Append, REPLACE_TWO]], &[&[]]])
    .spares(2)
    .harms(1)
    .reaching(&[JointInherited]);

/// A retirement may be delayed into the next writer's time.
pub const RETIREMENT_AND_TAKEOVER: Scenario =
    Scenario::new("retirement_and_takeover", 5, &[&[&[REPLACE_ONE]], &[&[Append]]])
        .spares(1)
        .reboots(1)
        .harms(1)
        .retirements(1)
        .reaching(&[Retired, JointInherited]);

/// A keeper rolls back to any moment of a move or its own retirement.
pub const RETIREMENT_WITH_BACKUPS: Scenario =
    Scenario::new("retirement_with_backups", 5, &[&[&[Append, REPLACE_ONE, Append]]])
        .spares(1)
        .harms(2)
        .backups(1)
        .retirements(2)
        .reaching(&[Retired]);

/// A stale writer commits and seats a keeper anew during a takeover.
pub const TAIL_RESEAT_RACE: Scenario = Scenario::new("tail_reseat_race", 5, &[&[&[Append, RESEAT_ONE], &[]]])
    .reboots(1)
    .harms(1)
    .reaching(&[StaleWriterServes, HarmedKeeperSeated]);

/// A stale writer commits and moves during a takeover.
pub const TAIL_MOVE_RACE: Scenario = Scenario::new("tail_move_race", 5, &[&[&[REPLACE_ONE, Append], &[]]])
    .spares(1)
    .reaching(&[StaleWriterServes, JointInherited]);

/// A joint roster is inherited twice.
pub const MOVE_AND_TWO_TAKEOVERS: Scenario =
    Scenario::new("move_and_two_takeovers", 5, &[&[&[REPLACE_ONE]], &[&[]], &[&[]]])
        .spares(1)
        .harms(1)
        .reaching(&[JointInherited]);

/// A stale writer commits and moves during a takeover, and a keeper rolls back.
pub const TAIL_MOVE_RACE_WITH_ROLLBACK: Scenario =
    TAIL_MOVE_RACE.named("tail_move_race_with_rollback").harms(1);
