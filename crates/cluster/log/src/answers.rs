//! What keepers said to a poll, and how far they can be trusted: step 3 of a takeover in `docs/internals/log.md`.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use kelpie_env::sabotage::{Rule, broken};
use kelpie_epoch::{View, may_be_superseded};
use kelpie_types::{COPIES, LogId, NodeId};

use crate::ancestry::{self, BranchId};
use crate::ends::{self, End};
use crate::messages::{Held, Holdings, Standing};
use crate::resume::{self, Claim, Worth};
use crate::roster::{Roster, Seat, quorum_size};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Trust {
    /// It answered as that very seat.
    Trusted,
    /// The same tenure in another incarnation: it may have been rolled back, and wouldn't know.
    Unproven,
    /// The same tenure on another branch: it was rolled back, or has a folder of an undone history.
    OffBranch,
    /// It has lost some or all of the log, or was removed, or replaced by a folder that hasn't got it.
    Lost,
    /// It refused the fence, having promised a higher generation.
    Unwilling,
    Silent,
}

impl Trust {
    /// Whether it is known not to have all that it acknowledged.
    pub fn is_loss(self) -> bool {
        matches!(self, Self::OffBranch | Self::Lost)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    /// Every set has a trusted quorum.
    Strong,
    /// Everybody has answered who may know more, and no set has lost more than two.
    Weak,
    /// Every set has a quorum that has forgotten nothing, if an operator's word is true, and a margin or a waiver.
    Attested,
    TooFew,
}

/// Why no takeover can go on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Obstacle {
    /// The nodes that must answer, or be removed.
    pub silent: Vec<NodeId>,
    /// Some record may have no copy left, unless one of them returns with it.
    pub too_many_lost: bool,
    /// A quorum of every set answers with the log, so an operator's word might do instead.
    pub could_resume: bool,
}

impl Obstacle {
    /// What stands in the way of a weak takeover, if anything. `is_newest_heard` says that the roster is the
    /// outcome of a poll, and not just one keeper's own. `witnesses` must all be heard.
    pub fn find(
        roster: &Roster,
        view: &View,
        witnesses: Vec<NodeId>,
        is_silent: impl Fn(NodeId) -> bool,
        is_lost: impl Fn(Seat) -> bool,
        is_newest_heard: bool,
    ) -> Option<Self> {
        let mut silent = witnesses;
        silent.retain(|&node| is_silent(node));
        silent.sort();
        silent.dedup();
        let too_many_lost = !roster.survives(|seat| is_lost(seat) || silent.contains(&seat.node))
            || (is_newest_heard && roster.is_known_to_be_old(view));
        let could_resume =
            !too_many_lost && roster.has_quorum(|seat| !is_lost(seat) && !silent.contains(&seat.node));
        (too_many_lost || !silent.is_empty()).then_some(Self { silent, too_many_lost, could_resume })
    }
}

pub(crate) struct Answers {
    log: LogId,
    /// The newest epoch that was known when the last answer came.
    pub view: Rc<View>,
    /// The poll was a fence, which a willing keeper has accepted.
    is_fence: bool,
    pub by_node: BTreeMap<NodeId, Standing>,
    /// Those of them that an operator has let go on without a margin.
    pub waived: BTreeSet<NodeId>,
    /// The seats that answered, and couldn't read what may have been their last write.
    pub ends_in_doubt: Vec<Seat>,
    /// The one to go on from. What nodes hold of any other counts for nothing.
    pub branch: BranchId,
    /// The highest roster heard in that branch.
    pub roster: Option<Roster>,
    /// Only under [`Rule::OlderNodesVoidCopies`].
    pub acts_as_older: bool,
}

impl Answers {
    pub fn new(log: LogId, view: Rc<View>, is_fence: bool) -> Self {
        Self {
            log,
            view,
            is_fence,
            by_node: BTreeMap::new(),
            waived: BTreeSet::new(),
            ends_in_doubt: Vec::new(),
            branch: BranchId::default(),
            roster: None,
            acts_as_older: false,
        }
    }

    /// Adds an answer, and gives the nodes that it leads to.
    pub fn hear(&mut self, node: NodeId, standing: Standing) -> Vec<NodeId> {
        let heard = standing.roster.clone();
        self.by_node.insert(node, standing);
        let Some(heard) = heard else {
            self.retract_interrupted_resume();
            return Vec::new();
        };
        let by_all = self.choose(|_| true).expect("there is a roster");
        // What removed nodes bring back may add to the members' history, but never replaces it unasked.
        let by_members = self.choose(|standing| !self.was_given_up(standing));
        let (branch, chosen) = by_members.filter(|it| it.0 != by_all.0).unwrap_or(by_all);
        let mut leads = chosen.nodes().into_vec();
        // A rival's keepers may yet outnumber those of the branch that is ahead so far.
        if !chosen.is_at_least(&heard) {
            leads.extend(heard.nodes());
        }
        self.branch = branch;
        self.roster = Some(self.before_stillborn_move(&chosen).unwrap_or(chosen));
        self.retract_interrupted_resume();
        leads
    }

    /// Whether it has the log only from before its node was removed, or points only to nodes that were.
    fn was_given_up(&self, standing: &Standing) -> bool {
        standing.roster.as_ref().is_some_and(|roster| match standing.seat {
            Some(seat) => roster.had_as_a_removed_node(seat, &self.view),
            None => roster.all_seats().all(|seat| self.view.is_removed(seat.node)),
        })
    }

    /// The roster that the first set has, if this one only begins a move that none of them has stored, onto a node that
    /// has been done without. A writer that was cut off stores such a roster on itself, and it would pass for an old one.
    /// To go on from the first set's is what any takeover does that doesn't hear the newcomers.
    fn before_stillborn_move(&self, joint: &Roster) -> Option<Roster> {
        if joint.next.is_none() || !joint.is_known_to_be_old(&self.view) {
            return None;
        }
        let standings = joint.seats.iter().filter_map(|&seat| self.standing_of(seat));
        let highest = standings.filter_map(|it| it.roster.as_ref()).max_by_key(|roster| roster.stamp)?;
        let is_before = highest.next.is_none() && highest.stamp < joint.stamp;
        (is_before && (&highest.seats, &highest.ancestry) == (&joint.seats, &joint.ancestry))
            .then(|| highest.clone())
    }

    /// The branch and the roster to go on from, by the answers that `counts` picks.
    pub fn choose(&self, counts: impl Fn(&Standing) -> bool) -> Option<(BranchId, Roster)> {
        let standings = self.by_node.values().filter(|standing| counts(standing));
        let rosters: Vec<_> = standings.filter_map(|standing| standing.roster.as_ref()).collect();
        let is_strong = |branch, index: usize| self.is_strong_on(branch, rosters[index]);
        let stamped: Vec<_> = rosters.iter().map(|roster| (&roster.ancestry, roster.stamp)).collect();
        let (branch, index) = ancestry::choose(&stamped, is_strong)?;
        let mut roster = rosters[index].clone();
        roster.ancestry.begin(branch);
        Some((branch, roster))
    }

    /// The answer of the folder that has, or had, the seat.
    ///
    /// A host that starts before its file system is mounted is replaced by an empty folder, and its real one then
    /// comes back under a third id. Tenures are random, so whichever member has that one is the seat's keeper.
    pub fn standing_of(&self, seat: Seat) -> Option<&Standing> {
        if !seat.is_given_up(&self.view) {
            return self.by_node.get(&seat.node);
        }
        let may_be_back = self.view.is_replaced(seat.node) && !seat.is_vacant();
        let has_it = |it: Seat| it.tenure == seat.tenure && self.view.member(it.node).is_some();
        may_be_back.then(|| self.by_node.values().find(|standing| standing.seat.is_some_and(has_it)))?
    }

    pub fn trust(&self, seat: Seat) -> Trust {
        let is_lost_in = |set: &[Seat]| {
            set.contains(&seat)
                && ends::are_doubts_losses(&Vec::from_iter(set.iter().map(|&it| self.end(it))))
        };
        let is_in_doubt = !self.ends_in_doubt.is_empty() && self.end(seat) == End::InDoubt;
        match is_in_doubt && self.roster.iter().flat_map(Roster::sets).any(is_lost_in) {
            true => Trust::Lost,
            false => self.trust_but_for_end(seat),
        }
    }

    fn end(&self, seat: Seat) -> End {
        match self.trust_but_for_end(seat) {
            Trust::Unproven if self.ends_in_doubt.iter().any(|it| it.tenure == seat.tenure) => End::InDoubt,
            trust if trust.is_loss() => End::Lost,
            _ => End::Sound,
        }
    }

    fn trust_but_for_end(&self, seat: Seat) -> Trust {
        match self.trust_on(self.branch, seat) {
            Trust::OffBranch if seat.is_excused() && self.are_absentees_only_late() => Trust::Unproven,
            Trust::Lost if self.is_being_reseated(seat) && self.are_absentees_only_late() => Trust::Unproven,
            trust => trust,
        }
    }

    /// An invitation gives an absent keeper a new tenure, but its excused seat stays until the move has ended.
    fn is_being_reseated(&self, seat: Seat) -> bool {
        let has_joined = |it: &Standing| {
            it.seat.is_some() && it.is_on(self.branch) && (it.holdings.is_some() || !self.is_fence)
        };
        seat.is_excused() && self.standing_of(seat).is_some_and(has_joined)
    }

    fn are_absentees_only_late(&self) -> bool {
        let heard = self.by_node.values().filter_map(|standing| Some(&standing.roster.as_ref()?.ancestry));
        self.roster
            .as_ref()
            .is_some_and(|it| resume::are_absentees_only_late(&it.ancestry, it.provisional, heard))
    }

    fn trust_on(&self, branch: BranchId, seat: Seat) -> Trust {
        let Some(standing) = self.standing_of(seat) else {
            return if seat.is_given_up(&self.view) { Trust::Lost } else { Trust::Silent };
        };
        let Some(actual) = standing.seat.filter(|actual| actual.tenure == seat.tenure) else {
            return Trust::Lost;
        };
        if self.is_fence && standing.holdings.is_none() {
            Trust::Unwilling
        } else if !standing.is_on(branch) {
            Trust::OffBranch
        } else if actual == seat || broken(Rule::TrustRestartedKeeper) {
            Trust::Trusted
        } else {
            Trust::Unproven
        }
    }

    /// What the keepers that are on the branch have told a fence.
    pub fn holdings(&self) -> impl Iterator<Item = (NodeId, &Holdings)> + Clone {
        let on_branch = self.by_node.iter().filter(|(_, standing)| standing.is_on(self.branch));
        on_branch.filter_map(|(&node, standing)| Some((node, standing.holdings.as_ref()?)))
    }

    pub fn is_strong(&self) -> bool {
        self.roster.as_ref().is_some_and(|roster| self.is_strong_on(self.branch, roster))
    }

    fn is_strong_on(&self, branch: BranchId, roster: &Roster) -> bool {
        let counts = |seat| {
            self.trust_on(branch, seat) == Trust::Trusted && !roster.was_done_without(seat, &self.view)
        };
        !roster.provisional && roster.has_quorum(counts)
    }

    /// Whether an operator's word makes a quorum of every set, and nothing shows that word to be false.
    pub fn has_attested_quorum(&self) -> bool {
        let is_any_attested = self.by_node.values().any(|standing| standing.is_attested);
        let Some(roster) = self.roster.as_ref().filter(|_| is_any_attested) else { return false };
        roster.sets().all(|set| resume::may_go_on(&Vec::from_iter(set.iter().map(|&seat| self.worth(seat)))))
            && self.hosts() >= COPIES
            && !roster.is_known_to_be_old(&self.view)
            && !self.has_latecomers()
    }

    fn worth(&self, seat: Seat) -> Worth {
        let (Some(claim), Some(standing)) = (self.claim_to(seat), self.standing_of(seat)) else {
            return Worth::Nothing;
        };
        let is_provisional = self.roster.as_ref().is_some_and(|roster| roster.provisional);
        let counts_if = |is_attested| Claim { is_attested, ..claim }.has_forgotten_nothing(is_provisional);
        // An epoch that lists it is either the real cluster's, which knows an old roster, or of an era that the real
        // cluster refuses. A branch that began before that would be taken for the newer one when the two met.
        let is_waived = self.waived.contains(&seat.node) && !standing.is_unlisted;
        if counts_if(claim.is_attested && is_waived) {
            Worth::Sure
        } else if counts_if(claim.is_attested) {
            Worth::Attested
        } else if counts_if(!standing.started_on_copy) {
            Worth::Heard
        } else {
            Worth::Nothing
        }
    }

    pub fn has_forgotten_nothing(&self, seat: Seat) -> bool {
        let is_provisional = self.roster.as_ref().is_some_and(|roster| roster.provisional);
        self.claim_to(seat).is_some_and(|claim| claim.has_forgotten_nothing(is_provisional))
    }

    fn claim_to(&self, seat: Seat) -> Option<Claim> {
        let standing = self.standing_of(seat)?;
        let actual = standing.seat?;
        Some(Claim {
            is_same_node: actual.node == seat.node,
            is_same_tenure: actual.tenure == seat.tenure,
            is_same_incarnation: actual.incarnation == seat.incarnation,
            is_same_history: matches!(self.trust(seat), Trust::Trusted | Trust::Unproven),
            is_attested: standing.is_attested,
        })
    }

    /// Whether three of a set can't prove their memory. They may have been the only keepers of some commit, as after
    /// a restore. A power cut looks just the same.
    pub fn may_have_gone_back(&self) -> bool {
        let is_unproven = |seat| self.trust(seat) != Trust::Trusted;
        !self.is_strong() && self.roster.as_ref().is_some_and(|roster| !roster.survives(is_unproven))
    }

    pub fn verdict(&self) -> Verdict {
        let Some(roster) = &self.roster else { return Verdict::TooFew };
        if self.is_strong() {
            return Verdict::Strong;
        }
        // A node that was rolled back has an old epoch too, whose placement may have been left long ago.
        let placement_is_current = self.by_node.values().all(|standing| standing.epoch <= self.view.number);
        let nobody_refused = roster.all_seats().all(|seat| self.trust(seat) != Trust::Unwilling);
        let is_clear = self
            .obstacle_without_word()
            .is_none_or(|it| broken(Rule::GiveUpOnSilentKeepers) && !it.too_many_lost);
        // Two hosts may both have been rolled back, to an epoch that had no others. Restamped on their word, an
        // old roster would outrank the real one. Nothing could commit without a third anyway.
        let is_corroborated = placement_is_current && self.hosts() >= COPIES;
        let is_in_doubt = self.is_epoch_in_doubt() || roster.sets().any(|set| self.is_set_in_doubt(set));
        if is_corroborated && !is_in_doubt && nobody_refused && is_clear {
            Verdict::Weak
        } else if self.has_attested_quorum() {
            Verdict::Attested
        } else {
            Verdict::TooFew
        }
    }

    /// Whether two of a small set may have been given up, and the rest rolled back to before that, however many the
    /// voters are. An epoch that lists the present incarnations is newer than the rollback, and would say so.
    fn is_set_in_doubt(&self, set: &[Seat]) -> bool {
        let is_unlisted = |&&seat: &&Seat| self.standing_of(seat).is_some_and(|it| it.is_unlisted);
        may_be_superseded(set.len(), set.iter().filter(is_unlisted).count())
    }

    /// Whether the cluster may have gone on without some of these nodes, and the others been rolled back to before
    /// that. The voters wait for an operator then, and list the new incarnations only on the operator's word.
    fn is_epoch_in_doubt(&self) -> bool {
        let unlisted = self.by_node.values().filter(|standing| standing.is_unlisted).count();
        may_be_superseded(self.view.voters.len(), unlisted)
            || self.may_all_have_forgotten_a_move(|it| it.started_on_copy && it.is_unlisted)
    }

    /// Whether three of a set are lost, or unproven and `suspect`. Those may be the three that stored a move, and then
    /// only a newer epoch or some other node can show that the roster is old.
    pub fn may_all_have_forgotten_a_move(&self, is_suspect: impl Fn(&Standing) -> bool) -> bool {
        let may_have_forgotten = |seat: Seat| match self.trust(seat) {
            Trust::Unproven | Trust::OffBranch => self.standing_of(seat).is_some_and(&is_suspect),
            trust => trust == Trust::Lost,
        };
        self.roster.as_ref().is_some_and(|roster| !roster.survives(may_have_forgotten))
    }

    /// Whom a weak takeover must hear from besides the roster's own witnesses.
    ///
    /// Beside three copies, any member may be the only one that knows of a move. Three starts that the epoch doesn't
    /// list may be rollbacks that left no sign, and then the epoch is as old as they are, which its voters may know.
    /// Any three of those will do, so that two may be gone.
    pub fn further_witnesses(&self) -> Vec<NodeId> {
        let voters = &self.view.voters;
        let voters_heard = voters.iter().filter(|voter| self.by_node.contains_key(voter)).count();
        let everybody = || self.view.members.iter().map(|member| member.id).collect();
        if self.may_all_have_forgotten_a_move(|it| it.started_on_copy) {
            return everybody();
        }
        let mut witnesses = self.keepers_of_three_highest_rosters().unwrap_or_else(everybody);
        if voters_heard < COPIES && self.may_all_have_forgotten_a_move(|it| it.is_unlisted) {
            witnesses.extend(voters);
        }
        witnesses
    }

    /// Whether the voters are needed only until an epoch lists the keepers' new incarnations, and `view` is no such epoch.
    pub fn awaits_listing(&self, view: &View) -> bool {
        let is_unlisted =
            |it: &Standing| it.is_unlisted && it.seat.is_some_and(|seat| !seat.is_current(view));
        self.may_all_have_forgotten_a_move(is_unlisted)
            && !self.may_all_have_forgotten_a_move(|it| it.started_on_copy)
    }

    /// Two nodes may have folders of an undone history, whose roster seats keepers that the real one never told of its
    /// branch. The third highest roster is a real folder's, and leads to those that know. Usually all three are one.
    fn keepers_of_three_highest_rosters(&self) -> Option<Vec<NodeId>> {
        let on_branch = self.by_node.values().filter(|standing| standing.is_on(self.branch));
        let mut rosters: Vec<_> = on_branch.filter_map(|standing| standing.roster.as_ref()).collect();
        rosters.sort_by_key(|roster| Reverse(roster.stamp));
        // While a seat is silent, it may yet be the third.
        let all_have_answered =
            |roster: &Roster| roster.all_seats().all(|seat| self.trust(seat) != Trust::Silent);
        let lacks_a_third = rosters.len() < COPIES && self.roster.as_ref().is_some_and(all_have_answered);
        (!lacks_a_third).then(|| rosters.iter().take(COPIES).flat_map(|roster| roster.nodes()).collect())
    }

    /// Whether a weak takeover would go on without some keeper. That one may have destroyed the log, even if it
    /// has since been removed or replaced.
    pub fn may_be_of_a_destroyed_log(&self) -> bool {
        let mut seats = self.roster.iter().flat_map(Roster::all_seats);
        matches!(self.verdict(), Verdict::Weak | Verdict::Attested)
            && seats.any(|seat| seat.is_given_up(&self.view) || self.trust(seat) == Trust::Lost)
    }

    /// The nodes that a weak takeover must hear from, going by the answers so far.
    ///
    /// A seat on another branch adds none. It still has its tenure, so it is no worse than a rollback that can't be seen.
    pub fn witnesses(&self) -> Vec<NodeId> {
        let is_lost = |seat| self.trust(seat) == Trust::Lost;
        self.roster.iter().flat_map(|roster| roster.witnesses(self.log, &self.view, is_lost)).collect()
    }

    /// The weight of all the records that a fence's answers list, with repeats.
    pub fn listed_bytes(&self) -> u64 {
        self.holdings().flat_map(|(_, it)| &it.records).map(|held| u64::from(held.weight)).sum()
    }

    /// Whether some keeper may be unable to take the records that it lacks.
    pub fn may_lack_room(&self) -> bool {
        let listed = self.listed_bytes();
        self.by_node.values().any(|standing| standing.holdings.is_some() && standing.room < listed)
    }

    /// Whether the answers to a fence prove that the record was never committed, and never will be: so many seats
    /// lack it, and have forgotten nothing, that no set can have had it on a quorum.
    pub fn rules_out_commit_of(&self, record: Held) -> bool {
        let lists_it = |holdings: &Holdings| {
            let index = holdings.records.binary_search_by_key(&record.position, |held| held.position);
            index.is_ok_and(|index| holdings.records[index].author == record.author)
        };
        let may_have_it = |&&seat: &&Seat| {
            self.trust(seat) != Trust::Trusted
                || self.by_node[&seat.node].holdings.as_ref().is_none_or(lists_it)
        };
        let mut sets = self.roster.iter().flat_map(Roster::sets);
        self.is_strong() && sets.all(|set| set.iter().filter(may_have_it).count() < quorum_size(set))
    }

    /// Whether every seat has answered whose node is up.
    pub fn has_all_that_are_up(&self) -> bool {
        let mut seats = self.roster.iter().flat_map(Roster::all_seats);
        seats.all(|seat| self.trust(seat) != Trust::Silent || !self.view.is_up(seat.node))
    }

    /// Whether some node that the highest roster names may still have the log.
    pub fn leads_somewhere(&self) -> bool {
        self.roster.iter().flat_map(Roster::all_seats).any(|seat| !self.trust(seat).is_loss())
    }

    /// How many hosts have answered, whether or not they know the log.
    fn hosts(&self) -> usize {
        let members = self.by_node.keys().filter_map(|&node| self.view.member(node));
        members.map(|member| &member.host).collect::<BTreeSet<_>>().len()
    }

    /// Why the answers allow no takeover, unless they do or found no log.
    pub fn obstacle(&self) -> Option<Obstacle> {
        self.obstacle_without_word().filter(|_| !self.has_attested_quorum())
    }

    fn obstacle_without_word(&self) -> Option<Obstacle> {
        let roster = self.roster.as_ref().filter(|_| !self.is_strong())?;
        let is_silent = |node| !self.by_node.contains_key(&node);
        let mut witnesses = self.witnesses();
        witnesses
            .extend(self.further_witnesses().into_iter().filter(|&node| self.view.member(node).is_some()));
        let has_latecomers = self.has_latecomers();
        let is_lost = |seat| has_latecomers || self.trust(seat).is_loss();
        Obstacle::find(roster, &self.view, witnesses, is_silent, is_lost, true)
    }

    /// A roster of one set that a quorum of that set has stored, so that no earlier one can come back.
    pub fn standing_roster(&self) -> Option<Roster> {
        let roster = self.roster.as_ref().filter(|roster| roster.next.is_none() && !roster.provisional)?;
        let has_it = |seat: Seat| {
            let standing = self.by_node.get(&seat.node);
            standing.is_some_and(|standing| {
                standing.seat == Some(seat) && standing.roster.as_ref() == Some(roster)
            })
        };
        roster
            .has_quorum(|seat| has_it(seat) && !roster.was_done_without(seat, &self.view))
            .then(|| roster.clone())
    }

    /// Whether a majority has answered for itself. In a set of three that is too few for a takeover, but
    /// enough to find the writer.
    pub fn has_trusted_majority(&self) -> bool {
        let roster = self.roster.as_ref().filter(|roster| !roster.provisional);
        roster.is_some_and(|roster| roster.has_majority(|seat| self.trust(seat) == Trust::Trusted))
            || self.has_attested_quorum()
    }
}

#[cfg(test)]
mod tests {
    use kelpie_epoch::Epoch;
    use kelpie_types::Incarnation;

    use super::Trust::{Lost, OffBranch, Silent, Trusted, Unproven, Unwilling};
    use super::Verdict::{Strong, TooFew, Weak};
    use super::*;
    use crate::record::Generation;
    use crate::roster::Stamp;
    use crate::takeover::restamp;
    use crate::tests::member;

    /// A fence of one set, whose seats are the epoch's first nodes and answer so as to earn this trust.
    fn fence(trusts: &[Trust], epoch: Epoch) -> Answers {
        let mut answers = Answers::new(LogId(256), View::new(epoch), true);
        let seat = |index| Seat { node: NodeId(index), incarnation: Incarnation(1), tenure: 10 + index };
        let seats: Vec<_> = (0..trusts.len() as u64).map(seat).collect();
        for (&seat, &trust) in seats.iter().zip(trusts) {
            let holdings = Some(Holdings { mark: None, records: Vec::new() });
            let same = Standing { seat: Some(seat), holdings, ..Standing::default() };
            let standing = match trust {
                Trusted => same,
                Unproven => Standing { seat: Some(Seat { incarnation: Incarnation(2), ..seat }), ..same },
                Lost => Standing { seat: Some(Seat { tenure: 2, ..seat }), ..same },
                OffBranch => Standing { joining: Some(BranchId { salvages: 0, random: 7 }), ..same },
                Unwilling => Standing { holdings: None, ..same },
                Silent => continue,
            };
            answers.by_node.insert(seat.node, standing);
        }
        answers.roster = Some(Roster::new(Stamp::default(), seats));
        answers.by_node.values_mut().for_each(|standing| standing.roster = answers.roster.clone());
        answers
    }

    fn epoch_of(nodes: usize) -> Epoch {
        Epoch { members: (0..nodes as u64).map(member).collect(), ..Epoch::default() }
    }

    #[test]
    fn a_takeover_goes_on_in_the_cases_of_step_3_and_no_others() {
        // The seats, and the verdicts for an ordinary roster and for a provisional one.
        let cases: [(&[Trust], [Verdict; 2]); 14] = [
            (&[Trusted, Trusted, Trusted, OffBranch, OffBranch], [Strong, Weak]),
            (&[Unproven, Unproven, Unproven, OffBranch, Lost], [Weak, Weak]),
            (&[Unproven, Unproven, OffBranch, OffBranch, Lost], [TooFew, TooFew]),
            (&[Trusted, Trusted, Trusted, Unwilling, Silent], [Strong, TooFew]),
            (&[Trusted, Trusted, Trusted, Lost, Lost], [Strong, Weak]),
            (&[Unproven, Unproven, Unproven, Unproven, Trusted], [Weak, Weak]),
            (&[Trusted, Unproven, Unproven, Lost, Lost], [Weak, Weak]),
            (&[Unproven, Unproven, Unproven, Unproven, Silent], [TooFew, TooFew]),
            (&[Unproven, Unproven, Unproven, Unproven, Unwilling], [TooFew, TooFew]),
            (&[Trusted, Trusted, Lost, Lost, Lost], [TooFew, TooFew]),
            (&[Unproven, Unproven, Lost, Lost], [Weak, Weak]),
            (&[Trusted, Trusted, Silent], [TooFew, TooFew]),
            (&[Unproven, Lost, Lost], [Weak, Weak]),
            (&[Lost, Lost, Lost], [TooFew, TooFew]),
        ];
        for (trusts, verdicts) in cases {
            let mut answers = fence(trusts, epoch_of(trusts.len()));
            let ordinary = answers.verdict();
            answers.roster.as_mut().unwrap().provisional = true;
            assert_eq!([ordinary, answers.verdict()], verdicts, "{trusts:?}");
        }
    }

    #[test]
    fn a_salvaged_roster_is_not_taken_for_an_old_one() {
        let mut epoch = Epoch { number: 9, ..epoch_of(3) };
        epoch.losses.returned.insert(NodeId(0), 5);
        let mut answers = fence(&[Unproven; 3], epoch);
        assert_eq!(answers.verdict(), TooFew);
        let generation = Generation { round: 1, ..Generation::default() };
        answers.roster = restamp(&answers, generation, TooFew, || 1).map(|(roster, _)| roster);
        assert_eq!(answers.verdict(), Weak, "it would take a second salvage");
    }

    #[test]
    fn a_weak_takeover_waits_for_the_placement_of_the_newest_epoch() {
        let mut answers = fence(&[Unproven; 3], epoch_of(4));
        assert_eq!(
            answers.obstacle(),
            Some(Obstacle { silent: vec![NodeId(3)], too_many_lost: false, could_resume: true })
        );
        answers.by_node.insert(NodeId(3), Standing { epoch: 1, ..Standing::default() });
        assert_eq!(answers.verdict(), TooFew);
        answers.by_node.insert(NodeId(3), Standing::default());
        assert_eq!(answers.verdict(), Weak);
    }

    #[test]
    fn a_lost_seat_in_either_set_has_a_weak_takeover_wait_for_a_node_that_is_out() {
        let mut epoch = epoch_of(6);
        epoch.members[5].state = kelpie_epoch::State::Out;
        assert_eq!(fence(&[Unproven; 5], epoch.clone()).verdict(), Weak);
        for is_joint in [false, true] {
            let mut answers = fence(&[Unproven, Unproven, Unproven, Unproven, Lost], epoch.clone());
            let roster = answers.roster.as_mut().unwrap();
            if is_joint {
                roster.next = Some(roster.seats.clone());
                roster.seats.pop();
            }
            assert_eq!(
                answers.obstacle(),
                Some(Obstacle { silent: vec![NodeId(5)], too_many_lost: false, could_resume: true })
            );
            answers.by_node.insert(NodeId(5), Standing::default());
            assert!(answers.verdict() == Weak && answers.may_be_of_a_destroyed_log());
        }
    }

    #[test]
    fn a_roster_is_old_if_it_seated_a_node_before_its_long_absence_and_not_after() {
        let mut epoch = epoch_of(6);
        epoch.members[5].state = kelpie_epoch::State::Out;
        epoch.losses.note_return(NodeId(0), 7);
        let mut answers = fence(&[Unproven; 5], epoch);
        answers.roster.as_mut().unwrap().epoch = 6;
        assert_eq!(
            answers.obstacle(),
            Some(Obstacle { silent: vec![NodeId(5)], too_many_lost: true, could_resume: false })
        );
        answers.roster.as_mut().unwrap().epoch = 7;
        assert_eq!(answers.verdict(), Weak);
    }

    #[test]
    fn a_move_that_has_only_begun_does_not_make_the_first_set_any_newer() {
        let mut epoch = epoch_of(5);
        epoch.losses.note_return(NodeId(0), 7);
        for (dates, verdict) in [((6, 7), TooFew), ((7, 6), TooFew), ((7, 7), Weak)] {
            let mut answers = fence(&[Unproven; 5], epoch.clone());
            let roster = answers.roster.as_mut().unwrap();
            (roster.next, (roster.epoch, roster.next_epoch)) = (Some(roster.seats.clone()), dates);
            assert_eq!(answers.verdict(), verdict, "{dates:?}");
        }
    }

    #[test]
    fn a_move_onto_an_absentee_is_passed_over_only_if_no_seat_of_the_first_set_has_it() {
        let mut epoch = epoch_of(6);
        epoch.losses.note_return(NodeId(5), 7);
        for (holder, verdict) in [(NodeId(5), Weak), (NodeId(0), TooFew)] {
            let mut answers = fence(&[Unproven; 5], epoch.clone());
            let mut joint = answers.roster.clone().unwrap();
            let newcomer = Seat { node: NodeId(5), incarnation: Incarnation(1), tenure: 15 };
            (joint.stamp.serial, joint.next) = (1, Some([&joint.seats[1..], &[newcomer]].concat()));
            answers.hear(NodeId(5), Standing { seat: Some(newcomer), ..Standing::default() });
            let standing = answers.by_node.remove(&holder).unwrap();
            answers.hear(holder, Standing { roster: Some(joint), ..standing });
            assert_eq!(answers.verdict(), verdict, "{holder}");
        }
    }

    #[test]
    fn no_weak_takeover_goes_on_from_a_roster_with_a_node_that_has_been_made_up_for() {
        let epoch = Epoch { replaced: [NodeId(3)].into(), ..epoch_of(3) };
        let answers = fence(&[Unproven, Unproven, Unproven, Silent], epoch);
        assert_eq!(
            answers.obstacle(),
            Some(Obstacle { silent: Vec::new(), too_many_lost: true, could_resume: false })
        );
    }

    #[test]
    fn a_seat_on_another_branch_is_a_loss_that_makes_nobody_else_a_witness() {
        let mut epoch = epoch_of(6);
        epoch.members[5].state = kelpie_epoch::State::Out;
        let answers = fence(&[Unproven, Unproven, Unproven, OffBranch, OffBranch], epoch);
        assert_eq!((answers.verdict(), answers.holdings().count()), (Weak, 3));
    }

    #[test]
    fn a_roster_that_only_two_nodes_have_does_not_excuse_the_keepers_of_the_next_highest() {
        let mut answers = fence(&[Unproven; 5], epoch_of(6));
        answers.by_node.insert(NodeId(5), Standing::default());
        let (mut earlier, away) = (answers.roster.clone().unwrap(), NodeId(6));
        earlier.next = Some(vec![Seat { node: away, ..earlier.seats[0] }]);
        answers.roster.as_mut().unwrap().stamp.serial = 1;
        for (node, standing) in answers.by_node.iter_mut().take(5) {
            standing.roster = if node.0 < 2 { answers.roster.clone() } else { Some(earlier.clone()) };
        }
        assert!(answers.further_witnesses().contains(&away));
        answers.by_node.get_mut(&NodeId(2)).unwrap().roster = answers.roster.clone();
        assert!(!answers.further_witnesses().contains(&away));
    }

    #[test]
    fn a_replaced_folder_that_is_back_under_another_id_is_unproven_and_a_removed_one_is_not() {
        for (is_removed, trust) in [(false, Unproven), (true, Lost)] {
            let mut epoch = epoch_of(6);
            epoch.members.remove(0);
            if is_removed { &mut epoch.removed } else { &mut epoch.replaced }.insert(NodeId(0));
            let mut answers = fence(&[Trusted; 5], epoch);
            let seat = answers.roster.as_ref().unwrap().seats[0];
            assert_eq!(answers.trust(seat), Lost, "it still runs under its old id");
            let standing = answers.by_node.remove(&seat.node).unwrap();
            answers.hear(NodeId(5), Standing { seat: Some(Seat { node: NodeId(5), ..seat }), ..standing });
            assert_eq!(answers.trust(seat), trust);
        }
    }

    #[test]
    fn a_salvage_that_a_removed_node_brings_back_does_not_replace_the_members_branch() {
        let mut answers = fence(&[Unproven; 5], Epoch { removed: [NodeId(9)].into(), ..epoch_of(6) });
        let old = Seat { node: NodeId(9), incarnation: Incarnation(1), tenure: 19 };
        let (mut roster, branch) =
            (Roster::new(Stamp::default(), vec![old]), BranchId { salvages: 1, random: 7 });
        roster.ancestry.propose(branch);
        roster.ancestry.begin(branch);
        let seat = Some(Seat { node: NodeId(5), ..old });
        answers.hear(NodeId(5), Standing { seat, roster: Some(roster), ..Standing::default() });
        assert_eq!((answers.branch, answers.verdict()), (BranchId::default(), Weak));
    }

    fn attest(mut answers: Answers) -> Answers {
        answers.by_node.values_mut().for_each(|standing| standing.is_attested = true);
        answers.waived = answers.by_node.keys().copied().collect();
        answers
    }

    #[test]
    fn an_operators_word_needs_a_margin_or_a_waiver_for_keepers_that_an_epoch_lists() {
        let cases: [(&[Trust], Verdict); 5] = [
            (&[Unproven, Unproven, Unproven, Unproven, Silent], Verdict::Attested),
            (&[Unproven, Unproven, Unproven, Silent, Silent], TooFew),
            (&[Trusted, Trusted, Unproven, Silent, Silent], TooFew),
            (&[Unproven, Unproven, Unproven, Lost, Silent], TooFew),
            (&[Unproven, Unproven, Unproven, Silent], TooFew),
        ];
        for (trusts, verdict) in cases {
            let mut answers = attest(fence(trusts, epoch_of(5)));
            assert_eq!(answers.verdict(), Verdict::Attested, "{trusts:?}");
            answers.by_node.get_mut(&NodeId(2)).unwrap().is_unlisted = true;
            assert_eq!(answers.verdict(), verdict, "{trusts:?}");
            answers.by_node.get_mut(&NodeId(2)).unwrap().is_unlisted = false;
            answers.waived.clear();
            assert_eq!(answers.verdict(), verdict, "{trusts:?}");
        }
    }

    #[test]
    fn a_set_of_six_has_a_margin_only_with_five() {
        for (fifth, goes_on) in [(Worth::Nothing, false), (Worth::Heard, true)] {
            assert_eq!(
                resume::may_go_on(&[&[Worth::Attested; 4][..], &[fifth, Worth::Nothing]].concat()),
                goes_on
            );
        }
    }

    #[test]
    fn an_operators_word_covers_only_the_seats_that_were_seated() {
        for (third, verdict) in
            [(Unproven, Verdict::Attested), (OffBranch, TooFew), (Lost, TooFew), (Silent, TooFew)]
        {
            let answers = attest(fence(&[Trusted, Unproven, third, Silent, Silent], epoch_of(5)));
            assert_eq!(answers.verdict(), verdict, "{third:?}");
        }
        let mut epoch = Epoch { replaced: [NodeId(0)].into(), ..epoch_of(6) };
        epoch.losses.folders.insert(NodeId(0), epoch.members.remove(0).host);
        let mut answers = attest(fence(&[Unproven, Unproven, Unproven, Silent, Silent], epoch));
        let standing = answers.by_node.remove(&NodeId(0)).unwrap();
        let seat = standing.seat.unwrap();
        answers.hear(NodeId(5), Standing { seat: Some(Seat { node: NodeId(5), ..seat }), ..standing });
        assert_eq!(
            (answers.trust(seat), answers.verdict()),
            (Unproven, TooFew),
            "it is back under another id"
        );
    }

    #[test]
    fn an_attested_takeover_branches_and_excuses_whoever_the_word_does_not_cover() {
        let mut answers = attest(fence(&[Unproven, Unproven, Unproven, Unproven, Silent], epoch_of(5)));
        answers.by_node.get_mut(&NodeId(0)).unwrap().is_attested = false;
        let generation = Generation { round: 1, ..Generation::default() };
        let (roster, must_store) = restamp(&answers, generation, answers.verdict(), || 1).unwrap();
        assert!(roster.seats.iter().map(|seat| seat.is_excused()).eq([true, false, false, false, true]));
        assert!(must_store == roster.seats[1..4] && roster.ancestry.proposal().is_some());
    }

    #[test]
    fn a_weak_takeover_needs_answers_from_three_hosts() {
        assert_eq!(fence(&[Unproven], epoch_of(1)).verdict(), TooFew);
        let mut last_one_left = Epoch { removed: [NodeId(1), NodeId(2)].into(), ..epoch_of(1) };
        last_one_left.losses.folders.extend([1, 2].map(|node| (NodeId(node), node.to_string())));
        assert_eq!(fence(&[Unproven, Silent, Silent], last_one_left).verdict(), TooFew);
    }

    #[test]
    fn a_removed_keeper_is_not_waited_for_and_never_counts() {
        let mut without_last = Epoch { removed: [NodeId(4)].into(), ..epoch_of(4) };
        without_last.losses.folders.insert(NodeId(4), "host".into());
        let verdict = |trusts| fence(trusts, without_last.clone()).verdict();
        assert_eq!(verdict(&[Unproven, Unproven, Unproven, Lost, Silent]), Weak);
        assert_eq!(verdict(&[Unproven, Unproven, Lost, Lost, Silent]), TooFew);
        assert_eq!(verdict(&[Trusted, Trusted, Silent, Silent, Trusted]), TooFew);
    }
}
