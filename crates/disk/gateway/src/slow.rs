//! Telling the operator where guests' requests spend their time, and above all the slow ones.
//!
//! A storm makes thousands of slow requests a second, and the first of them is seldom the worst. So they are
//! collected for a while, and then the slowest is logged for each wait that was some request's longest.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use kelpie_env::{Breakdown, Wait};
use kelpie_node_api::NodeMetrics;
use kelpie_peers::{Kind, Peers};

use crate::timeouts;

pub(crate) struct SlowRequests {
    peers: Peers,
    threshold: Duration,
    totals: RefCell<Totals>,
    /// The slowest that are yet to be logged, one for each longest wait.
    unlogged: Rc<RefCell<Vec<Slow>>>,
}

#[derive(Default)]
struct Totals {
    of_all: Breakdown,
    of_slow: Breakdown,
    slow_count: u64,
}

struct Slow {
    disk: String,
    request: &'static str,
    bytes: u64,
    breakdown: Breakdown,
    /// The node that was slowest to give this gateway what the request waited longest for.
    node: Option<String>,
    /// How many others with the same longest wait it stands for.
    skipped: u64,
}

impl SlowRequests {
    pub fn new(peers: Peers, threshold: Duration) -> Self {
        Self { peers, threshold, totals: RefCell::default(), unlogged: Rc::default() }
    }

    /// For each request, as it ends.
    pub fn note(&self, disk: &str, request: &'static str, bytes: u64, breakdown: &Breakdown) {
        let totals = &mut *self.totals.borrow_mut();
        totals.of_all.add(breakdown);
        if breakdown.total() >= self.threshold {
            totals.of_slow.add(breakdown);
            totals.slow_count += 1;
            self.keep_if_slowest(disk, request, bytes, *breakdown);
        }
    }

    fn keep_if_slowest(&self, disk: &str, request: &'static str, bytes: u64, breakdown: Breakdown) {
        let (longest, mut unlogged) = (breakdown.longest(), self.unlogged.borrow_mut());
        if unlogged.is_empty() {
            self.log_later();
        }
        let slow = |skipped| {
            let node = call_behind(longest).and_then(|kind| self.peers.slowest(kind, breakdown.total()));
            let node = node.map(|node| self.peers.view().name_of(node));
            Slow { disk: disk.into(), request, bytes, breakdown, node, skipped }
        };
        match unlogged.iter_mut().find(|kept| kept.breakdown.longest() == longest) {
            Some(kept) if kept.breakdown.total() >= breakdown.total() => kept.skipped += 1,
            Some(kept) => *kept = slow(kept.skipped + 1),
            None => unlogged.push(slow(0)),
        }
    }

    fn log_later(&self) {
        let (unlogged, pause) = (self.unlogged.clone(), self.peers.rt().sleep(timeouts::SLOW_LOG_INTERVAL));
        self.peers.rt().spawn(async move {
            pause.await;
            for Slow { disk, request, bytes, breakdown, node, skipped } in unlogged.take() {
                let (took, waits) = (milliseconds(breakdown.total()), describe(&breakdown));
                tracing::info!(disk, request, bytes, took, waits, node, skipped, "a request was slow");
            }
        });
    }

    /// Adds this shard's part.
    pub fn measure(&self, metrics: &mut NodeMetrics) {
        let add = |by_name: &mut BTreeMap<String, u64>, breakdown: &Breakdown| {
            for (wait, time) in breakdown.iter() {
                *by_name.entry(name(wait).into()).or_default() += time.as_micros() as u64;
            }
        };
        let totals = self.totals.borrow();
        add(&mut metrics.request_micros, &totals.of_all);
        add(&mut metrics.slow_request_micros, &totals.of_slow);
        metrics.slow_requests += totals.slow_count;
    }
}

/// The kind of call that ends this wait, if one does.
fn call_behind(wait: Wait) -> Option<Kind> {
    match wait {
        Wait::Commit => Some(Kind::Append),
        Wait::Confirmation => Some(Kind::Confirm),
        Wait::Staging => Some(Kind::Stage),
        Wait::Holders | Wait::PartialBlock => Some(Kind::Read),
        Wait::Queued
        | Wait::Limits
        | Wait::Overlap
        | Wait::DirtyMemory
        | Wait::Takeover
        | Wait::GroupSnapshot
        | Wait::Other => None,
    }
}

fn name(wait: Wait) -> &'static str {
    wait.into()
}

fn milliseconds(time: Duration) -> String {
    format!("{:.1} ms", time.as_secs_f64() * 1e3)
}

/// The longest wait first.
fn describe(breakdown: &Breakdown) -> String {
    let mut waits: Vec<_> =
        breakdown.iter().filter(|&(_, time)| time >= timeouts::SLOW_WAIT_SHOWN_MIN).collect();
    waits.sort_by_key(|&(_, time)| std::cmp::Reverse(time));
    let parts = waits.into_iter().map(|(wait, time)| format!("{} {}", name(wait), milliseconds(time)));
    parts.collect::<Vec<_>>().join(", ")
}
