//! Noticing a way that is full although single chunks pass quickly.
//!
//! A link that is capped by a token bucket has no price for a chunk's bytes until the tokens run out, and
//! then one queue delays chunks of every size alike. Either way the gauge finds it fast. What gives it away
//! is that recovery keeps bytes waiting and still falls short of its rate.

use std::time::Duration;

use kelpie_env::Instant;

const WINDOW: Duration = Duration::from_millis(500);
/// Most chunks in a window must take this much longer than the quickest ever did.
const QUEUE: Duration = Duration::from_millis(5);
/// With fewer of its own bytes under way on average, the queue is somebody else's.
const UNDER_WAY_MIN: f64 = (super::pace::CHUNK_BYTES_MAX / 2) as f64;
/// A finding may be due to a passing crowd, so at first it is soon tested again. Each test hurts guests.
const HOLD_MIN: Duration = Duration::from_secs(15);
const HOLD_MAX: Duration = Duration::from_secs(240);

#[derive(Default)]
pub(super) struct Ceiling {
    window: Option<Window>,
    quickest: Option<Duration>,
    /// When the last window that looked full ended. It takes two in a row.
    full_at: Option<Instant>,
    /// The most bytes a second that any window has brought. Other people's queues can't lower it.
    best: u64,
    found: Option<Finding>,
}

#[derive(Default)]
struct Window {
    began: Instant,
    bytes: u64,
    /// What the bytes would have taken at the rates that they were allowed.
    allowed_seconds: f64,
    byte_seconds: f64,
    chunks: u32,
    queued: u32,
}

#[derive(Clone, Copy)]
struct Finding {
    speed: u64,
    until: Instant,
    hold: Duration,
}

impl Ceiling {
    /// The most that the way has carried, in bytes a second, if it was lately found full.
    pub fn speed(&self, now: Instant) -> Option<u64> {
        self.found.filter(|found| now < found.until).map(|found| found.speed)
    }

    /// Notes a chunk that has just arrived, and was asked for under a limit of `rate`.
    ///
    /// Nodes that test the way together get only a share of it, so `jitter` spreads their next tests.
    pub fn record(
        &mut self,
        now: Instant,
        bytes: u64,
        round_trip: Duration,
        rate: u64,
        jitter: impl FnOnce(Duration) -> Duration,
    ) {
        let quickest = *self.quickest.insert(self.quickest.map_or(round_trip, |old| old.min(round_trip)));
        // A window that is already held back would find a lower ceiling each time.
        if self.speed(now).is_some() {
            return;
        }
        let window = self.window.get_or_insert(Window { began: now, ..Window::default() });
        window.bytes += bytes;
        window.allowed_seconds += bytes as f64 / rate as f64;
        window.byte_seconds += bytes as f64 * round_trip.as_secs_f64();
        window.chunks += 1;
        window.queued += u32::from(round_trip >= quickest + QUEUE);
        let Some(window) = self.window.take_if(|window| now - window.began >= WINDOW) else { return };

        let seconds = (now - window.began).as_secs_f64();
        self.best = self.best.max((window.bytes as f64 / seconds) as u64);
        let fell_short = window.allowed_seconds < 0.75 * seconds;
        let is_full =
            fell_short && 2 * window.queued > window.chunks && window.byte_seconds / seconds >= UNDER_WAY_MIN;
        if is_full && self.full_at.replace(now).is_some_and(|earlier| now - earlier < 3 * WINDOW / 2) {
            let confirmed = self
                .found
                .filter(|earlier| now < earlier.until + HOLD_MIN && 2 * self.best < 3 * earlier.speed);
            let hold = confirmed.map_or(HOLD_MIN, |earlier| (4 * earlier.hold).min(HOLD_MAX));
            self.found = Some(Finding { speed: self.best, until: now + jitter(hold), hold });
            tracing::debug!(speed = self.best, ?hold, "recovery has filled the way to this node");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CHUNK: u64 = 128 << 10;
    const ALLOWED: u64 = 60 << 20;
    const MS: Duration = Duration::from_millis(1);

    struct Way {
        ceiling: Ceiling,
        now: Instant,
    }

    impl Way {
        fn at_distance(round_trip: Duration) -> Self {
            let mut ceiling = Ceiling::default();
            ceiling.record(Instant::default(), 4096, round_trip, ALLOWED, |hold| hold);
            Self { ceiling, now: Instant::default() }
        }

        /// Brings chunks at `speed` for two seconds, and gives the ceiling in MiB/s.
        fn carry(&mut self, chunk: u64, speed: u64, round_trip: Duration) -> Option<u64> {
            for _ in 0..2 * speed / chunk {
                self.now = self.now + Duration::from_secs_f64(chunk as f64 / speed as f64);
                self.ceiling.record(self.now, chunk, round_trip, ALLOWED, |hold| hold);
            }
            self.ceiling.speed(self.now).map(|speed| (speed + (1 << 19)) >> 20)
        }
    }

    #[test]
    fn a_full_way_is_held_to_the_most_that_it_carried_and_for_longer_each_time() {
        let mut way = Way::at_distance(MS);
        assert_eq!(way.carry(CHUNK, 20 << 20, 40 * MS), Some(20));
        way.now = way.now + HOLD_MIN;
        assert_eq!(way.ceiling.speed(way.now), None);
        assert_eq!(way.carry(CHUNK, 4 << 20, 200 * MS), Some(20));
        assert!(way.ceiling.speed(way.now + 2 * HOLD_MIN).is_some());
    }

    #[test]
    fn neither_distance_nor_other_peoples_queues_make_a_ceiling() {
        assert_eq!(Way::at_distance(50 * MS).carry(CHUNK, 20 << 20, 52 * MS), None);
        assert_eq!(Way::at_distance(MS).carry(CHUNK, ALLOWED, 10 * MS), None);
        assert_eq!(Way::at_distance(MS).carry(4096, 1 << 20, 30 * MS), None);
    }
}
