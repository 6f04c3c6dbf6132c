//! One attempt by one voter to have the next epoch decided: probe, prepare, accept.
//!
//! `crates/testing/model/src/epochs` has the same rules, and shows what goes wrong without each.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use kelpie_env::{Address, race};
use kelpie_epoch::{Feature, Member, begins_era};
use kelpie_types::{EraId, Incarnation, Lineage, NodeId};

use crate::Request;
use crate::acceptor::{Acceptor, Ballot, Proposal, Step};
use crate::ledger::{Amendment, Delta, Ledger};
use crate::node::{CALL_LIMIT, Node};
use crate::quorum::{QUORUM, Vote, could_be_quorum, is_quorum};
use crate::wire::{Answer, Ask, Envelope};

/// For calls that wait for a sync.
pub const SYNC_TIMEOUT: Duration = Duration::from_secs(4);
/// How often a step is sent to a voter that doesn't answer. All the copies fit in the shortest step.
const COPIES_MAX: u32 = 4;
const RESEND_INTERVAL: Duration = CALL_LIMIT.checked_div(COPIES_MAX).unwrap();

/// The voters without whom no epoch can be decided.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Awaited {
    pub voters: Vec<NodeId>,
    /// If not, more than two would be gone, and only accepting the loss would let agreement go on.
    pub can_be_removed: bool,
    /// Nobody is silent, but the voters that answer, in these incarnations, can't tell that the epoch is the newest.
    pub unconfirmed: Option<Vec<(NodeId, Incarnation)>>,
    /// Those of the voters that answer, but dispute this epoch. They were rolled back, or else this node is a stray.
    pub behind: Vec<NodeId>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RoundError {
    NoQuorum(Awaited),
    /// A voter has promised this higher ballot.
    Outbid(Ballot),
    /// The next epoch exists already.
    Overtaken,
    /// Too few of the voters of the era that it would begin answer, or one that may be on a copy has fallen silent.
    NoWitnesses,
    /// An earlier proposal may be of an undone history, and would remove a running node.
    HeldBack,
}

/// Who spoke for a voter.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Speaker {
    Itself {
        incarnation: Incarnation,
        /// What it counts as unless that incarnation is seated.
        unseated: Vote,
    },
    /// A new folder under its name.
    Successor(NodeId),
}

impl Speaker {
    fn is(self, other: Self) -> bool {
        match (self, other) {
            (Self::Itself { incarnation, .. }, Self::Itself { incarnation: same, .. }) => incarnation == same,
            _ => self == other,
        }
    }
}

enum Reply {
    From(Speaker, Acceptor),
    NewerEpoch,
    Behind,
    Silent,
}

struct Voter {
    member: Member,
    addresses: Vec<Address>,
    is_given_up: bool,
    is_behind: bool,
    /// What it had accepted, by its answer to the prepare.
    accepted: Option<Rc<Delta>>,
    /// Who answered the probe.
    met: Vec<Speaker>,
    /// What that answer counted as.
    probed: Vote,
    vote: Vote,
}

pub struct Round {
    node: Rc<Node>,
    ledger: Rc<Ledger>,
    voters: Vec<Voter>,
    given_up: Rc<[NodeId]>,
    /// The incarnations for which an operator has confirmed the epoch.
    confirmed: Vec<(NodeId, Incarnation)>,
    highest_promised: Ballot,
    highest_accepted: Option<Proposal>,
}

impl Voter {
    fn count(&mut self, speaker: Speaker, step: &Step) {
        if matches!(step, Step::Probe) {
            self.met.push(speaker);
        }
        // Those that answered both the probe and a later step all existed at one moment, when two at most
        // were lost. Otherwise a slow round could collect three losses, each repaired before the next.
        let was_met = self.met.iter().any(|met| met.is(speaker));
        self.vote = match speaker {
            Speaker::Itself { incarnation, .. } if incarnation == self.member.voter_incarnation => {
                Vote::Seated
            }
            Speaker::Itself { unseated, .. } if was_met => unseated,
            Speaker::Successor(_) if was_met && self.vote == Vote::Silent => Vote::Gone,
            _ => self.vote,
        };
        if matches!(step, Step::Probe) {
            self.probed = self.vote;
        }
    }
}

impl Round {
    /// The round goes by what an operator's `order` says of the voters, though that is yet to be agreed.
    pub fn new(node: &Rc<Node>, order: Option<&Request>) -> Self {
        let ledger = node.ledger();
        let given_up = order.map_or(&[][..], Request::given_up);
        let voter = |&id| {
            let member = ledger.member(id).expect("voters are members").clone();
            let addresses = node.addresses_for_name(&member);
            Voter {
                member,
                addresses,
                is_given_up: given_up.contains(&id),
                is_behind: false,
                accepted: None,
                met: Vec::new(),
                probed: Vote::Silent,
                vote: Vote::Silent,
            }
        };
        let voters = ledger.voters.iter().map(voter).collect();
        let highest_promised = node.acceptor.borrow().promised;
        let confirmed = match order {
            Some(Request::ConfirmVoters { incarnations }) => incarnations.clone(),
            _ => Vec::new(),
        };
        Self {
            node: node.clone(),
            ledger,
            voters,
            given_up: given_up.into(),
            confirmed,
            highest_promised,
            highest_accepted: None,
        }
    }

    /// Whether the voters could decide something now. Any node may ask.
    pub async fn probe(&mut self) -> Result<(), RoundError> {
        self.ask_voters(&Step::Probe, CALL_LIMIT, false).await
    }

    /// Gives the decision, which is an earlier round's proposal if that may have been decided.
    ///
    /// The ballot will be above `outbid`. `draft` is told the incarnations that the voters were met in.
    pub async fn run(
        mut self,
        outbid: Ballot,
        draft: impl FnOnce(&[(NodeId, Incarnation)]) -> Delta,
    ) -> Result<Rc<Delta>, RoundError> {
        self.ask_voters(&Step::Probe, CALL_LIMIT + self.node.timeout_slack(), false).await?;
        let round = self.highest_promised.max(outbid).round + 1;
        let ballot = Ballot { round, nonce: self.node.env.rt.random() };
        self.take_synced_step(&Step::Prepare(ballot)).await?;
        let delta = match self.highest_accepted.take() {
            Some(earlier) if self.is_to_be_held_back(&earlier.delta).await => {
                return Err(RoundError::HeldBack);
            }
            Some(earlier) => earlier.delta,
            None => {
                let suspension = self.suspension().await?;
                let mut delta = Delta { era: self.new_era(), ..draft(&self.incarnations()) };
                delta.amendments.extend(suspension);
                if !self.node.invite_witnesses(&self.ledger, &delta).await {
                    return Err(RoundError::NoWitnesses);
                }
                Rc::new(delta)
            }
        };
        assert_eq!(delta.parent, self.ledger.stamp(), "a proposal was made for another epoch");
        self.take_synced_step(&Step::Accept(Proposal { ballot, delta: delta.clone() })).await?;
        Ok(delta)
    }

    /// Voters that can't prove their memory may be on backups, and have forgotten later epochs. An earlier proposal
    /// is left as it is, since some node may have it already. It seats no later incarnation, so its successor begins the era.
    fn new_era(&self) -> Option<EraId> {
        let proven = self.voters.iter().filter(|voter| voter.vote == Vote::Seated).count();
        let is_due = self.ledger.is_established && begins_era(self.voters.len(), proven);
        is_due.then(|| EraId::drawn_from(self.node.env.rt.random()))
    }

    /// Tokens are suspended if all the voters that stored a revocation may be gone, or on copies. A plain power cut can
    /// make a vote count as [`Vote::Copied`] too, so those voters are asked which it is.
    async fn suspension(&self) -> Result<Option<Amendment>, RoundError> {
        let with = |vote| self.voters.iter().filter(move |voter| voter.vote == vote);
        let suspects = Vec::from_iter(with(Vote::Copied).chain(with(Vote::Contested)));
        let needed = QUORUM.min(self.voters.len()).saturating_sub(with(Vote::Gone).count());
        let Some(suspension) =
            crate::freshness::suspension(&self.ledger).filter(|_| suspects.len() >= needed)
        else {
            return Ok(None);
        };
        let answers = join_all(suspects.iter().map(|voter| self.node.ask_for_doubts(&voter.member))).await;
        let answers = Option::<Vec<_>>::from_iter(answers).ok_or(RoundError::NoWitnesses)?;
        let copies = answers.iter().filter(|(_, doubts)| doubts.is_on_copy).count();
        Ok((copies >= needed).then_some(suspension))
    }

    async fn is_to_be_held_back(&self, earlier: &Rc<Delta>) -> bool {
        let holders = self.voters.iter().filter(|voter| voter.accepted.as_ref() == Some(earlier));
        let holders = Vec::from_iter(holders.map(|voter| voter.member.id));
        let may_be_restored = self.voters.iter().all(|voter| voter.vote != Vote::Seated);
        may_be_restored
            && holders.len() < QUORUM
            && self.node.holds_back(&self.ledger, earlier, &holders).await
    }

    fn incarnations(&self) -> Vec<(NodeId, Incarnation)> {
        let met = self.voters.iter().flat_map(|voter| voter.met.iter().map(|it| (voter.member.id, *it)));
        let own = |(node, speaker)| match speaker {
            Speaker::Itself { incarnation, .. } => Some((node, incarnation)),
            Speaker::Successor(_) => None,
        };
        met.filter_map(own).collect()
    }

    fn votes(&self) -> Vec<Vote> {
        self.voters.iter().map(|voter| voter.vote).collect()
    }

    /// An operator who gives up one of the voters speaks for the rest too. And a cluster that has never had three
    /// hosts needs nobody's word, since it has no data to lose.
    fn is_confirmed(&self) -> bool {
        let is_one_given_up = self.voters.iter().any(|voter| voter.is_given_up);
        let are_all_confirmed = self.incarnations().iter().all(|met| self.confirmed.contains(met));
        !self.ledger.is_established || is_one_given_up || are_all_confirmed
    }

    /// A new round would need new syncs, which a slow drive would again be too late with. So the step is repeated,
    /// which needs none, for as long as it lacks only voters that say they are waiting for their drives.
    async fn take_synced_step(&mut self, step: &Step) -> Result<(), RoundError> {
        let (node, ledger) = (self.node.clone(), self.ledger.clone());
        let mut is_repeat = false;
        loop {
            let saving = RefCell::new(Vec::new());
            let inquiry = async {
                node.env.rt.sleep(SYNC_TIMEOUT - CALL_LIMIT).await;
                let inquiries = ledger.voters.iter().filter_map(|&id| ledger.member(id)).map(async |voter| {
                    if node.is_saving(voter).await {
                        saving.borrow_mut().push(voter.id);
                    }
                });
                join_all(inquiries).await;
                std::future::pending().await
            };
            let outcome =
                race(self.ask_voters(step, SYNC_TIMEOUT + self.node.timeout_slack(), is_repeat), inquiry)
                    .await;
            let is_on_its_way = |voter: &Voter| saving.borrow().contains(&voter.member.id);
            let expected = self.voters.iter().map(|it| if is_on_its_way(it) { it.probed } else { it.vote });
            is_repeat = matches!(outcome, Err(RoundError::NoQuorum(_)))
                && is_quorum(&expected.collect::<Vec<_>>(), self.is_confirmed())
                && !self.is_in_the_way();
            if !is_repeat {
                return outcome;
            }
        }
    }

    /// Whether an operator has since given up a voter that this round waits for, whose drive may never answer.
    fn is_in_the_way(&self) -> bool {
        let agenda = self.node.agenda.borrow();
        let given_up = agenda.next_order(&self.ledger).map_or(&[][..], |(_, order)| order.given_up());
        self.voters.iter().any(|voter| voter.vote == Vote::Silent && given_up.contains(&voter.member.id))
    }

    /// Ends at the first quorum. The timeout only ever ends a round without one.
    async fn ask_voters(
        &mut self,
        step: &Step,
        timeout: Duration,
        is_repeat: bool,
    ) -> Result<(), RoundError> {
        let mut calls = FuturesUnordered::new();
        for (index, voter) in self.voters.iter_mut().enumerate() {
            voter.vote = if voter.is_given_up { Vote::Gone } else { Vote::Silent };
            for address in voter.addresses.clone() {
                let (node, ledger, member) = (self.node.clone(), self.ledger.clone(), voter.member.clone());
                let given_up = self.given_up.clone();
                calls.push(async move {
                    (index, node.call_voter(&ledger, &member, &address, step, is_repeat, &given_up).await)
                });
            }
        }
        let rt = self.node.env.rt.clone();
        let deadline = rt.now() + timeout;
        while let Ok(Some((index, reply))) = rt.deadline(deadline, calls.next()).await {
            match reply {
                Reply::From(speaker, state) => {
                    if step.ballot().is_some_and(|ballot| state.promised > ballot) {
                        return Err(RoundError::Outbid(state.promised));
                    }
                    if let Some(proposal) = &state.accepted {
                        self.voters[index].accepted = Some(proposal.delta.clone());
                    }
                    self.note(state);
                    self.voters[index].count(speaker, step);
                }
                Reply::NewerEpoch => return Err(RoundError::Overtaken),
                Reply::Behind => self.voters[index].is_behind = true,
                Reply::Silent => {}
            }
            if is_quorum(&self.votes(), self.is_confirmed()) {
                return Ok(());
            }
        }
        Err(RoundError::NoQuorum(self.awaited()))
    }

    fn note(&mut self, state: Acceptor) {
        self.highest_promised = self.highest_promised.max(state.promised);
        let proposals = self.highest_accepted.take().into_iter().chain(state.accepted);
        self.highest_accepted = proposals.max_by_key(|proposal| proposal.ballot);
    }

    fn awaited(&self) -> Awaited {
        let is_missed = |vote| vote == Vote::Silent;
        let silent = self.voters.iter().filter(|voter| is_missed(voter.vote));
        let if_removed = self.votes().into_iter().map(|it| if is_missed(it) { Vote::Gone } else { it });
        Awaited {
            unconfirmed: is_quorum(&self.votes(), true).then(|| self.incarnations()),
            behind: silent.clone().filter(|voter| voter.is_behind).map(|voter| voter.member.id).collect(),
            voters: silent.map(|voter| voter.member.id).collect(),
            can_be_removed: self.voters.len() == 1 || could_be_quorum(&if_removed.collect::<Vec<_>>()),
        }
    }

    /// After a probe: whether the voters that aren't gone would be enough, if they all answered.
    pub fn could_reach_quorum(&self) -> bool {
        could_be_quorum(&self.votes())
    }
}

impl Node {
    /// Whether the voter answers, and is waiting for its drive.
    async fn is_saving(self: &Rc<Self>, voter: &Member) -> bool {
        if voter.id == self.identity.node {
            return self.saver.is_busy();
        }
        let reply = self.ask_repeatedly(&self.address_of(voter), Ask::IsSaving).await;
        reply.is_some_and(|reply| reply.from.node == voter.id && matches!(reply.body, Answer::Saving(true)))
    }

    /// A round may need every voter's answer to each of its steps, so one lost message mustn't end it.
    pub async fn ask_repeatedly(self: &Rc<Self>, at: &Address, ask: Ask) -> Option<Envelope<Answer>> {
        let mut copies = FuturesUnordered::new();
        for _ in 0..COPIES_MAX {
            let slack = self.timeout_slack();
            copies.push(self.ask(at, ask.clone(), SYNC_TIMEOUT + slack));
            if let Ok(Ok(reply)) =
                self.env.rt.timeout(RESEND_INTERVAL + slack / 2, copies.select_next_some()).await
            {
                return Some(reply);
            }
        }
        copies.filter_map(|reply| std::future::ready(reply.ok())).next().await
    }

    /// The same, for a call that waits for no drive.
    pub async fn ask_briefly(self: &Rc<Self>, at: &Address, ask: Ask) -> Option<Envelope<Answer>> {
        self.env.rt.timeout(CALL_LIMIT + self.timeout_slack(), self.ask_repeatedly(at, ask)).await.ok()?
    }

    async fn call_voter(
        self: &Rc<Self>,
        ledger: &Ledger,
        voter: &Member,
        at: &Address,
        step: &Step,
        is_repeat: bool,
        given_up: &[NodeId],
    ) -> Reply {
        let epoch = ledger.stamp();
        let (from, answer) = if voter.id == self.identity.node {
            let answer = self.vote(epoch, step, given_up).await;
            (self.sender(), answer)
        } else {
            let voter = voter.id;
            let ask = |is_with_names| match (is_with_names, step.clone()) {
                (true, step) => Ask::VoteWithout { given_up: given_up.into(), epoch, voter, step, is_repeat },
                (false, step) => Ask::Vote { epoch, voter, step, is_repeat },
            };
            // Voters are never waited for, and nor does 0.3.0 wait for more than a majority.
            let lifts_a_wait = given_up.iter().any(|node| !ledger.voters.contains(node));
            let is_listed_with_it = ledger.node_supports(voter, Feature::RuleOfATenth);
            let mut reply = self.ask_repeatedly(at, ask(lifts_a_wait && is_listed_with_it)).await;
            // It may have booted into a release that no epoch can list until it has voted.
            let has_it = |it: &Envelope<Answer>| it.from.release.has_format(Feature::RuleOfATenth.format());
            if lifts_a_wait && !is_listed_with_it && reply.as_ref().is_some_and(has_it) {
                reply = self.ask_repeatedly(at, ask(true)).await;
            }
            let Some(reply) = reply else { return Reply::Silent };
            (reply.from, reply.body)
        };
        match answer {
            Answer::Vote { incarnation, is_on_copy, is_attested, promised, accepted }
                if from.node == voter.id =>
            {
                let state = Acceptor { promised, accepted };
                let is_sound = state.is_possible(ledger) && step.ballot() <= Some(promised);
                let is_waived = self.attestation.waivers.borrow().get(&from.node) == Some(&from.life);
                let unseated = match (is_on_copy, from.contender.is_some()) {
                    (_, true) => Vote::Contested,
                    (true, false) => Vote::Copied,
                    (false, false) if is_attested && is_waived => Vote::Waived,
                    (false, false) if is_attested => Vote::Attested,
                    (false, false) => Vote::Unproven,
                };
                if is_sound {
                    Reply::From(Speaker::Itself { incarnation, unseated }, state)
                } else {
                    Reply::Silent
                }
            }
            Answer::Behind if from.name == voter.name => Reply::Behind,
            _ if self.disputes(from.epoch()) => Reply::Silent,
            _ if self.is_ours(&from) && ledger.lineage(from.epoch()) == Lineage::Ahead => Reply::NewerEpoch,
            // Its epoch may never be taken on, so the round can't wait for that.
            _ if self.is_ours(&from) && !ledger.lineage(from.epoch()).is_same_history() => Reply::Silent,
            _ if from.is_successor_of(voter, ledger) => {
                Reply::From(Speaker::Successor(from.node), Acceptor::default())
            }
            _ => Reply::Silent,
        }
    }
}
