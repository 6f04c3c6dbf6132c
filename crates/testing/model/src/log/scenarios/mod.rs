//! The bounds within which the log is explored. A scenario says only who runs beside whom, what each
//! sets out to do, and how many faults there may be: the order of everything is left to the checker.

mod fewer;
mod five;
mod full;

use fewer::*;
use five::*;
use full::*;

use super::Rule;
use super::state::Generation;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Task {
    Append,
    /// Trims up to whatever is committed at the time.
    Mark,
    /// Ends the turn, and gives up whatever is uncommitted at the time.
    Abandon,
    /// Brings in other nodes, seats keepers anew that have rebooted, and lets any others go.
    /// If another move is under way, this becomes its destination.
    Move {
        strangers: usize,
        reseated: usize,
        leavers: usize,
    },
}

/// How often each thing may still happen. Delay, loss of messages and silence are unlimited.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Budget {
    pub reboots: u8,
    /// Rollbacks, losses and removals.
    pub harms: u8,
    /// Harms are only of the kinds that a takeover can see.
    pub harms_are_evident: bool,
    /// Copies of a folder to roll back to, besides the one from when the log was created.
    pub backups: u8,
    pub retirements: u8,
    /// Records that are accepted again by a note, in place of being stored again.
    pub notes: u8,
}

impl Budget {
    pub fn may_roll_back(&self) -> bool {
        self.harms > 0 && !self.harms_are_evident
    }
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
    MoveBeforeStart,
    ProvisionalMove,
    JointInherited,
    WeakJointTakeover,
    ServesAfterTwoLosses,
    Retired,
    NoteOverHole,
    NoteInherited,
    QuorumOverruled,
    AbandonedCommitted,
    Evacuated,
}

#[derive(Clone, Copy, Debug)]
pub struct Scenario {
    pub name: &'static str,
    /// The tasks of each writer of each act. Generations rise in this order, and the first has the log already.
    pub acts: &'static [&'static [&'static [Task]]],
    /// The size of the first roster.
    pub keepers: usize,
    /// Nodes besides those.
    pub spares: usize,
    pub budget: Budget,
    /// Takeovers may leave out what was never committed, and turn a move into an evacuation.
    pub lacks_room: bool,
    pub reaches: &'static [Sight],
}

impl Scenario {
    /// With no spares and no faults, until the methods below add them.
    const fn new(name: &'static str, keepers: usize, acts: &'static [&'static [&'static [Task]]]) -> Self {
        let budget =
            Budget { reboots: 0, harms: 0, harms_are_evident: false, backups: 0, retirements: 0, notes: 0 };
        Self { name, acts, keepers, spares: 0, budget, lacks_room: false, reaches: &[] }
    }

    const fn named(self, name: &'static str) -> Self {
        Self { name, ..self }
    }

    const fn spares(self, spares: usize) -> Self {
        Self { spares, ..self }
    }

    const fn reboots(mut self, count: u8) -> Self {
        self.budget.reboots = count;
        self
    }

    const fn harms(mut self, count: u8) -> Self {
        self.budget.harms = count;
        self
    }

    const fn evident_harms(mut self, count: u8) -> Self {
        self.budget.harms_are_evident = true;
        self.harms(count)
    }

    const fn backups(mut self, count: u8) -> Self {
        self.budget.backups = count;
        self
    }

    const fn retirements(mut self, count: u8) -> Self {
        self.budget.retirements = count;
        self
    }

    /// Allows more notes than any scenario has a use for. Without, keepers store every record again.
    const fn with_notes(mut self) -> Self {
        self.budget.notes = 32;
        self
    }

    const fn lacking_room(self) -> Self {
        Self { lacks_room: true, ..self }
    }

    const fn reaching(self, reaches: &'static [Sight]) -> Self {
        Self { reaches, ..self }
    }

    /// Each generation, and its act.
    pub(super) fn writers(&self) -> impl Iterator<Item = (Generation, u8)> {
        (1..).zip((0..).zip(self.acts).flat_map(|(act, writers)| std::iter::repeat_n(act, writers.len())))
    }

    pub(super) fn tasks(&self, generation: Generation) -> &'static [Task] {
        let mut scripts = self.acts.iter().copied().flatten();
        scripts.nth(usize::from(generation) - 1).expect("only the scenario's writers run")
    }
}

const REPLACE_ONE: Task = Task::Move { strangers: 1, reseated: 0, leavers: 1 };
const REPLACE_TWO: Task = Task::Move { strangers: 2, reseated: 0, leavers: 2 };
const RESEAT_ONE: Task = Task::Move { strangers: 0, reseated: 1, leavers: 0 };
const RESEAT_TWO: Task = Task::Move { strangers: 0, reseated: 2, leavers: 0 };
const ADD_ONE: Task = Task::Move { strangers: 1, reseated: 0, leavers: 0 };
const ADD_TWO: Task = Task::Move { strangers: 2, reseated: 0, leavers: 0 };

/// Checked by the tests.
pub const QUICK: &[Scenario] = &[
    HOLES,
    THREE_WRITERS,
    MARKS,
    WEAK_TAKEOVER,
    THREE_LOST,
    STALE_WRITER,
    RIVALS,
    MOVE,
    TRIMMED_MOVE,
    RESEAT,
    RESEAT_RACE,
    INHERITED_MOVE,
    RETIREMENT,
    FOUNDING,
    FOUNDING_RACE,
    THREE_RESEAT,
    THREE_TWO_HARMS,
    THREE_REBUILT,
    FOUR_REBUILT,
    THREE_EARLY_MOVE,
    THREE_REDIRECT,
    THREE_CROSSED_MOVES,
    THREE_MOVE_RACE,
    THREE_TO_FOUR,
    FOUR_WEAK_MOVE,
    THREE_MOVE_BACK,
    FOUR_REACCEPT,
    THREE_REACCEPT,
    ABANDON,
    ABANDON_RACE,
    THREE_ABANDON_INHERITED,
    THREE_ABANDON_MOVE,
    LEAVE_OUT,
    THREE_EVACUATION,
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
    MOVE_RACE,
    CROSSED_MOVES,
    MOVE_BACK,
    THREE_RIVAL_MOVES,
    THREE_TRIMMED_RACE,
    THREE_JOINT_RIVALS,
    THREE_TAIL_REDIRECT,
    REACCEPT,
    ABANDON_TWO,
    FOUR_ABANDON_RIVALS,
    EVACUATION,
    THREE_EVACUATION_INHERITED,
    THREE_EVACUATION_RACE,
];

/// Each rule, with a scenario that is safe with it and unsafe without.
pub const NEEDED: &[(Rule, Scenario)] = &[
    (Rule::CommitOnThree, HOLES),
    (Rule::AppendsNameTheIncarnation, STALE_WRITER),
    (Rule::DistrustRebooted, WEAK_TAKEOVER),
    (Rule::StrongTakeoverKeepsLabels, WEAK_TAKEOVER),
    (Rule::WeakRosterOnAll, WEAK_RIVALS),
    (Rule::ProvisionalRoster, WEAK_TAKEOVER),
    (Rule::SilenceIsNoLoss, HOLES),
    (Rule::AtMostTwoLost, THREE_LOST),
    (Rule::QuorumOfThree, THREE_TWO_HARMS),
    (Rule::AuthorOrder, HOLES),
    (Rule::RestampRoster, INHERITED_MOVE),
    (Rule::RestampRecords, THREE_WRITERS),
    (Rule::MarkWithRoster, TRIMMED_MOVE),
    (Rule::JointRoster, MOVE),
    (Rule::JointStoredFirst, MOVE),
    (Rule::StrongRosterFirst, INHERITED_MOVE),
    (Rule::FounderHearsAll, FOUNDING),
    (Rule::JointStaysProvisional, FOUR_WEAK_MOVE),
    (Rule::EndAfterStart, THREE_EARLY_MOVE),
    (Rule::CommitInOldSet, MOVE),
    (Rule::CopyTail, MOVE),
    (Rule::LateRetirementRefused, THREE_MOVE_BACK),
    (Rule::ForwardingPointer, RETIREMENT),
    (Rule::ReacceptanceIsNoted, REACCEPT),
    (Rule::ReacceptSameAuthor, ABANDON),
    (Rule::AbandonAfterStart, THREE_ABANDON_INHERITED),
    (Rule::AbandonedUntouched, ABANDON),
    (Rule::OnlyTrustedSeatsLack, LEAVE_OUT),
    (Rule::OnlyStrongLeavesOut, LEAVE_OUT),
    (Rule::OnlyStrongTrustsCommits, LEAVE_OUT),
    (Rule::EverySetLacks, THREE_EVACUATION),
    (Rule::EvacuationStoredFirst, EVACUATION),
    (Rule::EvacuationIsFinal, THREE_EVACUATION),
    (Rule::EvacuationIsInherited, THREE_EVACUATION_INHERITED),
];

/// Rules whose removal has done no harm, with a scenario that gives it the chance.
pub const HARMLESS: &[(Rule, Scenario)] = &[
    (Rule::BriefBeforeRecords, STALE_WRITER),
    (Rule::CommitInNewSet, INHERITED_MOVE),
    (Rule::BothSetsUntilFinalStored, INHERITED_MOVE),
    (Rule::InstallOutranksRetirement, THREE_MOVE_BACK),
    (Rule::UntouchedRoster, ABANDON),
    (Rule::UntouchedRecords, ABANDON),
];
