//! Scenarios that begin with five keepers.

use super::Sight::*;
use super::Task::{Append, Mark};
use super::{Budget, NO_FAULTS, REPLACE_ONE, REPLACE_TWO, RESEAT_ONE, Scenario};

/// A takeover among records that each reached any keepers at all.
pub const HOLES: Scenario = Scenario {
    name: "holes",
    acts: &[&[&[Append, Append]], &[&[]]],
    keepers: 5,
    spares: 0,
    budget: Budget { restarts: 1, harms: 1, ..NO_FAULTS },
    reaches: &[Hole],
};

/// One takeover dies half way, and another finds what it left.
pub const THREE_WRITERS: Scenario = Scenario {
    name: "three_writers",
    acts: &[&[&[Append]], &[&[]], &[&[]]],
    keepers: 5,
    spares: 0,
    budget: Budget { harms: 1, ..NO_FAULTS },
    reaches: &[],
};

/// Keepers are trimmed to different points.
pub const MARKS: Scenario = Scenario {
    name: "marks",
    acts: &[&[&[Append, Mark, Append]], &[&[]]],
    keepers: 5,
    spares: 0,
    budget: Budget { restarts: 1, harms: 1, ..NO_FAULTS },
    reaches: &[StartFromMark],
};

/// A power cut, after which some keepers are older than they seem.
pub const WEAK_TAKEOVER: Scenario = Scenario {
    name: "weak_takeover",
    acts: &[&[&[Append]], &[&[]]],
    keepers: 5,
    spares: 0,
    budget: Budget { restarts: 3, harms: 2, ..NO_FAULTS },
    reaches: &[WeakTakeoverServes, HarmedKeeperSeated],
};

/// The old writer carries on through the takeover.
pub const STALE_WRITER: Scenario = Scenario {
    name: "stale_writer",
    acts: &[&[&[Append], &[]]],
    keepers: 5,
    spares: 0,
    budget: Budget { restarts: 2, harms: 1, ..NO_FAULTS },
    reaches: &[StaleWriterServes, WeakTakeoverServes],
};

/// Two takeovers at once, with a keeper that may forget its promise to either.
pub const RIVALS: Scenario = Scenario {
    name: "rivals",
    acts: &[&[&[]], &[&[], &[]]],
    keepers: 5,
    spares: 0,
    budget: Budget { restarts: 1, harms: 1, ..NO_FAULTS },
    reaches: &[RivalTakeovers],
};

/// Appends before and during a move.
pub const MOVE: Scenario = Scenario {
    name: "move",
    acts: &[&[&[Append, REPLACE_TWO, Append]]],
    keepers: 5,
    spares: 2,
    budget: Budget { harms: 1, ..NO_FAULTS },
    reaches: &[MoveEnds],
};

/// The newcomers can get a record only as part of a mark.
pub const TRIMMED_MOVE: Scenario = Scenario {
    name: "trimmed_move",
    acts: &[&[&[Append, Mark, REPLACE_TWO]]],
    keepers: 5,
    spares: 2,
    budget: Budget { harms: 1, ..NO_FAULTS },
    reaches: &[MoveEnds],
};

/// A keeper that restarted or forgot is seated anew, and then the writer dies.
pub const RESEAT: Scenario = Scenario {
    name: "reseat",
    acts: &[&[&[Append, RESEAT_ONE]], &[&[]]],
    keepers: 5,
    spares: 0,
    budget: Budget { restarts: 2, harms: 1, ..NO_FAULTS },
    reaches: &[HarmedKeeperSeated, JointInherited],
};

/// A takeover races with the seating of such a keeper.
pub const RESEAT_RACE: Scenario = Scenario {
    name: "reseat_race",
    acts: &[&[&[RESEAT_ONE], &[]]],
    keepers: 5,
    spares: 0,
    budget: Budget { restarts: 2, harms: 1, ..NO_FAULTS },
    reaches: &[StaleWriterServes, MoveEnds, WeakTakeoverServes],
};

/// A takeover races with a move, while keepers restart and roll back.
pub const MOVE_RACE: Scenario = Scenario {
    name: "move_race",
    acts: &[&[&[REPLACE_ONE], &[]]],
    keepers: 5,
    spares: 1,
    budget: Budget { restarts: 1, harms: 1, ..NO_FAULTS },
    reaches: &[JointInherited, StaleWriterServes, HarmedKeeperSeated],
};

/// A successor appends while it finishes a move, or turns back.
pub const INHERITED_MOVE: Scenario = Scenario {
    name: "inherited_move",
    acts: &[&[&[REPLACE_ONE]], &[&[Append]]],
    keepers: 5,
    spares: 1,
    budget: NO_FAULTS,
    reaches: &[JointInherited, MoveEnds],
};

/// Two writers move the log to different sets.
pub const CROSSED_MOVES: Scenario = Scenario {
    name: "crossed_moves",
    acts: &[&[&[REPLACE_ONE]], &[&[REPLACE_ONE]]],
    keepers: 5,
    spares: 2,
    budget: NO_FAULTS,
    reaches: &[JointInherited, MoveEnds],
};

/// The leaver retires, and keepers roll back to before the move.
pub const RETIREMENT: Scenario = Scenario {
    name: "retirement",
    acts: &[&[&[REPLACE_ONE, Append]]],
    keepers: 5,
    spares: 1,
    budget: Budget { harms: 2, retirements: 2, ..NO_FAULTS },
    reaches: &[Retired],
};

/// A leaver may be brought back before its retirement arrives.
pub const MOVE_BACK: Scenario = Scenario {
    name: "move_back",
    acts: &[&[&[REPLACE_ONE, REPLACE_ONE, Append]]],
    keepers: 5,
    spares: 1,
    budget: Budget { harms: 1, retirements: 1, ..NO_FAULTS },
    reaches: &[Retired],
};

/// The successor appends over what is left of its predecessor's records.
pub const HOLES_TWICE: Scenario = Scenario {
    name: "holes_twice",
    acts: &[&[&[Append, Append]], &[&[Append]]],
    keepers: 5,
    spares: 0,
    budget: Budget { restarts: 1, harms: 1, ..NO_FAULTS },
    reaches: &[Hole],
};

/// Both writers trim, and a keeper rolls back to any moment.
pub const MARKS_WITH_BACKUPS: Scenario = Scenario {
    name: "marks_with_backups",
    acts: &[&[&[Append, Mark]], &[&[Mark]]],
    keepers: 5,
    spares: 0,
    budget: Budget { restarts: 2, harms: 2, backups: 1, ..NO_FAULTS },
    reaches: &[StartFromMark, HarmedKeeperSeated],
};

/// A weak takeover finds what another left.
pub const WEAK_TWICE: Scenario = Scenario {
    name: "weak_twice",
    acts: &[&[&[Append]], &[&[]], &[&[]]],
    keepers: 5,
    spares: 0,
    budget: Budget { restarts: 2, harms: 1, ..NO_FAULTS },
    reaches: &[WeakTakeoverServes],
};

/// Both rivals may be weak.
pub const WEAK_RIVALS: Scenario = Scenario {
    name: "weak_rivals",
    acts: &[&[&[]], &[&[], &[]]],
    keepers: 5,
    spares: 0,
    budget: Budget { restarts: 2, harms: 1, ..NO_FAULTS },
    reaches: &[RivalTakeovers, WeakTakeoverServes],
};

/// A record, a move and a takeover, while keepers restart and roll back.
pub const TAIL_MOVE: Scenario = Scenario {
    name: "tail_move",
    acts: &[&[&[Append, REPLACE_ONE]], &[&[]]],
    keepers: 5,
    spares: 1,
    budget: Budget { restarts: 1, harms: 1, ..NO_FAULTS },
    reaches: &[JointInherited, HarmedKeeperSeated],
};

/// The two sets share only a bare majority.
pub const WIDE_TAIL_MOVE: Scenario = Scenario {
    name: "wide_tail_move",
    acts: &[&[&[Append, REPLACE_TWO]], &[&[]]],
    keepers: 5,
    spares: 2,
    budget: Budget { harms: 1, ..NO_FAULTS },
    reaches: &[JointInherited],
};

/// A retirement may be delayed into the next writer's time.
pub const RETIREMENT_AND_TAKEOVER: Scenario = Scenario {
    name: "retirement_and_takeover",
    acts: &[&[&[REPLACE_ONE]], &[&[Append]]],
    keepers: 5,
    spares: 1,
    budget: Budget { restarts: 1, harms: 1, retirements: 1, ..NO_FAULTS },
    reaches: &[Retired, JointInherited],
};

/// A keeper rolls back to any moment of a move or its own retirement.
pub const RETIREMENT_WITH_BACKUPS: Scenario = Scenario {
    name: "retirement_with_backups",
    acts: &[&[&[Append, REPLACE_ONE, Append]]],
    keepers: 5,
    spares: 1,
    budget: Budget { harms: 2, backups: 1, retirements: 2, ..NO_FAULTS },
    reaches: &[Retired],
};

/// A stale writer commits and seats a keeper anew during a takeover.
pub const TAIL_RESEAT_RACE: Scenario = Scenario {
    name: "tail_reseat_race",
    acts: &[&[&[Append, RESEAT_ONE], &[]]],
    keepers: 5,
    spares: 0,
    budget: Budget { restarts: 1, harms: 1, ..NO_FAULTS },
    reaches: &[StaleWriterServes, HarmedKeeperSeated],
};

/// A stale writer commits and moves during a takeover.
pub const TAIL_MOVE_RACE: Scenario = Scenario {
    name: "tail_move_race",
    acts: &[&[&[REPLACE_ONE, Append], &[]]],
    keepers: 5,
    spares: 1,
    budget: NO_FAULTS,
    reaches: &[StaleWriterServes, JointInherited],
};

/// A joint roster is inherited twice.
pub const MOVE_AND_TWO_TAKEOVERS: Scenario = Scenario {
    name: "move_and_two_takeovers",
    acts: &[&[&[REPLACE_ONE]], &[&[]], &[&[]]],
    keepers: 5,
    spares: 1,
    budget: Budget { harms: 1, ..NO_FAULTS },
    reaches: &[JointInherited],
};

/// A stale writer commits and moves during a takeover, and a keeper rolls back.
pub const TAIL_MOVE_RACE_WITH_ROLLBACK: Scenario = Scenario {
    name: "tail_move_race_with_rollback",
    budget: Budget { harms: 1, ..NO_FAULTS },
    ..TAIL_MOVE_RACE
};
