//! The giving side of recovery: compare digests, then lists, and have the homes fetch what they lack.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use kelpie_env::sabotage::{Rule, broken};
use kelpie_env::{race, yield_now};
use kelpie_epoch::View;
use kelpie_peers::{Call, CallError};
use kelpie_store::CopyInfo;
use kelpie_types::{COPIES, NodeId, Partition, Set, codec};
use tokio::sync::Semaphore;

use super::Duty;
use super::doubts::Claim;
use crate::messages::{Compare, Fetch, Match, Offer};
use crate::{Auditor, Holder};

/// How many copies are listed in memory at a time, unless one partition has more.
const BATCH_COPIES: usize = 4096;
/// What a copy in an `Offer` costs the target besides its bytes: a look-up.
const OFFER_OVERHEAD: usize = 240;
const DOUBTS_PER_TURN: usize = 512;
/// Fetches that this node has asked for and that haven't ended, in all and of any one node.
const FETCHES_AT_ONCE: usize = 24;
const FETCHES_PER_NODE: usize = 8;
const PATIENCE: Duration = Duration::from_secs(60);
const SILENCE: Duration = Duration::from_secs(2);
/// Lets doubts that are raised together be seen to together, and write-back under way finish.
const GATHER: Duration = Duration::from_millis(100);
const RETRY: Duration = Duration::from_secs(1);
/// The pause after a target has refused a fetch for having too many. It doubles each time.
const BUSY_PAUSE_MIN: Duration = Duration::from_millis(100);
const BUSY_PAUSE_MAX: Duration = Duration::from_secs(4);

/// One partition being seen to.
struct Job {
    claim: Claim,
    duty: Duty,
    digest: u64,
    copies: Vec<CopyInfo>,
}

/// What the targets of one batch share.
struct Batch<'a> {
    view: &'a View,
    auditor: &'a dyn Auditor,
    fetches: Semaphore,
    /// The partitions in which some target isn't known to have all that this node has.
    unconfirmed: RefCell<Set<Partition>>,
}

impl Batch<'_> {
    fn fail(&self, job: &Job) {
        self.unconfirmed.borrow_mut().insert(job.claim.partition);
    }
}

impl Holder {
    pub(crate) async fn settle_doubts(self: Rc<Self>, auditor: Rc<dyn Auditor>) {
        let (rt, mut views) = (self.peers.rt(), self.peers.views());
        loop {
            self.doubts.raised.until(|| (!self.doubts.is_empty()).then_some(())).await;
            rt.sleep(GATHER).await;
            let view = views.borrow_and_update().clone();
            // Fetches that are under way when the epoch changes run to their end on their own nodes.
            race(async { drop(views.changed().await) }, self.settle_all_due(&view, &*auditor)).await;
        }
    }

    async fn settle_all_due(&self, view: &View, auditor: &dyn Auditor) {
        let mut due = Vec::new();
        for claims in self.doubts.due(self.peers.rt().now()).chunks(DOUBTS_PER_TURN) {
            due.extend(claims.iter().map(|&claim| (Duty::of(view, self.peers.me(), claim.partition), claim)));
            yield_now().await;
        }
        // Last copies first. Otherwise in an order of this node's own, so that sources share the work.
        let salt = self.peers.me().0 | 1;
        due.sort_by_key(|(duty, claim)| (duty.rank(), u64::from(claim.partition.0).wrapping_mul(salt)));
        let mut due = due.into_iter().peekable();
        while let Some(rank) = due.peek().map(|(duty, _)| duty.rank()) {
            let (mut jobs, mut copies) = (Vec::new(), 0);
            while let Some((duty, claim)) =
                due.next_if(|(duty, _)| copies < BATCH_COPIES && duty.rank() == rank)
            {
                let (digest, list) = (self.store.digest(claim.partition), self.store.list(claim.partition));
                copies += list.len() + 1;
                jobs.push(Job { claim, duty, digest, copies: list });
            }
            self.settle_batch(view, auditor, &jobs).await;
        }
    }

    async fn settle_batch(&self, view: &View, auditor: &dyn Auditor, jobs: &[Job]) {
        let mut by_target: BTreeMap<NodeId, Vec<&Job>> = BTreeMap::new();
        for job in jobs.iter().filter(|job| !job.copies.is_empty()) {
            self.doubts.set_lacking(job.claim.partition, |_| 0);
            job.duty.targets.iter().for_each(|&target| by_target.entry(target).or_default().push(job));
        }
        let batch = Batch {
            view,
            auditor,
            fetches: Semaphore::new(FETCHES_AT_ONCE),
            unconfirmed: RefCell::default(),
        };
        if !(broken(Rule::DropSurplusUnconfirmed) && jobs.iter().any(|job| job.duty.surplus)) {
            join_all(by_target.iter().map(|(&target, jobs)| self.supply(&batch, target, jobs))).await;
        }

        // Nothing waits between this look at the epoch and the dropping.
        if self.peers.view().number != view.number {
            return;
        }
        for job in jobs {
            if batch.unconfirmed.borrow().contains(&job.claim.partition) {
                self.doubts.postpone(job.claim.partition, self.peers.rt().now() + RETRY);
                continue;
            }
            if job.duty.surplus {
                self.drop_surplus(view, job);
            }
            if !job.duty.surplus || self.store.count(job.claim.partition) == 0 {
                self.doubts.settle(job.claim);
            }
        }
    }

    /// Drops the copies that the homes have confirmed, but for those that have grown since.
    fn drop_surplus(&self, view: &View, job: &Job) {
        let (partition, confirmed) = (job.claim.partition, &job.duty.targets);
        let are_the_homes = confirmed.len() == COPIES && *confirmed == view.homes(partition);
        assert!(are_the_homes, "{partition} would be dropped on the word of {confirmed:?}");
        for copy in &job.copies {
            if self.store.remove_covered(copy.object, &copy.coverage) {
                self.repairs.borrow_mut().of(job.claim.cause).dropped += 1;
            }
        }
    }

    /// Brings one node up to this one in all the jobs' partitions, and notes those where that failed.
    async fn supply(&self, batch: &Batch<'_>, target: NodeId, jobs: &[&Job]) {
        let digests = jobs.iter().map(|job| (job.claim.partition, job.digest)).collect();
        let Some(same) = self.ask(target, Compare(digests)).await.filter(|same| same.len() == jobs.len())
        else {
            return jobs.iter().for_each(|job| batch.fail(job));
        };
        // A digest says nothing of damage or of the epoch, so it is not enough to drop a copy on.
        let differing = jobs.iter().zip(same).filter(|(job, same)| !same || job.duty.surplus);
        let copies: Vec<_> =
            differing.flat_map(|(&job, _)| job.copies.iter().map(move |copy| (job, copy))).collect();
        for copies in self.peers.batches(&copies, |(_, copy)| OFFER_OVERHEAD + codec::size(&copy.coverage)) {
            self.offer(batch, target, copies).await;
        }
    }

    /// Lists some copies to the target, and has it fetch those that it lacks.
    async fn offer(&self, batch: &Batch<'_>, target: NodeId, copies: &[(&Job, &CopyInfo)]) {
        let offer = Offer(copies.iter().map(|(_, copy)| (copy.object, copy.coverage.clone())).collect());
        let Some(reply) = self.ask(target, offer).await.filter(|reply| reply.matches.len() == copies.len())
        else {
            return copies.iter().for_each(|(job, _)| batch.fail(job));
        };
        let (mut lacking, mut absent) = (Vec::new(), Vec::new());
        for (&(job, copy), found) in copies.iter().zip(reply.matches) {
            match found {
                Match::Behind => lacking.push((job, copy)),
                Match::Absent => {
                    lacking.push((job, copy));
                    absent.push(copy.object);
                }
                // This may be the last good copy, on a node that the home wouldn't think of asking.
                Match::Damaged if job.duty.surplus => lacking.push((job, copy)),
                Match::Covered if job.duty.surplus && reply.epoch != batch.view.number => batch.fail(job),
                Match::Covered | Match::Damaged => {}
            }
        }
        lacking.iter().for_each(|(job, _)| self.doubts.set_lacking(job.claim.partition, |count| count + 1));
        // The target may lack them because they were freed while this node was away.
        if self.may_hold_garbage.get() {
            absent.sort();
            batch.auditor.audit(absent).await;
        }
        let fetches = stream::iter(lacking).map(|(job, copy)| self.have_fetched(batch, target, job, copy));
        fetches.buffer_unordered(FETCHES_PER_NODE).count().await;
    }

    async fn have_fetched(&self, batch: &Batch<'_>, target: NodeId, job: &Job, copy: &CopyInfo) {
        let (rt, mut pause) = (self.peers.rt(), BUSY_PAUSE_MIN);
        // A copy that has been freed meanwhile needs no home.
        while let turn = batch.fetches.acquire().await
            && self.store.info(copy.object).is_some()
        {
            if self.peers.silence(target) > SILENCE || self.pace(None).rate == 0 {
                return batch.fail(job);
            }
            let (object, coverage, source) = (copy.object, copy.coverage.clone(), self.peers.me());
            let fetch = Fetch { object, coverage, source, urgent: false };
            match self.peers.call_while_alive(target, fetch, PATIENCE, SILENCE).await {
                Ok(Some(epoch)) if !job.duty.surplus || epoch == batch.view.number => {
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
        self.doubts.set_lacking(job.claim.partition, |count| count.saturating_sub(1));
    }

    async fn ask<C: Call>(&self, node: NodeId, request: C) -> Option<C::Reply> {
        self.peers.call_while_alive(node, request, PATIENCE, SILENCE).await.ok()
    }
}
