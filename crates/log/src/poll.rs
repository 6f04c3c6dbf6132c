//! Finding a log's keepers, asking them all the same thing, and judging how far they can be trusted.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kelpie_env::sabotage::{Rule, broken};
use kelpie_epoch::{State, View};
use kelpie_types::{COPIES, KEEPERS, LogId, NodeId, Set};

use crate::messages::{Ask, Lease, Standing};
use crate::record::Generation;
use crate::roster::{Roster, Seat, is_majority};
use crate::{Logs, PATIENCE, remember};

/// How long a keeper must have been silent before a weak takeover goes on without it.
const WEAK_WAIT: Duration = Duration::from_secs(8);
/// A silence that wasn't watched for this long starts again. It may have been this node that stalled.
const SILENCE_GAP_MAX: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Trust {
    Trusted,
    Restarted,
    Suspect,
    Forgotten,
    /// It answered, but stands by another generation.
    Unwilling,
    Silent,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    Strong,
    Weak,
    TooFew,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Purpose {
    Look,
    /// A look at what is safely on the keepers' drives.
    Verify,
    /// Step 1 of a takeover.
    Probe,
    Fence(Generation),
}

#[derive(Default)]
pub(crate) struct Answers {
    fence: bool,
    pub by_node: BTreeMap<NodeId, Standing>,
    /// The highest roster heard.
    pub roster: Option<Roster>,
}

impl Answers {
    pub fn trust(&self, seat: Seat) -> Trust {
        let Some(standing) = self.by_node.get(&seat.node) else { return Trust::Silent };
        let Some(actual) = standing.seat.filter(|actual| actual.tenure == seat.tenure) else {
            return Trust::Forgotten;
        };
        if if self.fence { standing.holdings.is_none() } else { standing.lease != Lease::Free } {
            Trust::Unwilling
        } else if actual.life == seat.life || broken(Rule::TrustRestartedKeeper) {
            Trust::Trusted
        } else if standing.lineage.contains(&seat.life) {
            Trust::Restarted
        } else {
            Trust::Suspect
        }
    }

    fn is_strong(&self) -> bool {
        let roster = self.roster.as_ref().filter(|roster| !roster.provisional);
        roster.is_some_and(|roster| roster.has_majority(|seat| self.trust(seat) == Trust::Trusted))
    }

    /// Step 3 of a takeover in `docs/log.md`.
    pub fn verdict(&self, view: &View, long_silent: impl Fn(NodeId) -> bool) -> Verdict {
        let Some(roster) = &self.roster else { return Verdict::TooFew };
        if self.is_strong() {
            return Verdict::Strong;
        }
        let will_do = |set: &[Seat]| {
            let count = |of: &[Trust]| set.iter().filter(|&&seat| of.contains(&self.trust(seat))).count();
            let awaited = |&seat: &Seat| match self.trust(seat) {
                Trust::Unwilling => true,
                Trust::Silent => !long_silent(seat.node),
                _ => false,
            };
            (!roster.provisional && is_majority(count(&[Trust::Trusted]), set.len()))
                || count(&[Trust::Trusted, Trust::Restarted, Trust::Suspect]) == set.len()
                || (is_majority(count(&[Trust::Trusted, Trust::Restarted]), set.len())
                    && !set.iter().any(awaited))
        };
        // A small roster may be one that a keeper was rolled back to. Restamped on that keeper's word
        // alone, it would outrank the real one. Nothing could commit without three hosts anyway.
        if roster.sets().all(will_do) && self.hosts(view) >= COPIES { Verdict::Weak } else { Verdict::TooFew }
    }

    /// Whether no takeover can succeed, though every keeper that is up has answered and is willing.
    pub fn is_hopeless(&self, view: &View) -> bool {
        let may_change = |seat: Seat| match self.trust(seat) {
            Trust::Unwilling => true,
            Trust::Silent => view.is_up(seat.node),
            _ => false,
        };
        self.roster.as_ref().is_some_and(|roster| !roster.all_seats().any(may_change))
            && self.hosts(view) >= COPIES
            && self.verdict(view, |_| true) == Verdict::TooFew
    }

    /// A roster of one set that a majority of that set has stored, so that no earlier one can come back.
    pub fn standing_roster(&self) -> Option<Roster> {
        let roster = self.roster.as_ref().filter(|roster| roster.next.is_none() && !roster.provisional)?;
        let has_it = |seat: Seat| {
            let standing = self.by_node.get(&seat.node);
            standing.is_some_and(|standing| {
                standing.seat == Some(seat) && standing.roster.as_ref() == Some(roster)
            })
        };
        roster.has_majority(has_it).then(|| roster.clone())
    }

    /// How many hosts answered, whether or not they know the log.
    fn hosts(&self, view: &View) -> usize {
        let nodes = || self.by_node.keys().copied();
        nodes().filter(|&node| !nodes().any(|other| other < node && view.same_host(other, node))).count()
    }

    /// The node that most of the answering seats have a lease running for, and how many they are.
    pub fn lease_holder(&self) -> Option<(NodeId, usize)> {
        let nodes = self.roster.as_ref()?.nodes();
        let holders = nodes.iter().filter_map(|node| match self.by_node.get(node)?.lease {
            Lease::HeldBy(holder) => Some(holder),
            _ => None,
        });
        let count = |holder| holders.clone().filter(|&other| other == holder).count();
        holders.clone().map(|holder| (holder, count(holder))).max_by_key(|&(_, count)| count)
    }

    /// Whether another's lease leaves too few seats for a majority. Of four, the holder's own may be the
    /// one that can't be reached, and waiting for it would gain nothing.
    fn is_half_leased(&self) -> bool {
        let roster = self.roster.as_ref().filter(|roster| roster.next.is_none());
        roster.zip(self.lease_holder()).is_some_and(|(roster, (_, count))| 2 * count >= roster.seats.len())
    }

    /// Whether further answers could change nothing: the log is ours to take, or clearly another's.
    fn is_conclusive(&self) -> bool {
        let Some(roster) = &self.roster else { return false };
        self.is_strong()
            || self.lease_holder().is_some_and(|(_, count)| is_majority(count, roster.seats.len()))
    }
}

impl Logs {
    /// Asks the log's keepers, following rosters to newer ones, until the answers are conclusive or
    /// there is nobody left to wait for.
    pub(crate) async fn poll(&self, log: LogId, purpose: Purpose) -> Answers {
        let taker = matches!(purpose, Purpose::Probe | Purpose::Fence(_)).then_some(self.0.life);
        let fence = if let Purpose::Fence(generation) = purpose { Some(generation) } else { None };
        let durable = purpose == Purpose::Verify;
        let view = self.peers().view();
        let mut answers = Answers { fence: fence.is_some(), ..Answers::default() };
        let mut asked = Set::default();
        let mut calls = FuturesUnordered::new();
        let mut to_ask =
            self.0.keeper_hints.borrow().get(&log).map(|nodes| nodes.to_vec()).unwrap_or_default();
        to_ask.extend(view.keepers(log.partition()));
        // If these don't know the log: the nodes that may have come before them, and then everybody.
        let (mut wider, mut broadcast) = (0..2, None);
        loop {
            for node in to_ask.drain(..).filter(|&node| asked.insert(node)) {
                let call = self.peers().call(node, Ask { log, taker, fence, durable }, PATIENCE);
                calls.push(async move { (node, call.await) });
            }
            let Some((node, reply)) = calls.next().await else {
                match wider.next().filter(|_| answers.roster.is_none()) {
                    Some(0) => to_ask.extend(view.first_up(log.partition(), 3 * KEEPERS)),
                    Some(_) => {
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
            if answers.is_conclusive() || (purpose == Purpose::Probe && answers.is_half_leased()) {
                break;
            }
        }
        drop(broadcast);
        if let Some(roster) = &answers.roster {
            remember(&self.0.keeper_hints, log, roster.nodes());
            self.note_silences(&answers, roster);
        }
        answers
    }

    fn note_silences(&self, answers: &Answers, roster: &Roster) {
        let now = self.rt().now();
        let mut silences = self.0.silences.borrow_mut();
        silences
            .retain(|node, (_, last)| now - *last < SILENCE_GAP_MAX && !answers.by_node.contains_key(node));
        // If few answered, it may be this node that is cut off. If it was conclusive, we didn't wait.
        let has_waited = !answers.is_conclusive() && !answers.is_half_leased();
        if roster.has_majority(|seat| answers.by_node.contains_key(&seat.node)) && has_waited {
            for node in roster.nodes().into_iter().filter(|node| !answers.by_node.contains_key(node)) {
                silences.entry(node).or_insert((now, now)).1 = now;
            }
        }
    }

    pub(crate) fn verdict(&self, answers: &Answers) -> Verdict {
        let silences = self.0.silences.borrow();
        let long_silent = |node| silences.get(&node).is_some_and(|&(first, last)| last - first >= WEAK_WAIT);
        answers.verdict(&self.peers().view(), long_silent)
    }
}
