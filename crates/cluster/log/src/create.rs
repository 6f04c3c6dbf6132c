//! The beginning and the end of a log.

use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use kelpie_peers::{Call, CallError, Once, Reliable};
use kelpie_types::{COPIES, LogId, NodeId};

use crate::ancestry::{Ancestry, BranchId};
use crate::answers::Answers;
use crate::messages::{Ask, Authority, Brief, Dismiss, Install, Refusal};
use crate::record::{Mark, MarkHead};
use crate::roster::{Roster, Stamp};
use crate::{Logs, PATIENCE, Unavailable};

/// Longer than usual, because there can be no second try.
const CREATE_PATIENCE: Duration = PATIENCE.saturating_mul(3);
/// Once three keepers have answered, how much longer the other two are waited for.
const STRAGGLER_WAIT: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CreateError {
    #[error("too few of the log's keepers answered")]
    Unavailable,
    #[error("another log has that id")]
    Exists,
}

impl Logs {
    /// Creates a log with no records and the given state.
    ///
    /// This must be called at most once for an id, even after a failure: two tries could seat two
    /// sets of keepers that know nothing of each other.
    pub async fn create(&self, log: LogId, state: Bytes) -> Result<(), CreateError> {
        self.create_from(log, Ancestry::default(), Mark { head: MarkHead::default(), state }).await
    }

    /// Starts a shard's log again from `state`, if no member has anything to salvage it from. Says whether it did.
    ///
    /// This may be repeated. A try that fails has either left a mark, and so a log like any other, or nothing that
    /// could commit. Two at once go to the same homes, which refuse the later or fence the earlier.
    pub async fn recreate_if_gone(&self, log: LogId, state: Bytes) -> Result<bool, Unavailable> {
        assert!(log.disk().is_none(), "a disk can't start again without its state");
        let view = self.peers().view();
        let mut answers = Answers::new(log, view.clone(), false);
        // Twice, since the log may move from nodes that are asked late to nodes that were asked early.
        for _ in 0..2 {
            let ask = |node| {
                self.peers().call(node, Ask { log, fence: None, durable: false }.with(Reliable(PATIENCE)))
            };
            let asks = view.members.iter().map(|member| ask(member.id));
            for (member, standing) in
                view.members.iter().zip(try_join_all(asks).await.map_err(|_| Unavailable)?)
            {
                if standing.has_mark {
                    return Ok(false);
                }
                if !standing.is_possible() || standing.epoch > view.number {
                    return Err(Unavailable);
                }
                // The new roster must outrank every pointer to the lost keepers.
                self.saw(standing.promised);
                standing.roster.as_ref().inspect(|roster| self.saw(roster.stamp.generation));
                answers.by_node.insert(member.id, standing);
            }
        }
        if self.peers().view().number != view.number {
            return Err(Unavailable);
        }
        // The branch of a salvage, so that nothing of the old log counts if some turns up.
        let branch = BranchId { salvages: answers.next_count_of_salvages(), random: self.rt().random() };
        let mut ancestry = Ancestry::default();
        ancestry.propose(branch);
        ancestry.begin(branch);
        ancestry.settle();
        // The chores have a keeper adopt it.
        let head = MarkHead { chores: true, ..MarkHead::default() };
        self.create_from(log, ancestry, Mark { head, state }).await.map(|()| true).map_err(|_| Unavailable)
    }

    async fn create_from(&self, log: LogId, ancestry: Ancestry, mark: Mark) -> Result<(), CreateError> {
        let branch = ancestry.branch();
        let (peers, generation) = (self.peers(), self.next_generation());
        let nodes = peers.view().keepers(log.partition());
        let installs = nodes.iter().map(|&node| {
            let stamp = Stamp { generation, serial: 0 };
            self.call_once(node, Install { log, stamp, branch, is_creation: true, optional_move: None })
        });
        // A set of three stops with the first silent keeper, so a fourth that is up is worth waiting for.
        let up = nodes.iter().filter(|&&node| peers.view().is_up(node)).count();
        let seats = self.gather(installs, if up > COPIES { PATIENCE } else { STRAGGLER_WAIT }).await;
        if seats == Err(CreateError::Unavailable) {
            // Or they would keep health from being ok until one of them had found out that the id is dead.
            drop(self.dismiss(&nodes, Dismiss::Withdraw(log, generation)));
        }
        let mut seats = seats?;
        seats.sort();
        let roster = Roster {
            ancestry,
            is_branch_unrecorded: branch != BranchId::default(),
            epoch: peers.view().number,
            ..Roster::new(Stamp { generation, serial: 1 }, seats)
        };
        let briefs = roster.seats.iter().map(|&seat| {
            let authority = Authority { log, generation, seat };
            self.call_once(
                seat.node,
                Brief { authority, roster: roster.clone(), mark: Some(mark.clone()), optional_move: None },
            )
        });
        let briefed = self.gather(briefs, STRAGGLER_WAIT).await;
        drop(self.dismiss(&nodes, Dismiss::Release(log, generation)));
        briefed.map(drop)
    }

    fn call_once<C: Call>(
        &self,
        node: NodeId,
        request: C,
    ) -> impl Future<Output = Result<C::Reply, CallError>> {
        let call = self.peers().call(node, request.with(Once(CREATE_PATIENCE + self.allowance(&[node]))));
        self.peers().log_drives().observe(node, call)
    }

    /// At least three successes, and those that come soon after.
    async fn gather<T, E>(
        &self,
        calls: impl Iterator<Item = impl Future<Output = Result<Result<T, Refusal>, E>>>,
        wait_for_fourth: Duration,
    ) -> Result<Vec<T>, CreateError> {
        let success = |reply: Result<_, E>| match reply {
            Ok(Err(Refusal::Exists)) => Err(CreateError::Exists),
            reply => Ok(reply.ok().and_then(Result::ok)),
        };
        let mut calls: FuturesUnordered<_> = calls.collect();
        let mut successes = Vec::new();
        while successes.len() < COPIES {
            successes.extend(success(calls.next().await.ok_or(CreateError::Unavailable)?)?);
        }
        let now = self.rt().now();
        let deadline = |count| now + if count > COPIES { STRAGGLER_WAIT } else { wait_for_fourth };
        while let Ok(Some(reply)) = self.rt().deadline(deadline(successes.len()), calls.next()).await {
            successes.extend(success(reply)?);
        }
        Ok(successes)
    }

    /// Tells the likely keepers that the catalog has a tombstone for the log. Any that miss this
    /// find it out for themselves.
    pub async fn destroy(&self, log: LogId) {
        let mut nodes = self.0.keeper_hints.take(log).unwrap_or_default();
        nodes.extend(self.peers().view().keepers(log.partition()));
        nodes.sort();
        nodes.dedup();
        self.dismiss(&nodes, Dismiss::Destroy(log)).await;
    }

    /// Sends now; the future waits a short while for the answers.
    pub(crate) fn dismiss(&self, nodes: &[NodeId], dismiss: Dismiss) -> impl Future<Output = ()> + use<> {
        let calls: Vec<_> = nodes.iter().map(|&node| self.peers().call(node, dismiss.clone())).collect();
        let (all, rt) = (futures::future::join_all(calls), self.rt().clone());
        let (finished, done) = futures::channel::oneshot::channel();
        rt.spawn(async move {
            all.await;
            let _ = finished.send(());
        });
        async move {
            let _ = rt.timeout(STRAGGLER_WAIT, done).await;
        }
    }
}
