//! Finding a log's keepers, and asking them all the same thing.

use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use kelpie_epoch::{Member, Sickness, State};
use kelpie_peers::{Call, CallError, Reliable};
use kelpie_types::{KEEPERS, LogId, NodeId, Set};

use crate::answers::{Answers, Verdict};
use crate::forks::acts_as_older;
use crate::messages::{Ask, AskWithEnd};
use crate::record::Generation;
use crate::{Logs, PATIENCE};

/// How far down a log's placement to look for nodes that may once have kept it.
pub(crate) const RUNNERS_UP: usize = 3 * KEEPERS;
/// A fence that finds so long a tail waits this much longer than it must. What a keeper lists needn't be sent to it.
const LONG_TAIL_BYTES: u64 = 1 << 20;
const STRAGGLER_WAIT: Duration = Duration::from_millis(20);
/// A keeper that can't send data may list a record that it alone has, and the takeover would wait for that for ever.
/// So its answer to a fence is heard this much later, by when the others' usually suffice.
const SICK_KEEPER_DELAY: Duration = Duration::from_millis(500);
/// The voters may be unable to agree, for want of one of them.
const LISTING_PATIENCE: Duration = Duration::from_secs(15);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Purpose {
    /// For who keeps the log and who writes it, as hints.
    Look,
    /// A look at what is safely on the keepers' drives.
    Verify,
    /// Step 1 of a takeover.
    Probe,
    /// The same, for an id that anybody may have made up. It goes only where the homes lead.
    ProbeNearHomes,
    Fence {
        generation: Generation,
        /// The writer before, if it couldn't reach its keepers. It may be sick, and not be marked so yet.
        cut_off: Option<NodeId>,
    },
}

/// Whom to ask when none of those asked so far leads to the log.
enum Widening {
    RunnersUp,
    Everybody,
}

impl Logs {
    /// In congestion, waits for the epoch after which the voters needn't be asked. Says whether it has come.
    ///
    /// After a power cut every log would ask the same five, and leave them no CPU to agree on that epoch.
    async fn spare_voters(&self, answers: &Answers) -> bool {
        let peers = self.peers();
        let is_slow = peers.has_lasting_congestion() || (peers.is_fleet() && peers.is_strained());
        if !answers.awaits_listing(&peers.view()) || !is_slow {
            return false;
        }
        let mut views = self.peers().views();
        let listed = async { views.wait_for(|view| !answers.awaits_listing(view)).await.is_ok() };
        self.rt().timeout(peers.timeout(LISTING_PATIENCE), listed).await.unwrap_or(false)
    }

    fn ask_keeper<C: Call>(&self, node: NodeId, ask: C) -> impl Future<Output = Result<C::Reply, CallError>> {
        match ask.is_instant() {
            true => self.peers().call(node, ask.with(Reliable(PATIENCE))).left_future(),
            false => self.call_synced(node, ask, PATIENCE).right_future(),
        }
    }

    /// Asks the log's keepers, following rosters to newer ones, until the answers are conclusive or
    /// there is nobody left to wait for.
    pub(crate) async fn poll(&self, log: LogId, purpose: Purpose) -> Answers {
        let (fence, cut_off) = match purpose {
            Purpose::Fence { generation, cut_off } => (Some(generation), cut_off),
            _ => (None, None),
        };
        let durable = purpose == Purpose::Verify;
        let view = self.peers().view();
        let mut answers = Answers::new(log, view.clone(), fence.is_some());
        answers.acts_as_older = acts_as_older(self.peers());
        let mut asked = Set::default();
        let mut calls = FuturesUnordered::new();
        let mut to_ask = self.0.keeper_hints.get(log).unwrap_or_default().into_vec();
        to_ask.extend(view.keepers(log.partition()));
        // It costs no message, and this node may be a keeper that the homes haven't heard of.
        to_ask.extend(Some(self.peers().me()).filter(|&me| !view.is_gateway_only(me)));
        let mut wider = [Widening::RunnersUp, Widening::Everybody].into_iter();
        let (mut broadcast, mut stop_at, mut is_asking_further) = (None, None, false);
        loop {
            for node in to_ask.drain(..).filter(|&node| asked.insert(node)) {
                let call = self.ask_keeper(node, AskWithEnd(Ask { log, fence, durable }));
                let is_sick = view.sickness(node) == Some(Sickness::Network);
                let is_last_resort = fence.is_some() && (is_sick || cut_off == Some(node));
                calls.push(async move {
                    let reply = call.await;
                    if is_last_resort {
                        self.rt().sleep(SICK_KEEPER_DELAY).await;
                    }
                    (node, reply)
                });
            }
            let next = match stop_at {
                Some(deadline) => self.rt().deadline(deadline, calls.next()).await,
                None => Ok(calls.next().await),
            };
            let Ok(next) = next else { break };
            let Some((node, reply)) = next else {
                if answers.has_attested_quorum() {
                    break;
                }
                to_ask.extend(answers.witnesses().into_iter().filter(|node| !asked.contains(node)));
                if !to_ask.is_empty() {
                    continue;
                }
                to_ask.extend(answers.further_witnesses().into_iter().filter(|node| !asked.contains(node)));
                if !to_ask.is_empty() {
                    // Any disk may be waiting for a shard.
                    let may_wait = matches!(purpose, Purpose::Look | Purpose::ProbeNearHomes)
                        || (purpose == Purpose::Probe && log.disk().is_some());
                    if may_wait && !is_asking_further && self.spare_voters(&answers).await {
                        return Box::pin(self.poll(log, purpose)).await;
                    }
                    is_asking_further = true;
                    continue;
                }
                // The keepers of the history that ranks lower may be anywhere.
                if answers.fork().is_some() {
                    to_ask.extend(view.members.iter().map(|it| it.id).filter(|node| !asked.contains(node)));
                }
                if !to_ask.is_empty() {
                    continue;
                }
                // Where the homes may only be late, asking three times as many would make them later.
                let may_be_late = self.peers().is_congested() && 2 * answers.by_node.len() <= asked.len();
                let may_widen = !may_be_late && purpose != Purpose::ProbeNearHomes;
                match wider.next().filter(|_| !answers.leads_somewhere() && may_widen) {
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
            let Some((standing, is_end_in_doubt)) = reply.ok().filter(|it| it.0.is_possible()) else {
                continue;
            };
            answers.ends_in_doubt.extend(standing.seat.filter(|_| is_end_in_doubt));
            self.saw(standing.promised);
            standing.roster.as_ref().inspect(|roster| self.saw(roster.stamp.generation));
            let is_refused = fence.is_some_and(|generation| standing.promised > generation);
            answers.view = self.peers().view();
            let is_waived = |member: &Member| self.peers().waived_life(node) == Some(member.life);
            if standing.is_attested && answers.view.member(node).is_some_and(is_waived) {
                answers.waived.insert(node);
            }
            to_ask.extend(answers.hear(node, standing));
            // That ends the takeover whatever the rest say, and one of them may be the dead writer.
            if is_refused {
                break;
            }
            // Three voters are enough, and the rest may be dead.
            if is_asking_further && answers.verdict() == Verdict::Weak {
                break;
            }
            // A quorum is enough, but a keeper that isn't heard loses its seat, and any node may show the word to be false.
            let is_awaited = |node: &NodeId| !answers.by_node.contains_key(node) && answers.view.is_up(*node);
            if answers.has_attested_quorum() && !asked.iter().any(is_awaited) {
                break;
            }
            let is_conclusive = match purpose {
                Purpose::Look => answers.has_trusted_majority(),
                Purpose::Verify | Purpose::Probe | Purpose::ProbeNearHomes => answers.is_strong(),
                // Each further answer may show that some record needn't be stored.
                Purpose::Fence { .. } => {
                    answers.is_strong() && (!answers.may_lack_room() || answers.has_all_that_are_up())
                }
            };
            if is_conclusive && stop_at.is_none() && answers.listed_bytes() < LONG_TAIL_BYTES {
                break;
            }
            stop_at = is_conclusive.then(|| stop_at.unwrap_or(self.rt().now() + STRAGGLER_WAIT));
        }
        drop(broadcast);
        if let Some(roster) = &answers.roster {
            self.0.keeper_hints.remember(log, roster.nodes());
        }
        answers
    }
}
