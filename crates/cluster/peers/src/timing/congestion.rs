//! Telling a cluster that is slow from a node that has failed.
//!
//! Time limits are chosen for nodes that answer in a millisecond. When hosts are short of CPU all are late, and
//! whatever is done about a late node (asking again, going round it, taking its logs) makes them later still.
//! So a node watches how long its peers take over calls that need no work. While most are slow, it adds *slack* to
//! its time limits and to its pauses between tries. Retries thus fall as queues grow.
//!
//! One node that is slow or dead doesn't move the median, and is given up as soon as ever.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use kelpie_env::Instant;
use tokio::sync::{Semaphore, SemaphorePermit};

use super::heat::Heat;

/// The latest answers of so many peers are kept.
const PEERS_MAX: usize = 31;
const PEERS_MIN: usize = 2;
/// Every time limit has room for round trips this long.
pub(super) const ROUND_TRIP_USUAL: Duration = Duration::from_millis(20);
/// The slowest of a quorum takes several times as long as the median.
const ROUND_TRIPS_ALLOWED: u32 = 8;
/// A guest's request may have to outwait a few dead nodes in turn, within its 25 s.
pub(super) const SLACK_MAX: Duration = Duration::from_secs(5);
/// Longer than a pause with all the slack, during which there may be no answer to go by.
const MEMORY: Duration = SLACK_MAX.saturating_mul(2);

/// Slack that so many peers have borne out fades slowly, or each lull that it brings would set off a new surge.
/// Fewer may only show that this node was paused while they answered.
const PEERS_TO_LAST: usize = 8;
const FADES_IN: Duration = Duration::from_secs(8);
const HOT_PEER_FACTOR: u32 = 4;
/// From one sample of the members to the next, besides the slack.
const SAMPLING_PAUSE: Duration = Duration::from_secs(1);
/// A sample is small, so it overrules only a median that is this many times its own.
const SAMPLING_ERROR: u32 = 2;

/// All of a node's threads share one, since those that make few calls couldn't tell by themselves.
pub struct Congestion<Peer> {
    round_trips: Mutex<RoundTrips<Peer>>,
    /// Held by the one thread that is timing slow peers again.
    retiming: Semaphore,
}

struct RoundTrips<Peer> {
    /// Oldest first.
    answers: VecDeque<Answer<Peer>>,
    /// The slack and when it lapses, unless there has been an answer since it was worked out.
    known: Option<(Duration, Instant)>,
    /// The slack that is fading, and since when.
    peak: (Duration, Instant),
    /// Present while there is slack, fading apart.
    bout: Option<Bout>,
    /// Only of the peers whose last answer was slow.
    heats: BTreeMap<Peer, Heat>,
    /// Until when some one peer counts as slow.
    hot_until: Instant,
    /// The median round trip of members that were chosen at random, and until when it counts.
    sample: (Duration, Instant),
    next_sample: Instant,
}

/// A time in which the median round trip is long.
struct Bout {
    began: Instant,
    longest_median: Duration,
    peak_before: (Duration, Instant),
}

struct Answer<Peer> {
    from: Peer,
    round_trip: Duration,
    at: Instant,
}

impl<Peer> Default for Congestion<Peer> {
    fn default() -> Self {
        let round_trips = Mutex::new(RoundTrips {
            bout: None,
            answers: VecDeque::new(),
            known: None,
            peak: Default::default(),
            heats: BTreeMap::new(),
            hot_until: Instant::default(),
            sample: Default::default(),
            next_sample: Instant::default(),
        });
        Self { round_trips, retiming: Semaphore::new(1) }
    }
}

impl<Peer: Copy + Ord> Congestion<Peer> {
    /// Only for calls that wait for no drive and no third node.
    pub fn note_answer(&self, from: Peer, asked_at: Instant, now: Instant) {
        let RoundTrips { answers, known, heats, hot_until, .. } = &mut *self.lock();
        if let Some(heat) = Heat::after_answer(heats.remove(&from), asked_at, now) {
            let round_trip = heat.lasting_round_trip(now).unwrap_or_default();
            *hot_until = (now + round_trip * ROUND_TRIPS_ALLOWED).max(*hot_until);
            heats.insert(from, heat);
        }
        answers.retain(|answer| answer.from != from);
        if answers.len() == PEERS_MAX {
            answers.pop_front();
        }
        answers.push_back(Answer { from, round_trip: now - asked_at, at: now });
        *known = None;
    }

    /// How much longer than usual to wait for anything. Zero unless most peers are slow.
    pub fn slack(&self, now: Instant) -> Duration {
        let mut round_trips = self.lock();
        round_trips.present_slack(now).max(round_trips.lasting_slack(now))
    }

    /// The part of that which the latest round trips call for.
    pub(super) fn present_slack(&self, now: Instant) -> Duration {
        self.lock().present_slack(now)
    }

    /// The part that many peers have borne out.
    pub fn lasting_slack(&self, now: Instant) -> Duration {
        self.lock().lasting_slack(now)
    }

    /// The slack before a peer is taken for silent or a call to it for lost. In a large cluster that peer may be one
    /// that everybody calls, whose queue is many times the median's, and would grow if they all called again.
    pub fn timeout_slack(&self, now: Instant) -> Duration {
        let mut round_trips = self.lock();
        round_trips.present_slack(now).max(HOT_PEER_FACTOR * round_trips.lasting_slack(now))
    }

    /// The slack for a peer that is probably dead: time for two round trips, in case it isn't.
    pub fn least_slack(&self, now: Instant) -> Duration {
        self.slack(now) * 2 / ROUND_TRIPS_ALLOWED
    }

    /// The peer's own latest round trip, if it keeps being slow.
    pub fn lasting_round_trip(&self, peer: Peer, now: Instant) -> Option<Duration> {
        self.lock().heats.get(&peer)?.lasting_round_trip(now)
    }

    /// Whether any peer has just had one.
    pub fn has_hot_spot(&self, now: Instant) -> bool {
        now < self.lock().hot_until
    }

    /// Says whether the caller is to take a sample now.
    pub(super) fn claim_sampling(&self, now: Instant) -> bool {
        let mut round_trips = self.lock();
        let is_due = now >= round_trips.next_sample;
        if is_due {
            round_trips.next_sample = now + SAMPLING_PAUSE + round_trips.present_slack(now);
        }
        is_due
    }

    /// Says until when it counts.
    pub(super) fn note_sample(&self, median: Duration, now: Instant) -> Instant {
        let (mut round_trips, pause) = (self.lock(), SAMPLING_PAUSE + slack_of(median));
        round_trips.next_sample = now + pause;
        round_trips.sample = (median, now + pause * 3 / 2);
        round_trips.known = None;
        // A bout that this ends was a mistake, and must be seen to have been short.
        round_trips.present_slack(now);
        round_trips.sample.1
    }

    pub(super) fn claim_retiming(&self) -> Option<SemaphorePermit<'_>> {
        self.retiming.try_acquire().ok()
    }

    /// Goes round the peers whose latest answer was slow.
    pub(super) fn next_slow_peer(&self, after: Option<Peer>) -> Option<Peer> {
        let round_trips = self.lock();
        let slow = round_trips.answers.iter().filter(|answer| answer.round_trip > ROUND_TRIP_USUAL);
        slow.map(|answer| answer.from).min_by_key(|&peer| (Some(peer) <= after, peer))
    }

    pub(super) fn is_quick(&self, peer: Peer) -> bool {
        self.lock().answers.iter().any(|answer| answer.from == peer && answer.round_trip <= ROUND_TRIP_USUAL)
    }

    fn lock(&self) -> MutexGuard<'_, RoundTrips<Peer>> {
        self.round_trips.lock().expect("nothing panics under this lock")
    }
}

fn slack_of(median: Duration) -> Duration {
    (median.saturating_sub(ROUND_TRIP_USUAL) * ROUND_TRIPS_ALLOWED).min(SLACK_MAX)
}

impl<Peer> RoundTrips<Peer> {
    fn lasting_slack(&mut self, now: Instant) -> Duration {
        let (present, (peak, since)) = (self.present_slack(now), self.peak);
        let faded = peak.mul_f32(FADES_IN.saturating_sub(now - since).div_duration_f32(FADES_IN));
        if present <= faded || self.answers.len() < PEERS_TO_LAST {
            return faded;
        }
        self.peak = (present, now);
        present
    }

    fn present_slack(&mut self, now: Instant) -> Duration {
        if let Some((slack, _)) = self.known.filter(|&(_, until)| now < until) {
            return slack;
        }
        let answers = &mut self.answers;
        answers.retain(|answer| now - answer.at < MEMORY);
        let mut round_trips = [Duration::MAX; PEERS_MAX];
        round_trips.iter_mut().zip(&*answers).for_each(|(place, answer)| *place = answer.round_trip);
        let median = match answers.len() {
            ..PEERS_MIN => Duration::ZERO,
            count => *round_trips.select_nth_unstable((count - 1) / 2).1,
        };
        let lapses_at = answers.front().map_or(now, |oldest| oldest.at) + MEMORY;
        let (median, lapses_at) = match self.sample {
            (sampled, until) if now < until && median > sampled * SAMPLING_ERROR => {
                (sampled, lapses_at.min(until))
            }
            _ => (median, lapses_at),
        };
        let slack = slack_of(median);
        self.known = Some((slack, lapses_at));
        self.follow_bout(median, now);
        slack
    }

    /// A queue takes longer to build up and drain than any one call waits in it. Slowness that is over sooner than
    /// that was an outage, whose answers all came as it ended, and it leaves no slack to fade.
    fn follow_bout(&mut self, median: Duration, now: Instant) {
        if median > ROUND_TRIP_USUAL {
            let bout =
                self.bout.get_or_insert(Bout { began: now, longest_median: median, peak_before: self.peak });
            bout.longest_median = median.max(bout.longest_median);
        } else if let Some(bout) = self.bout.take().filter(|bout| now - bout.began < bout.longest_median) {
            self.peak = bout.peak_before;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn there_is_slack_only_while_most_peers_are_slow() {
        let (congestion, start) = (Congestion::default(), Instant::default());
        let now = start + Duration::from_millis(120);
        congestion.note_answer(1, start, now);
        congestion.note_answer(1, start, now);
        assert_eq!(congestion.slack(now), Duration::ZERO);
        congestion.note_answer(2, now, now);
        assert_eq!(congestion.slack(now), Duration::ZERO);
        congestion.note_answer(3, start, now);
        assert_eq!(congestion.slack(now), Duration::from_millis(800));
        assert_eq!(congestion.slack(now + MEMORY), Duration::ZERO);
    }

    /// Bug 3702.
    #[test]
    fn a_quick_sample_overrules_many_slow_answers_for_a_while() {
        let at = |millis| Instant::default() + Duration::from_millis(millis);
        let congestion = Congestion::default();
        (0..20).for_each(|peer| congestion.note_answer(peer, at(0), at(1000)));
        assert_eq!(congestion.slack(at(1000)), SLACK_MAX);
        assert_eq!([1000, 1001].map(|now| congestion.claim_sampling(at(now))), [true, false]);
        congestion.note_sample(Duration::from_millis(1), at(1001));
        assert_eq!([1001, 2500, 2501].map(|now| congestion.slack(at(now)).as_secs()), [0, 0, 5]);
        assert!(congestion.claim_sampling(at(2501)));
        congestion.note_sample(Duration::from_millis(500), at(3001));
        assert_eq!(congestion.present_slack(at(3001)), SLACK_MAX);
    }

    #[test]
    fn slack_fades_after_a_queue_but_not_after_an_outage() {
        let at = |millis| Instant::default() + Duration::from_millis(millis);
        for (quick_again_at, fades) in [(1100, false), (2500, true)] {
            let congestion = Congestion::default();
            (0..10).for_each(|peer| congestion.note_answer(peer, at(0), at(1000)));
            assert_eq!(congestion.slack(at(1000)), SLACK_MAX);
            (0..10).for_each(|peer| congestion.note_answer(peer, at(quick_again_at), at(quick_again_at)));
            assert_eq!(congestion.slack(at(quick_again_at)) > Duration::ZERO, fades);
        }
    }
}
