//! The rules of branches that can be switched off. Each comment says what happens instead.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// Branches are counted, as leaps were, so two restores of one backup get the same.
    BranchesAreRandom,
    /// The tail goes to the objects that it was for, and the branch begins after it.
    BranchBeginsAtCheckpoint,
    /// Only a slot with no object gets one of the new branch.
    OldObjectsFreeze,
    /// Staged objects are told apart by their births alone.
    StagedIdsCarryBranch,
    /// A successor looks for a staged block only in its staged object, and in the one that it is now for.
    SuccessorSearchesSlot,
    /// A checkpoint frees what it doesn't name of a branch that it doesn't know, on its own word.
    AuditAsksWriter,
    /// A checkpoint never frees anything of a branch that it doesn't know.
    UnknownBranchesAreFreed,
    /// A checkpoint says nothing of later positions, even in a branch that has ended.
    EndedBranchesAreFreedWhole,
}
