//! The giving side of recovery: compare digests, then lists, and have the homes fetch what they lack.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use futures::{FutureExt, StreamExt, stream};
use kelpie_drives::Presence;
use kelpie_env::sabotage::{Rule, broken};
use kelpie_env::{race, yield_now};
use kelpie_epoch::{Nodes, View};
use kelpie_peers::{Call, CallError};
use kelpie_store::CopyInfo;
use kelpie_types::{COPIES, Map, NodeId, ObjectId, Partition, Set, codec};
use tokio::sync::Semaphore;

use super::doubts::Claim;
use super::{Cause, Doubts, Duty, Pass, circumstances};
use crate::messages::{Compare, Condition, Fetch, Match, Offer};
use crate::policies::REPAIR;
use crate::{Auditor, Holder};

/// Roughly, in memory. A batch takes as much as a message, which makes 4,096 copies.
const LISTED_COPY_BYTES: usize = 64;
const BATCH_COPIES_MIN: usize = 64;
/// As a fraction of 2^64. Its multiples are spread as evenly as can be.
const GOLDEN_RATIO: u64 = 0x9E37_79B9_7F4A_7C15;
/// What a copy in an `Offer` costs the target besides its bytes: a look-up.
const OFFER_OVERHEAD: usize = 240;
const DOUBTS_PER_TURN: usize = 512;
/// Fetches that this node has asked for and that haven't ended, in all and of any one node.
const FETCHES_AT_ONCE: usize = 24;
pub(super) const FETCHES_PER_NODE: usize = 8;
/// After a start there is a comparison with nearly every node, and each needs a new connection. All at once, they would
/// hold up the takeovers.
const COMPARISONS_AT_ONCE: usize = 8;
/// One that takes longer, beyond the slack, no longer keeps others from beginning.
const COMPARISON_OVERDUE: Duration = Duration::from_millis(250);
/// In congestion, each of those first waits for this many times the slack.
const ROUTINE_COMPARISON_SLACKS: u32 = 4;
const SILENCE: Duration = Duration::from_secs(2);
/// Lets doubts that are raised together be seen to together, and write-back under way finish.
const GATHER: Duration = Duration::from_millis(100);
const RETRY: Duration = Duration::from_secs(1);
/// Added to that for each copy that was listed to a full node, which all its sources would otherwise keep busy.
const RETRY_PER_REFUSED_COPY: Duration = Duration::from_millis(10);
/// A node that has little to fetch is done by then, and needs no stand-ins.
const STAND_IN_DELAY: Duration = Duration::from_secs(1);
/// The pause after a target has refused a fetch for having too many. It doubles each time.
const BUSY_PAUSE_MIN: Duration = Duration::from_millis(100);
const BUSY_PAUSE_MAX: Duration = Duration::from_secs(4);

/// One partition being seen to.
pub(super) struct Job {
    pub claim: Claim,
    pub duty: Duty,
    pub digest: u64,
    pub copies: Vec<CopyInfo>,
}

/// Some copies, each with its partition's job.
pub(super) type Copies<'a> = Vec<(&'a Job, &'a CopyInfo)>;

/// What the targets of one batch share.
pub(super) struct Batch<'a> {
    pub pass: Pass,
    doubts: &'a Doubts,
    pub view: &'a View,
    pub auditor: &'a dyn Auditor,
    fetches: Semaphore,
    comparisons: Semaphore,
    /// The partitions in which some target isn't known to have all that this node has.
    unconfirmed: RefCell<Set<Partition>>,
    /// The nodes that have said, in the batch's epoch, that they cover all of a surplus copy.
    confirmations: RefCell<Map<ObjectId, Nodes>>,
    /// The partitions that the other passes are to finish.
    deferred: RefCell<Set<Partition>>,
    /// The copies that were listed to nodes that are full.
    refused: Cell<u32>,
}

impl<'a> Batch<'a> {
    pub fn new(pass: Pass, doubts: &'a Doubts, view: &'a View, auditor: &'a dyn Auditor) -> Self {
        Self {
            pass,
            doubts,
            view,
            auditor,
            fetches: Semaphore::new(FETCHES_AT_ONCE),
            comparisons: Semaphore::new(COMPARISONS_AT_ONCE),
            unconfirmed: RefCell::default(),
            confirmations: RefCell::default(),
            deferred: RefCell::default(),
            refused: Cell::new(0),
        }
    }

    pub fn fail(&self, job: &Job) {
        self.unconfirmed.borrow_mut().insert(job.claim.partition);
    }

    pub fn has_failed(&self, job: &Job) -> bool {
        self.unconfirmed.borrow().contains(&job.claim.partition)
    }

    pub fn leave_to_another_pass(&self, job: &Job) {
        self.deferred.borrow_mut().insert(job.claim.partition);
    }

    pub fn is_left_to_another_pass(&self, job: &Job) -> bool {
        self.deferred.borrow().contains(&job.claim.partition)
    }

    pub fn is_outdated(&self, job: &Job) -> bool {
        !self.doubts.is_current(job.claim)
    }

    /// Takes in that `target`, in its epoch `epoch`, covers all of a copy. Says whether that counts.
    fn confirm(&self, job: &Job, copy: &CopyInfo, target: NodeId, epoch: u64) -> bool {
        if !job.duty.surplus {
            return true;
        }
        let counts = epoch == self.view.number;
        match counts {
            true => self.confirmations.borrow_mut().entry(copy.object).or_default().push(target),
            false => self.fail(job),
        }
        counts
    }

    pub fn is_covered_by_all(&self, homes: &[NodeId], object: ObjectId) -> bool {
        let confirmations = self.confirmations.borrow();
        confirmations.get(&object).is_some_and(|nodes| homes.iter().all(|home| nodes.contains(home)))
    }
}

pub(super) fn copies_of<'a>(jobs: impl IntoIterator<Item = &'a Job>) -> Copies<'a> {
    jobs.into_iter().flat_map(|job| job.copies.iter().map(move |copy| (job, copy))).collect()
}

impl Holder {
    pub(super) async fn make_pass(&self, pass: Pass, doubts: &Doubts, auditor: &dyn Auditor) {
        let (rt, mut views) = (self.peers.rt(), self.peers.views());
        match pass {
            Pass::Repair | Pass::Late(_) => rt.sleep(GATHER).await,
            Pass::Screen | Pass::Fill => rt.sleep(GATHER / 4).await,
            Pass::StandIn => rt.sleep(STAND_IN_DELAY).await,
        }
        // A pass calls every node that shares a partition, so with little CPU to spare, each should do more.
        self.peers.defer_if_congested().await;
        let view = views.borrow_and_update().clone();
        let work = self.settle_all_due(pass, doubts, &view, auditor);
        match pass {
            // These may need longer than an epoch lasts to get anywhere. A late target's batch yields to last copies.
            Pass::Screen | Pass::Late(_) => work.await,
            // Fetches that are under way when the epoch changes run to their end on their own nodes.
            Pass::Repair | Pass::Fill | Pass::StandIn => {
                race(async { drop(views.changed().await) }, work).await
            }
        }
    }

    async fn settle_all_due(&self, pass: Pass, doubts: &Doubts, view: &View, auditor: &dyn Auditor) {
        doubts.has_new_last_copy.set(false);
        let mut due = Vec::new();
        for claims in doubts.due(self.peers.rt().now()).chunks(DOUBTS_PER_TURN) {
            due.extend(claims.iter().map(|&claim| (Duty::of(view, self.peers.me(), claim.partition), claim)));
            yield_now().await;
        }
        // Last copies first. Otherwise in an order of this node's own, so that sources share the work.
        // Stand-ins begin with what the filling node will get last.
        let salt = self.peers.me().0 | 1;
        // Each epoch begins elsewhere, or a batch that takes longer than one would hold up all the others for good.
        let start = view.number.wrapping_mul(GOLDEN_RATIO);
        due.sort_by_key(|(duty, claim)| {
            let place = u64::from(claim.partition.0).wrapping_mul(salt).wrapping_add(start);
            (duty.rank(), if pass == Pass::StandIn { place.wrapping_neg() } else { place })
        });
        match pass {
            Pass::Repair => {
                let routine = due.split_off(due.partition_point(|(duty, _)| duty.homes_up <= 1));
                due.extend(self.leave_for_screening(routine, view));
            }
            Pass::Screen => return self.screen(due, view, auditor).await,
            // The pass that handed them over has seen to the other targets, but not to dropping or to disputes.
            Pass::Late(target) if view.losses_accepted == 0 => {
                for (duty, _) in due.iter_mut().filter(|(duty, _)| !duty.surplus) {
                    duty.targets.retain(|&mut node| node == target);
                }
            }
            Pass::Late(_) | Pass::Fill | Pass::StandIn => {}
        }
        self.settle_in_batches(pass, doubts, due, view, auditor).await;
    }

    /// How many copies are listed in memory at a time, unless one partition has more.
    pub(super) fn batch_copies(&self) -> usize {
        (self.peers.rt().bounds().batch_bytes / LISTED_COPY_BYTES).max(BATCH_COPIES_MIN)
    }

    async fn settle_in_batches(
        &self,
        pass: Pass,
        doubts: &Doubts,
        due: Vec<(Duty, Claim)>,
        view: &View,
        auditor: &dyn Auditor,
    ) {
        let (mut due, copies_max) = (due.into_iter().peekable(), self.batch_copies());
        while let Some(rank) = due.peek().map(|(duty, _)| duty.rank()) {
            let is_routine = due.peek().is_some_and(|(duty, _)| duty.homes_up > 1);
            let must_yield =
                || doubts.raised.until(move || (is_routine && doubts.has_new_last_copy.get()).then_some(()));
            let _turn = match pass {
                Pass::Late(_) if is_routine => {
                    let turn =
                        race(must_yield().map(|()| None), self.deferred.late.turns.acquire().map(Result::ok));
                    let Some(turn) = turn.await else { return };
                    Some(turn)
                }
                _ => None,
            };
            let (mut jobs, mut copies) = (Vec::new(), 0);
            while let Some((duty, claim)) =
                due.next_if(|(duty, _)| copies < copies_max && duty.rank() == rank)
            {
                let (digest, list) = (self.store.digest(claim.partition), self.store.list(claim.partition));
                copies += list.len() + 1;
                jobs.push(Job { claim, duty, digest, copies: list });
            }
            let batch = Batch::new(pass, doubts, view, auditor);
            let work = async {
                match pass {
                    Pass::StandIn => self.supply_stand_ins(&batch, &jobs).await,
                    _ => self.supply_targets(&batch, &jobs).await,
                }
                true
            };
            if !race(must_yield().map(|()| false), work).await {
                return;
            }
            self.conclude(&batch, &jobs);
            if self.is_overtaken(&batch) {
                return;
            }
        }
    }

    /// Whether there is a newer epoch than the batch's.
    pub(super) fn is_overtaken(&self, batch: &Batch<'_>) -> bool {
        self.peers.view().number != batch.view.number
    }

    async fn supply_targets(&self, batch: &Batch<'_>, jobs: &[Job]) {
        let mut by_target: BTreeMap<NodeId, Vec<&Job>> = BTreeMap::new();
        for job in jobs.iter().filter(|job| !job.copies.is_empty()) {
            batch.doubts.set_lacking(job.claim.partition, |_| 0);
            job.duty.targets.iter().for_each(|&target| by_target.entry(target).or_default().push(job));
        }
        if !(broken(Rule::DropSurplusUnconfirmed) && jobs.iter().any(|job| job.duty.surplus)) {
            join_all(by_target.iter().map(|(&target, jobs)| self.supply(batch, target, jobs))).await;
        }
        let due = || Vec::from_iter(jobs.iter().filter(|job| !batch.is_left_to_another_pass(job)));
        self.drop_surplus(batch, &due()).await;
        self.settle_disputes(batch, due()).await;
    }

    pub(super) fn conclude(&self, batch: &Batch<'_>, jobs: &[Job]) {
        let now = self.peers.view();
        // Whether a copy is in dispute goes by more of an epoch than its partition's circumstances.
        let still_holds = |partition| {
            !self.is_overtaken(batch)
                || (now.losses_accepted == 0
                    && circumstances(batch.view, partition) == circumstances(&now, partition))
        };
        let retry_at = self.peers.rt().now() + RETRY + RETRY_PER_REFUSED_COPY * batch.refused.get();
        for job in jobs.iter().filter(|job| still_holds(job.claim.partition)) {
            let partition = job.claim.partition;
            if batch.has_failed(job) {
                batch.doubts.postpone(partition, retry_at);
                continue;
            }
            let is_confirmed = batch.pass != Pass::StandIn && !batch.is_left_to_another_pass(job);
            let may_drop = job.duty.surplus && is_confirmed;
            if !may_drop || self.store.count(partition) == 0 {
                batch.doubts.settle(job.claim);
            }
        }
    }

    /// Brings one node up to this one in all the jobs' partitions, and notes those where that failed.
    async fn supply(&self, batch: &Batch<'_>, target: NodeId, jobs: &[&Job]) {
        let Some((condition, differing)) = self.compare_with(batch, target, jobs).await else { return };
        let is_for_fill = match batch.pass {
            Pass::Repair => condition != Condition::Ready,
            Pass::Late(_) => matches!(condition, Condition::Refilling | Condition::Full),
            Pass::Screen | Pass::Fill | Pass::StandIn => false,
        };
        if is_for_fill {
            return differing.into_iter().for_each(|job| self.defer(batch, job, condition));
        }
        let hand_over = async {
            self.until_target_is_late(batch.pass, target).await;
            self.deferred.late.hand_over(batch, target, &differing);
        };
        race(self.supply_copies(batch, target, condition, &differing), hand_over).await;
    }

    async fn supply_copies(&self, batch: &Batch<'_>, target: NodeId, condition: Condition, jobs: &[&Job]) {
        let copies = copies_of(jobs.iter().copied());
        if condition == Condition::Full {
            batch.refused.update(|refused| refused + copies.len() as u32);
        }
        for copies in self.in_offers(&copies) {
            let lacking = self.offer(batch, target, copies).await;
            // Blocks may be damaged on every copy. Those are reported as damage, and aren't work that will end.
            lacking
                .iter()
                .filter(|(_, copy, found)| !(copy.damaged && *found == Match::Damaged))
                .for_each(|(job, ..)| batch.doubts.set_lacking(job.claim.partition, |count| count + 1));
            let absent = lacking.iter().filter(|(.., found)| *found == Match::Absent);
            // Only the present holders of a striped disk are told when it is deleted.
            let may_have_missed_deletion = |job: &Job| job.duty.surplus && job.claim.partition.is_stripe();
            let suspects =
                absent.filter(|(job, ..)| self.may_hand_on_garbage(job) || may_have_missed_deletion(job));
            let mut suspects: Vec<_> = suspects.map(|(_, copy, _)| copy.object).collect();
            if self.may_hold_garbage.get() || !suspects.is_empty() {
                suspects.sort();
                batch.auditor.audit(suspects).await;
            }
            if condition == Condition::Full {
                lacking.iter().for_each(|(job, ..)| batch.fail(job));
                continue;
            }
            let fetches =
                stream::iter(lacking).map(|(job, copy, _)| self.have_fetched(batch, target, job, copy));
            fetches.buffer_unordered(FETCHES_PER_NODE).count().await;
        }
    }

    /// Whether a target may lack the job's copies because it has rightly freed them.
    ///
    /// They may have died while this node was away. And the source of a disputed copy audits it only after handing it
    /// on, so homes that didn't audit what they had fetched would pass a dead one to and fro.
    pub(super) fn may_hand_on_garbage(&self, job: &Job) -> bool {
        self.may_hold_garbage.get() || job.claim.cause == Cause::Fetched
    }

    fn defer(&self, batch: &Batch<'_>, job: &Job, condition: Condition) {
        let Claim { partition, cause, .. } = job.claim;
        batch.leave_to_another_pass(job);
        self.deferred.fills.raise(partition, cause);
        if condition != Condition::Filling {
            self.deferred.stand_ins.raise(partition, cause);
        }
    }

    /// The target's condition, and the jobs whose copies must be listed to it. If it doesn't answer, they all fail,
    /// and if it is late, they may be left to another pass.
    pub(super) async fn compare_with<'a>(
        &self,
        batch: &Batch<'_>,
        target: NodeId,
        jobs: &[&'a Job],
    ) -> Option<(Condition, Vec<&'a Job>)> {
        let digests = jobs.iter().map(|job| (job.claim.partition, job.digest)).collect();
        let permit = batch.comparisons.acquire().await;
        // After a power cut, guests wait for takeovers, and these are no sign that any copy is missing.
        let is_routine = |job: &&Job| job.claim.cause == Cause::Started && job.duty.homes_up == COPIES;
        if jobs.iter().all(is_routine) {
            self.peers.defer_routine_work(ROUTINE_COMPARISON_SLACKS).await;
        }
        let overdue = async {
            self.peers.outwait(target, COMPARISON_OVERDUE).await;
            drop(permit);
            std::future::pending().await
        };
        let answered = async { Some(race(self.ask(target, Compare(digests)), overdue).await) };
        let late = async {
            self.until_call_is_late(batch.pass, target).await;
            self.deferred.late.hand_over(batch, target, jobs);
            None
        };
        let reply = race(answered, late).await?;
        let Some(reply) = reply.filter(|it| it.are_same.len() == jobs.len()) else {
            jobs.iter().for_each(|job| batch.fail(job));
            return None;
        };
        match reply.condition {
            Condition::Refilling | Condition::Full => self.deferred.in_need.borrow_mut().insert(target),
            Condition::Ready | Condition::Filling => self.deferred.in_need.borrow_mut().remove(&target),
        };
        // A digest says nothing of damage or of the epoch, so it is not enough to drop a copy on.
        let differing = jobs.iter().zip(reply.are_same).filter(|(job, is_same)| !is_same || job.duty.surplus);
        Some((reply.condition, differing.map(|(&job, _)| job).collect()))
    }

    pub(super) fn in_offers<'a, 'b>(&self, copies: &'a Copies<'b>) -> Vec<&'a [(&'b Job, &'b CopyInfo)]> {
        self.peers.batches(copies, |(_, copy)| OFFER_OVERHEAD + codec::size(&copy.coverage))
    }

    /// Lists some copies to the target, and gives those that it has need of.
    pub(super) async fn offer<'a>(
        &self,
        batch: &Batch<'_>,
        target: NodeId,
        copies: &[(&'a Job, &'a CopyInfo)],
    ) -> Vec<(&'a Job, &'a CopyInfo, Match)> {
        let offer = Offer(copies.iter().map(|(_, copy)| (copy.object, copy.coverage.clone())).collect());
        let Some(reply) = self.ask(target, offer).await.filter(|reply| reply.matches.len() == copies.len())
        else {
            copies.iter().for_each(|(job, _)| batch.fail(job));
            return Vec::new();
        };
        let mut lacking = Vec::new();
        for (&(job, copy), found) in copies.iter().zip(reply.matches) {
            match found {
                Match::Behind | Match::Absent => lacking.push((job, copy, found)),
                // This may be the last good copy, on a node that the home wouldn't think of asking.
                Match::Damaged if job.duty.surplus => lacking.push((job, copy, found)),
                Match::Damaged => {}
                // No mending will help the first. It is shown block by block to need nothing of this copy, like any other.
                Match::BeyondRepair | Match::Covered => _ = batch.confirm(job, copy, target, reply.epoch),
            }
        }
        lacking
    }

    pub(super) async fn have_fetched(&self, batch: &Batch<'_>, target: NodeId, job: &Job, copy: &CopyInfo) {
        let (rt, mut pause) = (self.peers.rt(), BUSY_PAUSE_MIN);
        loop {
            let turn = batch.fetches.acquire().await;
            match self.store.look_up(copy.object) {
                Presence::Held(_) => {}
                // It has been freed meanwhile, and needs no home.
                Presence::Absent => break,
                Presence::Unknown => return batch.fail(job),
            }
            if self.peers.silence(target) > SILENCE || self.pace(None).rate == 0 {
                return batch.fail(job);
            }
            // A late target's batch outlasts its epoch, and the target may no longer be one.
            let duty_now = || Duty::of(&self.peers.view(), self.peers.me(), job.claim.partition);
            if self.is_overtaken(batch) && !duty_now().targets.contains(&target) {
                return batch.fail(job);
            }
            let (object, coverage, source) = (copy.object, copy.coverage.clone(), self.peers.me());
            let fetch = Fetch { object, coverage, source, urgent: false };
            match self.peers.call(target, fetch).await {
                Ok(Some(epoch)) if batch.confirm(job, copy, target, epoch) => {
                    self.repairs.borrow_mut().of(job.claim.cause).sent += 1;
                    break;
                }
                // The backlog of a node that everybody is filling waits here, with its sources. Failing
                // instead would have each of them list its copies to that node again every second.
                Err(CallError::Busy) => drop(turn),
                Ok(_) | Err(_) => return batch.fail(job),
            }
            rt.sleep(rt.jitter(pause)).await;
            pause = (pause * 2).min(BUSY_PAUSE_MAX);
        }
        batch.doubts.set_lacking(job.claim.partition, |count| count.saturating_sub(1));
    }

    pub(super) async fn ask<C: Call>(&self, node: NodeId, request: C) -> Option<C::Reply> {
        self.peers.call(node, request.with(REPAIR)).await.ok()
    }
}
