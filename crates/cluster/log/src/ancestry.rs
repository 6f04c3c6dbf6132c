//! Which history of a log a keeper belongs to: "Branches" in `docs/internals/log.md`.
//!
//! A cluster that goes back to a backup uses the same generations and positions again, so neither says whose copy
//! of a log is the real one. These rules do. They have no I/O, and `crates/testing/model` runs them as they are.

use kelpie_types::COPIES;
use serde::{Deserialize, Serialize};

/// How many of its newest branches an ancestry names, and how many proposals.
const NAMED_MAX: usize = 8;
const UNNAMED_BITS: u32 = 56;
const UNNAMED_MAX: u64 = (1 << UNNAMED_BITS) - 1;

/// One history of one log. The default is the one that the log was created in.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BranchId {
    /// Grows with each salvage, which replaces every history before it, even one that it hasn't heard of.
    pub salvages: u16,
    pub random: u64,
}

impl BranchId {
    /// No branch has these ids.
    const OF_COPIES: Self = Self { salvages: u16::MAX, random: 0 };
    const OF_UNSTOPPED: Self = Self { random: 1, ..Self::OF_COPIES };

    /// Whether this may be the real history, though `chosen` ranks above it. Even an ancestor may be, if `chosen` is a
    /// drill's. Only one that an operator has given up can't.
    pub fn may_rival(self, chosen: Self) -> bool {
        self != chosen && self.salvages >= chosen.salvages
    }
}

/// A keeper's note that every member was heard, and too few had the log. That was the log's first recovery, so whatever
/// turns up beyond `end` may be of a history that a restore has undone.
///
/// Until then, a keeper that started on a copy of its folder has a note [of that](Self::of_copy) in its place.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stranding<End> {
    pub branch: BranchId,
    /// The furthest that any keeper's copy went.
    pub end: End,
}

impl<End: Ord> Stranding<End> {
    /// For a log that came from a copy of a folder. It is a note of no branch, so a release that doesn't know it stores
    /// it, passes it on, and takes it for void.
    pub fn of_copy(end: End) -> Self {
        Self { branch: BranchId::OF_COPIES, end }
    }

    /// What a keeper with no note answers, if it has run ever since a writer last called on it. It is never stored.
    pub fn of_unstopped(end: End) -> Self {
        Self { branch: BranchId::OF_UNSTOPPED, end }
    }

    pub fn is_of_copy(&self) -> bool {
        self.branch == BranchId::OF_COPIES
    }

    /// How far the log went in the backup, if three keepers were restored. Any three have every commit of their time, so
    /// another folder that has more shows either a restore that it was left out of, or three losses. Only the
    /// second is possible while some keeper has never stopped.
    pub fn end_of_copies(notes: impl Iterator<Item = Self>) -> Option<End> {
        let (copies, others): (Vec<_>, Vec<_>) = notes.partition(Self::is_of_copy);
        let all_have_stopped = others.iter().all(|note| note.branch != BranchId::OF_UNSTOPPED);
        (copies.len() >= COPIES && all_have_stopped).then(|| copies.into_iter().map(|note| note.end).max())?
    }

    /// Whatever ends a stranding begins a branch, so a note of any other is void.
    pub fn end_of(branch: BranchId, notes: impl Iterator<Item = Self>) -> Option<End> {
        notes.filter(|note| note.branch == branch).map(|note| note.end).max()
    }
}

/// The branches that lead to a roster.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Ancestry {
    /// How many earlier branches `begun` no longer names. Its top byte is [another count](Self::unfinished), so that a
    /// roster has the same layout in every format.
    unnamed: u64,
    /// Oldest first. Each was stored by every seat before any took a record in it.
    begun: Vec<BranchId>,
    /// Those of takeovers that may not have got so far, oldest first. A keeper that has stored none of them may still
    /// have the only copy of a commit.
    proposed: Vec<BranchId>,
}

impl Ancestry {
    fn unnamed(&self) -> u64 {
        self.unnamed & UNNAMED_MAX
    }

    /// How many of its newest branches, begun or proposed, are of takeovers that aren't known to have ended. A roster
    /// of format 9 or 10 has zero.
    fn unfinished(&self) -> u8 {
        (self.unnamed >> UNNAMED_BITS) as u8
    }

    fn set_counts(&mut self, unnamed: u64, unfinished: u8) {
        self.unnamed = unnamed.min(UNNAMED_MAX) | u64::from(unfinished) << UNNAMED_BITS;
    }

    /// The newest branch that is known to have begun.
    pub fn branch(&self) -> BranchId {
        self.begun.last().copied().unwrap_or_default()
    }

    pub fn proposal(&self) -> Option<BranchId> {
        self.proposed.last().copied()
    }

    /// The highest count of salvages in any of its branches, begun or not.
    pub fn salvages(&self) -> u16 {
        self.proposal().unwrap_or(self.branch()).salvages
    }

    /// Whether what a keeper holds under this ancestry is of that branch. One that has stored a proposal may not
    /// have heard that it began.
    pub fn is_on(&self, branch: BranchId) -> bool {
        self.branch() == branch || self.proposed.contains(&branch)
    }

    /// An earlier proposal is never taken up again, since a history that is undone may have begun it.
    pub fn propose(&mut self, branch: BranchId) {
        self.proposed.push(BranchId { salvages: branch.salvages.max(self.salvages()), ..branch });
        if self.proposed.len() > NAMED_MAX {
            self.proposed.remove(0);
        } else {
            self.set_counts(self.unnamed(), self.unfinished().saturating_add(1));
        }
    }

    /// Notes that any of its branches may have served. A takeover does so if it finds a roster that isn't provisional.
    pub fn settle(&mut self) {
        self.set_counts(self.unnamed(), 0);
    }

    /// Notes that the branch has begun, if it is among the proposals. Those before it count as its ancestors.
    pub fn begin(&mut self, branch: BranchId) {
        let count = self.proposed.iter().position(|&it| it == branch).map_or(0, |index| index + 1);
        self.begun.extend(self.proposed.drain(..count));
        let excess = self.begun.len().saturating_sub(NAMED_MAX);
        self.begun.drain(..excess);
        self.set_counts(self.unnamed() + excess as u64, self.unfinished());
    }

    /// The same, with the unfinished branches only proposed, as far back as a salvage. `None` if none of those has begun.
    /// That holds only for a provisional roster's, since any other's takeover has ended.
    pub fn retracted(&self) -> Option<Self> {
        let mut before = self.clone();
        // The next takeover's proposal must fit too.
        let most = usize::from(self.unfinished()).min(NAMED_MAX - 1);
        while before.proposed.len() < most
            && before.parent().is_some_and(|parent| parent.salvages == before.branch().salvages)
        {
            before.proposed.splice(..0, before.begun.pop());
        }
        (before != *self).then_some(before)
    }

    /// Whether more of its unfinished branches have begun than can be [retracted](Self::retracted).
    pub fn is_beyond_retraction(&self) -> bool {
        let before = self.retracted().unwrap_or_else(|| self.clone());
        usize::from(before.unfinished()) > before.proposed.len()
            && before.parent().is_none_or(|parent| parent.salvages == before.branch().salvages)
    }

    fn parent(&self) -> Option<BranchId> {
        let (_, earlier) = self.begun.split_last()?;
        earlier.last().copied().or((self.unnamed() == 0).then(BranchId::default))
    }

    /// Whether this branch came after the other's, or names too few of its ancestors to rule that out.
    pub fn supersedes(&self, other: &Self) -> bool {
        let (mine, theirs) = (self.branch(), other.branch());
        if mine == theirs || mine.salvages != theirs.salvages {
            return mine.salvages > theirs.salvages;
        }
        let their_depth = other.unnamed().saturating_add(other.begun.len() as u64);
        self.begun.contains(&theirs) || their_depth <= self.unnamed()
    }

    /// Whether these rules could have made it.
    pub(crate) fn is_possible(&self) -> bool {
        self.begun.len() <= NAMED_MAX && self.proposed.len() <= NAMED_MAX
    }
}

/// Picks the branch that a takeover goes on from, and the highest roster in it, given each node's roster as its
/// ancestry and stamp. `is_strong` says whether that roster has a quorum of trusted seats that are on that branch.
///
/// Each test counts only among the branches that tie in those before it:
///
/// | The branch | Because |
/// |---|---|
/// | is strong | three keepers have forgotten nothing, and none has left it |
/// | isn't superseded | no branch goes on once its child has begun |
/// | has three nodes | at most two have folders of another history |
/// | has the highest stamp | within one history, stamps grow |
pub fn choose<S: Ord + Copy>(
    rosters: &[(&Ancestry, S)],
    is_strong: impl Fn(BranchId, usize) -> bool,
) -> Option<(BranchId, usize)> {
    let mut candidates: Vec<_> = rosters.iter().map(|&(ancestry, _)| ancestry).collect();
    candidates.sort_by_key(|ancestry| ancestry.branch());
    candidates.dedup_by_key(|ancestry| ancestry.branch());
    let rank = |candidate: &&Ancestry| {
        let branch = candidate.branch();
        let on_it = || (0..rosters.len()).filter(move |&index| rosters[index].0.is_on(branch));
        let highest = on_it().max_by_key(|&index| rosters[index].1).expect("its own roster is on it");
        let is_superseded = candidates.iter().any(|other| other.supersedes(candidate));
        let has_three_nodes = on_it().count() >= COPIES;
        (is_strong(branch, highest), !is_superseded, has_three_nodes, rosters[highest].1, (branch, highest))
    };
    candidates.iter().map(rank).max().map(|(.., choice)| choice)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn id(random: u64) -> BranchId {
        BranchId { salvages: 0, random }
    }

    fn ancestry(begun: impl IntoIterator<Item = u64>, proposed: &[u64]) -> Ancestry {
        let mut ancestry = Ancestry::default();
        for random in begun {
            ancestry.propose(id(random));
            ancestry.begin(id(random));
        }
        proposed.iter().for_each(|&random| ancestry.propose(id(random)));
        ancestry
    }

    fn chosen(rosters: &[(&Ancestry, u8)]) -> (u64, u8) {
        let (branch, index) = choose(rosters, |_, _| false).unwrap();
        (branch.random, rosters[index].1)
    }

    #[test]
    fn a_later_folder_of_the_parent_or_of_a_rival_loses_however_high_its_stamp() {
        let real = ancestry([1, 2], &[]);
        for undone in
            [ancestry([1], &[]), ancestry([1], &[3]), ancestry([1, 3], &[]), ancestry([1, 3, 4], &[])]
        {
            assert_eq!(chosen(&[(&undone, 9), (&undone, 9), (&real, 2), (&real, 3), (&real, 2)]), (2, 3));
        }
    }

    #[test]
    fn no_number_of_interrupted_takeovers_leaves_a_keeper_behind() {
        let (untouched, mut latest) = (ancestry([1], &[]), ancestry([1], &[]));
        for random in 2..100 {
            latest.propose(id(random));
            assert_eq!(chosen(&[(&untouched, 1), (&latest, 2)]), (1, 2));
            assert!(latest.is_on(id(1)) && latest.is_possible());
        }
    }

    #[test]
    fn one_keeper_that_knows_a_branch_to_have_begun_speaks_for_those_that_only_stored_it() {
        let (begun, stored, retried) = (ancestry([1, 2], &[]), ancestry([1], &[2]), ancestry([1], &[2, 3]));
        assert_eq!(chosen(&[(&begun, 2), (&stored, 2), (&retried, 3)]), (2, 3));
        assert!(stored.is_on(id(2)) && !ancestry([1], &[]).is_on(id(2)));
    }

    #[test]
    fn an_ancestor_that_is_no_longer_named_is_still_superseded() {
        let newest = ancestry(1..=50, &[]);
        assert!(newest.is_possible());
        for depth in 0..50 {
            let ancestor = ancestry(1..=depth, &[]);
            assert!(newest.supersedes(&ancestor) && !ancestor.supersedes(&newest), "{depth}");
        }
    }

    #[test]
    fn unfinished_branches_are_either_all_retracted_or_said_to_be_too_many() {
        for (settled, unfinished) in (0..12).flat_map(|settled| (1..300).map(move |count| (settled, count))) {
            let mut latest = ancestry(1..=settled, &[]);
            latest.settle();
            let served = latest.branch();
            for random in 100..100 + unfinished {
                latest.propose(id(random));
                latest.begin(id(random));
            }
            let falls_short = latest.retracted().unwrap().branch() != served;
            assert_eq!((latest.is_beyond_retraction(), falls_short), (unfinished > 7, unfinished > 7));
        }
        assert!(!ancestry([], &Vec::from_iter(1..20)).is_beyond_retraction());
    }

    #[test]
    fn a_salvage_supersedes_a_longer_history_that_it_never_heard_of() {
        let (mut salvaged, branch) = (Ancestry::default(), BranchId { salvages: 1, random: 99 });
        salvaged.propose(branch);
        salvaged.begin(branch);
        let lost = ancestry(1..=50, &[]);
        assert_eq!(chosen(&[(&lost, 9), (&lost, 9), (&lost, 9), (&salvaged, 1)]), (99, 1));
    }
}
