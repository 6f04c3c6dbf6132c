//! Noticing that a full connection's requests are being served too slowly for its queue to go unseen.
//!
//! A *lap* is over when as many pieces have finished as were running at its start. A client that is slow to take
//! its replies leaves few running, so laps measure the disk and not the link.

use std::time::Duration;

use tokio::time::Instant;

use crate::read_ahead::STUCK_AFTER;

/// At this pace, 8 MiB at a time, the most that QEMU can have in flight is served in 16 s.
const LAP_TIME_MAX: Duration = Duration::from_millis(250);

/// Exists from when a connection is found full until a lap is quick.
pub struct Pace {
    slow_since: Instant,
    /// When the present lap began, or between laps, when the last one ended.
    lap_began: Instant,
    pieces_left: usize,
}

impl Pace {
    pub fn begin(now: Instant) -> Self {
        Self { slow_since: now, lap_began: now, pieces_left: 0 }
    }

    /// For each turn in which the connection is full. Says whether its laps have been slow for a second.
    pub fn is_crawling(&mut self, now: Instant, running: usize) -> bool {
        if self.pieces_left == 0 {
            let has_had_room = now - self.lap_began >= STUCK_AFTER;
            let slow_since = if has_had_room { now } else { self.slow_since };
            *self = Self { slow_since, lap_began: now, pieces_left: running };
        }
        now - self.slow_since >= STUCK_AFTER
    }

    /// Says whether they ended a quick lap.
    pub fn note_finished(&mut self, pieces: usize) -> bool {
        let ends_lap = (1..=pieces).contains(&self.pieces_left);
        self.pieces_left = self.pieces_left.saturating_sub(pieces);
        ends_lap && std::mem::replace(&mut self.lap_began, Instant::now()).elapsed() <= LAP_TIME_MAX
    }
}
