//! Becoming a log's writer. The steps are numbered as in `docs/log.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use kelpie_env::sabotage::{Rule, broken};
use kelpie_epoch::Nodes;
use kelpie_peers::Kind;
use kelpie_types::{LogId, NodeId, Position};

use crate::messages::{Dismiss, Held, ReadMark, Recall};
use crate::poll::{Answers, Purpose, Trust, Verdict};
use crate::record::{Generation, Mark, Payload, Record};
use crate::roster::{Roster, Seat, Stamp};
use crate::writer::{Inheritance, Writer};
use crate::{Logs, PATIENCE};

const RECALL_BYTES: u32 = 1 << 20;
const RECALLS_AT_ONCE: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TakeoverError {
    #[error("another node holds the lease")]
    Leased(NodeId),
    #[error("too few of the log's keepers answered")]
    Unavailable,
}

/// Everything that the log holds, all of it committed.
pub struct Replay {
    pub through: Position,
    /// The checkpoint that covers the log up to `through`.
    pub state: Bytes,
    pub records: Vec<(Position, Payload)>,
}

/// A record of the inherited prefix, and who can supply it.
struct Wanted {
    held: Held,
    sources: Nodes,
}

impl Logs {
    /// Makes one attempt. This node must have no other writer for the log.
    pub async fn take_over(&self, log: LogId) -> Result<(Writer, Replay), TakeoverError> {
        self.attempt(log, false).await
    }

    /// Takes a log over from whichever keepers are left, however few. Committed records may be lost.
    pub async fn salvage(&self, log: LogId) -> Result<(Writer, Replay), TakeoverError> {
        self.attempt(log, true).await
    }

    async fn attempt(&self, log: LogId, salvage: bool) -> Result<(Writer, Replay), TakeoverError> {
        let judge = |answers: &Answers| match (self.verdict(answers), answers.lease_holder()) {
            (Verdict::TooFew, Some((holder, _))) => Err(TakeoverError::Leased(holder)),
            (Verdict::TooFew, None) if !salvage => {
                let trust = |set: &[Seat]| set.iter().map(|&seat| answers.trust(seat)).collect::<Vec<_>>();
                let sets: Vec<_> = answers.roster.iter().flat_map(Roster::sets).map(trust).collect();
                tracing::debug!(%log, ?sets, "too few keepers for a takeover");
                Err(TakeoverError::Unavailable)
            }
            (verdict, _) => Ok(verdict),
        };
        judge(&self.poll(log, Purpose::Probe).await)?;

        let (generation, fenced_at) = (self.next_generation(), self.rt().now());
        let answers = self.poll(log, Purpose::Fence(generation)).await;
        let result = async {
            let verdict = judge(&answers)?;
            let (roster, must_store) =
                restamp(&answers, generation, verdict).ok_or(TakeoverError::Unavailable)?;
            let promised = answers.by_node.values().filter(|standing| standing.holdings.is_some());
            let leases = promised.filter_map(|standing| standing.seat).collect();
            // The writer exists from here on, so that its lease is kept up while the tail is fetched.
            let writer = Writer::new(self, log, generation, roster, leases, fenced_at);
            let mark = self.fetch_mark(log, &answers).await?;
            let mut prefix = prefix(&answers, &mark);
            if let Some((abandoner, committed)) = self.0.abandoned.borrow_mut().remove(&log) {
                // A writer that came in between, and may have shown them, would have accepted them again.
                let is_untouched =
                    answers.roster.as_ref().is_some_and(|roster| roster.stamp.generation == abandoner)
                        && prefix.iter().all(|wanted| wanted.held.accepted <= abandoner);
                prefix.retain(|wanted| !is_untouched || wanted.held.position <= committed);
            }
            let records = self.fetch_records(log, prefix).await?;
            let inherit = writer.inherit(Inheritance { mark, records, must_store });
            let replay = inherit.await.map_err(|_| TakeoverError::Unavailable)?;
            Ok((writer, replay))
        };
        let result = result.await;
        if let (Err(_), Some(roster)) = (&result, &answers.roster) {
            // Else the next to try would have to wait out the leases that the fence gave.
            drop(self.dismiss(&roster.nodes(), Dismiss::Release(log, generation)));
        }
        result
    }

    async fn fetch_mark(&self, log: LogId, answers: &Answers) -> Result<Mark, TakeoverError> {
        let marks = answers.by_node.iter().filter_map(|(&node, s)| Some((node, s.holdings.as_ref()?.mark?)));
        let highest = marks.clone().map(|(_, through)| through).max().ok_or(TakeoverError::Unavailable)?;
        for (node, _) in marks.filter(|&(_, through)| through == highest) {
            if let Ok(Some(mark)) = self.peers().call(node, ReadMark(log), PATIENCE).await
                && mark.through() >= highest
            {
                return Ok(mark);
            }
        }
        Err(TakeoverError::Unavailable)
    }

    async fn fetch_records(&self, log: LogId, prefix: Vec<Wanted>) -> Result<Vec<Record>, TakeoverError> {
        let mut weight = 0;
        let chunks = prefix.chunk_by(|_, next| {
            weight += next.held.weight;
            weight < RECALL_BYTES || std::mem::take(&mut weight) == 0
        });
        let chunks: Vec<_> = chunks.collect();
        stream::iter(chunks)
            .map(|chunk| self.fetch_chunk(log, chunk))
            .buffered(RECALLS_AT_ONCE)
            .try_concat()
            .await
    }

    async fn fetch_chunk(&self, log: LogId, chunk: &[Wanted]) -> Result<Vec<Record>, TakeoverError> {
        let mut found = BTreeMap::new();
        let mut tried = Nodes::new();
        while let Some(first) = chunk.iter().find(|wanted| !found.contains_key(&wanted.held.position)) {
            let untried = first.sources.iter().copied().filter(|node| !tried.contains(node));
            let source = untried.min_by_key(|&node| self.peers().expected(node, Kind::Recall));
            let source = source.ok_or(TakeoverError::Unavailable)?;
            tried.push(source);
            let missing =
                chunk.iter().filter(|w| w.sources.contains(&source) && !found.contains_key(&w.held.position));
            let recall = Recall { log, positions: missing.map(|wanted| wanted.held.position).collect() };
            let reply =
                self.peers().call_while_alive(source, recall, Duration::from_secs(10), PATIENCE).await;
            for record in reply.unwrap_or_default() {
                // An author proposes one record for a position, so this identifies it.
                let index = chunk.binary_search_by_key(&record.position, |wanted| wanted.held.position);
                if index.is_ok_and(|index| chunk[index].held.author == record.author) {
                    found.insert(record.position, record);
                }
            }
        }
        Ok(found.into_values().collect())
    }
}

/// Step 4: the records that may have been committed.
fn prefix(answers: &Answers, mark: &Mark) -> Vec<Wanted> {
    let mut best: BTreeMap<Position, Wanted> = BTreeMap::new();
    for (&node, standing) in &answers.by_node {
        for &held in standing.holdings.iter().flat_map(|holdings| &holdings.records) {
            let wanted = best.entry(held.position).or_insert(Wanted { held, sources: Nodes::new() });
            if held.accepted > wanted.held.accepted {
                if held.author != wanted.held.author {
                    wanted.sources.clear();
                }
                wanted.held = held;
            }
            if held.author == wanted.held.author {
                wanted.sources.push(node);
            }
        }
    }
    let (mut position, mut author) = (mark.head.through, mark.head.author);
    let next = || {
        position = position.next();
        let wanted = best.remove(&position)?;
        let in_order = wanted.held.author >= std::mem::replace(&mut author, wanted.held.author);
        (in_order || broken(Rule::IgnoreAuthorOrder)).then_some(wanted)
    };
    std::iter::from_fn(next).collect()
}

/// Step 5: the roster under the new generation, and the seats that must store it besides a majority.
fn restamp(answers: &Answers, generation: Generation, verdict: Verdict) -> Option<(Roster, Vec<Seat>)> {
    let heard = answers.roster.clone().filter(|roster| roster.stamp.generation < generation)?;
    if answers.by_node.values().any(|standing| standing.promised > generation) {
        return None;
    }
    let provisional = verdict != Verdict::Strong;
    let mut roster = Roster { stamp: Stamp { generation, serial: 0 }, provisional, ..heard };
    let as_it_answered = |seat: Seat| match answers.trust(seat) {
        Trust::Trusted | Trust::Restarted | Trust::Suspect => answers.by_node[&seat.node].seat,
        Trust::Forgotten | Trust::Unwilling | Trust::Silent => None,
    };
    let mut answered: Vec<_> = roster.all_seats().filter_map(as_it_answered).collect();
    answered.sort();
    answered.dedup();
    match verdict {
        Verdict::Strong => answered.clear(),
        Verdict::Weak => {
            for seat in roster.seats.iter_mut().chain(roster.next.iter_mut().flatten()) {
                *seat = as_it_answered(*seat).unwrap_or(*seat);
            }
        }
        // A salvage: the survivors are the whole roster now.
        Verdict::TooFew if answered.is_empty() => return None,
        Verdict::TooFew => (roster.seats, roster.next) = (answered.clone(), None),
    }
    Some((roster, answered))
}
