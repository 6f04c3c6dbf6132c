//! A voter's side of Paxos. Each epoch has an instance of its own, which decides the next epoch.

use std::rc::Rc;

use kelpie_types::NodeId;
use serde::{Deserialize, Serialize};

use crate::ledger::{COUNT_MAX, Delta, Ledger, Stamp};
use crate::node::Node;
use crate::wire::{Answer, Sender};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ballot {
    pub round: u64,
    /// Random, since a proposer that was rolled back would otherwise use a ballot twice.
    pub nonce: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proposal {
    pub ballot: Ballot,
    pub delta: Rc<Delta>,
}

/// What a proposer asks of the voters, in the order of a round.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Step {
    /// Stores nothing, and so disturbs no other round.
    Probe,
    Prepare(Ballot),
    Accept(Proposal),
}

/// A voter's durable state in the present epoch's instance.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Acceptor {
    pub promised: Ballot,
    /// It may have been decided.
    pub accepted: Option<Proposal>,
}

impl Step {
    pub fn ballot(&self) -> Option<Ballot> {
        match self {
            Self::Probe => None,
            Self::Prepare(ballot) | Self::Accept(Proposal { ballot, .. }) => Some(*ballot),
        }
    }
}

impl Acceptor {
    /// Whether a voter in this epoch could have stored it.
    pub fn is_possible(&self, ledger: &Ledger) -> bool {
        let fits = |it: &Proposal| it.ballot <= self.promised && ledger.can_apply(&it.delta);
        self.promised.round < COUNT_MAX && self.accepted.as_ref().is_none_or(fits)
    }

    /// The step was granted if its ballot is then the promised one.
    fn after(&self, step: &Step) -> Self {
        match step {
            &Step::Prepare(promised) if promised >= self.promised => Self { promised, ..self.clone() },
            Step::Accept(proposal) if proposal.ballot >= self.promised => {
                Self { promised: proposal.ballot, accepted: Some(proposal.clone()) }
            }
            _ => self.clone(),
        }
    }
}

impl Node {
    /// Takes a step of this node's own round, or of another's. It answers only once its state is durable.
    pub async fn vote(&self, epoch: Stamp, step: &Step, given_up: &[NodeId]) -> Answer {
        let state = self.acceptor.borrow().after(step);
        let is_leaving = self.abandoned_for.borrow().is_some() || self.is_folder_aside.get();
        if is_leaving || epoch != self.ledger().stamp() || !state.is_possible(&self.ledger()) {
            return Answer::Misdirected;
        }
        if self.acceptor.replace(state.clone()) != state {
            state.accepted.iter().filter_map(|it| it.delta.era).for_each(|era| self.note_invitation(era));
            self.saver.request();
            self.agenda_grew.notify();
        }
        // Even a probe waits, so that a voter with a stuck drive is silent from the start of a round.
        self.until_remembered().await;
        Answer::Vote {
            incarnation: self.saver.incarnation(),
            is_on_copy: self.is_on_copy() || self.vote_awaits_hosts(given_up) || self.lacks_evidence(),
            is_attested: self.is_attested(),
            promised: state.promised,
            accepted: state.accepted.filter(|_| matches!(step, Step::Prepare(_))),
        }
    }

    /// The other end of a round's calls.
    pub async fn take_step(
        self: &Rc<Self>,
        from: &Sender,
        epoch: Stamp,
        voter: NodeId,
        step: Step,
        is_repeat: bool,
        given_up: &[NodeId],
    ) -> Answer {
        let is_behind = || matches!(step, Step::Probe) && self.disputes(from.epoch());
        // A look at that epoch waits for its silent voters, and so outlasts a probe. The call has started one anyway.
        if self.is_news(from.epoch()) && !is_behind() {
            self.fetch(&from.address).await;
        }
        if is_behind() {
            return Answer::Behind;
        }
        if voter != self.identity.node {
            return Answer::Misdirected;
        }
        let is_news = |ballot: &Ballot| *ballot >= self.acceptor.borrow().promised;
        if let Some(ballot) = step.ballot().filter(|it| epoch == self.ledger().stamp() && is_news(it)) {
            if is_repeat { self.leave_floor_to_slow_round() } else { self.stand_back(ballot.round) }
        }
        self.vote(epoch, &step, given_up).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn proposal(round: u64, parent: &Ledger) -> Proposal {
        let delta = Rc::new(crate::draft::Draft::new(parent).finish(|_| false));
        Proposal { ballot: Ballot { round, nonce: 7 }, delta }
    }

    #[test]
    fn a_promise_shuts_out_lower_ballots_and_keeps_what_was_accepted() {
        let [first, second, third] = [1, 2, 3].map(|round| proposal(round, &Ledger::sample(3, 1)));
        let state =
            Acceptor::default().after(&Step::Accept(first.clone())).after(&Step::Prepare(third.ballot));
        assert_eq!(state, Acceptor { promised: third.ballot, accepted: Some(first) });
        for refused in [Step::Probe, Step::Prepare(second.ballot), Step::Accept(second)] {
            assert_eq!(state.after(&refused), state);
        }
        assert_eq!(state.after(&Step::Accept(third.clone())).accepted, Some(third));
    }

    #[test]
    fn a_stored_proposal_must_have_been_promised_and_be_for_its_own_epoch() {
        let (own, other) = (&Ledger::sample(3, 1), &Ledger::sample(4, 1));
        let is_possible = |round, accepted| {
            Acceptor { promised: Ballot { round, nonce: 7 }, accepted: Some(accepted) }.is_possible(own)
        };
        assert!(Acceptor::default().is_possible(own) && is_possible(2, proposal(2, own)));
        assert!(!is_possible(2, proposal(2, other)) && !is_possible(2, proposal(3, own)));
        assert!(!is_possible(u64::MAX, proposal(2, own)));
    }
}
