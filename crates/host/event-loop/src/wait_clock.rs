//! Measures how long a client's requests have waited, less the time for which no fault was to blame.
//!
//! The clock stops while the client isn't taking its replies, and while the operator's limits are at work.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

/// A volume says that it is throttled for some seconds after its limits last held anything back, even in an
/// outage. So only a longer spell stops the clock, from its beginning.
const THROTTLED_SPELL_MIN: Duration = Duration::from_secs(10);
/// Stops that are closer together than this are remembered as one.
const RESOLUTION: Duration = Duration::from_millis(100);
/// The clock has run for longer than any request may wait since a stop that is forgotten.
const STOPS_MAX: usize = 300;

#[derive(Default)]
pub struct WaitClock {
    awaits_client: bool,
    throttled_since: Option<Instant>,
    stopped_since: Option<Instant>,
    /// Oldest first.
    stops: VecDeque<Stop>,
}

/// The clock stood still for `length` in all between these times.
struct Stop {
    start: Instant,
    end: Instant,
    length: Duration,
}

impl WaitClock {
    pub fn note_awaits_client(&mut self, awaits_client: bool) {
        if std::mem::replace(&mut self.awaits_client, awaits_client) != awaits_client {
            self.stop_or_start(Instant::now());
        }
    }

    pub fn note_throttled(&mut self, is_throttled: bool) {
        let now = Instant::now();
        self.throttled_since = is_throttled.then(|| self.throttled_since.unwrap_or(now));
        self.stop_or_start(now);
    }

    pub fn is_throttled(&self) -> bool {
        self.throttled_since.is_some()
    }

    /// For how long it has run since then.
    pub fn waited(&self, since: Instant) -> Duration {
        let until = self.stopped_since.unwrap_or_else(Instant::now);
        let stops = self.stops.iter().rev().take_while(|stop| stop.end > since);
        let stopped = stops.map(|stop| stop.length.min(stop.end - since)).sum();
        until.saturating_duration_since(since).saturating_sub(stopped)
    }

    fn stop_or_start(&mut self, now: Instant) {
        let spell = self.throttled_since.filter(|&since| now - since >= THROTTLED_SPELL_MIN);
        match spell.or(self.awaits_client.then_some(now)) {
            Some(start) => self.stop_from(start),
            None => self.start(now),
        }
    }

    fn stop_from(&mut self, mut start: Instant) {
        while let Some(covered) = self.stops.pop_back_if(|stop| stop.end > start) {
            start = start.min(covered.start);
        }
        self.stopped_since = Some(self.stopped_since.map_or(start, |since| since.min(start)));
    }

    fn start(&mut self, end: Instant) {
        let Some(start) = self.stopped_since.take() else { return };
        match self.stops.back_mut() {
            Some(last) if start - last.start < last.length + RESOLUTION => {
                (last.end, last.length) = (end, last.length + (end - start));
            }
            _ => self.stops.push_back(Stop { start, end, length: end - start }),
        }
        if self.stops.len() > STOPS_MAX {
            self.stops.pop_front();
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn any_number_of_short_stops_add_up_in_bounded_memory() {
        let (mut clock, began) = (WaitClock::default(), Instant::now());
        for round in 1..=100_000 {
            clock.note_awaits_client(true);
            sleep(Duration::from_millis(9)).await;
            clock.note_awaits_client(false);
            sleep(Duration::from_millis(1)).await;
            assert!(round > 29_000 || clock.waited(began) == Duration::from_millis(round));
        }
        assert_eq!(clock.stops.len(), STOPS_MAX);
        let lately = clock.waited(Instant::now() - Duration::from_secs(200));
        assert!(lately.abs_diff(Duration::from_secs(20)) <= RESOLUTION, "{lately:?}");
    }
}
