//! The rules of a log's branches that can be switched off. Each comment says what happens instead.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// No takeover begins a branch, so the highest stamp, mark and records win.
    Branches,
    /// A branch counts as begun on each keeper that stores it.
    ProposeFirst,
    /// A keeper learns that a branch has begun only from a later roster, and not from a record.
    RecordsBeginBranch,
    /// A keeper that is installed keeps what it has of another branch.
    InstallDiscards,
    /// A weak takeover hears the seats of the highest roster alone, however few nodes have that.
    HearThreeRosters,
    /// A salvage goes on from the history that ranks highest, though keepers have another.
    SalvageNeverChooses,
    /// Keepers keep no note that their log was stranded, so later folders complete it.
    NoteStranding,
    /// Nor that it came from a copy, so a host that was left out of a restore brings its writes back.
    NoteCopies,
    /// An operator's word covers a folder that is evidently a copy, or was put in place since the word was given.
    WordEndsWithTheFolder,
    /// It lets three of five go on, although nobody has waived the margin.
    WordNeedsAMargin,
    /// It covers a keeper that was emptied, or has found damage.
    WordNeedsTheSameTenure,
    /// It covers a real folder that is back after an empty one stood in.
    WordNeedsTheSameNode,
    /// A seat of a provisional roster counts without the word, if its incarnation is the same.
    ProvisionalSeatsNeedTheWord,
    /// A takeover on that word begins no branch.
    WordBranches,
    /// It leaves the seats of silent keepers as they are.
    SilentSeatsAreExcused,
    /// It seats a keeper that answers, though the word doesn't cover that.
    UncoveredSeatsAreExcused,
    /// An excused keeper that returns counts as a loss.
    AbsenteesAreNoLoss,
    /// It counts as one from the invitation that gives it a new tenure, until the move has ended.
    InvitedAbsenteesAreNoLoss,
    /// It is no loss even if the takeover that excused it has yet to commit what it found.
    AbsenteesAreLossesUntilStart,
    /// It is no loss even if some node is on a rival branch.
    RivalsMakeAbsenteesLosses,
    /// It stays a loss although that takeover was cut short, and nothing was served in its branch.
    RetractInterruptedResume,
    /// An operator who keeps such a branch gives up what only its parent's keepers have.
    KeepingIncludesTheParent,
    /// It keeps its mark and records when it is seated again.
    LateKeepersDiscard,
    /// With a registry, what keepers have from below the registered term still counts.
    Floor,
}
