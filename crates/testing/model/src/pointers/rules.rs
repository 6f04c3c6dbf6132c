//! The rules of forwarding pointers that can be switched off. Each comment says what happens instead.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A log counts as healthy whether or not its homes point to it.
    HealthNeedsPointers,
    /// A weak takeover hears only the keepers of the configuration that it has found.
    WeakTakeoverHearsHomes,
    /// A weak takeover that finds a seat lost hears only the keepers and the present homes, like any other.
    LostSeatHearsAll,
    /// So does one that finds a seat from before its node was out through a report of ok.
    AbsenteeHearsAll,
    /// A writer dates its configuration anew on any keeper that obeys it, and not only once a quorum has.
    DateNeedsQuorum,
    /// A node that knows nothing of the log is taken for a keeper that merely has no news.
    UnknownIsLost,
    /// A home drops its pointer like any other node.
    HomesKeepPointers,
    /// A pointer is dropped whatever the homes know.
    DropAfterHomesKnow,
    /// A pointer is dropped although a former peer may still think that it keeps the log.
    DropAfterPeersRetired,
    /// A pointer is dropped by a node that sat in a set of fewer than five.
    SmallSetsKeepPointers,
}
