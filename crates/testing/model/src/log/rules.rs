//! The rules of the log that can be switched off. Each comment says what happens instead.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// Two acknowledgements commit.
    CommitOnThree,
    /// A majority speaks for a set, so two do for a set of three.
    QuorumOfThree,
    /// Any incarnation of a keeper may answer an append for its seat.
    AppendsNameTheIncarnation,
    /// A rebooted keeper counts as trusted in a takeover, and is relabelled.
    DistrustRebooted,
    /// A strong takeover relabels rebooted keepers' seats, with no joint roster.
    StrongTakeoverKeepsLabels,
    /// A quorum is enough to store a weak takeover's roster.
    WeakRosterOnAll,
    /// A weak takeover's roster is as good as any other from the start.
    ProvisionalRoster,
    /// A weak takeover goes on without two silent keepers, as if a timer had given them up.
    SilenceIsNoLoss,
    /// A weak takeover goes on however many keepers are lost.
    AtMostTwoLost,
    /// A takeover stops only at a hole.
    AuthorOrder,
    /// A strong takeover leaves the roster under its old stamp.
    RestampRoster,
    /// The recovered records are committed under the generation that they were found with.
    RestampRecords,
    /// A strong takeover sends records, and begins moves, before a quorum has stored its roster.
    StrongRosterFirst,
    /// A founder's one seat is enough for a weak takeover, whoever else is silent.
    FounderHearsAll,
    /// Marks travel by themselves, and nothing waits for them.
    MarkWithRoster,
    /// A seat is sent records before it has stored a roster of this generation.
    BriefBeforeRecords,
    /// A joint roster is an ordinary one even if it follows a provisional one.
    JointStaysProvisional,
    /// A move may end before START is committed.
    EndAfterStart,
    /// A move goes straight to the new set.
    JointRoster,
    /// The final roster is sent without waiting for the joint one to be stored.
    JointStoredFirst,
    /// The old set alone commits during a move.
    CommitInNewSet,
    /// The new set alone commits from the start of a move.
    CommitInOldSet,
    /// The new set alone commits as soon as the final roster is sent.
    BothSetsUntilFinalStored,
    /// The final roster is sent without waiting for the records to be copied.
    CopyTail,
    /// A keeper retires whenever it is told to, however long ago that was.
    LateRetirementRefused,
    /// A keeper retires even if it was installed after the roster that leaves it out.
    InstallOutranksRetirement,
    /// A retired keeper keeps no roster.
    ForwardingPointer,
    /// A keeper that has a record already acknowledges it again, and notes nothing.
    ReacceptanceIsNoted,
    /// A keeper takes any record that it has at a position for the one that it is sent.
    ReacceptSameAuthor,
    /// A writer abandons records before its START is committed, inherited ones among them.
    AbandonAfterStart,
    /// Abandoned records are left out although another generation has come in between.
    AbandonedUntouched,
    /// Only the records are looked at for signs of another generation.
    UntouchedRoster,
    /// Only the roster is.
    UntouchedRecords,
    /// A record is left out on the word of keepers that may have forgotten it.
    OnlyTrustedSeatsLack,
    /// A weak takeover leaves records out too, though its roster may seat keepers that have forgotten them.
    OnlyStrongLeavesOut,
    /// A weak takeover too does without committing again what was committed before.
    OnlyStrongTrustsCommits,
    /// A record is left out if either set of a joint roster lacks it.
    EverySetLacks,
    /// The new set commits by itself before both have stored the roster that says so.
    EvacuationStoredFirst,
    /// The destination of an evacuation may be changed.
    EvacuationIsFinal,
    /// A takeover takes an evacuation for an ordinary move.
    EvacuationIsInherited,
}
