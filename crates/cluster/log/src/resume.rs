//! Going on without silent keepers, on an operator's word: "Resuming" in `docs/log.md`.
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

/// What to go on from instead of `chosen`, if a resume began that and was cut short, and all its `seats` have answered.
///
/// Nothing is served in a branch until three have a roster of it that isn't provisional. So if the newest still is,
/// the branch has only what its parent had, and those that were absent count as they did before it. Each seat comes with
/// whether it was excused, and with its ancestry unless it is lost. One that took part and isn't on the branch, or any
/// rival that was `heard` of, may show the branch to be a drill's.
pub fn before_interrupted_resume<'a>(
    chosen: &Ancestry,
    is_roster_provisional: bool,
    mut seats: impl Iterator<Item = (bool, Option<&'a Ancestry>)>,
    heard: impl Iterator<Item = &'a Ancestry>,
) -> Option<Ancestry> {
    let fits = |(is_excused, own): (bool, Option<&Ancestry>)| {
        is_excused || own.is_none_or(|own| own.is_on(chosen.branch()))
    };
    let is_unserved =
        is_roster_provisional && seats.all(fits) && are_absentees_only_late(chosen, false, heard);
    chosen.retracted().filter(|_| is_unserved)
}
