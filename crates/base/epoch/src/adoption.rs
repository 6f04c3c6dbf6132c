//! When an era begins, and when a node may take one on. `crates/testing/model` checks these very rules.
//!
//! A drill's era descends from the backup's epoch just as a real one would, so descent shows nothing. What shows that an
//! era is this cluster's is that its members are here: more of them than the two stray folders that are borne.

use kelpie_types::COPIES;

/// Whether an epoch starts an era, if so many of those who decide it have proved their memory.
///
/// Three that have would have known of any later epoch, and so would a sole voter.
pub fn begins_era(voters: usize, proven: usize) -> bool {
    proven < COPIES.min(voters)
}

/// How many of an era's first voters must have noted it beforehand, or none of the others could ever take it on.
pub fn witnesses_needed(voters: usize) -> usize {
    COPIES.min(voters.saturating_sub(1))
}

/// What a node has learnt about an era that descends from its epoch.
#[derive(Clone, Copy, Debug, Default)]
pub struct Evidence {
    /// The node was told of the era before that began, or on an operator's word. No drill was in reach to do so.
    pub is_witness: bool,
    /// The era's present voters, this node aside.
    pub other_voters: usize,
    /// Its members that answer, and have the era or are its witnesses.
    pub vouchers: usize,
    /// Those of them that are voters.
    pub vouching_voters: usize,
    /// The era's voters under whose names an empty folder waits to be admitted. They can never vouch again.
    pub emptied_voters: usize,
    /// The other voters of the node's own epoch that neither vouch nor are emptied. They may be the real cluster.
    pub own_voters_left: usize,
    /// Something that can prove its memory shows that the era went on from a copy.
    pub is_contradicted: bool,
}

impl Evidence {
    /// A cluster too small to have three vouchers needs all that it has.
    pub fn suffices(self) -> bool {
        let are_all_vouching = self.vouching_voters > 0 && self.vouching_voters == self.other_voters;
        let is_shown = self.is_witness || are_all_vouching || self.are_all_survivors_vouching();
        self.vouchers >= COPIES || (!self.is_contradicted && is_shown)
    }

    /// If the era were a drill's, each voucher would be a lost host, as each emptied one is. That would make three,
    /// with every other voter that the node knows of among them.
    fn are_all_survivors_vouching(self) -> bool {
        self.vouching_voters > 0
            && self.vouching_voters + self.emptied_voters == self.other_voters
            && self.own_voters_left == 0
            && self.vouchers + self.emptied_voters >= COPIES
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn evidence(other_voters: usize, vouchers: usize, emptied_voters: usize) -> Evidence {
        Evidence { other_voters, vouchers, vouching_voters: vouchers, emptied_voters, ..Evidence::default() }
    }

    #[test]
    fn emptied_voters_are_excused_only_if_nobody_is_left_to_differ() {
        for enough in [evidence(3, 2, 1), evidence(3, 1, 2), evidence(4, 2, 2)] {
            assert!(enough.suffices(), "{enough:?}");
            assert!(!Evidence { own_voters_left: 1, ..enough }.suffices(), "{enough:?}");
            assert!(!Evidence { is_contradicted: true, ..enough }.suffices(), "{enough:?}");
        }
        // A drill's folder beside an empty one is only two losses.
        for too_little in [evidence(2, 1, 1), evidence(3, 2, 0), evidence(4, 2, 1), evidence(3, 0, 3)] {
            assert!(!too_little.suffices(), "{too_little:?}");
        }
    }
}
