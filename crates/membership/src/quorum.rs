//! Whose votes count, given that a voter that restarted may have forgotten what it promised.
//!
//! Raft assumes that nobody forgets, so a round asks more than Raft's majority before it goes on.

use std::collections::BTreeMap;
use std::time::Duration;

use kelpie_env::Instant;
use kelpie_epoch::Identity;
use kelpie_types::{Life, NodeId};
use serde::{Deserialize, Serialize};

/// How long a majority that has restarted waits for each silent voter.
const PATIENCE: Duration = Duration::from_secs(8);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    /// The very life that the epoch seated. It has forgotten nothing.
    Trusted,
    /// A later life, whose folder remembers the seated one. It could still have been rolled back.
    Restarted,
    /// A later life, whose folder is a copy, is damaged, or doesn't remember the seated one.
    Suspect,
}

impl Standing {
    pub fn of(identity: &Identity, seated: Life) -> Self {
        if identity.life == seated {
            Self::Trusted
        } else if identity.lineage.contains(&seated) {
            Self::Restarted
        } else {
            Self::Suspect
        }
    }
}

/// What a seat said to a candidate.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Vote {
    Granted(Standing),
    Refused,
    /// An empty folder answers under its name.
    Forgotten,
    Silent,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// A majority of trusted seats agrees. Always safe.
    Strong,
    /// Everybody who answers agrees. Safe while at most two of five are silent, lost or rolled back.
    Weak,
    /// It will be weak once the silent seats have had time to come back.
    WeakAfterWaiting,
    Lost,
}

pub fn majority(seats: usize) -> usize {
    seats / 2 + 1
}

pub fn tally(votes: &[Vote]) -> Outcome {
    let count = |vote| votes.iter().filter(|&&cast| cast == vote).count();
    let trusted = count(Vote::Granted(Standing::Trusted));
    let credible = trusted + count(Vote::Granted(Standing::Restarted));
    let unanimous = credible + count(Vote::Granted(Standing::Suspect)) == votes.len();
    // Two of four are no majority, but every majority included one of them.
    let meets_every_majority = credible + majority(votes.len()) > votes.len();
    let silent = count(Vote::Silent);
    if trusted >= majority(votes.len()) {
        Outcome::Strong
    } else if count(Vote::Refused) > 0 {
        // The one who refuses may be the only one who remembers the last decision.
        Outcome::Lost
    } else if unanimous || (meets_every_majority && silent == 0) {
        Outcome::Weak
    } else if meets_every_majority && votes.len() - silent >= majority(votes.len()) {
        Outcome::WeakAfterWaiting
    } else {
        Outcome::Lost
    }
}

/// Since when each seat of one epoch has been silent, over a candidate's successive rounds.
#[derive(Default)]
pub struct Patience(BTreeMap<NodeId, Instant>);

impl Patience {
    /// Notes a count of votes, and says whether every silent seat has had its time to come back.
    pub fn note(&mut self, votes: &[(NodeId, Vote)], now: Instant) -> bool {
        let mut silent: Vec<_> = votes.iter().filter(|(_, vote)| *vote == Vote::Silent).collect();
        // The wait runs only while a majority answers. Until then, the power may just be coming back.
        if votes.len() - silent.len() < majority(votes.len()) {
            silent.clear();
        }
        self.0 = silent.iter().map(|&&(seat, _)| (seat, self.0.get(&seat).copied().unwrap_or(now))).collect();
        !self.0.is_empty() && self.0.values().all(|&since| now - since >= PATIENCE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_election_is_strong_weak_or_lost_by_the_standing_of_its_voters() {
        let [t, r, s] = [Standing::Trusted, Standing::Restarted, Standing::Suspect].map(Vote::Granted);
        let (no, gone, silent) = (Vote::Refused, Vote::Forgotten, Vote::Silent);
        for (votes, outcome) in [
            ([t, t, t, no, silent], Outcome::Strong),
            ([r, r, r, r, r], Outcome::Weak),
            ([s, s, s, s, s], Outcome::Weak),
            ([t, r, r, gone, gone], Outcome::Weak),
            ([t, t, r, r, silent], Outcome::WeakAfterWaiting),
            ([r, r, r, r, no], Outcome::Lost),
            ([t, t, s, s, silent], Outcome::Lost),
            ([t, t, gone, gone, gone], Outcome::Lost),
        ] {
            assert_eq!(tally(&votes), outcome, "{votes:?}");
        }
        assert_eq!(tally(&[t, r, gone, gone]), Outcome::Weak);
        assert_eq!(tally(&[t, t, gone, s]), Outcome::Weak);
        assert_eq!(tally(&[t, t, gone, silent]), Outcome::WeakAfterWaiting);
        assert_eq!(tally(&[t, t, silent, silent]), Outcome::Lost);
        assert_eq!(tally(&[t, gone, gone, gone]), Outcome::Lost);
        assert_eq!(tally(&[r, gone, gone]), Outcome::Lost);
        assert_eq!(tally(&[t, gone, s]), Outcome::Lost);
        assert_eq!(tally(&[t, gone, silent]), Outcome::Lost);
        assert_eq!(tally(&[s, gone, gone]), Outcome::Lost);
    }
}
