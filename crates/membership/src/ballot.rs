//! The Raft group of one epoch, whose one job is to decide the next.
//!
//! The group's members never change and its log holds one proposal at most, so there are no snapshots
//! or configuration changes. Nor is it ever ticked: a voter campaigns when it has something to propose.
//! That leaves an idle cluster silent, and keeps the library's unseeded timers out of play.

use bytes::Bytes;
use kelpie_types::{Life, codec};
use protobuf::Message as _;
use raft::eraftpb::{Entry, HardState, Message, MessageType};
use raft::storage::MemStorage;
use raft::{RawNode, StateRole};
use serde::{Deserialize, Serialize};

use crate::ledger::{COUNT_MAX, Delta, Stamp};

/// A voter's durable Raft state.
///
/// The commit index isn't part of it. Raft's idea of a majority includes voters that may have
/// forgotten, so only the round that proposes can tell when the decision is made.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ballot {
    pub term: u64,
    /// The candidate's life: one that was rolled back can't collect the same vote a second time.
    vote: u64,
    /// Term and data. Each leader begins with an empty entry.
    log: Vec<(u64, Bytes)>,
}

impl Ballot {
    /// Whether a voter in epoch `stamp` could have stored it. Raft panics on one that it couldn't.
    pub fn is_possible(&self, stamp: Stamp) -> bool {
        let follows = |data: &Bytes| codec::decode::<Delta>(data).is_ok_and(|delta| delta.parent == stamp);
        let terms = self.log.iter().map(|&(term, _)| term);
        [1].into_iter().chain(terms).chain([self.term.max(1), COUNT_MAX]).is_sorted()
            && self.log.iter().all(|(_, data)| data.is_empty() || follows(data))
    }

    /// The proposal that this voter has accepted, which may have been decided.
    pub fn proposal(&self) -> Option<&Bytes> {
        self.log.iter().map(|(_, data)| data).find(|data| !data.is_empty())
    }
}

pub fn encode(message: &Message) -> Bytes {
    message.write_to_bytes().expect("Raft's messages have no required fields").into()
}

pub fn decode(bytes: &[u8]) -> Option<Message> {
    Message::parse_from_bytes(bytes).ok()
}

/// One voter's Raft node, rebuilt from its ballot whenever it is needed.
pub struct Group(RawNode<MemStorage>);

impl Group {
    pub fn new(me: Life, seats: &[Life], ballot: &Ballot) -> Self {
        let ids: Vec<_> = seats.iter().map(|life| life.0).collect();
        let storage = MemStorage::new_with_conf_state((ids, Vec::new()));
        let entries: Vec<_> = (ballot.log.iter().zip(1..))
            .map(|((term, data), index)| Entry { term: *term, index, data: data.clone(), ..Entry::default() })
            .collect();
        storage.wl().append(&entries).expect("the log has no gaps");
        storage.wl().set_hardstate(HardState {
            term: ballot.term,
            vote: ballot.vote,
            ..HardState::default()
        });
        let config =
            raft::Config { id: me.0, pre_vote: true, max_size_per_msg: raft::NO_LIMIT, ..Default::default() };
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        Self(RawNode::new(&config, storage, &logger).expect("the configuration is valid"))
    }

    /// Answers a candidate or leader, if that is who `message` is from. Gives the new ballot too.
    pub fn answer(ballot: &Ballot, message: Message) -> Option<(Ballot, Vec<Message>)> {
        use MessageType::{MsgAppend, MsgRequestPreVote, MsgRequestVote};
        if message.to == 0 || !matches!(message.msg_type, MsgRequestPreVote | MsgRequestVote | MsgAppend) {
            return None;
        }
        let mut group = Self::new(Life(message.to), &[Life(message.to)], ballot);
        group.step(message);
        Some(group.drain())
    }

    pub fn campaign(&mut self) {
        self.0.campaign().expect("a voter may always campaign");
    }

    pub fn step(&mut self, message: Message) {
        if let Err(error) = self.0.step(message) {
            tracing::debug!(%error, "dropped a Raft message");
        }
    }

    pub fn is_leader(&self) -> bool {
        self.0.raft.state == StateRole::Leader
    }

    /// For a leader that has just been elected. The proposal travels with the leader's empty entry
    /// instead of after it, which saves a round trip and a sync.
    pub fn propose(&mut self, data: &[u8]) {
        self.0.raft.msgs.clear();
        self.0.raft.mut_prs().iter_mut().for_each(|(_, progress)| progress.resume());
        self.0.propose(Vec::new(), data.to_vec()).expect("a leader takes proposals");
    }

    /// Whether the leader's whole log is committed, by Raft's own rule.
    pub fn is_committed(&self) -> bool {
        self.is_leader() && self.0.raft.raft_log.committed == self.0.raft.raft_log.last_index()
    }

    /// Whether `seat` has stored the leader's whole log.
    pub fn has_stored(&self, seat: Life) -> bool {
        let raft = &self.0.raft;
        raft.prs().get(seat.0).is_some_and(|progress| progress.matched == raft.raft_log.last_index())
    }

    /// The ballot as it now stands, and the messages to send once that is durable.
    pub fn drain(&mut self) -> (Ballot, Vec<Message>) {
        let mut messages = Vec::new();
        while self.0.has_ready() {
            let mut ready = self.0.ready();
            self.0.store().wl().append(ready.entries()).expect("the log has no gaps");
            messages.extend(ready.take_messages());
            messages.extend(ready.take_persisted_messages());
            messages.extend(self.0.advance(ready).take_messages());
        }
        let raft = &self.0.raft;
        let log = raft.raft_log.all_entries().into_iter().map(|entry| (entry.term, entry.data)).collect();
        (Ballot { term: raft.term, vote: raft.vote, log }, messages)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_ballot_must_have_rising_terms_and_a_proposal_for_its_own_epoch() {
        let (stamp, other) = (Stamp { number: 3, hash: 1 }, Stamp { number: 3, hash: 2 });
        let proposal = |parent| codec::encode(&Delta { parent, ..Delta::default() });
        let is_possible = |term, entry| Ballot { term, vote: 1, log: vec![entry] }.is_possible(stamp);
        assert!(Ballot::default().is_possible(stamp) && is_possible(2, (2, proposal(stamp))));
        assert!(!is_possible(2, (2, proposal(other))) && !is_possible(2, (2, "junk".into())));
        assert!(!is_possible(2, (3, Bytes::new())) && !is_possible(u64::MAX, (2, Bytes::new())));
    }
}
