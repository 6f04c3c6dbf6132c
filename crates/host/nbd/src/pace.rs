//! Noticing that a full connection's requests are being served too slowly for its queue to go unseen, or brought too
//! slowly for it to be refused in time.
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

/// At this many bytes a second, the most that QEMU can have in flight crosses a link in 4 s.
const FAST_LINK_MIN: f64 = (128 << 20) as f64;
/// A link that has more to bring doesn't pause for longer.
const FLOW_GAP_MAX: Duration = Duration::from_millis(50);
const FLOW_TIME_MIN: Duration = Duration::from_millis(250);

/// Something that has gone on with no gap worth counting.
pub struct Spell {
    began: Instant,
    last: Instant,
}

impl Spell {
    /// Notes that it is going on now, and says for how long it has.
    pub fn extend(spell: &mut Option<Self>, now: Instant, gap_max: Duration) -> Duration {
        spell.take_if(|spell| now - spell.last > gap_max);
        let spell = spell.get_or_insert(Self { began: now, last: now });
        spell.last = now;
        now - spell.began
    }
}

/// The latest bytes that were read ahead as fast as they came.
#[derive(Default)]
pub struct Flow {
    spell: Option<Spell>,
    length: Duration,
    bytes: usize,
}

impl Flow {
    pub fn note_bytes(&mut self, now: Instant, bytes: usize) {
        self.length = Spell::extend(&mut self.spell, now, FLOW_GAP_MAX);
        self.bytes = if self.length.is_zero() { 0 } else { self.bytes + bytes };
    }

    pub fn is_slow(&self) -> bool {
        self.length >= FLOW_TIME_MIN && (self.bytes as f64) < FAST_LINK_MIN * self.length.as_secs_f64()
    }
}
