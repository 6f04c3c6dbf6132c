//! Getting changes onto three hosts, without waiting for one that is dead, slow, full or out of reach.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use kelpie_env::sabotage::{Rule, broken};
use kelpie_env::{Instant, Pacer, Rt, YieldBudget, race};
use kelpie_epoch::{Nodes, View};
use kelpie_peers::{Call, Once, Permit, Transfer, Untimed};
use kelpie_store::Space;
use kelpie_types::{COPIES, Change, DiskId, Incarnation, NodeId, Partition};
use tokio::sync::Mutex;

use super::staged::by_reference;
use super::{Objects, Stagings};
use crate::NEAR_NODES;
use crate::messages::{AskIfUnlisted, Doubt, Merge, MergeInto, NotStored};

const MESSAGES_PER_NODE: usize = 8;
/// A holder that answers nothing at all for this long is passed over, if somebody is waiting.
pub(super) const SILENCE: Duration = Duration::from_millis(250);
/// Otherwise it gets this long. It may only be busy, and a stand-in's patch makes work for recovery.
const SILENCE_AT_LEISURE: Duration = Duration::from_secs(3);
/// A holder that stores nothing for this long is passed over too. Each round that falls short doubles it.
pub(super) const PATIENCE: Duration = Duration::from_secs(2);
const PATIENCE_MAX: Duration = Duration::from_secs(16);
/// One that is merging other messages gets this long for each.
const MERGE_TIMEOUT_MIN: Duration = Duration::from_secs(16);
const PACE_MIN: u64 = 32 << 20;
const PACE_STEP: Duration = Duration::from_millis(2);
/// How often a message that is waiting for its answer is reconsidered.
const LOOK_INTERVAL: Duration = Duration::from_millis(5);
/// Finding an object's holders, in the units of a [`YieldBudget`].
const PLACEMENT_COST: usize = 4;
/// After so many rounds in a row in which every node said to try again, each further one is paused before.
const DEFERRED_ROUNDS_MAX: u32 = 3;
const PAUSE: Duration = Duration::from_millis(200);
/// No disk has this id. Messages that are queued under it go in the order in which they came.
const SHARED_TURN: DiskId = DiskId(0);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StoreError {
    #[error("too few hosts have room")]
    Full,
}

/// Who is waiting for a checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    Nobody,
    /// A command is, or the next checkpoint.
    Somebody,
    /// Guests soon will be, for the memory that it frees.
    Guests,
}

impl Urgency {
    /// A stand-in's patch makes work for recovery, so a late holder is waited for as long as guests can't tell.
    fn lateness_max(self) -> Duration {
        match self {
            Self::Nobody => Duration::MAX,
            Self::Somebody => Duration::from_millis(250),
            Self::Guests => Duration::from_millis(40),
        }
    }
}

/// How one checkpoint's changes are to be sent.
pub struct Terms<'a> {
    pub stagings: &'a Stagings,
    pub space: Space,
    /// They are spread over this long, unless somebody is waiting.
    pub leisure: Duration,
    /// Other disks are writing back too, so it is worth waiting a moment to share their messages.
    pub is_in_round: bool,
    pub urgency: &'a dyn Fn() -> Urgency,
    /// Is told what share of the changes is on three hosts.
    pub on_progress: &'a dyn Fn(f64),
}

impl Terms<'_> {
    fn is_urgent(&self) -> bool {
        (self.urgency)() != Urgency::Nobody
    }

    async fn until_urgent(&self, rt: &Rt) {
        while !self.is_urgent() {
            rt.sleep(4 * LOOK_INTERVAL).await;
        }
    }

    fn silence_max(&self) -> Duration {
        if self.is_urgent() { SILENCE } else { SILENCE_AT_LEISURE }
    }
}

/// One change, and the nodes that have it durably.
struct Progress {
    change: Rc<Change>,
    weight: usize,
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

/// The nodes that one checkpoint goes round.
#[derive(Default)]
struct Detour {
    /// They have failed or are silent, so they aren't asked until everybody else has been.
    avoided: Vec<NodeId>,
    /// They are late, so they are asked only if nobody else can take a change, and are then waited for.
    passed_over: Vec<NodeId>,
    /// The incarnations of those that no epoch lists yet. The writer has been confirmed since it heard of each.
    unlisted: BTreeMap<NodeId, Incarnation>,
}

/// Why a node didn't store all that it was sent.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Failure {
    Refused(NotStored),
    Unanswered,
    Late,
}

/// One try at sending what is still missing.
struct Round<'a> {
    objects: &'a Objects,
    terms: &'a Terms<'a>,
    pace: &'a Pace,
    detour: &'a Detour,
    /// Is told the weight of changes that have got onto three hosts.
    on_stored: &'a dyn Fn(usize),
    /// The epoch by which its targets were chosen.
    epoch: u64,
    patience: Duration,
}

impl Objects {
    /// Returns when every change is durable on three hosts, however long that takes.
    ///
    /// `confirmed_view` gives the present epoch, once the keepers have confirmed the writer in it. `confirm` has
    /// them do so now. Neither returns if they don't.
    pub async fn store(
        &self,
        changes: &[Rc<Change>],
        terms: &Terms<'_>,
        confirmed_view: impl AsyncFn() -> Rc<View>,
        confirm: impl AsyncFn(),
    ) -> Result<(), StoreError> {
        let (mut all, mut budget) = (Vec::with_capacity(changes.len()), YieldBudget::default());
        for change in changes {
            // A stand-in serves a block on the strength of the coverage that came with it.
            let is_covered = change.blocks.iter().all(|block| change.coverage.contains(block.position));
            assert!(is_covered, "a change to {} has a block that it doesn't cover", change.object);
            all.push(Progress {
                change: change.clone(),
                weight: change.weight(),
                stored: RefCell::default(),
            });
            budget.spend(1 + change.blocks.len() / 4).await;
        }
        let weight = all.iter().map(|progress| progress.weight).sum::<usize>() as f64;
        let rate = ((weight * COPIES as f64 / terms.leisure.as_secs_f64()) as u64).max(PACE_MIN);
        let pace = Pace { pacer: Mutex::new(Pacer::new(self.peers.rt().clone(), PACE_STEP)), rate };
        let needed = if broken(Rule::CheckpointOnOneCopy) { 1 } else { COPIES };
        // Every answer so far was given in this epoch or later, and still counted in it.
        let mut counted_in = confirmed_view().await;
        let mut detour = Detour::default();
        for node in self.peers.view().members.iter().map(|member| member.id) {
            if self.is_silent(node, terms) {
                detour.avoided.push(node);
            } else if self.should_bypass(node, terms) {
                detour.passed_over.push(node);
            }
        }
        if terms.is_in_round {
            self.store_with_others(&counted_in, &all, needed, &detour, terms).await;
        }
        let (mut full, mut patience, mut irregular) = (false, PATIENCE, false);
        let (done, mut deferred_rounds) = (Cell::new(0), 0);
        let on_stored = &|more| {
            done.update(|done| done + more);
            // A change whose copy is lost gets onto three hosts twice.
            (terms.on_progress)((done.get() as f64 / weight).min(1.0));
        };
        loop {
            // After a power cut every holder of 0.4.0 says so until an epoch lists its reboot, and every disk would ask them all.
            let is_held_back = deferred_rounds >= DEFERRED_ROUNDS_MAX && !detour.avoided.is_empty();
            if is_held_back {
                self.peers.rt().sleep(PAUSE).await;
            }
            let view = confirmed_view().await;
            if view.number != counted_in.number {
                if is_held_back {
                    detour.avoided.clear();
                }
                // A loss that this epoch doesn't show yet will make the other holders compare when one does.
                for progress in &all {
                    progress
                        .stored
                        .borrow_mut()
                        .retain(|&mut node| view.has_kept_copies_since(&counted_in, node));
                }
                counted_in = view.clone();
            }
            irregular |= detour.avoided.iter().chain(&detour.passed_over).any(|&node| view.is_up(node));
            if all.iter().all(|progress| progress.stored.borrow().len() >= needed) {
                break;
            }
            let by_node = assign(&view, &all, needed, &detour).await;
            // Every node that could help has been tried.
            if by_node.is_empty() {
                if full {
                    return Err(StoreError::Full);
                }
                self.peers.rt().sleep(PAUSE).await;
                detour.avoided.clear();
                patience = (patience * 2).min(PATIENCE_MAX);
                continue;
            }
            let epoch = view.number;
            let round =
                Round { objects: self, terms, pace: &pace, detour: &detour, on_stored, epoch, patience };
            let outcomes = join_all(by_node.iter().map(|(&node, batch)| round.send(node, batch))).await;
            let is_deferred = outcomes.iter().all(|it| *it == Err(Failure::Refused(NotStored::TryAgain)));
            deferred_rounds = if is_deferred { deferred_rounds.saturating_add(1) } else { 0 };
            let outcomes = Vec::from_iter(by_node.into_keys().zip(outcomes));
            let unlisted = Box::pin(self.find_unlisted(&outcomes, &detour)).await;
            if !unlisted.is_empty() {
                confirm().await;
                deferred_rounds = 0;
            }
            for (node, outcome) in outcomes.into_iter().filter(|(node, _)| !unlisted.contains_key(node)) {
                full |= outcome == Err(Failure::Refused(NotStored::Full));
                match outcome {
                    Ok(()) => {}
                    Err(Failure::Late) => detour.passed_over.push(node),
                    Err(Failure::Refused(_)) => detour.avoided.push(node),
                    Err(Failure::Unanswered) => {
                        // It may have gone back to a release that knows only the plain message.
                        detour.unlisted.remove(&node);
                        detour.avoided.push(node);
                    }
                }
            }
            detour.unlisted.extend(unlisted);
        }
        if irregular {
            self.warn_of_gaps(&all);
        }
        Ok(())
    }

    /// Those of the nodes that said to try again which have an incarnation that neither an epoch nor `detour` has.
    async fn find_unlisted(
        &self,
        outcomes: &[(NodeId, Result<(), Failure>)],
        detour: &Detour,
    ) -> BTreeMap<NodeId, Incarnation> {
        let deferring = outcomes.iter().filter(|(_, it)| *it == Err(Failure::Refused(NotStored::TryAgain)));
        let ask = async |node| Some((node, self.peers.call(node, AskIfUnlisted).await.ok()??));
        let found = join_all(deferring.map(|&(node, _)| ask(node))).await.into_iter().flatten();
        found.filter(|(node, incarnation)| detour.unlisted.get(node) != Some(incarnation)).collect()
    }

    fn is_silent(&self, node: NodeId, terms: &Terms) -> bool {
        self.peers.stores().is_excessive(self.peers.silence(node), terms.silence_max())
    }

    /// Notes the copies that shared messages have made, unless somebody begins to wait first.
    async fn store_with_others(
        &self,
        view: &View,
        all: &[Progress],
        needed: usize,
        detour: &Detour,
        terms: &Terms<'_>,
    ) {
        let mut outcomes = Vec::new();
        for (node, batch) in assign(view, all, needed, detour).await {
            let gather = |it: &'_ Progress| self.gather(node, view.number, it.change.clone());
            outcomes.extend(batch.into_iter().map(|progress| (node, progress, gather(progress))));
        }
        let stored = async {
            for (node, progress, outcome) in outcomes {
                if outcome.await.is_ok() {
                    progress.note_stored(node);
                }
            }
        };
        race(terms.until_urgent(self.peers.rt()), stored).await
    }

    fn should_bypass(&self, node: NodeId, terms: &Terms) -> bool {
        self.peers.stores().bypass(node, (terms.urgency)().lateness_max())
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
            let call = self.peers.call(node, Doubt(partitions).with(Once(PATIENCE)));
            self.peers.rt().spawn(call.map(drop));
        }
    }
}

impl Round<'_> {
    /// Sends a node its changes, and notes each that it stores. Stops at the first failure.
    async fn send(&self, node: NodeId, batch: &[&Progress]) -> Result<(), Failure> {
        let (mut as_needed, mut budget) = (Vec::with_capacity(batch.len()), YieldBudget::default());
        for &progress in batch {
            as_needed.push((progress, by_reference(&progress.change, self.terms.stagings, node)));
            budget.spend(1 + progress.change.blocks.len() / 2).await;
        }
        let peers = &self.objects.peers;
        let sends =
            stream::iter(peers.batches(&as_needed, |(_, change)| change.weight())).map(async |message| {
                match self.merge(node, message.iter().map(|(_, change)| change.clone()).collect()).await {
                    Err(Failure::Refused(NotStored::Unstaged)) => {
                        for part in peers.batches(message, |(progress, _)| progress.weight) {
                            self.merge(
                                node,
                                part.iter().map(|(progress, _)| progress.change.clone()).collect(),
                            )
                            .await?;
                        }
                    }
                    outcome => outcome?,
                }
                message.iter().for_each(|(progress, _)| progress.note_stored(node));
                let complete =
                    message.iter().filter(|(progress, _)| progress.stored.borrow().len() == COPIES);
                (self.on_stored)(complete.map(|(progress, _)| progress.weight).sum());
                Ok(())
            });
        sends.buffer_unordered(MESSAGES_PER_NODE).try_collect().await
    }

    /// Sends one message, and waits for as long as the node is neither late, slow nor silent.
    async fn merge(&self, node: NodeId, changes: Vec<Rc<Change>>) -> Result<(), Failure> {
        let (peers, stores, terms) = (&self.objects.peers, self.objects.peers.stores(), self.terms);
        let weight: usize = changes.iter().map(|change| change.weight()).sum();
        let partition = changes[0].object.partition();
        self.keep_pace(weight as u64).await;
        let room = Cell::new(Some(self.room_for(changes[0].object.disk, weight).await));
        let (rt, began, leisurely) = (peers.rt(), peers.rt().now(), 3 * self.patience);
        let merge = Merge { epoch: self.epoch, changes, space: terms.space };
        let limit = leisurely.max(MERGE_TIMEOUT_MIN);
        let call = match self.detour.unlisted.get(&node) {
            Some(&its) => {
                Box::pin(peers.call(node, MergeInto(its, merge).with(Untimed(limit)))).left_future()
            }
            None => peers.call(node, merge.with(Untimed(limit))).right_future(),
        };
        let stored = call.map(|reply| {
            reply.map_err(|_| Failure::Unanswered)?.map_err(Failure::Refused)?;
            stores.note_merged(node, began);
            match room.take() {
                Some(room) if (terms.urgency)() == Urgency::Guests => room.delivered_under_pressure(rt.now()),
                Some(room) => room.delivered(rt.now()),
                None => {}
            }
            Ok(())
        });
        let give_up = async {
            loop {
                rt.sleep(stores.look_interval(LOOK_INTERVAL.max((rt.now() - began) / 16))).await;
                let patience = if terms.is_urgent() { self.patience } else { leisurely };
                let has_waited = |since: Instant, limit: Duration| {
                    stores.is_excessive(rt.now() - began.max(since), limit.max(stores.overdue_after()))
                };
                // One that stores staged writes meanwhile is well, and this message may be long and its link full.
                let is_slow = has_waited(stores.last_stored(node), patience)
                    || has_waited(stores.last_merged(node), leisurely);
                if is_slow || self.objects.is_silent(node, terms) {
                    return Err(Failure::Unanswered);
                }
                if stores.is_overdue(node, began) {
                    stores.suspect(node);
                }
                let can_go_round = stores.is_suspect(node) && self.has_stand_in(node, partition);
                let is_straggling = rt.now() - began >= stores.overdue_after();
                if can_go_round || is_straggling || peers.silence(node) >= SILENCE {
                    // Other disks' write-back, to other nodes, mustn't wait for this one.
                    drop(room.take());
                }
                if can_go_round && self.objects.should_bypass(node, terms) {
                    return Err(Failure::Late);
                }
            }
        };
        race(stored, give_up).await
    }

    /// Whether three hosts that aren't late could take the changes that a late `node` was sent.
    fn has_stand_in(&self, node: NodeId, partition: Partition) -> bool {
        let is_usable =
            |&other: &NodeId| !self.detour.avoided.contains(&other) && !self.objects.is_late(other);
        let near = self.objects.peers.view().first_up(partition, NEAR_NODES);
        !self.detour.passed_over.contains(&node) && near.into_iter().filter(is_usable).count() >= COPIES
    }

    /// Waits for the disk's turn, and moves to the other queue if somebody begins to wait for it.
    async fn room_for(&self, disk: DiskId, bytes: usize) -> Permit {
        let peers = &self.objects.peers;
        // Memory is freed only as a checkpoint ends, and those that took turns would all end last.
        let flow = || if (self.terms.urgency)() == Urgency::Guests { SHARED_TURN } else { disk };
        let admit = |transfer| peers.egress().admit(peers.rt(), transfer, flow(), bytes);
        let becomes_urgent = self.terms.until_urgent(peers.rt()).map(|()| None);
        if !self.terms.is_urgent()
            && let Some(permit) = race(admit(Transfer::WriteBack).map(Some), becomes_urgent).await
        {
            return permit;
        }
        admit(Transfer::UrgentWriteBack).await
    }

    /// Sent in one burst, write-back would keep guests' appends waiting in the same drives and threads.
    async fn keep_pace(&self, bytes: u64) {
        let (rt, pacer) = (self.objects.peers.rt(), self.pace.pacer.lock().await);
        let due = pacer.charge(0, self.pace.rate);
        pacer.charge(bytes, self.pace.rate);
        while due > rt.now() && !self.terms.is_urgent() {
            rt.sleep_until(due.min(rt.now() + 4 * PACE_STEP)).await;
        }
    }
}

/// What to send to whom, so that each change would be on `needed` hosts as far as there are any left to try.
async fn assign<'a>(
    view: &View,
    all: &'a [Progress],
    needed: usize,
    detour: &Detour,
) -> BTreeMap<NodeId, Vec<&'a Progress>> {
    let mut by_node: BTreeMap<NodeId, Vec<&Progress>> = BTreeMap::new();
    let mut budget = YieldBudget::default();
    for progress in all {
        budget.spend(PLACEMENT_COST).await;
        let stored = progress.stored.borrow();
        if let missing @ 1.. = needed.saturating_sub(stored.len()) {
            for node in targets(view, progress.change.object.partition(), &stored, detour, missing) {
                by_node.entry(node).or_default().push(progress);
            }
        }
    }
    by_node
}

/// The next `missing` nodes in placement order that are worth trying, on hosts that lack the change.
fn targets(view: &View, partition: Partition, stored: &[NodeId], detour: &Detour, missing: usize) -> Nodes {
    let Detour { avoided, passed_over, .. } = detour;
    // Hundreds may be silent after a power cut, and most of those are far down this partition's order.
    let count_max = COPIES + avoided.len() + passed_over.len();
    let mut count = count_max.min(NEAR_NODES);
    loop {
        let mut candidates = view.first_up(partition, count);
        candidates.retain(|&mut node| {
            !avoided.contains(&node) && !stored.iter().any(|&has| view.same_host(has, node))
        });
        candidates.sort_by_key(|node| passed_over.contains(node));
        let has_enough = candidates.get(missing - 1).is_some_and(|last| !passed_over.contains(last));
        if has_enough || count == count_max {
            candidates.truncate(missing);
            return candidates;
        }
        count = count_max.min(4 * count);
    }
}
