//! What keepers said to a poll, and how far they can be trusted: step 3 of a takeover in `docs/log.md`.

use std::collections::BTreeMap;

use kelpie_env::sabotage::{Rule, broken};
use kelpie_epoch::View;
use kelpie_types::{COPIES, NodeId};

use crate::messages::Standing;
use crate::roster::{Roster, Seat, is_majority};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Trust {
    /// It answered as that very seat.
    Trusted,
    /// The same tenure, in a later life that remembers the seat's.
    Restarted,
    /// The same tenure, in a life that doesn't: its folder may have been rolled back.
    Suspect,
    /// It doesn't have the log, or has it under another tenure.
    Forgotten,
    /// It refused the fence, having promised a higher generation.
    Unwilling,
    Silent,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    /// Every set has a trusted majority.
    Strong,
    /// Enough, if less than a majority of each set is silent, lost or rolled back.
    Weak,
    TooFew,
}

pub(crate) struct Answers {
    /// The poll was a fence, which a willing keeper has accepted.
    is_fence: bool,
    pub by_node: BTreeMap<NodeId, Standing>,
    /// The highest roster heard.
    pub roster: Option<Roster>,
}

impl Answers {
    pub fn new(is_fence: bool) -> Self {
        Self { is_fence, by_node: BTreeMap::new(), roster: None }
    }

    pub fn trust(&self, seat: Seat) -> Trust {
        let Some(standing) = self.by_node.get(&seat.node) else { return Trust::Silent };
        let Some(actual) = standing.seat.filter(|actual| actual.tenure == seat.tenure) else {
            return Trust::Forgotten;
        };
        if self.is_fence && standing.holdings.is_none() {
            Trust::Unwilling
        } else if actual.life == seat.life || broken(Rule::TrustRestartedKeeper) {
            Trust::Trusted
        } else if standing.lineage.contains(&seat.life) {
            Trust::Restarted
        } else {
            Trust::Suspect
        }
    }

    fn is_strong(&self) -> bool {
        let roster = self.roster.as_ref().filter(|roster| !roster.provisional);
        roster.is_some_and(|roster| roster.has_majority(|seat| self.trust(seat) == Trust::Trusted))
    }

    /// `long_silent` says whether a node has been waited for long enough to go on without it.
    pub fn verdict(&self, view: &View, long_silent: impl Fn(NodeId) -> bool) -> Verdict {
        let Some(roster) = &self.roster else { return Verdict::TooFew };
        if self.is_strong() {
            return Verdict::Strong;
        }
        let will_do = |set: &[Seat]| {
            let count = |of: &[Trust]| set.iter().filter(|&&seat| of.contains(&self.trust(seat))).count();
            let awaited = |&seat: &Seat| match self.trust(seat) {
                Trust::Unwilling => true,
                Trust::Silent => !long_silent(seat.node),
                _ => false,
            };
            (!roster.provisional && is_majority(count(&[Trust::Trusted]), set.len()))
                || count(&[Trust::Trusted, Trust::Restarted, Trust::Suspect]) == set.len()
                || (is_majority(count(&[Trust::Trusted, Trust::Restarted]), set.len())
                    && !set.iter().any(awaited))
        };
        // A small roster may be one that a keeper was rolled back to. Restamped on that keeper's word
        // alone, it would outrank the real one. Nothing could commit without three hosts anyway.
        if roster.sets().all(will_do) && self.hosts(view) >= COPIES { Verdict::Weak } else { Verdict::TooFew }
    }

    /// Whether no takeover can succeed, though every keeper that is up has answered and is willing.
    pub fn is_hopeless(&self, view: &View) -> bool {
        let may_change = |seat: Seat| match self.trust(seat) {
            Trust::Unwilling => true,
            Trust::Silent => view.is_up(seat.node),
            _ => false,
        };
        self.roster.as_ref().is_some_and(|roster| !roster.all_seats().any(may_change))
            && self.hosts(view) >= COPIES
            && self.verdict(view, |_| true) == Verdict::TooFew
    }

    /// A roster of one set that a majority of that set has stored, so that no earlier one can come back.
    pub fn standing_roster(&self) -> Option<Roster> {
        let roster = self.roster.as_ref().filter(|roster| roster.next.is_none() && !roster.provisional)?;
        let has_it = |seat: Seat| {
            let standing = self.by_node.get(&seat.node);
            standing.is_some_and(|standing| {
                standing.seat == Some(seat) && standing.roster.as_ref() == Some(roster)
            })
        };
        roster.has_majority(has_it).then(|| roster.clone())
    }

    /// How many hosts answered, whether or not they know the log.
    fn hosts(&self, view: &View) -> usize {
        let nodes = || self.by_node.keys().copied();
        nodes().filter(|&node| !nodes().any(|other| other < node && view.same_host(other, node))).count()
    }

    /// Whether further answers could change nothing.
    pub fn is_conclusive(&self) -> bool {
        self.is_strong()
    }
}

#[cfg(test)]
mod tests {
    use kelpie_epoch::Epoch;
    use kelpie_types::Life;

    use super::Trust::{Forgotten, Restarted, Silent, Suspect, Trusted, Unwilling};
    use super::*;
    use crate::messages::Holdings;
    use crate::roster::Stamp;

    /// A fence of one set, each of whose seats is on its own host and answers so as to earn this trust.
    fn fence(trusts: &[Trust], provisional: bool) -> Answers {
        let mut answers = Answers::new(true);
        let seat = |index| Seat { node: NodeId(index), life: Life(1), tenure: 1 };
        let seats: Vec<_> = (0..trusts.len() as u64).map(seat).collect();
        for (&seat, &trust) in seats.iter().zip(trusts) {
            let holdings = Some(Holdings { mark: None, records: Vec::new() });
            let same = Standing { seat: Some(seat), holdings, ..Standing::default() };
            let later = Some(Seat { life: Life(2), ..seat });
            let standing = match trust {
                Trusted => same,
                Restarted => Standing { seat: later, lineage: vec![seat.life], ..same },
                Suspect => Standing { seat: later, ..same },
                Forgotten => Standing { seat: Some(Seat { tenure: 2, ..seat }), ..same },
                Unwilling => Standing { holdings: None, ..same },
                Silent => continue,
            };
            answers.by_node.insert(seat.node, standing);
        }
        assert_eq!(seats.iter().map(|&seat| answers.trust(seat)).collect::<Vec<_>>(), trusts);
        answers.roster = Some(Roster { stamp: Stamp::default(), seats, next: None, provisional });
        answers
    }

    #[test]
    fn a_takeover_goes_on_in_the_cases_of_step_3_and_no_others() {
        use Verdict::{Strong, TooFew, Weak};
        let view = View::new(Epoch::default());
        // The seats, whether the roster is provisional, and the verdicts before and after the wait.
        let cases: [(&[Trust], bool, [Verdict; 2]); 9] = [
            (&[Trusted, Trusted, Trusted, Unwilling, Silent], false, [Strong, Strong]),
            (&[Trusted, Trusted, Trusted, Silent, Silent], true, [TooFew, Weak]),
            (&[Suspect, Suspect, Suspect, Restarted, Trusted], false, [Weak, Weak]),
            (&[Trusted, Restarted, Restarted, Forgotten, Forgotten], false, [Weak, Weak]),
            (&[Restarted, Restarted, Restarted, Restarted, Silent], false, [TooFew, Weak]),
            (&[Restarted, Restarted, Restarted, Restarted, Unwilling], false, [TooFew, TooFew]),
            (&[Trusted, Trusted, Suspect, Suspect, Silent], false, [TooFew, TooFew]),
            (&[Trusted, Trusted, Forgotten, Forgotten, Forgotten], false, [TooFew, TooFew]),
            // A majority, but only two hosts were heard.
            (&[Restarted, Restarted, Silent], false, [TooFew, TooFew]),
        ];
        for (trusts, provisional, verdicts) in cases {
            let answers = fence(trusts, provisional);
            assert_eq!(
                [false, true].map(|waited| answers.verdict(&view, |_| waited)),
                verdicts,
                "{trusts:?}"
            );
        }
    }
}
