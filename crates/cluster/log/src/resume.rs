//! Going on without silent keepers, on an operator's word: "Resuming" in `docs/internals/log.md`.
//!
//! These rules have no I/O, and `crates/testing/model` runs them as they are.

use kelpie_epoch::QUORUM_WITH_MARGIN;
use kelpie_types::{COPIES, KEEPERS};

use crate::ancestry::Ancestry;

/// How a keeper's answer compares with a seat of the roster that a takeover goes on from.
#[derive(Clone, Copy, Debug)]
pub struct Claim {
    /// A folder that was replaced comes back under another id, and the log may have been salvaged meanwhile.
    pub is_same_node: bool,
    /// A keeper that is emptied, or finds damage, has another.
    pub is_same_tenure: bool,
    pub is_same_incarnation: bool,
    /// It is on the takeover's branch, or [was only absent](are_absentees_only_late) when that began.
    pub is_same_history: bool,
    /// An operator has said that this incarnation's files were not restored, and nothing shows otherwise.
    pub is_attested: bool,
}

impl Claim {
    /// Whether the keeper counts as having all that the seat acknowledged. A quorum of such seats shares one with every
    /// commit, fence and move, so the takeover need hear nobody else.
    ///
    /// A provisional roster may seat an incarnation that began on a backup, so there only the word will do.
    pub fn has_forgotten_nothing(self, is_roster_provisional: bool) -> bool {
        let is_proven = self.is_same_incarnation && !is_roster_provisional;
        self.is_same_node && self.is_same_tenure && self.is_same_history && (is_proven || self.is_attested)
    }
}

/// How far a seat counts towards going on without the silent ones. Each is worth more than the one before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Worth {
    /// It is silent, or has evidently lost something.
    Nothing,
    /// It answers with the log, but no word covers it, as when the power cut tore its last write.
    Heard,
    /// It [has forgotten nothing](Claim::has_forgotten_nothing), if the word is true.
    Attested,
    /// It proves that, or an operator bears the risk that the word is false.
    Sure,
}

/// Whether a set of seats may go on: a quorum has forgotten nothing, and is sure or has a margin.
pub fn may_go_on(set: &[Worth]) -> bool {
    let count = |least| set.iter().filter(|&&worth| worth >= least).count();
    // A salvage can leave more seats than usual, and no more of those may be missing.
    let surplus = set.len().saturating_sub(KEEPERS);
    let has_quorum = |least| count(least) >= COPIES + surplus;
    let has_margin = count(Worth::Heard) >= QUORUM_WITH_MARGIN + surplus;
    has_quorum(Worth::Sure) || (has_quorum(Worth::Attested) && has_margin)
}

/// Whether the keepers that were absent when the `chosen` branch began are no loss, although they aren't on it.
///
/// They have acknowledged nothing in it, and once its roster is no longer provisional the others have every earlier
/// commit. But they would go just as well with any other branch that began without them, so none may have been `heard` of.
pub fn are_absentees_only_late<'a>(
    chosen: &Ancestry,
    is_roster_provisional: bool,
    mut heard: impl Iterator<Item = &'a Ancestry>,
) -> bool {
    !is_roster_provisional && heard.all(|other| other.is_on(chosen.branch()) || chosen.supersedes(other))
}

/// The history that `chosen` amounts to, if the takeovers that began its newest branches were all cut short. Each roster
/// that was `heard` comes with whether it is provisional.
///
/// Nothing is served in a branch until three have a roster of it that isn't. Until then it has only what its parent had,
/// and perhaps not all of that, so the parent's keepers may have the last copies of saved writes.
pub fn before_unserved_branches<'a>(
    chosen: &Ancestry,
    is_roster_provisional: bool,
    mut heard: impl Iterator<Item = (&'a Ancestry, bool)>,
) -> Option<Ancestry> {
    let before = chosen.retracted().filter(|_| is_roster_provisional)?;
    heard.all(|(other, is_provisional)| is_provisional || !is_retracted(other, &before)).then_some(before)
}

/// Whether `stored` has begun a branch that `before` takes for a proposal.
pub fn is_retracted(stored: &Ancestry, before: &Ancestry) -> bool {
    stored.branch() != before.branch() && before.is_on(stored.branch())
}

/// Whether the last takeover went on from before the `chosen` branch, and was cut short while it stored its roster.
pub fn is_being_retracted<'a>(chosen: &Ancestry, mut heard: impl Iterator<Item = &'a Ancestry>) -> bool {
    let has_its_proposal =
        |other: &Ancestry| chosen.proposal().is_some_and(|it| other.proposal() == Some(it));
    heard.any(|other| has_its_proposal(other) && is_retracted(chosen, other))
}

/// Whether a resume began `chosen`, and nothing shows it to be a drill's. All its `seats` must have answered.
///
/// Each comes with whether it was excused, and with its ancestry unless it is lost. One that took part and isn't on the
/// branch may show that, and so may any rival that was `heard` of.
pub fn is_undisputed_resume<'a>(
    chosen: &Ancestry,
    seats: impl Iterator<Item = (bool, Option<&'a Ancestry>)>,
    heard: impl Iterator<Item = &'a Ancestry>,
) -> bool {
    let (excused, present): (Vec<_>, Vec<_>) = seats.partition(|&(is_excused, _)| is_excused);
    !excused.is_empty()
        && present.iter().all(|(_, own)| own.is_none_or(|own| own.is_on(chosen.branch())))
        && are_absentees_only_late(chosen, false, heard)
}
