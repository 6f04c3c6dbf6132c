//! One attempt by one voter to have the next epoch decided: pre-vote, vote, append.

use std::rc::Rc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kelpie_env::{Address, Local};
use kelpie_epoch::Member;
use kelpie_types::{Life, NodeId, codec};
use raft::eraftpb::Message;

use crate::ballot::{self, Ballot, Group};
use crate::ledger::{Delta, Ledger, Stamp};
use crate::node::{CALL_LIMIT, Node};
use crate::quorum::{Outcome, Patience, Standing, Vote, majority, tally};
use crate::wire::{Answer, Ask};

/// For calls that wait for a sync.
const SYNC_LIMIT: Duration = Duration::from_secs(4);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Setback {
    /// Too few voters answered.
    CutOff,
    /// A majority agrees, but it isn't trusted, and others are silent.
    Untrusted,
    /// Another voter got in the way, or knows more.
    Beaten,
}

enum Reply {
    Raft { life: Life, standing: Standing, messages: Vec<Message> },
    Forgotten,
    Silent,
}

struct Seat {
    member: Member,
    /// Its id in the group.
    id: Life,
    vote: Vote,
    /// The life that cast `vote`.
    life: Life,
}

pub struct Round {
    node: Rc<Node>,
    ledger: Rc<Ledger>,
    seats: Vec<Seat>,
    group: Group,
    /// The node's ballot as this round left it. If it differs, the node has answered a rival.
    ballot: Ballot,
    /// Once set, the election is weak: it involves exactly these lives, and needs them all.
    electors: Option<Vec<Life>>,
}

impl Round {
    /// `node` must be a voter.
    pub fn new(node: &Rc<Node>) -> Self {
        let (ledger, me) = (node.ledger(), &node.identity);
        let voters = ledger.voters.iter().map(|&id| ledger.member(id).expect("voters are members").clone());
        let seats: Vec<_> = voters
            .map(|member| {
                let id = if member.id == me.node { me.life } else { member.life };
                Seat { member, id, vote: Vote::Silent, life: id }
            })
            .collect();
        let ballot = node.ballot.borrow().clone();
        let group = Group::new(me.life, &seats.iter().map(|seat| seat.id).collect::<Vec<_>>(), &ballot);
        Self { node: node.clone(), ledger, seats, group, ballot, electors: None }
    }

    /// Gives the decision, which is an earlier round's proposal if there may have been one.
    /// `proposal` is told whether the election was strong.
    pub async fn run(
        mut self,
        patience: &mut Patience,
        proposal: impl FnOnce(bool) -> Delta,
    ) -> Result<Delta, Setback> {
        self.group.campaign();
        if !self.group.is_leader() {
            // Pre-votes, which store nothing, and then votes.
            self.canvass(CALL_LIMIT, patience).await?;
            if self.electors.as_ref().is_some_and(|lives| lives.len() < majority(self.seats.len())) {
                self.regroup();
                self.canvass(CALL_LIMIT, patience).await?;
            }
            self.canvass(SYNC_LIMIT, patience).await?;
        }
        if !self.group.is_leader() || !self.is_current() {
            return Err(Setback::Beaten);
        }
        if self.ballot.proposal().is_none() {
            self.group.propose(&codec::encode(&proposal(self.electors.is_none())));
        }
        self.replicate().await?;
        let decided = self.ballot.proposal().expect("the log holds a proposal");
        Ok(codec::decode(decided).expect("a voter encoded it"))
    }

    /// Starts again without the seats that are forgotten, when Raft would find no majority with them.
    fn regroup(&mut self) {
        let left = self.seats.iter().filter(|seat| seat.vote != Vote::Forgotten);
        let ids: Vec<_> = left.map(|seat| seat.id).collect();
        self.group = Group::new(self.node.identity.life, &ids, &self.ballot);
        self.group.campaign();
    }

    fn is_current(&self) -> bool {
        self.node.ledger().stamp() == self.ledger.stamp() && *self.node.ballot.borrow() == self.ballot
    }

    /// Makes the group's state durable, then starts the calls that it wants made.
    async fn flush(&mut self) -> Result<Vec<Local<'static, (usize, Reply)>>, Setback> {
        if !self.is_current() {
            return Err(Setback::Beaten);
        }
        let (ballot, messages) = self.group.drain();
        if ballot != self.ballot {
            self.node.store_ballot(ballot.clone());
            self.ballot = ballot;
            self.node.saver.settled().await;
        }
        let calls = messages.iter().filter_map(|message| {
            let index = self.seats.iter().position(|seat| seat.id.0 == message.to)?;
            let excluded =
                self.electors.as_ref().is_some_and(|lives| !lives.contains(&self.seats[index].life));
            (!excluded).then(|| self.call(index, message))
        });
        Ok(calls.collect())
    }

    fn call(&self, index: usize, message: &Message) -> Local<'static, (usize, Reply)> {
        let (node, member) = (self.node.clone(), self.seats[index].member.clone());
        let ask = Ask::Raft { epoch: self.ledger.stamp(), seat: member.id, message: ballot::encode(message) };
        Box::pin(async move {
            let reply = match node.ask(&node.address_of(&member), ask, SYNC_LIMIT).await {
                Ok(reply) => match reply.body {
                    Answer::Raft { standing, messages } => {
                        let messages = messages.iter().filter_map(|bytes| ballot::decode(bytes)).collect();
                        Reply::Raft { life: reply.from.life, standing, messages }
                    }
                    _ if reply.from.name == member.name && reply.from.node != member.id => Reply::Forgotten,
                    _ => Reply::Silent,
                },
                Err(_) => Reply::Silent,
            };
            (index, reply)
        })
    }

    fn outcome(&self) -> Outcome {
        tally(&self.seats.iter().map(|seat| seat.vote).collect::<Vec<_>>())
    }

    fn granting(&self) -> Vec<Life> {
        self.seats.iter().filter(|seat| matches!(seat.vote, Vote::Granted(_))).map(|seat| seat.life).collect()
    }

    /// Asks for pre-votes or votes. Raft is shown the answers only if they are enough by our rule.
    async fn canvass(&mut self, limit: Duration, patience: &mut Patience) -> Result<(), Setback> {
        let mut answers = self.collect_votes(limit).await?;
        let setback = self.count_votes(&answers, patience).err();
        // Refusals are of use only after a defeat, when they tell of higher terms.
        answers.retain(|answer| answer.reject == setback.is_some());
        answers.into_iter().for_each(|answer| self.group.step(answer));
        match setback {
            Some(setback) => self.flush().await.and(Err(setback)),
            None => Ok(()),
        }
    }

    /// Fills in each seat's vote, and gives Raft's answers.
    async fn collect_votes(&mut self, limit: Duration) -> Result<Vec<Message>, Setback> {
        let mut calls: FuturesUnordered<_> = self.flush().await?.into_iter().collect();
        let me = &self.node.identity;
        for seat in &mut self.seats {
            let mine = seat.member.id == me.node;
            seat.vote = if mine { Vote::Granted(Standing::of(me, seat.member.life)) } else { Vote::Silent };
        }
        let (rt, mut answers) = (self.node.env.rt.clone(), Vec::new());
        let deadline = rt.now() + limit;
        while self.outcome() != Outcome::Strong
            && let Ok(Some((index, reply))) = rt.deadline(deadline, calls.next()).await
        {
            let seat = &mut self.seats[index];
            match reply {
                Reply::Raft { life, standing, messages } => {
                    let granted = messages.first().is_some_and(|message| !message.reject);
                    seat.vote = if granted { Vote::Granted(standing) } else { Vote::Refused };
                    seat.life = life;
                    answers.extend(messages);
                }
                Reply::Forgotten => seat.vote = Vote::Forgotten,
                Reply::Silent => {}
            }
        }
        Ok(answers)
    }

    /// Whether the round may go on. The first count that is only weak fixes the electors.
    fn count_votes(&mut self, answers: &[Message], patience: &mut Patience) -> Result<(), Setback> {
        let votes: Vec<_> = self.seats.iter().map(|seat| (seat.member.id, seat.vote)).collect();
        let has_waited = patience.note(&votes, self.node.now());
        if let Some(electors) = &self.electors {
            return if *electors == self.granting() { Ok(()) } else { Err(Setback::Beaten) };
        }
        match self.outcome() {
            Outcome::Strong => Ok(()),
            Outcome::WeakAfterWaiting if !has_waited => Err(Setback::Untrusted),
            Outcome::Weak | Outcome::WeakAfterWaiting => {
                self.electors = Some(self.granting());
                Ok(())
            }
            Outcome::Lost if answers.iter().any(|answer| answer.reject) => Err(Setback::Beaten),
            Outcome::Lost => Err(Setback::CutOff),
        }
    }

    /// Ends when the proposal is stored by a trusted majority or, in a weak election, by every elector.
    async fn replicate(&mut self) -> Result<(), Setback> {
        let me = &self.node.identity;
        let mut counted = vec![false; self.seats.len()];
        for (index, seat) in self.seats.iter().enumerate().filter(|(_, seat)| seat.member.id == me.node) {
            counted[index] = self.electors.is_some() || seat.member.life == me.life || self.seats.len() == 1;
        }
        let needed = self.electors.as_ref().map_or(majority(self.seats.len()), Vec::len);
        let mut calls = FuturesUnordered::new();
        loop {
            calls.extend(self.flush().await?);
            let stored = self.seats.iter().zip(&counted);
            let stored = stored.filter(|&(seat, &counts)| counts && self.group.has_stored(seat.id)).count();
            if self.group.is_committed() && stored >= needed {
                return Ok(());
            }
            let Some((index, reply)) = calls.next().await else { return Err(Setback::Beaten) };
            if let Reply::Raft { life, standing, messages } = reply
                && self.electors.as_ref().map_or(standing == Standing::Trusted, |lives| lives.contains(&life))
            {
                counted[index] = true;
                messages.into_iter().for_each(|message| self.group.step(message));
            }
        }
    }
}

impl Node {
    fn store_ballot(&self, ballot: Ballot) {
        self.ballot.replace(ballot);
        self.saver.request();
    }

    /// The other end of a round's calls.
    pub async fn take_raft(
        self: &Rc<Self>,
        from: &Address,
        epoch: Stamp,
        seat: NodeId,
        message: &[u8],
    ) -> Answer {
        if epoch.number > self.ledger().number {
            self.fetch(from).await;
        }
        let (ledger, before) = (self.ledger(), self.ballot.borrow().clone());
        let seated = ledger.member(seat).filter(|_| seat == self.identity.node && epoch == ledger.stamp());
        let Some((seated, (ballot, replies))) =
            seated.and_then(|seated| Some((seated, Group::answer(&before, ballot::decode(message)?)?)))
        else {
            return Answer::Misdirected;
        };
        if ballot != before {
            self.stand_back(ballot.term);
            self.store_ballot(ballot);
            self.agenda_grew.notify();
        }
        // Even a pre-vote waits, so that a voter with a stuck drive is silent from the start of a round.
        self.saver.settled().await;
        let standing = Standing::of(&self.identity, seated.life);
        Answer::Raft { standing, messages: replies.iter().map(ballot::encode).collect() }
    }
}
