//! Whose answers are enough, given that up to two voters may have forgotten what they promised.
//!
//! Paxos needs any two quorums to share a voter that remembers. Three seated incarnations have that with
//! each other, because there are five voters at most. And any three include one that isn't lost, which a
//! quorum of everybody has to hear. No lapse of time makes a quorum.
//!
//! An operator may say that a rebooted voter has forgotten nothing. Four such voters bear one of which that is false,
//! and three will do if the operator waives that margin. Two of three voters still aren't enough, since the third may have decided alone while empty folders stood in for them.
//!
//! With fewer than five voters, a decision that gives some up is stored by fewer than three, who may all be lost
//! once the cluster has grown again. Those that were given up know nothing of it. So there a quorum of everybody
//! may need an operator's word too. So it does among any number, if three are evidently copies or gone: those may
//! be the very three that stored a decision. And it does if two are gone: they may have been lost long ago, at no cost,
//! and then a single rollback that doesn't show makes the third.

use kelpie_epoch::{QUORUM_WITH_MARGIN, may_be_superseded};
use kelpie_types::COPIES;

pub const QUORUM: usize = COPIES;

/// What a proposer has had from one voter.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Vote {
    /// Granted by the incarnation that the epoch seated, which has forgotten nothing.
    Seated,
    /// Granted by another incarnation. The host was rebooted, and may have been rolled back.
    Unproven,
    /// The same, but an operator says that it wasn't.
    Attested,
    /// The same, and the operator bears the risk that this is false.
    Waived,
    /// Unproven, on a folder that is evidently a copy, or with too few of the hosts heard.
    Copied,
    /// The same, and it has met an epoch that may have replaced this one.
    Contested,
    /// An empty folder answers under its name, or an operator has given it up.
    Gone,
    Silent,
}

fn count(votes: &[Vote], wanted: Vote) -> usize {
    votes.iter().filter(|&&vote| vote == wanted).count()
}

/// Whether the voters that aren't gone would be enough, if they all answered.
pub fn could_be_quorum(votes: &[Vote]) -> bool {
    count(votes, Vote::Gone) < QUORUM.min(votes.len())
}

/// Whether three have evidently forgotten what they knew, and so may be all who stored a decision.
fn is_beyond_two_losses(votes: &[Vote]) -> bool {
    count(votes, Vote::Copied) + count(votes, Vote::Gone) >= QUORUM
}

/// Whether one rollback that doesn't show could have erased the last record of a decision.
fn hangs_on_one_folder(votes: &[Vote]) -> bool {
    count(votes, Vote::Gone) + 1 >= QUORUM
}

/// `is_confirmed` says that the epoch is known to be the newest that these voters had, or that it doesn't matter.
pub fn is_quorum(votes: &[Vote], is_confirmed: bool) -> bool {
    let seated = count(votes, Vote::Seated);
    let everybody_answered = count(votes, Vote::Silent) == 0 && could_be_quorum(votes);
    let is_disputed = count(votes, Vote::Contested) > 0;
    let is_in_doubt = !is_confirmed
        && (is_disputed
            || is_beyond_two_losses(votes)
            || hangs_on_one_folder(votes)
            || may_be_superseded(votes.len(), votes.len() - seated));
    let sure = seated + count(votes, Vote::Waived);
    let has_margin = sure + count(votes, Vote::Attested) >= QUORUM_WITH_MARGIN;
    sure >= QUORUM || has_margin || (everybody_answered && !is_in_doubt)
}

#[cfg(test)]
mod tests {
    use super::Vote::*;
    use super::*;

    #[test]
    fn a_quorum_is_three_seated_incarnations_or_everybody_who_is_left() {
        let enough: [&[Vote]; 6] = [
            &[Seated, Seated, Seated, Silent, Silent],
            &[Unproven; 5],
            &[Unproven, Unproven, Unproven, Unproven, Gone],
            &[Seated, Seated, Seated, Unproven],
            &[Seated; 3],
            &[Seated],
        ];
        enough.iter().for_each(|votes| assert!(is_quorum(votes, false), "{votes:?}"));
        let too_few: [&[Vote]; 5] = [
            &[Seated, Seated, Unproven, Unproven, Silent],
            &[Seated, Seated, Gone, Gone, Gone],
            &[Seated, Seated, Gone, Silent],
            &[Seated, Seated, Silent],
            &[Gone],
        ];
        too_few.iter().for_each(|votes| assert!(!is_quorum(votes, true), "{votes:?}"));
    }

    #[test]
    fn attested_voters_need_a_margin_or_a_waiver_and_are_never_a_mere_majority() {
        assert!(is_quorum(&[Attested, Attested, Attested, Seated, Silent], false));
        assert!(!is_quorum(&[Attested, Seated, Seated, Silent, Silent], true));
        assert!(!is_quorum(&[Attested, Attested, Attested, Silent], true));
        assert!(is_quorum(&[Waived, Waived, Seated, Silent, Silent], false));
        assert!(!is_quorum(&[Attested; 3], false) && is_quorum(&[Waived; 3], false));
        assert!(!is_quorum(&[Waived, Waived, Silent], true));
        for third in [Unproven, Copied, Contested, Gone] {
            assert!(!is_quorum(&[Waived, Waived, third, third, Silent], true), "{third:?}");
        }
    }

    #[test]
    fn five_need_confirmation_if_three_are_copies_or_gone() {
        for third in [Copied, Gone] {
            assert!(is_quorum(&[Unproven, Unproven, Unproven, Copied, third], false));
            let votes = [Seated, Seated, Copied, Copied, third];
            assert!(is_quorum(&votes, true) && !is_quorum(&votes, false), "{votes:?}");
        }
    }

    #[test]
    fn five_need_confirmation_if_two_are_gone_and_another_is_not_seated() {
        assert!(is_quorum(&[Seated, Seated, Seated, Gone, Gone], false));
        for third in [Unproven, Attested] {
            let votes = [Seated, Seated, third, Gone, Gone];
            assert!(is_quorum(&votes, true) && !is_quorum(&votes, false), "{votes:?}");
        }
    }

    #[test]
    fn fewer_than_five_need_confirmation_if_all_who_gave_some_up_may_have_forgotten_it() {
        let in_doubt: [&[Vote]; 10] = [
            &[Unproven],
            &[Seated, Seated, Unproven],
            &[Seated, Seated, Gone],
            &[Unproven, Gone, Gone],
            &[Seated, Gone, Gone],
            &[Seated, Unproven, Gone],
            &[Seated, Unproven, Unproven],
            &[Unproven; 3],
            &[Seated, Seated, Gone, Gone],
            &[Seated, Unproven, Gone, Gone],
        ];
        for votes in in_doubt {
            assert!(is_quorum(votes, true) && !is_quorum(votes, false), "{votes:?}");
        }
    }
}
