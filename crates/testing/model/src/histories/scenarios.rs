//! The bounds within which restores are explored.

use super::takeover::TakeoverEnd::{self, Appended, Begun, Briefed};
use super::{HOMES, Loss, Nodes, Rule};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Design {
    /// What Kelpie does.
    Branches,
    /// A catalog entry names the log's keepers and a term, and every weak takeover goes through it.
    Registry,
}

/// How many of each step a stage may have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Budget {
    pub writes: u8,
    pub moves: u8,
    pub takeovers: u8,
    pub losses: u8,
}

#[derive(Clone, Copy, Debug)]
pub struct Scenario {
    pub name: &'static str,
    pub(super) design: Design,
    /// Before the backup, between that and the restore, and afterwards.
    pub(super) stages: [Budget; 3],
    /// The second stage runs on copies, and the real cluster is never restored.
    pub(super) is_drill: bool,
    /// The sets of nodes that may go back, for backups that were made host by host.
    pub(super) restored: &'static [Nodes],
    /// Those nodes can tell that their folders are copies.
    pub(super) is_by_files: bool,
    pub(super) destinations: &'static [Nodes],
    pub(super) interruptions: &'static [TakeoverEnd],
    pub(super) losses: &'static [Loss],
    pub(super) may_be_lost: Nodes,
    /// The sets of nodes that may be all that run when an operator gives the word.
    pub(super) resuming: &'static [Nodes],
    /// The word needs a margin, and covers a folder that was swapped too. If not, the margin is waived.
    pub(super) has_margin: bool,
    pub(super) may_salvage: bool,
    /// Otherwise a write goes to the lowest or the highest quorum.
    pub(super) tries_all_subsets: bool,
}

impl Scenario {
    pub(super) fn has_word(&self) -> bool {
        !self.resuming.is_empty()
    }

    /// Whether nothing is ever undone: there is no restore, no drill and no false word.
    pub(super) fn has_one_history(&self) -> bool {
        self.is_drill && self.stages[1] == NOTHING && !self.has_margin && !self.may_salvage
    }
}

const fn budget(writes: u8, moves: u8, takeovers: u8, losses: u8) -> Budget {
    Budget { writes, moves, takeovers, losses }
}

const NOTHING: Budget = budget(0, 0, 0, 0);
const AWAY: Nodes = 0b1111_1000;

const RESTORE: Scenario = Scenario {
    name: "histories_restore",
    design: Design::Branches,
    stages: [NOTHING, budget(2, 0, 1, 0), budget(1, 0, 2, 2)],
    is_drill: false,
    restored: &[Nodes::MAX],
    is_by_files: false,
    destinations: &[],
    interruptions: &[],
    losses: &[Loss::Undone],
    may_be_lost: HOMES,
    resuming: &[],
    has_margin: false,
    may_salvage: false,
    tries_all_subsets: false,
};
/// A folder that turns up is given a seat again.
const RESEAT: Scenario = Scenario {
    name: "histories_reseat",
    stages: [NOTHING, budget(2, 0, 0, 0), budget(1, 1, 2, 2)],
    destinations: &[HOMES],
    may_be_lost: 0b11100,
    ..RESTORE
};
const INTERRUPTED: Scenario = Scenario {
    name: "histories_interrupted",
    stages: [budget(1, 0, 0, 0), budget(0, 0, 1, 0), budget(0, 0, 3, 2)],
    interruptions: &[Briefed(1), Briefed(3), Appended(1)],
    losses: &[Loss::Undone, Loss::Backup, Loss::Emptied],
    may_be_lost: 0b11001,
    ..RESTORE
};
const HOST_BY_HOST: Scenario = Scenario {
    name: "histories_host_by_host",
    stages: [NOTHING, budget(2, 0, 1, 0), budget(1, 0, 2, 2)],
    restored: &[0b00111, 0b01111, 0b11100],
    may_be_lost: 0b11001,
    ..RESTORE
};
/// One or two hosts are left out of a restore, and are there for the log's first recovery.
const LEFT_OUT: Scenario = Scenario {
    name: "histories_left_out",
    stages: [NOTHING, budget(1, 1, 1, 0), budget(1, 0, 2, 0)],
    restored: &[!0b0_0001, !0b0_0011, !0b1_1000, !0b1001_0000],
    is_by_files: true,
    destinations: &[HOMES, AWAY, 0b0011_1110],
    ..RESTORE
};
const DRILL: Scenario = Scenario {
    name: "histories_drill",
    stages: [NOTHING, budget(1, 0, 2, 0), budget(1, 0, 1, 2)],
    is_drill: true,
    interruptions: &[Briefed(2), Appended(2)],
    ..RESTORE
};
/// Either history may take the log away or bring it home, and the backup may be of the middle of a move.
const MOVES: Scenario = Scenario {
    name: "histories_moves",
    stages: [budget(0, 1, 0, 0), budget(0, 1, 1, 0), budget(1, 0, 2, 2)],
    destinations: &[HOMES, AWAY],
    may_be_lost: 0b1001_1000,
    ..RESTORE
};
const REAL_MOVES: Scenario = Scenario {
    name: "histories_real_moves",
    stages: [NOTHING, budget(1, 1, 0, 0), budget(1, 1, 2, 2)],
    ..MOVES
};

/// The cluster is never restored, so the word is true. Two hosts are lost besides those that are absent.
const RESUME: Scenario = Scenario {
    name: "histories_resume",
    stages: [NOTHING, NOTHING, budget(1, 0, 3, 2)],
    is_drill: true,
    losses: &[Loss::Backup, Loss::Emptied],
    may_be_lost: 0b00111,
    resuming: &[0b00111, 0b11100, 0b11110],
    ..RESTORE
};
const RESUME_INTERRUPTED: Scenario = Scenario {
    name: "histories_resume_interrupted",
    stages: [NOTHING, NOTHING, budget(1, 0, 3, 1)],
    interruptions: INTERRUPTED.interruptions,
    may_be_lost: 0b10100,
    ..RESUME
};
const RESUME_INTERRUPTED_LOSSES: Scenario = Scenario {
    name: "histories_resume_interrupted_losses",
    stages: [NOTHING, NOTHING, budget(1, 0, 2, 2)],
    interruptions: &[Briefed(3), Begun, Appended(1)],
    may_be_lost: HOMES,
    ..RESUME_INTERRUPTED
};
const RESUME_CUT_SHORT: Scenario = Scenario {
    name: "histories_resume_cut_short",
    stages: [NOTHING, NOTHING, budget(1, 0, 2, 1)],
    losses: &[Loss::Emptied],
    ..RESUME_INTERRUPTED_LOSSES
};
const RESUME_CUT_SHORT_TWICE: Scenario = Scenario {
    name: "histories_resume_cut_short_twice",
    stages: [NOTHING, NOTHING, budget(1, 0, 3, 1)],
    interruptions: &[Briefed(1), Begun],
    may_be_lost: 0b00100,
    ..RESUME
};
const RESUME_MOVES: Scenario = Scenario {
    name: "histories_resume_moves",
    stages: [NOTHING, NOTHING, budget(1, 1, 2, 0)],
    destinations: MOVES.destinations,
    resuming: &[0b0000_0111, 0b1110_0111, 0b1111_1100, 0b0011_1110],
    may_salvage: true,
    ..RESUME
};
/// Hosts are lost while the absent ones are being seated again.
const RESUME_RESEAT: Scenario = Scenario {
    name: "histories_resume_reseat",
    stages: [NOTHING, NOTHING, budget(1, 1, 2, 2)],
    destinations: &[HOMES],
    may_be_lost: 0b01101,
    resuming: &[0b00111, 0b11110],
    ..RESUME
};
/// One host goes back with no sign, at any time, so the word is false of that one.
const RESUME_WITH_MARGIN: Scenario = Scenario {
    name: "histories_resume_with_margin",
    stages: [NOTHING, NOTHING, budget(1, 0, 3, 1)],
    interruptions: &[Briefed(3), Begun, Appended(1)],
    may_be_lost: 0b10101,
    resuming: &[0b11100, 0b01111, 0b11110],
    has_margin: true,
    ..RESUME
};
/// Hosts were restored after all. Two later folders turn up afterwards.
const FALSE_WORD: Scenario = Scenario {
    name: "histories_false_word",
    stages: [NOTHING, budget(1, 0, 1, 0), budget(1, 0, 2, 2)],
    may_be_lost: 0b00011,
    resuming: &[0b00111, 0b11100],
    ..RESTORE
};
/// The undone history went on without the same two keepers, and has the higher generation.
const FALSE_WORD_TWICE: Scenario = Scenario {
    name: "histories_false_word_twice",
    stages: [NOTHING, budget(0, 0, 2, 0), budget(1, 0, 2, 2)],
    resuming: &[0b00111],
    ..FALSE_WORD
};
/// Two hosts weren't restored. They are the two later folders that are borne, so nothing else is lost.
const FALSE_WORD_INTERRUPTED: Scenario = Scenario {
    name: "histories_false_word_interrupted",
    stages: [NOTHING, budget(1, 0, 0, 0), budget(1, 0, 3, 0)],
    restored: &[0b00111],
    interruptions: INTERRUPTED.interruptions,
    ..FALSE_WORD
};

const fn with_registry(name: &'static str, scenario: Scenario) -> Scenario {
    Scenario { name, design: Design::Registry, ..scenario }
}

const REGISTRY: Scenario = with_registry("registry_restore", RESTORE);

/// Checked by the tests.
pub const QUICK: &[Scenario] = &[
    RESTORE,
    RESEAT,
    INTERRUPTED,
    HOST_BY_HOST,
    LEFT_OUT,
    DRILL,
    MOVES,
    REAL_MOVES,
    REGISTRY,
    RESUME,
    RESUME_INTERRUPTED,
    RESUME_INTERRUPTED_LOSSES,
    RESUME_CUT_SHORT,
    RESUME_CUT_SHORT_TWICE,
    RESUME_MOVES,
    RESUME_RESEAT,
    RESUME_WITH_MARGIN,
    FALSE_WORD_TWICE,
    FALSE_WORD_INTERRUPTED,
];

/// Too big for the tests, or only of the design that wasn't built.
pub const DEEP: &[Scenario] = &[
    FALSE_WORD,
    Scenario {
        name: "histories_left_out_during_a_move",
        stages: [budget(1, 1, 0, 0), budget(1, 1, 1, 0), budget(1, 0, 2, 0)],
        ..LEFT_OUT
    },
    Scenario {
        name: "histories_resume_interrupted_twice",
        stages: [NOTHING, NOTHING, budget(1, 0, 3, 2)],
        resuming: &[0b00111, 0b01101, 0b11100, 0b11110],
        ..RESUME_INTERRUPTED_LOSSES
    },
    Scenario {
        name: "histories_resume_reseat_interrupted",
        stages: [NOTHING, NOTHING, budget(1, 1, 3, 2)],
        interruptions: &[Briefed(1), Briefed(3), Appended(1)],
        ..RESUME_RESEAT
    },
    Scenario {
        name: "histories_false_word_reseat",
        stages: [NOTHING, budget(1, 0, 1, 0), budget(1, 1, 2, 2)],
        destinations: &[HOMES],
        ..FALSE_WORD
    },
    with_registry("registry_reseat", RESEAT),
    with_registry("registry_interrupted", INTERRUPTED),
    with_registry("registry_host_by_host", HOST_BY_HOST),
    with_registry("registry_moves", MOVES),
    with_registry("registry_real_moves", REAL_MOVES),
    Scenario { name: "histories_all_quorums", tries_all_subsets: true, ..RESTORE },
    Scenario {
        name: "histories_interrupted_moves",
        stages: [NOTHING, budget(1, 1, 0, 0), budget(1, 1, 3, 2)],
        interruptions: &[Briefed(2), Appended(1)],
        ..MOVES
    },
    Scenario {
        name: "histories_moves_any_loss",
        losses: INTERRUPTED.losses,
        may_be_lost: Nodes::MAX,
        ..MOVES
    },
];

/// Each rule, with a scenario that is safe with it and unsafe without.
pub const NEEDED: &[(Rule, Scenario)] = &[
    (Rule::Branches, RESTORE),
    (Rule::ProposeFirst, INTERRUPTED),
    (Rule::RecordsBeginBranch, DRILL),
    (Rule::InstallDiscards, RESEAT),
    (Rule::HearThreeRosters, MOVES),
    (Rule::SalvageNeverChooses, DRILL),
    (Rule::NoteStranding, HOST_BY_HOST),
    (Rule::NoteCopies, LEFT_OUT),
    (Rule::WordNeedsAMargin, RESUME_WITH_MARGIN),
    (Rule::WordEndsWithTheFolder, RESUME),
    (Rule::WordNeedsTheSameTenure, RESUME),
    (Rule::WordNeedsTheSameNode, RESUME_MOVES),
    (Rule::ProvisionalSeatsNeedTheWord, RESUME_INTERRUPTED_LOSSES),
    (Rule::WordBranches, FALSE_WORD_INTERRUPTED),
    (Rule::SilentSeatsAreExcused, FALSE_WORD_INTERRUPTED),
    (Rule::AbsenteesAreNoLoss, RESUME),
    (Rule::InvitedAbsenteesAreNoLoss, RESUME_RESEAT),
    (Rule::AbsenteesAreLossesUntilStart, RESUME_INTERRUPTED_LOSSES),
    (Rule::UncoveredSeatsAreExcused, RESUME_INTERRUPTED_LOSSES),
    (Rule::RetractInterruptedResume, RESUME_CUT_SHORT),
    (Rule::KeepingIncludesTheParent, RESUME_CUT_SHORT_TWICE),
    (Rule::RivalsMakeAbsenteesLosses, FALSE_WORD_TWICE),
    (Rule::LateKeepersDiscard, FALSE_WORD_INTERRUPTED),
    (Rule::Floor, REGISTRY),
];
