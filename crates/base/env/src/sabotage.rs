//! Switches that break one safety rule on purpose, to prove that the checks would notice.
//!
//! Without the `sabotage` feature [`broken`] is a constant `false`, and the broken paths compile away.

// Each is off because it breaks a promise, and gains only proof that a check can fail. Turn one on in a test
// that expects the failure, or in `KELPIE_SABOTAGE` for a trial. `journal/simulator.md` and
// `journal/audit.md` record which checks caught which.
/// A rule that can be broken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A record commits on two keepers.
    CommitOnTwo,
    /// A keeper answers before its fsync.
    SkipLogSync,
    /// A keeper takes whatever passes its checksums, whichever lap's stamps it has, as one of 0.4.0 does.
    IgnoreStamps,
    /// A holder answers write-back and staged writes before any of their fsyncs.
    SkipStoreSync,
    /// A store leaves out just this one.
    SkipOneStoreSync(StoreSync),
    /// A holder serves whatever it has, whichever version was asked for.
    IgnoreVersion,
    /// A keeper counts in quorums straight after a restart.
    TrustRestartedKeeper,
    /// A weak takeover goes on without keepers that are merely silent.
    GiveUpOnSilentKeepers,
    /// A keeper takes appends from a generation that it has fenced.
    IgnoreFence,
    /// A writer answers reads without asking its keepers whether it still is the writer.
    SkipConfirmation,
    /// A takeover keeps records whose author is older than their predecessor's.
    IgnoreAuthorOrder,
    /// A keeper move ends before the tail is on the new set.
    MoveWithoutTail,
    /// A keeper that may have been restored gives up its log to any writer, as one of 0.3.0 does.
    TrustLateWriters,
    /// A writer gives a newcomer its mark before the old set has stored the move, as one of 0.3.0 does.
    BriefNewcomersAtOnce,
    /// A node that claims an older release has any keeper that never stopped void the notes of copies, as 0.3.0 does.
    OlderNodesVoidCopies,
    /// Such a node's notes count like any other's, and it salvages like any other.
    TrustOlderNodes,
    /// A checkpoint goes ahead when one holder has the data.
    CheckpointOnOneCopy,
    /// A surplus copy is dropped without asking the holders.
    DropSurplusUnconfirmed,
    /// A copy lets another be dropped without having read its own blocks.
    ConfirmUnread,
    /// A copy that is behind calls a damaged block lost if the others lack it, though they may have replaced it.
    JudgeLaggingCopies,
    /// A copy is dropped once it has been moved to another drive, though it has grown meanwhile.
    MoveDropsGrownCopy,
    /// Write-back replaces blocks that a snapshot needs.
    IgnoreSnapshotFloor,
    /// A deleted snapshot is freed though a clone holds it.
    IgnoreHolds,
    /// A deleted snapshot's blocks are freed once its own clones can't read them, whatever their clones can.
    IgnoreClonesOfClones,
    /// A group's snapshot keeps nothing of its disk's ancestors while it is pending.
    IgnorePendingSnapshots,
    /// A clone can't be billed without its parent's checkpoint, even once it has let that parent go.
    AskReleasedParents,
    /// A bill compares each version of an object only with the one before it.
    CompareOnlyNeighbours,
    /// A mirror shrinks on trust that its sender has zeroed what is cut off.
    TrustShrinkingSenders,
    /// A checkpoint writes a whole range of the inode from a stale image.
    StaleInodeRange,
    /// Overlapping requests don't wait for each other.
    IgnoreOverlap,
    /// A pointer is logged when one holder has the staged blocks.
    StageOnOneCopy,
    /// A checkpoint declares every staged object dead, though pointers to some are still to come.
    IgnoreStagingHorizon,
    /// A log that may have lost its end goes on writing to the objects that it had.
    StayInOldBranch,
    /// An audit frees objects of a branch that its checkpoint doesn't know, without asking the disk's writer.
    FreeUnknownBranches,
    /// A write whose attachment ended under it is made again, though the log has it.
    RepeatLandedWrite,
    /// A URL gets in again after another has had its disk.
    ReviveUrls,
    /// A ticket that was taken for a disk's old name still works after a rename.
    KeepTicketsAcrossRename,
    /// A group's snapshots are taken with no pause, whatever has been written since their cuts.
    IgnoreCuts,
    /// The trash's time is counted by the fastest clock.
    TrustFastestClock,
    /// Recovery runs flat out, on the same lane as guests.
    UnpacedRecovery,
    /// Heartbeats queue behind data.
    SharedHeartbeatPath,
    /// A disk's writer logs records that no node can decode.
    GarbleDiskRecords,
    /// The same for its checkpoints.
    GarbleDiskCheckpoints,
    /// A node can't replay any disk's log, though there is nothing wrong with them.
    MisreadDiskLogs,
    /// Keepers say that they have promised the highest round that there is.
    ReportLastRound,
    /// Keepers say that their checkpoints cover the highest position that there is.
    ReportLastPosition,
    /// The same for a catalog shard's checkpoints.
    GarbleShardCheckpoints,
}

/// What a store's syncs are for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::VariantArray)]
pub enum StoreSync {
    /// Pages that a commit is about to name.
    FreshPages,
    Commit,
    Overwrites,
    StagedPages,
    StagedCommit,
    /// The log's second mirror, which no answer waits for.
    SecondMirror,
    /// Where the log starts, before what lies before that is dropped.
    Head,
    /// That a file exists, or no longer does.
    Names,
    /// What a process that was killed has left in the data files.
    PagesAtStart,
    /// The same for the log.
    LogAtStart,
}

impl StoreSync {
    /// True unless a rule is broken.
    pub fn is_made(self) -> bool {
        let precedes_answer = matches!(
            self,
            Self::FreshPages | Self::Commit | Self::Overwrites | Self::StagedPages | Self::StagedCommit
        );
        !(broken(Rule::SkipOneStoreSync(self)) || (precedes_answer && broken(Rule::SkipStoreSync)))
    }
}

/// Whether `rule` is to be broken: it was given to `set` on this thread, or is named in the
/// environment variable `KELPIE_SABOTAGE` (a comma-separated list).
#[cfg(feature = "sabotage")]
pub fn broken(rule: Rule) -> bool {
    static NAMED: std::sync::LazyLock<String> =
        std::sync::LazyLock::new(|| std::env::var("KELPIE_SABOTAGE").unwrap_or_default());
    BROKEN.with_borrow(|rules| rules.contains(&rule))
        || (!NAMED.is_empty() && NAMED.split(',').any(|name| name == format!("{rule:?}")))
}

/// Always false in this build.
#[cfg(not(feature = "sabotage"))]
#[inline(always)]
pub const fn broken(_: Rule) -> bool {
    false
}

/// `encoded`, or if the rule is broken, bytes that are no encoding of anything.
pub fn garbled(rule: Rule, encoded: bytes::Bytes) -> bytes::Bytes {
    if broken(rule) { bytes::Bytes::from_static(&[u8::MAX; 16]) } else { encoded }
}

/// Chooses the rules to break on this thread.
#[cfg(feature = "sabotage")]
pub fn set(rules: &[Rule]) {
    BROKEN.set(rules.to_vec());
}

#[cfg(feature = "sabotage")]
thread_local! {
    static BROKEN: std::cell::RefCell<Vec<Rule>> = const { std::cell::RefCell::new(Vec::new()) };
}
