//! Finding a log's keepers, and asking them all the same thing.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kelpie_env::Instant;
use kelpie_epoch::State;
use kelpie_types::{KEEPERS, LogId, Map, NodeId, Set};

use crate::answers::{Answers, Verdict};
use crate::messages::Ask;
use crate::record::Generation;
use crate::roster::Roster;
use crate::{Logs, PATIENCE};

/// How far down a log's placement to look for nodes that may once have kept it.
const RUNNERS_UP: usize = 3 * KEEPERS;
/// How long a keeper must have been silent before a weak takeover goes on without it.
const WEAK_WAIT: Duration = Duration::from_secs(8);
/// A silence that wasn't watched for this long starts again. It may have been this node that stalled.
const SILENCE_GAP_MAX: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Purpose {
    Look,
    /// A look at what is safely on the keepers' drives.
    Verify,
    /// Step 1 of a takeover.
    Probe,
    Fence(Generation),
}

/// Whom to ask when none of those asked so far knows the log.
enum Widening {
    RunnersUp,
    Everybody,
}

/// Keepers that were found silent by polls that others did answer.
#[derive(Default)]
pub(crate) struct Silences(Map<NodeId, Silence>);

struct Silence {
    first: Instant,
    last: Instant,
}

impl Silences {
    fn note(&mut self, answers: &Answers, roster: &Roster, now: Instant) {
        let answered = |node: &NodeId| answers.by_node.contains_key(node);
        self.0.retain(|node, silence| now - silence.last < SILENCE_GAP_MAX && !answered(node));
        // If few answered, it may be this node that is cut off. If it was conclusive, we didn't wait.
        let has_waited = !answers.is_conclusive();
        if roster.has_majority(|seat| answered(&seat.node)) && has_waited {
            for node in roster.nodes().into_iter().filter(|node| !answered(node)) {
                self.0.entry(node).or_insert(Silence { first: now, last: now }).last = now;
            }
        }
    }

    fn is_long(&self, node: NodeId) -> bool {
        self.0.get(&node).is_some_and(|silence| silence.last - silence.first >= WEAK_WAIT)
    }
}

impl Logs {
    /// Asks the log's keepers, following rosters to newer ones, until the answers are conclusive or
    /// there is nobody left to wait for.
    pub(crate) async fn poll(&self, log: LogId, purpose: Purpose) -> Answers {
        let fence = if let Purpose::Fence(generation) = purpose { Some(generation) } else { None };
        let durable = purpose == Purpose::Verify;
        let view = self.peers().view();
        let mut answers = Answers::new(fence.is_some());
        let mut asked = Set::default();
        let mut calls = FuturesUnordered::new();
        let mut to_ask = self.0.keeper_hints.get(log).unwrap_or_default().into_vec();
        to_ask.extend(view.keepers(log.partition()));
        let mut wider = [Widening::RunnersUp, Widening::Everybody].into_iter();
        let mut broadcast = None;
        loop {
            for node in to_ask.drain(..).filter(|&node| asked.insert(node)) {
                let call = self.peers().call(node, Ask { log, fence, durable }, PATIENCE);
                calls.push(async move { (node, call.await) });
            }
            let Some((node, reply)) = calls.next().await else {
                match wider.next().filter(|_| answers.roster.is_none()) {
                    Some(Widening::RunnersUp) => to_ask.extend(view.first_up(log.partition(), RUNNERS_UP)),
                    Some(Widening::Everybody) => {
                        broadcast = self.peers().broadcast(answers.by_node.len(), asked.len());
                        let everybody = view.members.iter().filter(|m| m.state != State::Out);
                        to_ask.extend(everybody.filter(|_| broadcast.is_some()).map(|m| m.id))
                    }
                    None => break,
                }
                continue;
            };
            let Ok(standing) = reply else { continue };
            self.saw(standing.promised);
            if let Some(roster) = &standing.roster
                && answers.roster.as_ref().is_none_or(|highest| highest.stamp < roster.stamp)
            {
                self.saw(roster.stamp.generation);
                to_ask.extend(roster.nodes());
                answers.roster = Some(roster.clone());
            }
            answers.by_node.insert(node, standing);
            if answers.is_conclusive() {
                break;
            }
        }
        drop(broadcast);
        if let Some(roster) = &answers.roster {
            self.0.keeper_hints.remember(log, roster.nodes());
            self.0.silences.borrow_mut().note(&answers, roster, self.rt().now());
        }
        answers
    }

    pub(crate) fn verdict(&self, answers: &Answers) -> Verdict {
        let silences = self.0.silences.borrow();
        answers.verdict(&self.peers().view(), |node| silences.is_long(node))
    }
}
