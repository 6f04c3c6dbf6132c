//! The rules of reads that can be switched off. Each comment says what happens instead.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// Answers from before the read count too. With no clock, that is what a lease amounts to.
    AskedAfterArrival,
    /// A keeper confirms a generation that it has fenced.
    FencedKeeperRefuses,
    /// A keeper confirms for an earlier incarnation of itself.
    SameIncarnation,
    /// Two of a set of three are enough.
    ThreeConfirm,
    /// A majority of each set is enough, if they make three between them.
    ThreeOfEachSet,
    /// Once a reconfiguration has begun, only the new set is asked.
    OldSetConfirms,
    /// Until a reconfiguration has ended, only the old set is asked.
    NewSetConfirms,
}
