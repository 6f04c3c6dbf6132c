//! The bounds within which the log is explored. A scenario says only who runs beside whom, what each
//! sets out to do, and how many faults there may be: the order of everything is left to the checker.

use Sight::*;
use Task::{Append, Mark};

use super::Rule;
use super::state::Generation;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Task {
    Append,
    /// Trims up to whatever is committed at the time.
    Mark,
    /// Brings in other nodes in place of any keepers, and seats keepers anew that have restarted.
    Move {
        strangers: usize,
        reseated: usize,
    },
}

/// How often each thing may still happen. Delay, loss of messages and silence are unlimited.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Budget {
    pub restarts: u8,
    /// Rollbacks and losses.
    pub harms: u8,
    /// Copies of a folder to roll back to, besides the one from when the log was created.
    pub backups: u8,
    pub retirements: u8,
}

/// A situation that shows a scenario to be testing what it is meant to.
#[derive(Clone, Copy, Debug)]
pub enum Sight {
    Hole,
    StartFromMark,
    WeakTakeoverServes,
    HarmedKeeperSeated,
    StaleWriterServes,
    RivalTakeovers,
    MoveEnds,
    MoveTurnsBack,
    JointInherited,
    Retired,
}

#[derive(Clone, Copy, Debug)]
pub struct Scenario {
    pub name: &'static str,
    /// The tasks of each writer of each act. Generations rise in this order, and the first is already serving.
    pub acts: &'static [&'static [&'static [Task]]],
    /// Nodes besides the first five keepers.
    pub spares: usize,
    pub budget: Budget,
    pub reaches: &'static [Sight],
}

impl Scenario {
    /// Each generation, and its act.
    pub(super) fn writers(&self) -> impl Iterator<Item = (Generation, u8)> {
        (1..).zip((0..).zip(self.acts).flat_map(|(act, writers)| std::iter::repeat_n(act, writers.len())))
    }

    pub(super) fn tasks(&self, generation: Generation) -> &'static [Task] {
        let mut scripts = self.acts.iter().copied().flatten();
        scripts.nth(usize::from(generation) - 1).expect("only the scenario's writers run")
    }
}

const REPLACE_ONE: Task = Task::Move { strangers: 1, reseated: 0 };
const REPLACE_TWO: Task = Task::Move { strangers: 2, reseated: 0 };
const RESEAT_ONE: Task = Task::Move { strangers: 0, reseated: 1 };
const NO_FAULTS: Budget = Budget { restarts: 0, harms: 0, backups: 0, retirements: 0 };

/// A takeover among records that each reached any keepers at all.
const HOLES: Scenario = Scenario {
    name: "holes",
    acts: &[&[&[Append, Append]], &[&[]]],
    spares: 0,
    budget: Budget { restarts: 1, harms: 1, ..NO_FAULTS },
    reaches: &[Hole],
};

/// One takeover dies half way, and another finds what it left.
const THREE_WRITERS: Scenario = Scenario {
    name: "three_writers",
    acts: &[&[&[Append]], &[&[]], &[&[]]],
    spares: 0,
    budget: Budget { harms: 1, ..NO_FAULTS },
    reaches: &[],
};

/// Keepers are trimmed to different points.
const MARKS: Scenario = Scenario {
    name: "marks",
    acts: &[&[&[Append, Mark, Append]], &[&[]]],
    spares: 0,
    budget: Budget { restarts: 1, harms: 1, ..NO_FAULTS },
    reaches: &[StartFromMark],
};

/// A power cut, after which some keepers are older than they seem.
const WEAK_TAKEOVER: Scenario = Scenario {
    name: "weak_takeover",
    acts: &[&[&[Append]], &[&[]]],
    spares: 0,
    budget: Budget { restarts: 3, harms: 2, ..NO_FAULTS },
    reaches: &[WeakTakeoverServes, HarmedKeeperSeated],
};

/// The old writer carries on through the takeover.
const STALE_WRITER: Scenario = Scenario {
    name: "stale_writer",
    acts: &[&[&[Append], &[]]],
    spares: 0,
    budget: Budget { restarts: 2, harms: 1, ..NO_FAULTS },
    reaches: &[StaleWriterServes, WeakTakeoverServes],
};

/// Two takeovers at once, with a keeper that may forget its promise to either.
const RIVALS: Scenario = Scenario {
    name: "rivals",
    acts: &[&[&[]], &[&[], &[]]],
    spares: 0,
    budget: Budget { restarts: 1, harms: 1, ..NO_FAULTS },
    reaches: &[RivalTakeovers],
};

/// Appends before and during a move.
const MOVE: Scenario = Scenario {
    name: "move",
    acts: &[&[&[Append, REPLACE_TWO, Append]]],
    spares: 2,
    budget: Budget { harms: 1, ..NO_FAULTS },
    reaches: &[MoveEnds, MoveTurnsBack],
};

/// The newcomers can get a record only as part of a mark.
const TRIMMED_MOVE: Scenario = Scenario {
    name: "trimmed_move",
    acts: &[&[&[Append, Mark, REPLACE_TWO]]],
    spares: 2,
    budget: Budget { harms: 1, ..NO_FAULTS },
    reaches: &[MoveEnds],
};

/// A keeper that restarted or forgot is seated anew, and then the writer dies.
const RESEAT: Scenario = Scenario {
    name: "reseat",
    acts: &[&[&[Append, RESEAT_ONE]], &[&[]]],
    spares: 0,
    budget: Budget { restarts: 2, harms: 1, ..NO_FAULTS },
    reaches: &[HarmedKeeperSeated, JointInherited],
};

/// A takeover races with the seating of such a keeper.
const RESEAT_RACE: Scenario = Scenario {
    name: "reseat_race",
    acts: &[&[&[RESEAT_ONE], &[]]],
    spares: 0,
    budget: Budget { restarts: 2, harms: 1, ..NO_FAULTS },
    reaches: &[StaleWriterServes, MoveEnds, WeakTakeoverServes],
};

/// A takeover races with a move, while keepers restart and roll back.
const MOVE_RACE: Scenario = Scenario {
    name: "move_race",
    acts: &[&[&[REPLACE_ONE], &[]]],
    spares: 1,
    budget: Budget { restarts: 1, harms: 1, ..NO_FAULTS },
    reaches: &[JointInherited, StaleWriterServes, HarmedKeeperSeated],
};

/// A successor appends while it finishes a move, in either set.
const INHERITED_MOVE: Scenario = Scenario {
    name: "inherited_move",
    acts: &[&[&[REPLACE_ONE]], &[&[Append]]],
    spares: 1,
    budget: NO_FAULTS,
    reaches: &[JointInherited, MoveEnds, MoveTurnsBack],
};

/// Two writers move the log to different sets.
const CROSSED_MOVES: Scenario = Scenario {
    name: "crossed_moves",
    acts: &[&[&[REPLACE_ONE]], &[&[REPLACE_ONE]]],
    spares: 2,
    budget: NO_FAULTS,
    reaches: &[JointInherited, MoveEnds],
};

/// The leaver retires, and keepers roll back to before the move.
const RETIREMENT: Scenario = Scenario {
    name: "retirement",
    acts: &[&[&[REPLACE_ONE, Append]]],
    spares: 1,
    budget: Budget { harms: 2, retirements: 2, ..NO_FAULTS },
    reaches: &[Retired],
};

/// A leaver may be brought back before its retirement arrives.
const MOVE_BACK: Scenario = Scenario {
    name: "move_back",
    acts: &[&[&[REPLACE_ONE, REPLACE_ONE, Append]]],
    spares: 1,
    budget: Budget { harms: 1, retirements: 1, ..NO_FAULTS },
    reaches: &[Retired],
};

/// The successor appends over what is left of its predecessor's records.
const HOLES_TWICE: Scenario = Scenario {
    name: "holes_twice",
    acts: &[&[&[Append, Append]], &[&[Append]]],
    spares: 0,
    budget: Budget { restarts: 1, harms: 1, ..NO_FAULTS },
    reaches: &[Hole],
};

/// Both writers trim, and a keeper rolls back to any moment.
const MARKS_WITH_BACKUPS: Scenario = Scenario {
    name: "marks_with_backups",
    acts: &[&[&[Append, Mark]], &[&[Mark]]],
    spares: 0,
    budget: Budget { restarts: 2, harms: 2, backups: 1, ..NO_FAULTS },
    reaches: &[StartFromMark, HarmedKeeperSeated],
};

/// A weak takeover finds what another left.
const WEAK_TWICE: Scenario = Scenario {
    name: "weak_twice",
    acts: &[&[&[Append]], &[&[]], &[&[]]],
    spares: 0,
    budget: Budget { restarts: 2, harms: 1, ..NO_FAULTS },
    reaches: &[WeakTakeoverServes],
};

/// Both rivals may be weak.
const WEAK_RIVALS: Scenario = Scenario {
    name: "weak_rivals",
    acts: &[&[&[]], &[&[], &[]]],
    spares: 0,
    budget: Budget { restarts: 2, harms: 1, ..NO_FAULTS },
    reaches: &[RivalTakeovers, WeakTakeoverServes],
};

/// A record, a move and a takeover, while keepers restart and roll back.
const TAIL_MOVE: Scenario = Scenario {
    name: "tail_move",
    acts: &[&[&[Append, REPLACE_ONE]], &[&[]]],
    spares: 1,
    budget: Budget { restarts: 1, harms: 1, ..NO_FAULTS },
    reaches: &[JointInherited, HarmedKeeperSeated],
};

/// The two sets share only a bare majority.
const WIDE_TAIL_MOVE: Scenario = Scenario {
    name: "wide_tail_move",
    acts: &[&[&[Append, REPLACE_TWO]], &[&[]]],
    spares: 2,
    budget: Budget { harms: 1, ..NO_FAULTS },
    reaches: &[JointInherited],
};

/// A retirement may be delayed into the next writer's time.
const RETIREMENT_AND_TAKEOVER: Scenario = Scenario {
    name: "retirement_and_takeover",
    acts: &[&[&[REPLACE_ONE]], &[&[Append]]],
    spares: 1,
    budget: Budget { restarts: 1, harms: 1, retirements: 1, ..NO_FAULTS },
    reaches: &[Retired, JointInherited],
};

/// A keeper rolls back to any moment of a move or its own retirement.
const RETIREMENT_WITH_BACKUPS: Scenario = Scenario {
    name: "retirement_with_backups",
    acts: &[&[&[Append, REPLACE_ONE, Append]]],
    spares: 1,
    budget: Budget { harms: 2, backups: 1, retirements: 2, ..NO_FAULTS },
    reaches: &[Retired],
};

/// A stale writer commits and seats a keeper anew during a takeover.
const TAIL_RESEAT_RACE: Scenario = Scenario {
    name: "tail_reseat_race",
    acts: &[&[&[Append, RESEAT_ONE], &[]]],
    spares: 0,
    budget: Budget { restarts: 1, harms: 1, ..NO_FAULTS },
    reaches: &[StaleWriterServes, HarmedKeeperSeated],
};

/// A stale writer commits and moves during a takeover.
const TAIL_MOVE_RACE: Scenario = Scenario {
    name: "tail_move_race",
    acts: &[&[&[REPLACE_ONE, Append], &[]]],
    spares: 1,
    budget: NO_FAULTS,
    reaches: &[StaleWriterServes, JointInherited],
};

/// A joint roster is inherited twice.
const MOVE_AND_TWO_TAKEOVERS: Scenario = Scenario {
    name: "move_and_two_takeovers",
    acts: &[&[&[REPLACE_ONE]], &[&[]], &[&[]]],
    spares: 1,
    budget: Budget { harms: 1, ..NO_FAULTS },
    reaches: &[JointInherited],
};

/// A stale writer commits and moves during a takeover, and a keeper rolls back.
const TAIL_MOVE_RACE_WITH_ROLLBACK: Scenario = Scenario {
    name: "tail_move_race_with_rollback",
    budget: Budget { harms: 1, ..NO_FAULTS },
    ..TAIL_MOVE_RACE
};

/// Checked by the tests.
pub const QUICK: &[Scenario] = &[
    HOLES,
    THREE_WRITERS,
    MARKS,
    WEAK_TAKEOVER,
    STALE_WRITER,
    RIVALS,
    MOVE,
    TRIMMED_MOVE,
    RESEAT,
    RESEAT_RACE,
    MOVE_RACE,
    INHERITED_MOVE,
    CROSSED_MOVES,
    RETIREMENT,
    MOVE_BACK,
];

/// Checked by the `deep` example.
pub const DEEP: &[Scenario] = &[
    HOLES_TWICE,
    MARKS_WITH_BACKUPS,
    WEAK_TWICE,
    WEAK_RIVALS,
    TAIL_MOVE,
    WIDE_TAIL_MOVE,
    RETIREMENT_AND_TAKEOVER,
    RETIREMENT_WITH_BACKUPS,
    TAIL_RESEAT_RACE,
    TAIL_MOVE_RACE,
    TAIL_MOVE_RACE_WITH_ROLLBACK,
    MOVE_AND_TWO_TAKEOVERS,
];

/// Each rule, with a scenario that is safe with it and unsafe without.
pub const NEEDED: &[(Rule, Scenario)] = &[
    (Rule::CommitOnThree, HOLES),
    (Rule::AppendsNameTheLife, STALE_WRITER),
    (Rule::DistrustRestarted, WEAK_TAKEOVER),
    (Rule::StrongTakeoverKeepsLabels, WEAK_TAKEOVER),
    (Rule::WeakRosterOnAll, WEAK_RIVALS),
    (Rule::ProvisionalRoster, WEAK_TAKEOVER),
    (Rule::RefusalEndsTakeover, WEAK_RIVALS),
    (Rule::AuthorOrder, HOLES),
    (Rule::RestampRoster, INHERITED_MOVE),
    (Rule::RestampRecords, THREE_WRITERS),
    (Rule::MarkRidesAlong, TRIMMED_MOVE),
    (Rule::JointRoster, MOVE),
    (Rule::JointStoredFirst, MOVE),
    (Rule::RosterFirstOrCommitInNewSet, INHERITED_MOVE),
    (Rule::CommitInOldSet, MOVE),
    (Rule::CopyTail, MOVE),
    (Rule::LateRetirementRefused, MOVE_BACK),
    (Rule::ForwardingPointer, RETIREMENT),
    (Rule::BudgetCoversOldRosters, RETIREMENT),
];

/// Rules whose removal has done no harm, with a scenario that gives it the chance.
pub const HARMLESS: &[(Rule, Scenario)] = &[
    (Rule::StrongRosterFirst, INHERITED_MOVE),
    (Rule::CommitInNewSet, INHERITED_MOVE),
    (Rule::BothSetsUntilFinalStored, INHERITED_MOVE),
    (Rule::InstallOutranksRetirement, MOVE_BACK),
];
