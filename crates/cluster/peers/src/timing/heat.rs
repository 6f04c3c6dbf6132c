//! Whether one peer keeps being slow, whatever the others are.

use std::time::Duration;

use kelpie_env::Instant;

/// Every time limit has room for a round trip that is shorter.
const SLOW: Duration = Duration::from_millis(150);
const MEMORY: Duration = Duration::from_secs(10);

/// A peer's slow answers since its last quick one.
#[derive(Clone, Copy)]
pub(super) struct Heat {
    first: Instant,
    last: Instant,
    round_trip: Duration,
    /// A call that was made after the first was slow too. So it wasn't one pause, of either node.
    is_lasting: bool,
}

impl Heat {
    pub fn after_answer(before: Option<Self>, asked_at: Instant, now: Instant) -> Option<Self> {
        let before = before.filter(|heat| now < heat.forgotten_at());
        let (first, was_lasting) = before.map_or((now, false), |heat| (heat.first, heat.is_lasting));
        let (round_trip, is_lasting) = (now - asked_at, was_lasting || asked_at >= first);
        (round_trip >= SLOW).then_some(Self { first, last: now, round_trip, is_lasting })
    }

    pub fn lasting_round_trip(&self, now: Instant) -> Option<Duration> {
        (self.is_lasting && now < self.forgotten_at()).then_some(self.round_trip)
    }

    fn forgotten_at(&self) -> Instant {
        self.last + MEMORY + 2 * self.round_trip
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_slowness_that_lasts_counts_and_only_while_it_does() {
        let at = |seconds| Instant::default() + Duration::from_secs(seconds);
        let seconds = |heat: Option<Heat>, now| Some(heat?.lasting_round_trip(at(now))?.as_secs());
        let paused = Heat::after_answer(Heat::after_answer(None, at(0), at(3)), at(1), at(3));
        assert_eq!(seconds(paused, 3), None);
        let slow = Heat::after_answer(paused, at(4), at(5));
        assert_eq!([5, 16, 17].map(|now| seconds(slow, now)), [Some(1), Some(1), None]);
        assert_eq!(seconds(Heat::after_answer(slow, at(6), at(6)), 6), None);
    }
}
