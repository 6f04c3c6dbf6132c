//! Getting changes onto three hosts, without waiting for one that is dead, full or out of reach.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use kelpie_env::sabotage::{Rule, broken};
use kelpie_env::{Pacer, race};
use kelpie_epoch::{Nodes, View};
use kelpie_peers::CallError;
use kelpie_store::Space;
use kelpie_types::{COPIES, Change, NodeId, Partition};
use tokio::sync::Mutex;

use super::stage::by_reference;
use super::{Objects, Stagings};
use crate::messages::{Doubt, Merge, NotStored};

pub(super) const OUTFLOW_KIB: usize = 24 << 10;
const MESSAGES_PER_NODE: usize = 8;
/// A holder that answers nothing at all for this long is passed over, if somebody is waiting.
const SILENCE: Duration = Duration::from_millis(250);
/// Otherwise it gets this long. It may only be busy, and a stand-in's patch makes work for recovery.
const SILENCE_AT_LEISURE: Duration = Duration::from_secs(3);
/// A holder whose drive takes this long is passed over too. Each round that falls short doubles it.
const PATIENCE: Duration = Duration::from_secs(2);
const PATIENCE_MAX: Duration = Duration::from_secs(16);
const PACE_MIN: u64 = 32 << 20;
const PACE_STEP: Duration = Duration::from_millis(2);
const PAUSE: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StoreError {
    #[error("too few hosts have room")]
    Full,
}

/// How one checkpoint's changes are to be sent.
pub struct Terms<'a> {
    pub stagings: &'a Stagings,
    pub space: Space,
    /// They are spread over this long, until `is_urgent` says that somebody is or soon will be waiting.
    pub leisure: Duration,
    pub is_urgent: &'a dyn Fn() -> bool,
}

impl Terms<'_> {
    fn silence_max(&self) -> Duration {
        if (self.is_urgent)() { SILENCE } else { SILENCE_AT_LEISURE }
    }
}

/// One change, and the nodes that have it durably.
struct Progress {
    change: Rc<Change>,
    stored: RefCell<Nodes>,
}

impl Progress {
    fn note_stored(&self, node: NodeId) {
        let mut stored = self.stored.borrow_mut();
        assert!(!stored.contains(&node), "{node} would count as two copies of {}", self.change.object);
        stored.push(node);
    }
}

/// Spreads one checkpoint's messages over its leisure.
struct Pace {
    pacer: Mutex<Pacer>,
    rate: u64,
}

/// One try at sending what is still missing.
struct Round<'a> {
    objects: &'a Objects,
    terms: &'a Terms<'a>,
    pace: &'a Pace,
    /// The epoch by which its targets were chosen.
    epoch: u64,
    patience: Duration,
}

impl Objects {
    /// Returns when every change is durable on three hosts, however long that takes.
    pub async fn store(&self, changes: &[Rc<Change>], terms: &Terms<'_>) -> Result<(), StoreError> {
        for change in changes {
            // A stand-in serves a block on the strength of the coverage that came with it.
            let is_covered = change.blocks.iter().all(|block| change.coverage.contains(block.position));
            assert!(is_covered, "a change to {} has a block that it doesn't cover", change.object);
        }
        let weight = changes.iter().map(|change| change.weight() as u64).sum::<u64>() * COPIES as u64;
        let rate = ((weight as f64 / terms.leisure.as_secs_f64()) as u64).max(PACE_MIN);
        let pace = Pace { pacer: Mutex::new(Pacer::new(self.peers.rt().clone(), PACE_STEP)), rate };
        let all: Vec<_> = changes
            .iter()
            .map(|change| Progress { change: change.clone(), stored: RefCell::default() })
            .collect();
        let needed = if broken(Rule::CheckpointOnOneCopy) { 1 } else { COPIES };
        let is_silent = |&node: &NodeId| self.peers.silence(node) >= terms.silence_max();
        let view = self.peers.view();
        let mut avoided: Vec<_> = view.members.iter().map(|member| member.id).filter(is_silent).collect();
        let (mut full, mut patience, mut irregular) = (false, PATIENCE, false);
        loop {
            let view = self.peers.view();
            irregular |= avoided.iter().any(|&node| view.is_up(node));
            if all.iter().all(|progress| progress.stored.borrow().len() >= needed) {
                break;
            }
            let by_node = assign(&view, &all, needed, &avoided);
            // Every node that could help has been tried.
            if by_node.is_empty() {
                if full {
                    return Err(StoreError::Full);
                }
                self.peers.rt().sleep(PAUSE).await;
                avoided.clear();
                patience = (patience * 2).min(PATIENCE_MAX);
                continue;
            }
            let round = Round { objects: self, terms, pace: &pace, epoch: view.number, patience };
            let sends = by_node.iter().map(|(&node, batch)| round.send(node, batch));
            for (&node, outcome) in by_node.keys().zip(join_all(sends).await) {
                full |= outcome == Err(NotStored::Full);
                avoided.extend(outcome.is_err().then_some(node));
            }
        }
        if irregular {
            self.warn_of_gaps(&all);
        }
        Ok(())
    }

    /// A node that stood in for a holder will pass its patch on. In case it dies first, the others
    /// are told as well that the holder is behind.
    fn warn_of_gaps(&self, all: &[Progress]) {
        let view = self.peers.view();
        let mut by_node: BTreeMap<NodeId, Vec<Partition>> = BTreeMap::new();
        for progress in all {
            let (partition, stored) = (progress.change.object.partition(), progress.stored.borrow());
            if !view.holders(partition).iter().all(|holder| stored.contains(holder)) {
                stored.iter().for_each(|&node| by_node.entry(node).or_default().push(partition));
            }
        }
        for (node, partitions) in by_node {
            let call = self.peers.call(node, Doubt(partitions), PATIENCE);
            self.peers.rt().spawn(call.map(drop));
        }
    }
}

impl Round<'_> {
    /// Sends a node its changes, and notes each that it stores. Stops at the first failure.
    async fn send(&self, node: NodeId, batch: &[&Progress]) -> Result<(), NotStored> {
        let as_needed = |progress: &Progress| by_reference(&progress.change, self.terms.stagings, node);
        let batch: Vec<_> = batch.iter().map(|&progress| (progress, as_needed(progress))).collect();
        let messages = self.objects.peers.batches(&batch, |(_, change)| change.weight());
        let sends = stream::iter(messages).map(async |message| {
            match self.merge(node, message.iter().map(|(_, change)| change.clone()).collect()).await {
                Err(NotStored::Unstaged) => {
                    for (progress, _) in message {
                        self.merge(node, vec![progress.change.clone()]).await?;
                    }
                }
                outcome => outcome?,
            }
            message.iter().for_each(|(progress, _)| progress.note_stored(node));
            Ok(())
        });
        sends.buffer_unordered(MESSAGES_PER_NODE).try_collect().await
    }

    /// Sends one message, and waits for as long as the node is neither slow nor silent.
    async fn merge(&self, node: NodeId, changes: Vec<Rc<Change>>) -> Result<(), NotStored> {
        let (Objects { peers, outflow, .. }, terms) = (self.objects, self.terms);
        let weight: usize = changes.iter().map(|change| change.weight()).sum();
        self.keep_pace(weight as u64).await;
        let room = outflow.acquire_many(weight.div_ceil(1024).min(OUTFLOW_KIB) as u32).await;
        let (rt, began, leisurely) = (peers.rt(), peers.rt().now(), 3 * self.patience);
        let give_up = async {
            let mut room = Some(room);
            let is_slow = || rt.now() - began >= if (terms.is_urgent)() { self.patience } else { leisurely };
            while !is_slow() && peers.silence(node) < terms.silence_max() {
                if rt.timeout(2 * SILENCE, peers.until_silent(node, SILENCE)).await.is_ok() {
                    // Other disks' write-back, to other nodes, mustn't wait for this one.
                    drop(room.take());
                }
            }
            Err(CallError::TimedOut)
        };
        let merge = Merge { epoch: self.epoch, changes, space: terms.space };
        let call = peers.call_untimed(node, merge, leisurely);
        race(call, give_up).await.unwrap_or(Err(NotStored::TryAgain))
    }

    /// Sent in one burst, write-back would keep guests' appends waiting in the same drives and threads.
    async fn keep_pace(&self, bytes: u64) {
        let (rt, pacer) = (self.objects.peers.rt(), self.pace.pacer.lock().await);
        let due = pacer.charge(0, self.pace.rate);
        pacer.charge(bytes, self.pace.rate);
        while due > rt.now() && !(self.terms.is_urgent)() {
            rt.sleep_until(due.min(rt.now() + 4 * PACE_STEP)).await;
        }
    }
}

/// What to send to whom, so that each change would be on `needed` hosts as far as there are any left to try.
fn assign<'a>(
    view: &View,
    all: &'a [Progress],
    needed: usize,
    avoided: &[NodeId],
) -> BTreeMap<NodeId, Vec<&'a Progress>> {
    let mut by_node: BTreeMap<NodeId, Vec<&Progress>> = BTreeMap::new();
    for progress in all {
        let stored = progress.stored.borrow();
        if let missing @ 1.. = needed.saturating_sub(stored.len()) {
            for node in targets(view, progress.change.object.partition(), &stored, avoided, missing) {
                by_node.entry(node).or_default().push(progress);
            }
        }
    }
    by_node
}

/// The next `missing` nodes in placement order that are worth trying, on hosts that lack the change.
fn targets(
    view: &View,
    partition: Partition,
    stored: &[NodeId],
    avoided: &[NodeId],
    missing: usize,
) -> Nodes {
    let mut candidates = view.first_up(partition, COPIES + avoided.len());
    candidates
        .retain(|&mut node| !avoided.contains(&node) && !stored.iter().any(|&has| view.same_host(has, node)));
    candidates.truncate(missing);
    candidates
}
