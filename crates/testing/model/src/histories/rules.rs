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
    /// With a registry, what keepers have from below the registered term still counts.
    Floor,
}
