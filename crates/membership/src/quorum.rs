//! Whose answers are enough, given that up to two voters may have forgotten what they promised.
//!
//! Paxos needs any two quorums to share a voter that remembers. Three seated incarnations have that with
//! each other, because there are five voters at most. And any three include one that isn't lost, which a
//! quorum of everybody has to hear. No lapse of time makes a quorum.
//!
//! A sole voter has nobody to remember for it, so only its seated incarnation will do. The exception is a
//! cluster that has never had three hosts, and so has no data to lose.

use kelpie_types::COPIES;

pub const QUORUM: usize = COPIES;

/// What a proposer has had from one voter.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Vote {
    /// Granted by the incarnation that the epoch seated, which has forgotten nothing.
    Seated,
    /// Granted by another incarnation. The host was rebooted, and may have been rolled back.
    Unproven,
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

pub fn is_quorum(votes: &[Vote], is_established: bool) -> bool {
    if is_established && votes.len() < QUORUM {
        return count(votes, Vote::Seated) == votes.len();
    }
    let everybody_answered = count(votes, Vote::Silent) == 0;
    count(votes, Vote::Seated) >= QUORUM || (everybody_answered && could_be_quorum(votes))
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
            &[Unproven, Unproven, Unproven, Gone, Gone],
            &[Seated, Unproven, Gone, Gone],
            &[Unproven, Gone, Gone],
            &[Seated],
        ];
        enough.iter().for_each(|votes| assert!(is_quorum(votes, true), "{votes:?}"));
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
    fn a_sole_voter_may_be_unproven_only_until_the_cluster_has_had_three_hosts() {
        assert!(is_quorum(&[Unproven], false) && !is_quorum(&[Unproven], true));
        assert!(!is_quorum(&[Gone], false));
    }
}
