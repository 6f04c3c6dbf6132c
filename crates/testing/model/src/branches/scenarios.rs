//! The bounds within which branches are explored.

use super::Rule;

#[derive(Clone, Copy, Debug)]
pub struct Scenario {
    pub name: &'static str,
    /// In all histories together.
    pub writes: u8,
    pub is_staged: bool,
    pub power_cuts: u8,
    /// Each goes back to the same backup.
    pub restores: u8,
    /// Whether the log may come back with a record that was never committed, as in a salvage.
    pub has_uncommitted_record: bool,
}

const RESTORE: Scenario = Scenario {
    name: "branch_restore",
    writes: 4,
    is_staged: false,
    power_cuts: 0,
    restores: 1,
    has_uncommitted_record: false,
};
const SALVAGE: Scenario =
    Scenario { name: "branch_salvage", writes: 3, has_uncommitted_record: true, ..RESTORE };
const TWO_RESTORES: Scenario = Scenario { name: "branch_two_restores", writes: 3, restores: 2, ..RESTORE };
const STAGED_CUTS: Scenario = Scenario {
    name: "branch_staged_cuts",
    writes: 3,
    is_staged: true,
    power_cuts: 3,
    restores: 0,
    ..RESTORE
};
const STAGED_RESTORE: Scenario =
    Scenario { name: "branch_staged_restore", writes: 3, is_staged: true, power_cuts: 1, ..RESTORE };

/// Checked by the tests.
pub const QUICK: &[Scenario] = &[RESTORE, SALVAGE, TWO_RESTORES, STAGED_CUTS, STAGED_RESTORE];

/// Each rule, with a scenario that is safe with it and unsafe without.
pub const NEEDED: &[(Rule, Scenario)] = &[
    (Rule::BranchesAreRandom, TWO_RESTORES),
    (Rule::BranchBeginsAtCheckpoint, SALVAGE),
    (Rule::OldObjectsFreeze, RESTORE),
    (Rule::StagedIdsCarryBranch, STAGED_RESTORE),
    (Rule::SuccessorSearchesSlot, STAGED_CUTS),
    (Rule::AuditAsksWriter, STAGED_CUTS),
    (Rule::AuditAsksWriter, RESTORE),
    (Rule::UnknownBranchesAreFreed, TWO_RESTORES),
    (Rule::EndedBranchesAreFreedWhole, STAGED_RESTORE),
];
