//! How long each node takes over each kind of call, and for how long it has been silent.
//!
//! It is shared by all disks on the node, so only the first requests to meet a dead host wait for it.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use kelpie_env::{Instant, Rt};
use kelpie_types::{Map, NodeId};

use super::forgetting::{QUIET, Trouble};
use super::slow_calls::SlowCalls;
use crate::Kind;
use crate::reachability::locked;

/// A node that isn't being called gets another chance: its estimate halves this often.
const HALF_LIFE: Duration = Duration::from_secs(2);
const HALVINGS_MAX: u64 = 16;
/// An answer moves the average by one part in this many.
const SMOOTHING: u32 = 8;
/// What a failed call counts as.
const FAILURE_COST: Duration = Duration::from_millis(200);
/// Silence is forgotten when nobody has been waiting for this long.
const SILENCE_MEMORY: Duration = Duration::from_secs(3);
/// Most nodes are in trouble if their calls take this long.
const SLOW: Duration = Duration::from_millis(100);
/// A census looks at every node, so one is taken at most this often for each kind of call.
const CENSUS_INTERVAL: Duration = Duration::from_millis(50);
/// The kinds that guests wait for. Pings would mislead, since they go to the nodes that are late.
const GUESTS_KINDS: [Kind; 4] = [Kind::Append, Kind::Stage, Kind::Read, Kind::Confirm];
const WRITES_KINDS: [Kind; 3] = [Kind::Append, Kind::Stage, Kind::Merge];

#[derive(Clone)]
pub(super) struct Latencies(Rc<Inner>);

struct Inner {
    rt: Rt,
    shared: RefCell<Arc<SharedLatencies>>,
    /// Those of them that this thread has used, so that threads meet only at the lock of one node.
    nodes: RefCell<Nodes>,
    slow_calls: SlowCalls,
    trouble: Rc<Trouble>,
    next_census: RefCell<Map<Kind, Instant>>,
}

type Nodes = Map<NodeId, Arc<Mutex<Node>>>;

#[derive(Default)]
pub(crate) struct SharedLatencies(Mutex<Nodes>);

/// Whether a node answers at all, and how soon.
#[derive(Default)]
struct Node {
    /// Calls that are waiting, of the kinds that a living node answers at once. Those from before its last
    /// answer don't count: they are more likely lost than ignored.
    waiting: u32,
    answers: u64,
    last_pinged: Option<Instant>,
    /// Since when those have been waiting, or any calls failing, with no answer to any.
    silent_since: Option<Instant>,
    /// The first and last pings since its last answer that left time for a distant node to answer.
    patient_pings: Option<(Instant, Instant)>,
    last_answer: Instant,
    last_given_up: Instant,
    estimates: Map<Kind, Estimate>,
}

/// How long a node takes over one kind of call.
#[derive(Default)]
struct Estimate {
    average: Duration,
    as_of: Instant,
    waiting: u32,
    /// When the calls that are waiting last made progress.
    stalled_since: Instant,
    last_answer: Option<Instant>,
    /// When a call last failed or ended late, unless that has been forgotten.
    last_slow: Option<Instant>,
    /// Calls from before this time were caught in trouble that most nodes shared.
    forgotten_at: Instant,
}

impl Estimate {
    fn stall(&self, now: Instant) -> Duration {
        if self.waiting > 0 { now - self.stalled_since } else { Duration::ZERO }
    }

    fn decayed(&self, now: Instant) -> Duration {
        let halvings = (now - self.as_of).as_secs() / HALF_LIFE.as_secs();
        self.average / (1 << halvings.min(HALVINGS_MAX))
    }

    fn begin_call(&mut self, now: Instant) {
        if self.waiting == 0 {
            self.stalled_since = now;
        }
        self.waiting += 1;
    }

    fn end_call(&mut self, call: &TimedCall, now: Instant) {
        let (old, waited) = (self.decayed(now), now - call.began);
        self.waiting -= 1;
        if matches!(call.ending, Ending::Answered) {
            (self.stalled_since, self.last_answer) = (now, Some(now));
        }
        if call.began < self.forgotten_at {
            return;
        }
        if call.is_slow(now) {
            self.last_slow = Some(now);
        }
        self.as_of = now;
        self.average = match call.ending {
            Ending::Answered if old.is_zero() => waited,
            Ending::Answered => (old * (SMOOTHING - 1) + waited) / SMOOTHING,
            Ending::Failed => old.max(waited).max(FAILURE_COST),
            Ending::Dropped => old.max(waited),
        };
    }
}

impl Node {
    fn silence(&self, now: Instant) -> Option<Duration> {
        let current = self.waiting > 0 || now - self.last_given_up < SILENCE_MEMORY;
        self.silent_since.filter(|_| current).map(|since| now - since)
    }

    fn first_patient_ping(&self, now: Instant) -> Option<Instant> {
        self.patient_pings.filter(|&(_, last)| now - last < SILENCE_MEMORY).map(|(first, _)| first)
    }

    fn begin_instant_call(&mut self, now: Instant) {
        if self.silence(now).is_none() {
            self.silent_since = Some(now);
        }
        self.last_pinged = Some(now);
        self.waiting += 1;
    }

    fn end_call(&mut self, call: &TimedCall, now: Instant) {
        self.estimates.entry(call.kind).or_default().end_call(call, now);
        let already_since = self.silence(now).and(self.silent_since);
        let is_overtaken = call.answers_before != self.answers;
        self.waiting -= u32::from(is_instant(call.kind) && !is_overtaken);
        match call.ending {
            Ending::Answered => {
                self.answers += 1;
                self.patient_pings = None;
                (self.last_answer, self.waiting, self.silent_since) = (now, 0, None);
            }
            Ending::Failed if is_overtaken && is_instant(call.kind) => {}
            Ending::Failed => {
                let since = call.began.max(self.last_answer);
                self.silent_since = Some(already_since.map_or(since, |old| old.min(since)));
                self.last_given_up = now;
            }
            Ending::Dropped => {}
        }
    }
}

/// A busy drive can hold up most calls, and must not make its node look dead: routing around a node
/// costs more work, just when there is none to spare.
fn is_instant(kind: Kind) -> bool {
    matches!(kind, Kind::Ping | Kind::Confirm)
}

/// One call under way. Dropping it unfinished counts the wait so far against the node.
pub(crate) struct TimedCall {
    latencies: Latencies,
    node: NodeId,
    kind: Kind,
    began: Instant,
    /// How many answers the node had given by then.
    answers_before: u64,
    ending: Ending,
}

#[derive(Clone, Copy)]
enum Ending {
    Answered,
    Failed,
    /// The caller stopped waiting, perhaps because another node answered.
    Dropped,
}

impl Latencies {
    pub fn new(rt: Rt) -> Self {
        Self(Rc::new(Inner {
            rt,
            shared: RefCell::default(),
            nodes: RefCell::default(),
            slow_calls: SlowCalls::default(),
            trouble: Rc::default(),
            next_census: RefCell::default(),
        }))
    }

    pub fn shared(&self) -> Arc<SharedLatencies> {
        self.0.shared.borrow().clone()
    }

    pub fn share(&self, shared: Arc<SharedLatencies>) {
        assert!(self.0.nodes.borrow().is_empty(), "they are shared before the first call");
        self.0.shared.replace(shared);
    }

    fn with_node<T>(&self, node: NodeId, work: impl FnOnce(&mut Node) -> T) -> T {
        let of_all_threads = || locked(&self.shared().0).entry(node).or_default().clone();
        work(&mut locked(self.0.nodes.borrow_mut().entry(node).or_insert_with(of_all_threads)))
    }

    pub fn slow_calls(&self) -> &SlowCalls {
        &self.0.slow_calls
    }

    pub fn trouble(&self) -> &Rc<Trouble> {
        &self.0.trouble
    }

    /// Visits the estimates for this kind of call, of the nodes that this thread has used.
    fn for_each_estimate(&self, kind: Kind, mut visit: impl FnMut(&mut Estimate)) {
        for node in self.0.nodes.borrow().values() {
            locked(node).estimates.get_mut(&kind).map(&mut visit);
        }
    }

    /// Whether several nodes have been late with this kind of call in the last `period`, and fewer have been prompt.
    fn are_most_late(&self, kind: Kind, period: Duration, now: Instant) -> bool {
        let (mut late, mut prompt) = (0, 0);
        self.for_each_estimate(kind, |estimate| {
            if estimate.stall(now) >= SLOW || estimate.last_slow.is_some_and(|at| now - at < period) {
                late += 1;
            } else if estimate.last_answer.is_some_and(|at| now - at < QUIET) {
                prompt += 1;
            }
        });
        late > prompt.max(1)
    }

    /// Whether most nodes are keeping calls of some kind waiting now.
    pub fn are_most_stalled(&self) -> bool {
        let now = self.0.rt.now();
        GUESTS_KINDS.into_iter().any(|kind| self.are_most_late(kind, Duration::ZERO, now))
    }

    /// For how long at most one node has stored anything. That may be this one, which needs no network.
    fn standstill_of_writes(&self, now: Instant) -> Duration {
        let last_stored = |node: &Arc<Mutex<Node>>| {
            let node = locked(node);
            WRITES_KINDS.iter().filter_map(|kind| node.estimates.get(kind)?.last_answer).max()
        };
        let mut times: Vec<_> = self.0.nodes.borrow().values().filter_map(last_stored).collect();
        times.sort_unstable();
        times.iter().nth_back(1).map_or(Duration::MAX, |&at| now - at)
    }

    /// For a slow call that is about to end.
    fn take_census(&self, call: &TimedCall, now: Instant) {
        let next = self.0.next_census.borrow().get(&call.kind).copied().unwrap_or_default();
        if now >= next && GUESTS_KINDS.contains(&call.kind) {
            self.0.next_census.borrow_mut().insert(call.kind, now + CENSUS_INTERVAL);
            if self.are_most_late(call.kind, SLOW.max(now - call.began), now) {
                let standstill = WRITES_KINDS.contains(&call.kind).then(|| self.standstill_of_writes(now));
                self.0.trouble.note_sign(now, standstill.unwrap_or_default().min(now - call.began));
            }
        }
    }

    /// Has the nodes that were late start afresh. One that is late still costs a hedge to find out again.
    pub fn forget_slow_calls(&self) {
        let now = self.0.rt.now();
        for kind in GUESTS_KINDS {
            self.for_each_estimate(kind, |estimate| {
                if estimate.last_slow.take().is_some() || estimate.stall(now) >= SLOW {
                    (estimate.average, estimate.forgotten_at) = (Duration::ZERO, now);
                }
            });
        }
    }

    /// Write-back isn't timed, but its answers show that a drive is working through a queue.
    pub fn note_merged(&self, node: NodeId) {
        let now = self.0.rt.now();
        self.with_node(node, |node| node.estimates.entry(Kind::Merge).or_default().last_answer = Some(now));
    }

    pub fn usual(&self, node: NodeId, kind: Kind) -> Duration {
        let now = self.0.rt.now();
        self.with_node(node, |node| node.estimates.get(&kind).map_or(Duration::ZERO, |it| it.decayed(now)))
    }

    pub fn begin(&self, node: NodeId, kind: Kind) -> TimedCall {
        let now = self.0.rt.now();
        let answers_before = self.with_node(node, |record| {
            if is_instant(kind) {
                record.begin_instant_call(now);
            }
            record.estimates.entry(kind).or_default().begin_call(now);
            record.answers
        });
        TimedCall { latencies: self.clone(), node, kind, began: now, answers_before, ending: Ending::Dropped }
    }

    pub fn expected(&self, node: NodeId, kind: Kind) -> Duration {
        let now = self.0.rt.now();
        self.with_node(node, |node| {
            let own =
                node.estimates.get(&kind).map_or(Duration::ZERO, |it| it.decayed(now).max(it.stall(now)));
            // Calls differ in length, so a short silence says nothing about other kinds.
            let silence = node.silence(now).unwrap_or_default();
            if silence > FAILURE_COST { own.max(silence) } else { own }
        })
    }

    pub fn answered_within(&self, node: NodeId, period: Duration) -> bool {
        self.with_node(node, |node| node.answers > 0 && self.0.rt.now() - node.last_answer < period)
    }

    /// Whether a call has lately been made that a living node would answer at once.
    pub fn pinged_within(&self, node: NodeId, period: Duration) -> bool {
        self.with_node(node, |node| node.last_pinged).is_some_and(|at| self.0.rt.now() - at < period)
    }

    pub fn note_patient_ping(&self, node: NodeId) {
        let now = self.0.rt.now();
        self.with_node(node, |node| {
            node.patient_pings = Some((node.first_patient_ping(now).unwrap_or(now), now))
        });
    }

    /// For how long those have gone unanswered.
    pub fn patient_silence(&self, node: NodeId) -> Duration {
        let now = self.0.rt.now();
        self.with_node(node, |node| node.first_patient_ping(now)).map_or(Duration::ZERO, |first| now - first)
    }

    pub fn silence(&self, node: NodeId) -> Duration {
        let now = self.0.rt.now();
        self.with_node(node, |node| node.silence(now)).unwrap_or_default()
    }
}

impl TimedCall {
    fn is_slow(&self, now: Instant) -> bool {
        now - self.began >= SLOW || matches!(self.ending, Ending::Failed)
    }

    pub fn end(mut self, answered: bool) {
        self.ending = if answered { Ending::Answered } else { Ending::Failed };
    }
}

impl Drop for TimedCall {
    fn drop(&mut self) {
        let inner = &self.latencies.0;
        let now = inner.rt.now();
        if matches!(self.ending, Ending::Answered) {
            inner.slow_calls.note(self.node, self.kind, self.began, now);
        }
        if self.is_slow(now) {
            self.latencies.take_census(self, now);
        }
        self.latencies.with_node(self.node, |node| node.end_call(self, now));
    }
}

#[cfg(test)]
mod tests {
    use kelpie_sim_env::World;

    use super::*;

    const NODE: NodeId = NodeId(1);
    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn a_slow_call_counts_against_its_own_kind_but_a_slow_ping_against_all() {
        let world = World::new(0);
        let latencies = Latencies::new(world.rt());
        let expected = || [Kind::Append, Kind::Read].map(|kind| latencies.expected(NODE, kind));
        let _append = latencies.begin(NODE, Kind::Append);
        world.run_for(SECOND);
        assert_eq!((expected(), latencies.silence(NODE)), ([SECOND, Duration::ZERO], Duration::ZERO));

        let _ping = latencies.begin(NODE, Kind::Ping);
        world.run_for(SECOND);
        assert_eq!((expected(), latencies.silence(NODE)), ([2 * SECOND, SECOND], SECOND));

        latencies.begin(NODE, Kind::Brief).end(true);
        assert_eq!((expected(), latencies.silence(NODE)), ([2 * SECOND, Duration::ZERO], Duration::ZERO));
    }

    #[test]
    fn a_lost_ping_is_no_silence_once_a_later_one_is_answered() {
        let world = World::new(0);
        let latencies = Latencies::new(world.rt());
        let lost = latencies.begin(NODE, Kind::Ping);
        latencies.begin(NODE, Kind::Ping).end(true);
        world.run_for(SECOND);
        assert_eq!(latencies.silence(NODE), Duration::ZERO);
        lost.end(false);
        assert_eq!(latencies.silence(NODE), Duration::ZERO);
    }

    #[test]
    fn a_node_that_failed_is_forgiven_while_nobody_calls_it() {
        let world = World::new(0);
        let latencies = Latencies::new(world.rt());
        latencies.begin(NODE, Kind::Read).end(false);
        assert_eq!(latencies.expected(NODE, Kind::Read), FAILURE_COST);
        world.run_for(SECOND);
        assert_eq!(latencies.silence(NODE), SECOND);
        world.run_for(2 * HALF_LIFE - SECOND);
        assert_eq!(latencies.silence(NODE), Duration::ZERO);
        assert_eq!(latencies.expected(NODE, Kind::Read), FAILURE_COST / 4);
    }
}
