//! Large writes that go to their holders once, and not through the log as well.
//!
//! Any three of an object's holders and their first stand-ins will do, so a late one costs a few milliseconds.

use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use kelpie_env::sabotage::{Rule, broken};
use kelpie_env::{Instant, Lane};
use kelpie_epoch::{Feature, Nodes};
use kelpie_peers::{Batched, Peers, Permit, Stores};
use kelpie_types::{BLOCK_SIZE, COPIES, NodeId};

use super::{Objects, Staging};
use crate::STAGING_NODES;
use crate::messages::{Stage, StageRuns};

/// A node that has answered nothing for this long isn't tried. With too few others, the log is used instead.
const SILENCE_MAX: Duration = Duration::from_millis(60);
/// The same goes for one that has been late for this long.
const LATENESS_MAX: Duration = Duration::from_millis(250);
/// How long the nodes that were asked are waited for, once there is nobody else to ask.
const LAST_WAIT: Duration = Duration::from_millis(250);

impl Objects {
    /// Stores a staged object on three hosts, and says whether that worked.
    pub async fn stage(&self, staging: &Rc<Staging>, permit: Permit) -> bool {
        let (view, rt) = (self.peers.view(), self.peers.rt());
        let nodes = view.first_up(staging.object.partition(), STAGING_NODES);
        let mut untried = self.prompt_first(&nodes).into_iter();
        let needed = if broken(Rule::StageOnOneCopy) { 1 } else { COPIES };
        let bytes = staging.blocks() * BLOCK_SIZE;
        self.peers.note_staged_write(bytes);
        // The calls that aren't overdue yet, and when each was made.
        let mut awaited: Vec<(NodeId, Instant)> = Vec::new();
        let (began, mut second_copy_at) = (rt.now(), None);
        while staging.copies() < needed
            && staging.copies() + staging.unanswered().len() + untried.len() >= needed
        {
            for node in untried.by_ref().take(needed.saturating_sub(staging.copies() + awaited.len())) {
                staging.note_sent(node, nodes.iter().skip(COPIES).any(|&other| other == node));
                awaited.push((node, rt.now()));
                self.outbox.submit((permit.lane(), node, view.number), StagedCopy(staging.clone()), bytes);
            }
            let has_stand_in = untried.len() > 0;
            let hedge_at = |sent_at: Instant| {
                let at: Instant = second_copy_at.filter(|_| has_stand_in)?;
                Some(sent_at.max(at) + self.peers.hedge_last_copy_after(at - began)?)
            };
            let next_look = match awaited.first() {
                Some(&(_, sent_at)) => {
                    let next_ping = rt.now() + Stores::LOOK_INTERVAL.max((rt.now() - began) / 8);
                    hedge_at(sent_at).map_or(next_ping, |at| at.min(next_ping))
                }
                None => rt.now() + self.peers.stores().overdue_after() + LAST_WAIT,
            };
            let timed_out = rt.deadline(next_look, staging.answered.notified()).await.is_err();
            if timed_out && awaited.is_empty() {
                break;
            }
            awaited.retain(|(node, _)| staging.unanswered().contains(node));
            let is_overdue = |&mut (node, sent_at): &mut (NodeId, Instant)| {
                timed_out
                    && (hedge_at(sent_at).is_some_and(|at| at <= rt.now())
                        || self.peers.stores().is_overdue(node, sent_at))
            };
            for (node, _) in awaited.extract_if(.., is_overdue) {
                self.peers.stores().suspect(node);
                if has_stand_in {
                    self.peers.note_hedged_write(bytes);
                    self.hedged_stagings.update(|count| count + 1);
                }
            }
            second_copy_at = second_copy_at.or((staging.copies() >= COPIES - 1).then(|| rt.now()));
        }
        if let Some(at) = second_copy_at {
            self.peers.note_last_copy(at);
        }
        if staging.copies() >= needed {
            permit.delivered(rt.now());
        }
        let present = self.peers.view();
        staging.count_copies(|node| present.has_kept_copies_since(&view, node)) >= needed
    }

    /// The nodes that are worth asking, in placement order but for the late ones.
    fn prompt_first(&self, nodes: &Nodes) -> Nodes {
        let mut nodes = nodes.clone();
        nodes.retain(|&mut node| {
            self.peers.silence(node) < SILENCE_MAX && self.peers.stores().late_for(node) < LATENESS_MAX
        });
        nodes.sort_by_key(|&node| self.is_late(node));
        nodes
    }
}

/// A call costs as much as tens of kilobytes do, so the writes of one turn of the event loop share them.
pub(super) struct StagedCopy(Rc<Staging>);

impl Batched for StagedCopy {
    /// With the epoch that chose the node.
    type Key = (Lane, NodeId, u64);
    type Sender = Peers;

    /// The call outlives the writes that stop waiting for it. So a holder that was only a little late
    /// still gets its copies, and write-back needn't send it the bytes again.
    fn send(
        peers: &Peers,
        (lane, node, epoch): Self::Key,
        batch: Vec<Self>,
        flight: kelpie_peers::InFlight<Self>,
    ) {
        let (stores, sent_at) = (peers.stores(), peers.rt().now());
        let objects = batch.iter().map(|Self(staging)| staging.to_send());
        let call = if peers.view().allows(Feature::BlockRuns) {
            peers.call(node, StageRuns { epoch, lane, objects: objects.collect() }).left_future()
        } else {
            let changes = objects.map(|object| Rc::new(object.into())).collect();
            peers.call(node, Stage { epoch, lane, changes }).right_future()
        };
        flight.end_after(async move {
            let reply = call.await;
            match reply {
                Ok(Ok(())) => stores.note_stored(node, sent_at),
                Ok(Err(_)) => {}
                Err(_) => stores.suspect(node),
            }
            batch.iter().for_each(|Self(staging)| staging.note_answer(node, reply == Ok(Ok(()))));
        });
    }
}
