//! The time limit of a queue that is too deep for a connection's memory.
//!
//! All of it was sent after the connection got stuck. If the disk has been out of service for the 25 s
//! since then, the first requests are due, and any of them may fail. So the connection *drains*: it reads
//! on, and refuses each request without keeping its payload.
//!
//! Meanwhile a few requests are left running. If one succeeds the disk is back, and the refusals stop
//! at once. Otherwise those fail last, so a client that has had all its answers gets a fresh 25 s.
//!
//! When the outage lifts for a while, requests that [`crate::read_ahead`] has seen go by their own times.
//! Those beyond its sight are in the socket, or still with the client, and nothing says when they were
//! sent. So for as long as such a queue lasts, the disk's times out of service add up.

use std::pin::Pin;
use std::task::Context;
use std::time::Duration;

use kelpie_front::{IoError, PATIENCE};
use kelpie_turns::STANDSTILL;
use tokio::time::{Instant, Sleep, sleep};

use crate::read_ahead::STUCK_AFTER;

const DRAIN_TIME: Duration = Duration::from_millis(2500);
/// For one that begins late, because the outage had lifted.
const DRAIN_TIME_MIN: Duration = Duration::from_secs(1);
/// A request that is still queued after this much service is overdue whatever the faults, so they are forgotten.
const UNSEEN_SERVICE_MAX: Duration = PATIENCE;
/// An outage that lifts for less than this in all is still the same outage.
const SERVICE_MIN: Duration = Duration::from_secs(1);
/// A client that leaves its connection idle for this long has nothing queued.
const IDLE_MIN: Duration = Duration::from_millis(250);
const LOOK_EVERY: Duration = Duration::from_millis(100);

// A backlog begins no sooner than this after its last success, so a brief lift can't
// make the drain early.
const _: () = assert!(SERVICE_MIN.as_millis() <= STUCK_AFTER.as_millis());
const _: () = assert!(STUCK_AFTER.as_millis() + PATIENCE.as_millis() + DRAIN_TIME.as_millis() < 29_000);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Action {
    Serve,
    /// Refuse what is read, so long as another request is running.
    Drain(IoError),
    /// The requests that the drain left running fail too.
    Expire {
        error: IoError,
        is_over: bool,
    },
}

/// The connection at the end of a turn.
pub struct Situation {
    pub is_idle: bool,
    /// Nothing is running, and nothing that was read ahead is left.
    pub has_answered_all_seen: bool,
    /// It is in the middle of reading a write.
    pub is_midway: bool,
    /// It has no room to read further ahead.
    pub is_beyond_sight: bool,
    pub is_throttled: bool,
}

/// Exists from when a connection's memory is full until its queue has been served or refused.
pub struct Backlog {
    began: Instant,
    /// Part of the queue has gone unseen, at any time since.
    is_beyond_sight: bool,
    /// When the requests that a drain has left running are to fail.
    expiry: Option<Instant>,
    last_input: Instant,
    last_success: Instant,
    /// The time between successes that came close together.
    in_service: Duration,
    /// How requests have timed out, if any has.
    timeout: Option<IoError>,
    idle_since: Option<Instant>,
    next_look: Pin<Box<Sleep>>,
}

impl Backlog {
    pub fn begin() -> Self {
        let now = Instant::now();
        Self {
            began: now,
            is_beyond_sight: false,
            expiry: None,
            last_input: now,
            last_success: now - STUCK_AFTER,
            in_service: Duration::ZERO,
            timeout: None,
            idle_since: None,
            next_look: Box::pin(sleep(PATIENCE)),
        }
    }

    pub fn note_success(&mut self) {
        let now = Instant::now();
        let gap = now - std::mem::replace(&mut self.last_success, now);
        // A queue that is all in sight can go by its own times, so a crawl mustn't pass for an outage.
        let gap_max = if self.is_beyond_sight { STUCK_AFTER } else { STANDSTILL };
        if gap < gap_max {
            self.in_service += gap;
        }
        self.timeout.take_if(|_| now >= self.began + PATIENCE + DRAIN_TIME);
    }

    pub fn note_timeout(&mut self, error: IoError) {
        self.timeout = Some(error);
    }

    /// A request has been read, or a piece of one.
    pub fn note_input(&mut self) {
        self.last_input = Instant::now();
    }

    fn due(&self) -> Instant {
        self.began + PATIENCE + self.in_service.saturating_sub(SERVICE_MIN)
    }

    /// For the end of each turn. `None` once there is no backlog to speak of.
    pub fn poll(&mut self, cx: &mut Context<'_>, situation: Situation) -> Option<Action> {
        let now = Instant::now();
        self.is_beyond_sight |= situation.is_beyond_sight;
        let has_caught_up = self.idle_since.is_some_and(|since| now - since >= IDLE_MIN);
        self.idle_since = situation.is_idle.then(|| self.idle_since.unwrap_or(now));
        let is_over = match self.is_beyond_sight {
            true => has_caught_up || self.in_service >= UNSEEN_SERVICE_MAX,
            false => situation.has_answered_all_seen || self.in_service >= SERVICE_MIN,
        };
        if is_over {
            return None;
        }
        while self.next_look.as_mut().poll(cx).is_ready() {
            self.next_look.as_mut().reset(now + LOOK_EVERY);
        }
        let (due, standstill) = (self.due(), now - self.last_success);
        let outage = match self.timeout {
            Some(error) => (standstill >= STUCK_AFTER).then_some(error),
            // The operator's limits can space requests out by any amount.
            None => (!situation.is_throttled && standstill >= STANDSTILL).then_some(IoError::TimedOut),
        };
        let Some(error) = outage.filter(|_| now >= due) else {
            self.expiry = None;
            return (self.is_beyond_sight || now < due + DRAIN_TIME).then_some(Action::Serve);
        };
        if now < *self.expiry.get_or_insert((due + DRAIN_TIME).max(now + DRAIN_TIME_MIN)) {
            return Some(Action::Drain(error));
        }
        // A slow link may not have brought all of the queue yet. Then the drain goes on with new requests running.
        let is_still_coming = situation.is_midway || now - self.last_input < IDLE_MIN;
        self.expiry = Some(now + DRAIN_TIME);
        Some(Action::Expire { error, is_over: !(self.is_beyond_sight && is_still_coming) })
    }
}
