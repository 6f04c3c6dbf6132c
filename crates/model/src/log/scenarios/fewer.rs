//! Scenarios that begin with one, three or four keepers. These leave room for more to happen at once.

use super::Sight::*;
use super::Task::{Append, Mark};
use super::{ADD_ONE, ADD_TWO, Budget, NO_FAULTS, REPLACE_ONE, REPLACE_TWO, RESEAT_ONE, Scenario};

/// A founder's log reaches three hosts, and the founder may come back as it was when alone.
pub const FOUNDING: Scenario = Scenario {
    name: "founding",
    acts: &[&[&[ADD_TWO, Append]], &[&[ADD_TWO]]],
    keepers: 1,
    spares: 2,
    budget: Budget { restarts: 1, harms: 1, ..NO_FAULTS },
    reaches: &[MoveBeforeStart, ProvisionalMove, MoveEnds],
};

/// Two writers try to spread a founder's log, to different hosts.
pub const FOUNDING_RACE: Scenario = Scenario {
    name: "founding_race",
    acts: &[&[&[ADD_TWO], &[ADD_TWO]]],
    keepers: 1,
    spares: 3,
    budget: NO_FAULTS,
    reaches: &[MoveBeforeStart, MoveEnds],
};

/// One of three keepers is lost or restarts, so that no START can commit without a move.
pub const THREE_RESEAT: Scenario = Scenario {
    name: "three_reseat",
    acts: &[&[&[Append]], &[&[RESEAT_ONE]]],
    keepers: 3,
    spares: 0,
    budget: Budget { restarts: 2, harms: 1, ..NO_FAULTS },
    reaches: &[MoveBeforeStart, ProvisionalMove, HarmedKeeperSeated],
};

/// A successor replaces most of three keepers while it commits what it inherited.
pub const THREE_EARLY_MOVE: Scenario = Scenario {
    name: "three_early_move",
    acts: &[&[&[Append]], &[&[REPLACE_TWO]]],
    keepers: 3,
    spares: 2,
    budget: Budget { harms: 1, ..NO_FAULTS },
    reaches: &[MoveBeforeStart, MoveEnds],
};

/// A move changes its destination, with a record on the way.
pub const THREE_REDIRECT: Scenario = Scenario {
    name: "three_redirect",
    acts: &[&[&[REPLACE_TWO, Append, REPLACE_ONE]]],
    keepers: 3,
    spares: 2,
    budget: Budget { harms: 1, retirements: 1, ..NO_FAULTS },
    reaches: &[MoveEnds, Retired],
};

/// A successor changes the destination of a move whose final roster may be out already.
pub const THREE_CROSSED_MOVES: Scenario = Scenario {
    name: "three_crossed_moves",
    acts: &[&[&[REPLACE_TWO]], &[&[REPLACE_ONE]]],
    keepers: 3,
    spares: 2,
    budget: NO_FAULTS,
    reaches: &[JointInherited, MoveBeforeStart, MoveEnds],
};

/// A takeover races with a move, and may find one set trusted and the other not.
pub const THREE_MOVE_RACE: Scenario = Scenario {
    name: "three_move_race",
    acts: &[&[&[REPLACE_ONE], &[]]],
    keepers: 3,
    spares: 1,
    budget: Budget { restarts: 1, harms: 1, ..NO_FAULTS },
    reaches: &[JointInherited, OneSetWeak, StaleWriterServes, WeakTakeoverServes],
};

/// Three keepers become four, and a takeover follows.
pub const THREE_TO_FOUR: Scenario = Scenario {
    name: "three_to_four",
    acts: &[&[&[Append, ADD_ONE]], &[&[]]],
    keepers: 3,
    spares: 1,
    budget: Budget { restarts: 1, harms: 1, ..NO_FAULTS },
    reaches: &[JointInherited, HarmedKeeperSeated],
};

/// A weak takeover begins a move while two of its four keepers lack a record.
pub const FOUR_WEAK_MOVE: Scenario = Scenario {
    name: "four_weak_move",
    acts: &[&[&[Append]], &[&[ADD_ONE]]],
    keepers: 4,
    spares: 1,
    budget: Budget { harms: 2, ..NO_FAULTS },
    reaches: &[ProvisionalMove, MoveEnds],
};

/// A leaver of a set of three may be brought back before its retirement arrives.
pub const THREE_MOVE_BACK: Scenario = Scenario {
    name: "three_move_back",
    acts: &[&[&[REPLACE_ONE, REPLACE_ONE, Append]]],
    keepers: 3,
    spares: 1,
    budget: Budget { harms: 1, retirements: 1, ..NO_FAULTS },
    reaches: &[Retired],
};

/// Two writers move the log at once, while keepers roll back and retire.
pub const THREE_RIVAL_MOVES: Scenario = Scenario {
    name: "three_rival_moves",
    acts: &[&[&[REPLACE_ONE], &[REPLACE_ONE]]],
    keepers: 3,
    spares: 1,
    budget: Budget { harms: 1, retirements: 1, ..NO_FAULTS },
    reaches: &[OneSetWeak, ProvisionalMove, Retired],
};

/// A stale writer moves, commits and trims during a takeover.
pub const THREE_TRIMMED_RACE: Scenario = Scenario {
    name: "three_trimmed_race",
    acts: &[&[&[REPLACE_ONE, Append, Mark], &[]]],
    keepers: 3,
    spares: 1,
    budget: Budget { restarts: 1, harms: 1, ..NO_FAULTS },
    reaches: &[OneSetWeak, StartFromMark],
};

/// Two takeovers at once inherit a move.
pub const THREE_JOINT_RIVALS: Scenario = Scenario {
    name: "three_joint_rivals",
    acts: &[&[&[REPLACE_ONE]], &[&[], &[]]],
    keepers: 3,
    spares: 1,
    budget: Budget { restarts: 1, harms: 1, ..NO_FAULTS },
    reaches: &[OneSetWeak, RivalTakeovers],
};

/// A successor changes the destination with a record to carry, and a keeper rolls back.
pub const THREE_TAIL_REDIRECT: Scenario = Scenario {
    name: "three_tail_redirect",
    acts: &[&[&[Append, REPLACE_ONE]], &[&[REPLACE_ONE]]],
    keepers: 3,
    spares: 2,
    budget: Budget { harms: 1, ..NO_FAULTS },
    reaches: &[JointInherited, MoveBeforeStart, MoveEnds],
};
