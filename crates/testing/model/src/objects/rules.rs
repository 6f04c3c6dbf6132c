//! The rules for objects that can be switched off. Each comment says what happens instead.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// Every write has a floor of zero.
    FloorKeepsSnapshots,
    /// A block keeps its own floor when it replaces one with a lower.
    ReplacerInheritsFloor,
    /// A copy's version is the last position that it covers, gaps or not.
    PatchIsNoVersion,
    /// A copy that is behind serves what it has.
    ReadChecksVersion,
    /// Only a copy that covers everything up to the version serves a read.
    PatchServesReads,
    /// A copy that covers the version serves its newest block, whatever it missed between the two.
    PatchReadChecksGaps,
    /// A read pays no attention to later blocks.
    LaterFloorMeansGone,
    /// A patch calls a block unwritten up to a version, although a later one may have replaced such a write.
    UnwrittenChecksLaterFloors,
    /// A checkpoint waits for two holders.
    WriteBackOnThree,
    /// A holder's answer still counts once the gateway has an epoch that shows its loss.
    AnswersEndWithLoss,
    /// Retain also works on a copy whose version is below a pin.
    RetainWaitsForVersion,
    /// Retain also discards blocks from after its checkpoint.
    RetainSparesNewerBlocks,
    /// Retain also discards blocks from before the range that it is for.
    RetainSparesOlderBlocks,
    /// A copy with no pins is removed, even if it was born before the range.
    RemovalJudgesBirth,
    /// A deleted snapshot's children don't take over the part of the log that it answered for.
    ChildrenInheritAncestry,
    /// A discarded block is dropped without lowering its successor's floor.
    FoldLowersFloor,
    /// A fetch gains the coverage that the source has at the last chunk.
    FetchGainsFirstCoverage,
    /// A fetch leaves out every block whose own position the target covers.
    FetchSendsLoweredFloors,
    /// Later chunks are taken from whatever copy the source has by then.
    FetchChecksSource,
    /// A fetch also gains the coverage that the target had it skip.
    FetchGainsOnlyWhatItAsked,
    /// Damaged blocks are skipped like any others at covered positions.
    FetchRepairsDamage,
    /// Two homes' confirmations are enough to drop a surplus copy.
    DropNeedsAllHomes,
    /// A damaged copy may confirm.
    DropNeedsUndamaged,
    /// A home confirms by what its store claims, and so with damage that nothing has read yet.
    DropNeedsReading,
    /// Confirmations count whichever epoch either side is in by then.
    DropInOneEpoch,
    /// A copy is dropped even if it has grown since the homes were asked.
    DropRechecksCopy,
}
