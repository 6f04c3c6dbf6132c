//! Finding out whether an epoch that descends from this node's is the cluster's. [`Evidence`] has the rule.

use std::rc::Rc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use kelpie_epoch::{Evidence, Member, Verdict};
use kelpie_node_api::Advice;
use kelpie_types::{EpochId, Incarnation, Lineage, NodeId};
use serde::{Deserialize, Serialize};

use crate::RequestError;
use crate::ledger::{Delta, Ledger, Stamp};
use crate::node::{CALL_LIMIT, Node, Phase};
use crate::operator::names;
use crate::quorum::QUORUM;
use crate::seats::SEATS;
use crate::wire::{Answer, Ask, Envelope, Sender};

/// The other node fetches the epoch, and may wait for silent hosts in each of three rounds.
pub const CONFIRM_TIMEOUT: Duration = CALL_LIMIT.saturating_mul(4);

/// A member's answer about an epoch.
pub struct Opinion {
    pub voter: Sender,
    says: Testimony,
}

impl std::ops::Deref for Opinion {
    type Target = Testimony;
    fn deref(&self) -> &Testimony {
        &self.says
    }
}

#[derive(Serialize, Deserialize)]
pub struct Testimony {
    pub lineage: Lineage,
    /// It was told of that epoch's era beforehand.
    is_witness: bool,
    /// It has accepted the proposal that makes that very epoch.
    has_accepted: bool,
    /// It has accepted one that begins an era.
    has_accepted_era: bool,
    incarnation: Incarnation,
    is_proven: bool,
}

impl Opinion {
    fn vouches(&self, is_new_era: bool) -> bool {
        let knows_the_era = self.is_witness || self.lineage.is_same_history();
        self.has_accepted || self.lineage == Lineage::Ancestor || (is_new_era && knows_the_era)
    }
}

impl Node {
    pub fn give_opinion(&self, epoch: EpochId, stamp: Stamp) -> Answer {
        Answer::Opinion(Testimony {
            lineage: self.lineage(epoch),
            is_witness: self.invitations.borrow().contains(&epoch.era),
            has_accepted: self.has_accepted(stamp),
            has_accepted_era: self.accepted_era().is_some(),
            incarnation: self.saver.incarnation(),
            is_proven: self.is_proven(),
        })
    }

    fn accepted_era(&self) -> Option<Rc<Delta>> {
        Some(self.acceptor.borrow().accepted.as_ref()?.delta.clone()).filter(|delta| delta.era.is_some())
    }

    fn has_accepted(&self, epoch: Stamp) -> bool {
        self.acceptor.borrow().accepted.as_ref().is_some_and(|proposal| proposal.delta.stamp() == epoch)
    }

    /// Asks the others among `members` about an epoch, until `is_enough` holds of the answers or no more come.
    pub async fn opinions(
        self: &Rc<Self>,
        members: impl Iterator<Item = &Member>,
        about: &Ledger,
        is_enough: impl Fn(&[Opinion]) -> bool,
    ) -> Vec<Opinion> {
        let question = Ask::Opinion(about.id(), about.stamp());
        let others = members.filter(|member| member.id != self.identity.node);
        let targets = others.flat_map(|voter| self.addresses_of(voter).into_iter().map(|at| (voter.id, at)));
        let ask = async |(voter, at): (NodeId, _)| (voter, self.ask_briefly(&at, question.clone()).await);
        let mut calls: FuturesUnordered<_> = targets.map(ask).collect();
        let mut opinions = Vec::<Opinion>::new();
        while !is_enough(&opinions)
            && let Some((voter, reply)) = calls.next().await
        {
            if let Some(Envelope { from, body }) = reply
                && let Answer::Opinion(says) = body
                && from.node == voter
                && opinions.iter().all(|old| old.voter.node != voter)
            {
                opinions.push(Opinion { voter: from, says })
            }
        }
        opinions
    }

    /// Whether this node may take on `theirs`, which `peer` has. If not, it may have to stop serving.
    pub async fn is_believable(self: &Rc<Self>, theirs: &Ledger, peer: &Sender, is_confirmed: bool) -> bool {
        let mine = self.ledger();
        let verdict = self.gather_evidence(&mine, theirs, peer, is_confirmed).await.verdict();
        if matches!(verdict, Verdict::Outnumbered | Verdict::Contested)
            && self.ledger().stamp() == mine.stamp()
        {
            self.dispute(theirs, peer, verdict == Verdict::Outnumbered);
        }
        verdict == Verdict::Adopt
    }

    /// Stops as soon as the verdict is sure. After a plain power cut, that takes two answers.
    async fn gather_evidence(
        self: &Rc<Self>,
        mine: &Ledger,
        theirs: &Ledger,
        peer: &Sender,
        is_confirmed: bool,
    ) -> Evidence {
        let (me, era) = (self.identity.node, theirs.eras.current());
        let is_new_era = era != mine.eras.current();
        // This incarnation has lasted since the epoch that they went on from, so another one was a copy's.
        let is_copy = |it: &Member| it.voter_incarnation != self.saver.incarnation();
        let is_other = |it: &&Member| it.id != me && it.name != self.config.name;
        let mut evidence = Evidence {
            is_harmless: !is_new_era && !theirs.gives_up_more_than(mine),
            is_witness: self.invitations.borrow().contains(&era) || self.has_accepted(theirs.stamp()),
            is_contradicted: self.is_proven() && theirs.member(me).is_some_and(is_copy),
            ..Evidence::default()
        };
        if !is_new_era {
            self.ask_own_voters(mine, theirs, &mut evidence).await;
        }
        if evidence.verdict() == Verdict::Adopt || evidence.undoing_voters >= QUORUM {
            return evidence;
        }

        let asked = Vec::from_iter(self.sample_of(theirs, peer.node).into_iter().filter(is_other));
        let vouchers = |all: &[Opinion]| all.iter().filter(|it| it.vouches(is_new_era)).count();
        let opinions = self.opinions(asked.iter().copied(), theirs, |all| vouchers(all) >= QUORUM).await;
        evidence.vouchers = vouchers(&opinions);
        if evidence.verdict() == Verdict::Adopt {
            return evidence;
        }

        // A folder that is yet to be admitted has made no promise, and took its first epoch on one node's word.
        let is_newcomer = mine.member(me).is_none();
        let is_in_place = |peer: &Sender| mine.named(&peer.name).is_none_or(|it| it.address == peer.address);
        let is_steady = |it: &&Opinion| is_newcomer || (it.is_proven && is_in_place(&it.voter));
        // Those that were admitted together would each wait for the others.
        let is_fellow_newcomer = |voter: &&Member| {
            let is_behind = |it: &Opinion| it.voter.node == voter.id && !it.vouches(is_new_era);
            is_newcomer && mine.member(voter.id).is_none() && opinions.iter().any(is_behind)
        };
        let vouching = opinions.iter().filter(|it| it.vouches(is_new_era));
        let removed = mine.members.iter().map(|it| it.id).filter(|&it| theirs.is_removed(it));
        evidence = Evidence {
            is_confirmed,
            deniers: opinions.len() - evidence.vouchers + usize::from(theirs.storage_member(me).is_some()),
            silent: asked.len() - opinions.len(),
            lists_new_hosts: theirs.members.iter().any(|it| {
                mine.member(it.id).or_else(|| mine.named(&it.name)).is_none_or(Member::is_gateway_only)
            }),
            other_voters: theirs
                .voting_members()
                .filter(|it| is_other(it) && !is_fellow_newcomer(it))
                .count(),
            steady_voters: vouching
                .filter(|it| theirs.voters.contains(&it.voter.node))
                .filter(is_steady)
                .count(),
            ..evidence
        };
        let could_save_writes = !is_newcomer && mine.voters.len() >= QUORUM;
        if evidence.verdict() == Verdict::Adopt && could_save_writes {
            evidence.removes_a_running_node = (theirs.is_removed(me) && !self.config.gateway_only)
                || !self.roll_call(removed).await.is_empty();
        }
        evidence
    }

    /// Finds out whether this node's era may have ended before `theirs`, which is a later epoch of it.
    async fn ask_own_voters(self: &Rc<Self>, mine: &Ledger, theirs: &Ledger, evidence: &mut Evidence) {
        let others = || mine.voters.iter().copied().filter(|&voter| voter != self.identity.node);
        let undoing = |all: &[Opinion]| all.iter().filter(|it| it.lineage == Lineage::Undone).count();
        let is_sure = |all: &[Opinion], voter| {
            all.iter()
                .any(|it| it.voter.node == voter && (it.lineage != Lineage::Ahead || !it.has_accepted_era))
        };
        let is_settled = |all: &[Opinion]| {
            let unsure = others().filter(|&voter| !is_sure(all, voter)).count();
            undoing(all) >= QUORUM || (undoing(all) + unsure < QUORUM && self.accepted_era().is_none())
        };
        let all = self.opinions(mine.voting_members(), theirs, is_settled).await;
        evidence.undoing_voters = undoing(&all);
        evidence.unsure_voters = others().filter(|&it| !is_sure(&all, it) && !theirs.is_former(it)).count();
        // A voter that has run ever since that round, and has `theirs`, never accepted the proposal.
        let has_failed = |proposal: &Delta| {
            let was_met = |it: &Opinion| {
                proposal
                    .members
                    .iter()
                    .any(|seat| (seat.id, seat.voter_incarnation) == (it.voter.node, it.incarnation))
            };
            all.iter().any(|it| it.lineage == Lineage::Ancestor && (was_met(it) || it.is_proven))
        };
        evidence.may_have_begun_era = self.accepted_era().is_some_and(|proposal| !has_failed(&proposal));
    }

    /// Whether to hold back an earlier round's proposal, which so few voters have that they may be strays.
    ///
    /// Among five voters disks are served before the era begins, so a node that it removes may have saved writes since.
    pub async fn holds_back(self: &Rc<Self>, ledger: &Ledger, proposal: &Delta, holders: &[NodeId]) -> bool {
        let may_hold_writes = |node: &NodeId| ledger.storage_member(*node).is_some_and(|it| !it.draining);
        let removed = proposal.removed.iter().copied().filter(may_hold_writes);
        let running = self.roll_call(removed.filter(|_| ledger.voters.len() == SEATS)).await;
        let complaint = running.first().map(|&node| {
            let (leaving, voters) = (&ledger.name_of(node), &names(ledger, holders));
            format!(
                "agreement on epochs waits: {voters} has an unfinished order, from before it was restarted, to remove \
                 {leaving}, which is running. {}", Advice::EndHeldRemoval { leaving, voters }
            )
        });
        if self.ledger().stamp() == ledger.stamp() {
            self.encounters.borrow_mut().held_back = complaint;
        }
        !running.is_empty()
    }

    /// Its voters, and a few others: two of the voters may have been lost, and the rest seated before they had heard of it.
    pub fn sample_of<'a>(&self, ledger: &'a Ledger, first: NodeId) -> Vec<&'a Member> {
        let (me, own_voters) = (self.identity.node, &self.ledger().voters);
        let others = ledger.members.iter().filter(|it| !ledger.voters.contains(&it.id) && it.id != me);
        let mut others = Vec::from_iter(others);
        others.sort_by_cached_key(|it| {
            (it.id != first, it.state as u8, !own_voters.contains(&it.id), self.env.rt.random())
        });
        ledger.voting_members().chain(others.into_iter().take(SEATS)).collect()
    }

    /// Passes on an operator's word that this node's epoch is the cluster's. Those that take it vouch to the rest.
    pub async fn confirm_history(self: &Rc<Self>) -> Result<(), RequestError> {
        if self.phase.get() != Phase::Running {
            return Err(RequestError::Unavailable);
        }
        if let Some(complaint) = self.running_contender().await {
            return Err(RequestError::Refused(complaint));
        }
        let (ledger, me) = (self.ledger(), self.identity.node);
        let mut told = self.sample_of(&ledger, me);
        if self.is_superseded() {
            self.reinstate().await.map_err(RequestError::Refused)?;
            told = ledger.everybody().collect();
        }
        let others = told.into_iter().filter(|member| member.id != me);
        let tell = async |at| self.ask(&at, Ask::Confirm, CONFIRM_TIMEOUT).await;
        let replies = join_all(others.flat_map(|member| self.addresses_of(member)).map(tell)).await;
        replies.into_iter().flatten().try_for_each(|reply| match reply.body {
            Answer::Refused(reason) => Err(RequestError::Refused(reason)),
            _ => Ok(()),
        })
    }

    /// The other end of that.
    pub async fn take_confirmation(self: &Rc<Self>, from: &Sender) -> Answer {
        if self.is_news(from.epoch()) {
            self.fetch_confirmed(&from.address).await;
        }
        if !self.is_news(from.epoch()) {
            // A word for an earlier era says nothing of this one.
            if from.era != self.ledger().eras.current() {
                return Answer::Noted;
            }
            return self.reinstate().await.map_or_else(Answer::Refused, |()| Answer::Noted);
        }
        Answer::Refused(format!(
            "{0} doesn't take on the history of {1}. Either a node that was removed in it is running, or {0} has gone \
             on without it. Writes that were saved since would be lost. If {1} is the real cluster all the same, stop \
             the nodes that it doesn't list",
            self.config.name, from.name
        ))
    }
}
