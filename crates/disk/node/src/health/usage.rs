//! The bytes that each disk takes, for `disk list` and `df`.
//!
//! Nothing is counted as guests write, and nothing is stored. The node that is asked deals the disks out to all nodes,
//! which measure them from their checkpoints. It keeps the figures, and one that took long is kept for longer, so
//! however often it is asked, it measures many disks for a small share of the time.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use futures::{StreamExt, stream};
use kelpie_env::{Instant, Signal};
use kelpie_epoch::State;
use kelpie_inode::{Sampling, may_have_orphans};
use kelpie_node_api::{DiskFilter, DiskSummary, DiskUsage, Error, UsageMode};
use kelpie_peers::{Call, Handling, Kind, Peers, WhileAlive, policy};
use kelpie_types::{Branch, DiskId, LogId, NodeId, Position};
use serde::{Deserialize, Serialize};

use crate::wiring::context::Context;

pub(crate) const QUICK_WAIT: Duration = Duration::from_millis(500);
const LONG_WAIT: Duration = Duration::from_secs(10);
const MEASURE_TIMEOUT: Duration = Duration::from_secs(600);
const SILENCE_TIMEOUT: Duration = Duration::from_secs(1);
/// A figure is good for this many times as long as its round took.
const REST_FACTOR: u32 = 10;
const DISKS_PER_CALL: usize = 32;
/// Of one call's.
const DISKS_AT_ONCE: usize = 4;
const CALLS_AT_ONCE_MAX: usize = 256;
const TRIES: usize = 3;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Measurement {
    usage: DiskUsage,
    checkpoint: (Branch, Position),
}

/// Each disk comes with its last measurement, which stands if it has made no checkpoint since, and its relatives can't
/// have left it anything.
#[derive(Clone, Serialize, Deserialize)]
struct MeasureDisks {
    disks: Vec<(DiskId, Option<Measurement>)>,
    is_exact: bool,
}

impl Call for MeasureDisks {
    const KIND: Kind = Kind::MeasureDisks;
    const HANDLING: Handling = Handling::Cancellable;
    type Reply = Vec<Option<Measurement>>;

    fn is_well_formed(&self) -> bool {
        self.disks.len() <= DISKS_PER_CALL
            && self.disks.iter().all(|&(it, _)| LogId::from(it).disk().is_some())
    }
}

policy!(MeasureDisks => WhileAlive { timeout: MEASURE_TIMEOUT, silence: SILENCE_TIMEOUT });

#[derive(Default)]
struct UsageCache {
    entries: RefCell<BTreeMap<DiskId, Entry>>,
    round_ended: Signal,
}

#[derive(Default)]
struct Entry {
    last: Option<Measurement>,
    good_until: Instant,
    is_being_measured: bool,
}

impl UsageCache {
    /// Marks the disks that are due as being measured, and gives them.
    fn claim(
        &self,
        disks: &BTreeSet<DiskId>,
        is_exact: bool,
        peers: &Peers,
    ) -> Vec<(DiskId, Option<Measurement>)> {
        let (mut entries, now) = (self.entries.borrow_mut(), peers.rt().now());
        // Then some are of disks that have been deleted.
        if entries.len() > peers.rt().bounds().disks_per_shard * kelpie_catalog::SHARDS as usize {
            entries.retain(|disk, entry| entry.is_being_measured || disks.contains(disk));
        }
        // Or one customer's page would be as old as the last round of the whole cluster.
        let are_few = disks.len() <= DISKS_PER_CALL;
        let claim = |&disk| {
            let entry = entries.entry(disk).or_default();
            let is_too_rough = is_exact && entry.last.is_some_and(|last| !last.usage.is_exact);
            let is_due = !entry.is_being_measured && (now >= entry.good_until || is_too_rough || are_few);
            entry.is_being_measured |= is_due;
            is_due.then_some((disk, entry.last.filter(|_| !is_too_rough)))
        };
        disks.iter().filter_map(claim).collect()
    }

    async fn measure(self: Rc<Self>, peers: Peers, due: Vec<(DiskId, Option<Measurement>)>, is_exact: bool) {
        let (view, rt, began) = (peers.view(), peers.rt(), peers.rt().now());
        let may_help = |member: &&kelpie_epoch::Member| member.state == State::Up && member.id != peers.me();
        let others = view.members.iter().filter(may_help).map(|member| member.id);
        let nodes: Vec<_> = [peers.me()].into_iter().chain(others).collect();
        let calls = due.chunks(DISKS_PER_CALL).zip(nodes.iter().cycle()).map(async |(disks, &node)| {
            let request = MeasureDisks { disks: disks.into(), is_exact };
            let call = |node| peers.call(node, request.clone());
            let mut found = match call(node).await {
                Ok(found) => found.into_iter(),
                Err(_) => call(peers.me()).await.unwrap_or_default().into_iter(),
            };
            let (mut entries, mut measured) = (self.entries.borrow_mut(), Vec::new());
            for &(disk, _) in disks {
                let (entry, found) = (entries.entry(disk).or_default(), found.next().flatten());
                let good_until = rt.now() + if found.is_some() { MEASURE_TIMEOUT } else { Duration::ZERO };
                *entry = Entry { last: found.or(entry.last), good_until, is_being_measured: false };
                measured.extend(found.map(|_| disk));
            }
            measured
        });
        let measured =
            stream::iter(calls).buffer_unordered(nodes.len().min(CALLS_AT_ONCE_MAX)).concat().await;
        let good_until = rt.now() + (rt.now() - began) * REST_FACTOR;
        for disk in measured {
            self.entries.borrow_mut().entry(disk).or_default().good_until = good_until;
        }
        self.round_ended.notify();
    }

    fn is_measuring_any(&self, disks: &BTreeSet<DiskId>) -> bool {
        let entries = self.entries.borrow();
        disks.iter().any(|disk| entries.get(disk).is_some_and(|entry| entry.is_being_measured))
    }
}

/// Has disks measured, and keeps the figures.
pub(crate) struct UsageMeter {
    cx: Rc<Context>,
    cache: Rc<UsageCache>,
}

impl UsageMeter {
    pub fn new(cx: &Rc<Context>) -> Rc<Self> {
        let this = Rc::new(Self { cx: cx.clone(), cache: Rc::default() });
        cx.peers.serve(&this, Self::measure_disks);
        this
    }

    pub async fn list_with_usage(&self, filter: &DiskFilter) -> Result<Vec<DiskSummary>, Error> {
        filter.check()?;
        let mut disks =
            self.cx.catalog.select(filter, self.cx.deadline()).await.map_err(|_| Error::Unavailable)?;
        let (wait, is_exact) = match filter.usage {
            UsageMode::Skip => return Ok(disks),
            UsageMode::Quick => (QUICK_WAIT, false),
            UsageMode::Wait => (LONG_WAIT, false),
            UsageMode::Exact => (LONG_WAIT, true),
        };
        let (cache, ids) = (&self.cache, disks.iter().map(|disk| DiskId(disk.id)).collect());
        let due = cache.claim(&ids, is_exact, &self.cx.peers);
        if !due.is_empty() {
            self.cx.rt().spawn(cache.clone().measure(self.cx.peers.clone(), due, is_exact));
        }
        let all_measured = cache.round_ended.until(|| (!cache.is_measuring_any(&ids)).then_some(()));
        let _ = self.cx.rt().timeout(wait, all_measured).await;
        let entries = cache.entries.borrow();
        for disk in &mut disks {
            disk.usage = entries.get(&DiskId(disk.id)).and_then(|entry| Some(entry.last?.usage));
        }
        Ok(disks)
    }

    async fn measure_disks(self: Rc<Self>, _: NodeId, request: MeasureDisks) -> Vec<Option<Measurement>> {
        let sampling = if request.is_exact { Sampling::NONE } else { Sampling::USUAL };
        let each = stream::iter(request.disks).map(|(disk, last)| self.measure_disk(disk, last, sampling));
        each.buffered(DISKS_AT_ONCE).collect().await
    }

    async fn measure_disk(
        &self,
        disk: DiskId,
        last: Option<Measurement>,
        sampling: Sampling,
    ) -> Option<Measurement> {
        for _ in 0..TRIES {
            let (meta, through) = self.cx.gateway.committed_checkpoint(disk).await?;
            let checkpoint = (meta.branch(), through);
            // This keeper may be behind the one that was asked last.
            let still_stands =
                |last: &Measurement| last.checkpoint.0 == checkpoint.0 && last.checkpoint.1 >= through;
            if let Some(mut last) = last.filter(still_stands)
                && !may_have_orphans(&meta, &*self.cx.gateway).await?
            {
                last.usage.measured = self.cx.rt().unix_time();
                return Some(last);
            }
            if let Some(usage) = self.cx.gateway.usage(&meta, sampling).await {
                return Some(Measurement { usage, checkpoint });
            }
        }
        None
    }
}
