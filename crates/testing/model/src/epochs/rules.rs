//! The rules of agreement on epochs that can be switched off. Each comment says what happens instead.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A proposer stops waiting for one silent voter, as it would after a timeout.
    SilenceExcusesNobody,
    /// Any three voters are a quorum, in whatever incarnation.
    OnlySeatedIncarnations,
    /// A process that finds a marker keeps the incarnation, without comparing the data directory with it.
    RollbackEndsIncarnation,
    /// Two of three voters are a quorum.
    ThreeEvenOfThree,
    /// A sole voter is "everybody", in whatever incarnation.
    SoleVoterMustBeSeated,
    /// Three or four voters are "everybody" without an operator's word, however few of them are seated.
    FewVotersNeedConfirmation,
    /// Three voters need that word only if two of them aren't seated, as four do.
    OneOfThreeNeedsConfirmation,
    /// Five voters are "everybody" without an operator's word, although three are evidently copies or gone.
    ThreeCopiesNeedConfirmation,
    /// They are although two are gone, so that one rollback of the rest can hide a decision.
    TwoGoneNeedConfirmation,
    /// An operator's word that a host wasn't restored outlasts its next boot.
    WordEndsWithTheIncarnation,
    /// That word covers a data directory that is evidently a copy, or is behind its marker.
    WordCoversNoCopy,
    /// With that word, two of three voters are a quorum.
    WordNeedsThree,
    /// Any three are, although nobody has waived the margin.
    WordNeedsAMargin,
    /// Any number of voters may be excused for being emptied or removed.
    AtMostTwoGone,
    /// Answers count from incarnations, and empty data directories, that began after the round did.
    OnlyProbedIncarnations,
    /// A voter that has a newer epoch still votes in an older one.
    VoteOnlyInOwnEpoch,
    /// A proposer offers its own value, whatever the promises report.
    ProposeHighestAccepted,
}
