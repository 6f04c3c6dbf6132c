//! When an era begins, and when a node may take on another's epoch. `crates/testing/model` checks these very rules.
//!
//! A drill's era descends from the backup's epoch just as a real one would, and so does a later epoch that a restore has
//! undone. So descent shows nothing. What shows that an epoch is this cluster's is that its members are here: more of them
//! than the two stray folders that are borne.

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

/// How many voters, or keepers of a log, may go on without the rest although one was rolled back unseen.
///
/// Any four of five include two of the three that stored something. Of four, only two store a decision that gives up the
/// others, so it takes them all. Of three, one alone may store that, so they have no margin even together.
pub const QUORUM_WITH_MARGIN: usize = COPIES + 1;

/// Whether so many hosts can stand for a cluster. No two sides of one both can.
pub fn is_majority(hosts: usize, of: usize) -> bool {
    2 * hosts > of
}

/// Whether hosts that can't prove their memory may go on unasked, if so many of those that aren't out are `unheard`.
pub fn may_restart_without(unheard: usize, hosts: usize) -> bool {
    unheard <= hosts / 10
}

/// How many of the hosts that aren't out a loss must leave, so that those which it gives up can never
/// [restart](may_restart_without) unasked. Release 0.3.0 restarts with any majority that has a margin.
///
/// Two survivors may later lose their folders, and then answer for their hosts with nothing against the old epoch. They
/// make no margin, so hosts that are too few for one can't restart with them either.
pub fn survivors_needed(hosts: usize, may_run_last_release: bool) -> usize {
    let fewest_that_restart = if may_run_last_release { hosts / 2 + 1 } else { hosts - hosts / 10 };
    let fewest_beside_emptied = fewest_that_restart.saturating_sub(COPIES - 1).max(QUORUM_WITH_MARGIN);
    hosts.saturating_sub(fewest_beside_emptied - 1).max(1)
}

/// What a node has learnt about a history that neither leads to its own nor follows from it.
///
/// Only hosts that answer with that history count, and not those that the node's own has running. A drill is made of
/// copies of members, so it counts for nothing beside their originals.
#[derive(Clone, Copy, Debug, Default)]
pub struct Rivalry {
    /// Since the two parted, the node's voters have gone on without proof of their memory. If not, it is no ghost.
    pub has_own_era: bool,
    /// The other has removed or replaced one of the node's voters.
    pub gave_up_own_voter: bool,
    /// It has accepted the loss of one of them.
    pub barred_own_voter: bool,
    /// More hosts are up in the node's history than in the other.
    pub is_larger: bool,
    /// The hosts that are up in the node's history are no [majority](is_majority) of those that aren't out.
    pub is_minority: bool,
    /// Its hosts that the node's history has never heard of.
    pub strangers: usize,
    /// Its hosts that are members of the node's history, and take no part in it.
    pub absentees: usize,
    /// Its hosts whose loss the node's history has accepted.
    pub outcasts: usize,
    /// Its voters that are running in the node's history.
    pub their_voters_here: usize,
}

impl Rivalry {
    /// Whether the node must serve nothing. It needn't if the other has lost three voters to it, which stops that one.
    pub fn is_superseded(self) -> bool {
        let absentees = if self.gave_up_own_voter || self.is_minority { self.absentees } else { 0 };
        let may_be_ghosts = self.has_own_era && self.strangers + absentees >= COPIES;
        let has_lost_a_split = self.barred_own_voter && self.outcasts >= COPIES && !self.is_larger;
        (may_be_ghosts || has_lost_a_split) && self.their_voters_here < COPIES
    }
}

/// What a node has learnt about an epoch that descends from its own: one of another era, or any that it meets while it
/// can't prove its memory.
#[derive(Clone, Copy, Debug, Default)]
pub struct Evidence {
    /// It is of the node's own era, and [gives up](crate::Epoch::gives_up_more_than) nothing. Were it undone, taking
    /// it on before the voters have begun an era would cost no write.
    pub is_harmless: bool,
    /// The node's own voters that say that their era ended before it.
    pub undoing_voters: usize,
    /// Those that may yet say so: they are silent, or have accepted the proposal of an era.
    pub unsure_voters: usize,
    /// The node has itself accepted such a proposal, which may have been decided.
    pub may_have_begun_era: bool,
    /// The node accepted it as a proposal, or was told of its era beforehand. No stray was in reach to do so.
    pub is_witness: bool,
    /// An operator has said that it is the cluster's.
    pub is_confirmed: bool,
    /// Its members that answer, and have it or are its witnesses.
    pub vouchers: usize,
    /// Its members that know nothing of it, this node among them.
    pub deniers: usize,
    /// Its members that were asked, and are silent.
    pub silent: usize,
    /// It lists a host that the node's own epoch doesn't, which a restore may therefore have left running.
    pub lists_new_hosts: bool,
    /// Its voters, this node aside.
    pub other_voters: usize,
    /// Those that vouch, and prove that they have run at their usual addresses ever since they were seated.
    /// A folder that has turned up can't.
    pub steady_voters: usize,
    /// The node proves its memory and the epoch lists another incarnation of it, which was therefore a copy's.
    pub is_contradicted: bool,
    /// A node that it has removed is running, and may have saved writes since.
    pub removes_a_running_node: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Adopt,
    /// Leave it. The voters have gone on without it, or may have.
    Decline,
    /// Those that have it are too few to be the cluster. They count as silent, and stop nobody else.
    Outnumbered,
    /// It may be the real cluster's, and this node on an old folder. So the node serves nothing.
    Contested,
}

impl Evidence {
    pub fn verdict(self) -> Verdict {
        let are_all_steady = self.steady_voters > 0 && self.steady_voters == self.other_voters;
        let is_spoken_for = (self.is_confirmed || are_all_steady) && !self.removes_a_running_node;
        let is_shown =
            self.vouchers >= COPIES || (!self.is_contradicted && (self.is_witness || is_spoken_for));
        let is_era_open = !self.may_have_begun_era && self.undoing_voters + self.unsure_voters < COPIES;
        if self.undoing_voters >= COPIES {
            Verdict::Decline
        } else if is_shown || (self.is_harmless && is_era_open) {
            Verdict::Adopt
        } else if self.is_harmless {
            if self.may_have_begun_era { Verdict::Outnumbered } else { Verdict::Decline }
        } else if self.deniers >= COPIES && self.vouchers + self.silent < COPIES && !self.lists_new_hosts {
            Verdict::Outnumbered
        } else {
            Verdict::Contested
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Verdict::*;
    use super::*;

    #[test]
    fn two_vouchers_are_too_few_however_small_the_cluster() {
        let two = Evidence { other_voters: 2, vouchers: 2, deniers: 1, ..Evidence::default() };
        assert_eq!([two, Evidence { steady_voters: 1, ..two }].map(Evidence::verdict), [Contested; 2]);
        for enough in [Evidence { steady_voters: 2, ..two }, Evidence { is_confirmed: true, ..two }] {
            assert_eq!(enough.verdict(), Adopt);
            assert_eq!(Evidence { is_contradicted: true, ..enough }.verdict(), Contested);
            assert_eq!(Evidence { removes_a_running_node: true, ..enough }.verdict(), Contested);
        }
    }

    #[test]
    fn an_epoch_is_outnumbered_only_if_no_three_hosts_can_have_it() {
        let stray = Evidence { other_voters: 4, vouchers: 1, silent: 1, deniers: 3, ..Evidence::default() };
        assert_eq!(stray.verdict(), Outnumbered);
        assert_eq!(Evidence { silent: 2, ..stray }.verdict(), Contested);
        assert_eq!(Evidence { deniers: 2, ..stray }.verdict(), Contested);
        assert_eq!(Evidence { lists_new_hosts: true, ..stray }.verdict(), Contested);
    }
}
