//! Which holders are late with writes, as far as this node can tell. All its disks share what one has found out.
//!
//! One overdue call makes a holder *suspect*, which is enough for staging to prefer others. It is then sent probes,
//! until they have been prompt for a while. Only probes that go unanswered make it *late*, which write-back asks
//! for, since the call may merely have been lost. All this chooses where copies go, and never how many.
//!
//! Where many holders are slow, these times grow by the slack. Pings, probes and stand-ins' patches would otherwise
//! take the CPU whose lack made them slow.

use std::cell::{Cell, RefCell};
use std::pin::pin;
use std::time::Duration;

use kelpie_env::{Instant, Lane, race};
use kelpie_types::{Map, NodeId};
use serde::{Deserialize, Serialize};

use super::congestion::ROUND_TRIP_USUAL;
use crate::{Call, Kind, Once, Peers};

/// A holder is overdue when it has stored nothing for this many times what a write usually takes.
const OVERDUE_FACTOR: u32 = 8;
const OVERDUE_MIN: Duration = Duration::from_millis(20);
const OVERDUE_MAX: Duration = Duration::from_secs(8);
const OVERDUE_AT_FIRST: Duration = Duration::from_millis(250);
/// Write-back bears a holder's lateness for at least this many times what a write usually takes, or has lately
/// queued for at the median holder. Where all have long queues, going round one would only add to the others', and leave recovery work to do as well.
const QUEUE_FACTOR: u32 = 2;
const PROBE_TIMEOUT_MIN: Duration = Duration::from_secs(2);
/// A holder must be prompt for this many times as long as it has been failing probes, up to the maximum.
/// A slow drive is quick while it is idle.
const PROBATION_FACTOR: u32 = 8;
const PROBATION_MAX: Duration = Duration::from_secs(2);
/// In a surge every write is slow, and only pings can soon tell a frozen holder from a busy one. They are
/// counted and not timed, so that a pause of this node's own makes nobody seem silent.
const PING_INTERVAL: Duration = Duration::from_millis(3);
const UNANSWERED_PINGS_MAX: u32 = 3;
/// On a long network, the first of them must also have waited this many round trips.
const ROUND_TRIPS_MAX: u32 = 4;
const PING_TIMEOUT: Duration = Duration::from_millis(250);
const PROBE_INTERVAL_MIN: Duration = Duration::from_millis(2);
const PROBE_INTERVAL_MAX: Duration = Duration::from_millis(100);

/// Asks whether a write would be stored promptly, without adding work. A yes waits as that write would have to.
#[derive(Serialize, Deserialize)]
pub struct ProbeStore {
    /// A drive whose small synced writes take longer is too slow, however idle it is.
    pub write_time_max: Duration,
}

impl Call for ProbeStore {
    const KIND: Kind = Kind::ProbeStore;
    type Reply = bool;

    fn lane(&self) -> Lane {
        Lane::HolderBulk
    }
}

/// A moving average that a few long waits can't drag far.
#[derive(Default)]
pub(super) struct Typical {
    average: Cell<Option<Duration>>,
    forgotten_at: Cell<Instant>,
}

impl Typical {
    const SMOOTHING: u32 = 32;

    pub fn get(&self) -> Option<Duration> {
        self.average.get()
    }

    /// Waits that are under way are forgotten too, since the first sample counts in full.
    pub fn forget(&self, now: Instant) {
        self.average.take();
        self.forgotten_at.set(now);
    }

    pub fn record(&self, began: Instant, now: Instant) {
        if began < self.forgotten_at.get() {
            return;
        }
        let sample = now - began;
        let old = self.get().unwrap_or(sample);
        let sample = sample.min(4 * old + Duration::from_millis(1));
        self.average.set(Some((old * (Self::SMOOTHING - 1) + sample) / Self::SMOOTHING));
    }
}

/// This thread's view of the holders' stores.
#[derive(Clone)]
pub struct Stores {
    peers: Peers,
}

#[derive(Default)]
pub(super) struct State {
    suspects: RefCell<Map<NodeId, Suspect>>,
    last_stored: RefCell<Map<NodeId, Instant>>,
    last_merged: RefCell<Map<NodeId, Instant>>,
    pings: RefCell<Map<NodeId, Pings>>,
    write_time: Typical,
    round_trip: Typical,
}

impl State {
    pub fn forget(&self, now: Instant) {
        self.write_time.forget(now);
        self.round_trip.forget(now);
        self.suspects.borrow_mut().values_mut().for_each(|suspect| suspect.is_excused = true);
    }
}

#[derive(Default)]
struct Suspect {
    /// From the first to the last of the probes that have failed since one was prompt.
    late_for: Duration,
    /// Some write-back has gone round it, so recovery has work for it in any case.
    is_bypassed: bool,
    /// Most holders were late with it, so it needs no probation if its next probe is prompt.
    is_excused: bool,
}

/// Those that one node has been sent.
#[derive(Default)]
struct Pings {
    /// When somebody began to wait for it.
    waiting_since: Instant,
    last_sent: Instant,
    last_answered: Instant,
    unanswered: u32,
    first_unanswered: Instant,
}

impl Peers {
    pub fn stores(&self) -> Stores {
        Stores { peers: self.clone() }
    }
}

impl Stores {
    /// How often a caller that waits for a write should ask whether it [is overdue](Self::is_overdue).
    pub const LOOK_INTERVAL: Duration = PING_INTERVAL;

    fn state(&self) -> &State {
        &self.peers.0.timing.stores
    }

    /// The pause between looks at a write that may take long. It grows while many holders are slow.
    pub fn look_interval(&self, usual: Duration) -> Duration {
        usual + self.peers.lasting_slack() / 4
    }

    fn now(&self) -> Instant {
        self.peers.rt().now()
    }

    pub fn is_suspect(&self, node: NodeId) -> bool {
        self.state().suspects.borrow().contains_key(&node)
    }

    pub fn late_for(&self, node: NodeId) -> Duration {
        self.state().suspects.borrow().get(&node).map_or(Duration::ZERO, |suspect| suspect.late_for)
    }

    /// Whether write-back that can bear a holder's being late for `limit` should go round this one.
    /// Once one does, so do all, until the holder is cleared.
    pub fn bypass(&self, node: NodeId, limit: Duration) -> bool {
        self.state().suspects.borrow_mut().get_mut(&node).is_some_and(|suspect| {
            suspect.is_bypassed |= self.is_excessive(suspect.late_for, limit);
            suspect.is_bypassed
        })
    }

    /// Notes that a holder has stored what it was sent at `sent_at`.
    pub fn note_stored(&self, node: NodeId, sent_at: Instant) {
        let now = self.now();
        self.state().last_stored.borrow_mut().insert(node, now);
        // Or a few slow hosts would make the usual time so long that they were never overdue.
        if !self.peers.lags(node) {
            self.state().write_time.record(sent_at, now);
        }
    }

    /// The same for write-back, which has a queue of its own there.
    pub fn note_merged(&self, node: NodeId, sent_at: Instant) {
        self.note_stored(node, sent_at);
        self.peers.0.timing.latencies.note_merged(node);
        self.state().last_merged.borrow_mut().insert(node, self.now());
    }

    pub fn last_merged(&self, node: NodeId) -> Instant {
        self.state().last_merged.borrow().get(&node).copied().unwrap_or_default()
    }

    /// Whether a call that was made at `sent_at` is overdue. A holder that is working through a queue isn't late.
    pub fn is_overdue(&self, node: NodeId, sent_at: Instant) -> bool {
        let waited = self.now() - sent_at.max(self.last_stored(node));
        waited >= self.quiet_time() && (self.is_silent(node) || waited >= self.overdue_after())
    }

    /// For how long a holder is sent no ping after any sign of life. It goes by the round trip, so that a call costs no
    /// more pings in a slow cluster than in a quick one. Otherwise they would slow it further, and it would stay so.
    fn quiet_time(&self) -> Duration {
        PING_INTERVAL.max(self.round_trip() * ROUND_TRIPS_MAX) + self.peers.lasting_slack()
    }

    fn round_trip(&self) -> Duration {
        self.state().round_trip.get().unwrap_or_default()
    }

    /// Whether it has left several pings unanswered. This sends another when one is due.
    fn is_silent(&self, node: NodeId) -> bool {
        if node == self.peers.me() {
            return false;
        }
        let (now, mut all) = (self.now(), self.state().pings.borrow_mut());
        let pings = all.entry(node).or_default();
        if now - pings.last_answered < self.quiet_time() {
            return false;
        }
        let interval_max = self.peers.fleet_pause(node).max(PING_TIMEOUT / 2);
        if now - pings.last_sent >= 2 * interval_max + self.quiet_time() {
            *pings = Pings { waiting_since: now, ..Pings::default() };
        }
        let round_trips = self.round_trip() * ROUND_TRIPS_MAX;
        // The last needs its time to be answered too.
        let is_silent =
            pings.unanswered > UNANSWERED_PINGS_MAX && now - pings.first_unanswered >= round_trips;
        // The longer the wait has been, the less a moment more matters.
        let waited = now - pings.waiting_since.max(self.last_stored(node));
        if now - pings.last_sent >= (waited / 2).clamp(PING_INTERVAL, interval_max).max(self.round_trip()) {
            if pings.unanswered == 0 {
                pings.first_unanswered = now;
            }
            (pings.unanswered, pings.last_sent) = (pings.unanswered + 1, now);
            self.peers.rt().spawn(self.clone().ping(node));
        }
        is_silent
    }

    async fn ping(self, node: NodeId) {
        let (sent_at, typical_max) = (self.now(), 2 * ROUND_TRIP_USUAL + self.peers.slack());
        // A late answer counts, or a round trip that had outgrown the limit would never be learnt.
        let mut answer = pin!(self.peers.ping(node, PROBE_TIMEOUT_MIN.max(2 * self.overdue_after())));
        let is_answered =
            match self.peers.rt().timeout(PING_TIMEOUT.max(self.overdue_after()), &mut answer).await {
                Ok(is_answered) => is_answered,
                Err(_) => {
                    if !self.peers.is_congested() {
                        self.peers.miss(node);
                    }
                    answer.await
                }
            };
        if is_answered {
            // Only late holders are pinged, and they mustn't set the standard that they are judged by.
            if self.now() - sent_at <= typical_max {
                self.state().round_trip.record(sent_at, self.now());
            }
            self.state()
                .pings
                .borrow_mut()
                .entry(node)
                .and_modify(|pings| (pings.unanswered, pings.last_answered) = (0, self.now()));
        }
    }

    pub fn last_stored(&self, node: NodeId) -> Instant {
        self.state().last_stored.borrow().get(&node).copied().unwrap_or_default()
    }

    pub fn overdue_after(&self) -> Duration {
        let scaled = |time: Duration| (time * OVERDUE_FACTOR).clamp(OVERDUE_MIN, OVERDUE_MAX);
        (self.state().write_time.get().map_or(OVERDUE_AT_FIRST, scaled) + self.peers.lasting_slack())
            .max(self.quiet_time())
    }

    /// How long a write may take at a holder that is no busier than the others.
    fn queue_time(&self) -> Duration {
        let lanes = [Lane::Bulk, Lane::HolderBulk, Lane::Surge];
        let at = |&node| {
            lanes.map(|lane| self.peers.backlog(node, lane)).into_iter().fold(Duration::ZERO, Ord::max)
        };
        let (now, last_stored) = (self.now(), self.state().last_stored.borrow());
        let in_use = last_stored.iter().filter(|(_, stored_at)| now - **stored_at < OVERDUE_MAX);
        let mut backlogs: Vec<_> = in_use.map(|(node, _)| at(node)).collect();
        backlogs.sort_unstable_by(|one, other| other.cmp(one));
        let median = backlogs.get(backlogs.len().max(2) / 2).copied().unwrap_or_default();
        (median.max(self.state().write_time.get().unwrap_or_default()) * QUEUE_FACTOR).min(OVERDUE_MAX)
    }

    /// Whether a holder that has taken this long is beyond `limit`, and isn't merely as busy as the others.
    pub fn is_excessive(&self, waited: Duration, limit: Duration) -> bool {
        waited >= limit && waited >= self.queue_time()
    }

    /// Notes that a call to the holder is overdue.
    pub fn suspect(&self, node: NodeId) {
        self.state().suspects.borrow_mut().entry(node).or_insert_with(|| {
            self.peers.rt().spawn(self.clone().probe_until_prompt(node));
            Suspect::default()
        });
    }

    /// Times run from when a probe failed, not from when it was sent: this node may itself have been paused.
    async fn probe_until_prompt(self, node: NodeId) {
        let (mut first_failure, mut failing_since, mut probation_end) = (None, None, self.now());
        // Nothing is placed on a node that is down, so it starts afresh when it returns.
        while self.peers.view().is_up(node) {
            let sent_at = self.now();
            let answer = self.probe(node).await;
            let is_prompt = answer == Some(true);
            let now = self.now();
            let is_excused =
                std::mem::take(&mut self.state().suspects.borrow_mut().entry(node).or_default().is_excused);
            if is_prompt && (is_excused || now >= probation_end) {
                break;
            }
            if !is_prompt {
                let troubled_for = now - *first_failure.get_or_insert(now);
                probation_end = now + (troubled_for * PROBATION_FACTOR).min(PROBATION_MAX);
            }
            // One that is working through a long queue is only busy.
            if is_prompt || (answer.is_none() && self.last_stored(node) > sent_at) {
                failing_since = None;
            } else {
                failing_since.get_or_insert(now);
            }
            let late_for = failing_since.map_or(Duration::ZERO, |since| now - since);
            self.state().suspects.borrow_mut().entry(node).or_default().late_for = late_for;
            let interval = if is_prompt { probation_end - now } else { late_for / 4 };
            let interval =
                interval.clamp(PROBE_INTERVAL_MIN, PROBE_INTERVAL_MAX.max(self.peers.fleet_pause(node)));
            self.peers.rt().sleep(interval + self.peers.lasting_slack()).await;
        }
        self.state().suspects.borrow_mut().remove(&node);
    }

    /// The holder's answer, unless that is overdue.
    async fn probe(&self, node: NodeId) -> Option<bool> {
        let (rt, probe) = (self.peers.rt(), ProbeStore { write_time_max: self.overdue_after() / 2 });
        // The call's own limit is longer, since reaching that would have the link taken for broken.
        let answered = async {
            self.peers
                .call(node, probe.with(Once(PROBE_TIMEOUT_MIN.max(2 * self.overdue_after()))))
                .await
                .ok()
        };
        let overdue = async {
            let deadline = rt.now() + self.overdue_after();
            loop {
                rt.sleep(PING_INTERVAL + self.peers.lasting_slack()).await;
                if rt.now() >= deadline || self.is_silent(node) {
                    return None;
                }
            }
        };
        race(answered, overdue).await
    }
}
