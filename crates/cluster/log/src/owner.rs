//! Reaching whoever writes a log, without disturbing it.

use std::time::Duration;

use kelpie_env::Instant;
use kelpie_epoch::{Feature, Nodes};
use kelpie_peers::{ByWayOf, Call, CallError, WhileAlive};
use kelpie_types::{LogId, NodeId};

use crate::answers::Trust;
use crate::forks::acts_as_older;
use crate::messages::{Ask, ReadMark};
use crate::poll::Purpose;
use crate::record::Mark;
use crate::roster::Roster;
use crate::{Logs, PATIENCE, Unavailable};

/// An owner that answers nothing for this long may be dead, and the keepers are asked again.
const OWNER_SILENCE: Duration = Duration::from_millis(500);
/// A node whose heartbeats take longer is marked down.
const DISTANT_OWNER_SILENCE: Duration = Duration::from_millis(2500);
const DISTANCE_MEMORY: Duration = Duration::from_secs(30);
/// Between looks for an owner. It doubles each time.
const PAUSE_MIN: Duration = Duration::from_millis(4);
const PAUSE_MAX: Duration = Duration::from_millis(100);
/// A home's pointer is seldom more than one move behind.
const POINTERS_FOLLOWED_MAX: usize = 2;

/// No owner gave an answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Unanswered {
    /// One may have acted on the request all the same.
    pub maybe_done: bool,
}

impl Logs {
    /// The log's writer, or else a keeper that answers. `None` if no node that answered knows the log.
    ///
    /// A writer that has just `failed` the caller is passed over. The keeper will find out what became of it.
    async fn find_owner(&self, log: LogId, failed: Option<NodeId>) -> Option<NodeId> {
        let (answers, view) = (self.poll(log, Purpose::Look).await, self.peers().view());
        let roster = answers.roster.as_ref()?;
        let is_worth_a_call = |&node: &NodeId| Some(node) != failed && !self.is_passed_over(node, failed);
        let writer = answers.writer().map(|(_, node)| node).filter(is_worth_a_call);
        let answered = roster.all_seats().filter(|&seat| answers.trust(seat) != Trust::Silent);
        let candidates = writer.into_iter().chain(answered.map(|seat| seat.node));
        // A writer that is marked down may be alive all the same, and then no keeper will take its place.
        let suits = |&node: &NodeId| view.is_up(node) || (Some(node) == writer && failed.is_some());
        // The writer is often one of its log's keepers too, and would fail the caller again as that.
        Some(
            candidates.min_by_key(|&node| (Some(node) == failed, !suits(&node))).unwrap_or(self.peers().me()),
        )
    }

    /// Whether a search begins with the keepers, since this node has just waited in vain for that writer. A command takes
    /// several calls, and each would wait again. The writer still gets its turn if a keeper leaves the log to it.
    fn is_passed_over(&self, writer: NodeId, failed: Option<NodeId>) -> bool {
        failed.is_none() && self.peers().silence(writer) >= OWNER_SILENCE
    }

    /// Has the next call for the log's owner go to this node first.
    pub fn suggest_owner(&self, log: LogId, node: NodeId) {
        self.0.owner_hints.remember(log, node);
    }

    /// Calls the log's writer, or a keeper that can become it. A reply of `None` means "not me".
    ///
    /// Gives up at `deadline`, or at once if the log can't be found.
    pub async fn call_owner<T, C: Call<Reply = Option<T>> + Clone>(
        &self,
        log: LogId,
        request: &C,
        deadline: Instant,
    ) -> Result<T, Unanswered> {
        let mut unanswered = Unanswered { maybe_done: false };
        let (mut failed, mut given_up, mut was_turned_away) = (None, None, false);
        let (mut pause, mut busy_pause) = (PAUSE_MIN, PAUSE_MAX);
        let mut last_began = self.rt().now();
        while self.rt().now() < deadline {
            let hint = self.0.owner_hints.get(log).filter(|&node| !self.is_passed_over(node, failed));
            let owner = match hint {
                Some(node) => node,
                None => match self.find_owner(log, failed).await {
                    Some(node) => node,
                    None => break,
                },
            };
            let patience = deadline - self.rt().now();
            // One that was given up, and has answered the search for a detour since, is only far away.
            let began = self.rt().now();
            let was_distant = |(node, at)| node == owner && began - at < DISTANCE_MEMORY;
            let may_be_distant =
                given_up == Some(owner) || self.0.distant_owners.get(log).is_some_and(was_distant);
            // So far away, it seems silent whenever a ping is under way. Yet it has answered since a keeper was asked.
            let is_between_answers = may_be_distant
                && was_turned_away
                && (OWNER_SILENCE..DISTANT_OWNER_SILENCE.min(began - last_began))
                    .contains(&self.peers().silence(owner));
            if is_between_answers {
                // What is left of this search may be too short for it.
                self.0.distant_owners.remember(log, (owner, began));
            }
            last_began = began;
            let is_distant =
                is_between_answers || (may_be_distant && self.peers().silence(owner) < OWNER_SILENCE);
            let silence = if is_distant { DISTANT_OWNER_SILENCE } else { OWNER_SILENCE };
            let call =
                self.peers().call(owner, request.clone().with(WhileAlive { timeout: patience, silence }));
            let outcome = call.await;
            if matches!(outcome, Err(CallError::TimedOut)) {
                given_up = Some(owner);
            }
            if let Ok(Some(reply)) = outcome {
                // One that had only been paused answers at once, and must be given up as soon as ever the next time.
                if is_distant && self.rt().now() - began >= OWNER_SILENCE {
                    self.0.distant_owners.remember(log, (owner, self.rt().now()));
                }
                self.0.owner_hints.remember(log, owner);
                return Ok(reply);
            }
            // An owner that is deposed halfway says "not me" too.
            unanswered.maybe_done = true;
            if matches!(outcome, Err(CallError::Busy)) {
                // It hasn't failed, and looking for another would only add to the load.
                let _ = self.rt().deadline(deadline, self.peers().back_off(busy_pause)).await;
                busy_pause = (2 * busy_pause).min(PAUSE_MAX.max(4 * self.peers().fleet_pause(owner)));
                continue;
            }
            // A keeper has just left the log to this writer, so the epoch may be wrong about it, or only the link broken.
            let may_be_alive = was_turned_away
                && outcome.is_err()
                && (!self.peers().view().is_up(owner) || self.is_shard_beyond_a_cut(log, owner));
            was_turned_away = outcome.is_ok();
            if may_be_alive {
                let call = Box::pin(self.call_by_way_of_keepers(log, owner, request, deadline));
                if let Ok(Some(reply)) = self.rt().deadline(deadline, call).await {
                    return Ok(reply);
                }
            }
            // The caller's time has run out, and the owner most likely only has a long queue.
            if self.rt().now() >= deadline
                && self.peers().is_slow(owner)
                && self.peers().view().is_up(owner)
                && self.peers().silence(owner) < OWNER_SILENCE
            {
                self.0.owner_hints.remember(log, owner);
                break;
            }
            self.0.owner_hints.take(log);
            // In congestion a keeper would fare no better than this node, which would then have to take the log from it.
            let tries_again_itself =
                owner == self.peers().me() && self.peers().is_congested() && pause < PAUSE_MAX;
            failed = Some(owner).filter(|_| !tries_again_itself);
            if hint.is_none() {
                // A fleet's caller is seldom a keeper, and so often meets one that has just lost the race for the log.
                // That is no sign of overload, so the slack grows in step with the pause.
                let share = if self.peers().is_fleet() { pause.div_duration_f32(PAUSE_MAX) } else { 1.0 };
                let _ = self.rt().deadline(deadline, self.peers().back_off_partly(pause, share)).await;
                pause = (pause * 2).min(PAUSE_MAX);
            }
        }
        Err(unanswered)
    }

    /// A detour takes 3 s to find, and a takeover that must first look its disk's name up can't spare them.
    /// In congestion the writer is more likely to be late, and relayed calls would only add to the load.
    fn is_shard_beyond_a_cut(&self, log: LogId, writer: NodeId) -> bool {
        let peers = self.peers();
        log.disk().is_none()
            && peers.silence(writer) >= 2 * OWNER_SILENCE
            && !peers.is_relayed(writer)
            && !peers.is_congested()
    }

    /// The keeper that left the log to the writer has heard from it, so one of them is likely to reach it.
    async fn call_by_way_of_keepers<T, C: Call<Reply = Option<T>> + Clone>(
        &self,
        log: LogId,
        writer: NodeId,
        request: &C,
        deadline: Instant,
    ) -> Option<T> {
        let keepers = self.keepers(log).await.ok()?;
        let patience = deadline - self.rt().now();
        let policy = ByWayOf { relays: keepers, timeout: patience, silence: OWNER_SILENCE };
        self.peers().call(writer, request.clone().with(policy)).await.ok()?
    }

    /// The nodes that keep the log at present.
    pub async fn keepers(&self, log: LogId) -> Result<Nodes, Unavailable> {
        self.poll(log, Purpose::Look).await.roster.map(|roster| roster.nodes()).ok_or(Unavailable)
    }

    /// The committed checkpoint of the log that one keeper has.
    pub async fn read_mark_from(&self, keeper: NodeId, log: LogId) -> Option<Mark> {
        self.peers().call(keeper, ReadMark { log, only_if_seated: false }).await.ok()?
    }

    /// Some committed checkpoint of the log, most likely the newest, and never one of an undone history.
    pub async fn read_mark(&self, log: LogId) -> Result<Mark, Unavailable> {
        let read = ReadMark { log, only_if_seated: true };
        // A keeper of 0.3.0 rules a restore out only once after each start.
        let may_be_unwary = !self.peers().view().allows(Feature::WaryKeepers);
        let is_in_doubt = (may_be_unwary || self.may_have_been_restored()) && !acts_as_older(self.peers());
        let mark = self.find_mark(read).await?;
        if !is_in_doubt {
            return Ok(mark);
        }
        // Its keeper may have run on through this node's restore, and have no way to know yet.
        let answers = self.poll(log, Purpose::Look).await;
        let seats = answers.roster.iter().flat_map(Roster::all_seats);
        let trusted: Nodes =
            seats.filter(|&it| answers.trust(it) == Trust::Trusted).map(|it| it.node).collect();
        if answers.may_have_gone_back() {
            return Err(Unavailable);
        }
        // The first mark won't do even if its keeper is among these, which a salvage may have seated since.
        self.read_mark_from_any(trusted, read).await?.1.ok_or(Unavailable)
    }

    /// Whether so many keepers answer as their seats that the log hasn't gone back since its last writer began.
    pub async fn rules_out_restore(&self, log: LogId) -> bool {
        let answers = self.poll(log, Purpose::Probe).await;
        answers.roster.as_ref().is_some_and(|it| !it.provisional) && !answers.may_have_gone_back()
    }

    /// An anchor misses a restore that changed only the store. Once an epoch lists the reboot, the keepers can tell.
    fn may_have_been_restored(&self) -> bool {
        let listed = self.peers().view().keeper_incarnation(self.peers().me());
        self.0.start.is_some_and(|start| start.is_behind_anchor || listed != Some(start.incarnation))
    }

    /// Any keeper's checkpoint, even if the log has had no writer since a power cut. It is only a hint.
    pub async fn read_any_mark(&self, log: LogId) -> Result<Mark, Unavailable> {
        self.find_mark(ReadMark { log, only_if_seated: false }).await
    }

    async fn find_mark(&self, read: ReadMark) -> Result<Mark, Unavailable> {
        let log = read.log;
        let mut nodes = self.peers().view().keepers(log.partition());
        for _ in 0..=POINTERS_FOLLOWED_MAX {
            // The first answer counts, or one keeper that missed a deletion would speak for them all.
            let node = match self.read_mark_from_any(nodes, read).await? {
                (_, Some(mark)) => return Ok(mark),
                (node, None) => node,
            };
            let standing = self.peers().call(node, Ask { log, fence: None, durable: false }).await;
            nodes = standing.ok().and_then(|standing| standing.roster).ok_or(Unavailable)?.nodes();
        }
        Err(Unavailable)
    }

    /// The first node to answer, and its answer.
    async fn read_mark_from_any(
        &self,
        mut nodes: Nodes,
        read: ReadMark,
    ) -> Result<(NodeId, Option<Mark>), Unavailable> {
        nodes.retain(|node| self.peers().silence(*node) < PATIENCE);
        // From a random one, so that a keeper with an old mark can't hold things up for ever.
        let start = self.rt().random() as usize % nodes.len().max(1);
        nodes.rotate_left(start);
        for node in nodes {
            if let Ok(mark) = self.peers().call(node, read).await {
                return Ok((node, mark));
            }
        }
        Err(Unavailable)
    }
}
