//! The time limit of requests that are queued too deep for [`crate::read_ahead`] to see.
//!
//! They are in the socket, or still with the client, so nothing says when they were sent. But they were
//! all sent after the connection stopped reading. If the disk has been out of service for the 25 s since
//! then, the first of them are due, and any of them may fail. So the connection *drains*: it reads on,
//! and refuses each request without keeping its payload.
//!
//! Meanwhile a few requests are left running. If one succeeds the disk is back, and the refusals stop
//! at once. Otherwise those fail last, so a client that has had all its answers gets a fresh 25 s.

use std::pin::Pin;
use std::task::Context;
use std::time::Duration;

use kelpie_front::{IoError, PATIENCE};
use kelpie_turns::STANDSTILL;
use tokio::time::{Instant, Sleep, sleep};

use crate::read_ahead::STUCK_AFTER;

const DRAIN_TIME: Duration = Duration::from_millis(2500);
/// An outage that lifts for less than this in all is still the same outage.
const SERVICE_MIN: Duration = Duration::from_secs(1);
/// A client that leaves its connection idle for this long has nothing queued.
const IDLE_MIN: Duration = Duration::from_millis(250);
const LOOK_EVERY: Duration = Duration::from_millis(100);

// A stuck connection stops reading no sooner than this after its last success, so a brief lift can't
// make the drain early.
const _: () = assert!(SERVICE_MIN.as_millis() <= STUCK_AFTER.as_millis());
const _: () = assert!(STUCK_AFTER.as_millis() + PATIENCE.as_millis() + DRAIN_TIME.as_millis() < 29_000);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Action {
    Serve,
    /// Refuse what is read, so long as another request is running.
    Drain(IoError),
    /// The drain is over, and the requests that it left running fail too.
    Expire(IoError),
}

/// Exists from when a connection stops reading until its queue has been served or refused.
pub struct Backlog {
    due: Instant,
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
            due: now + PATIENCE,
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
        if gap < STUCK_AFTER {
            self.in_service += gap;
        }
    }

    pub fn note_timeout(&mut self, error: IoError) {
        self.timeout = Some(error);
    }

    /// For the end of each turn. `None` once there is no backlog to speak of.
    pub fn poll(&mut self, cx: &mut Context<'_>, is_idle: bool, is_throttled: bool) -> Option<Action> {
        let now = Instant::now();
        let has_caught_up = self.idle_since.is_some_and(|since| now - since >= IDLE_MIN);
        self.idle_since = is_idle.then(|| self.idle_since.unwrap_or(now));
        if has_caught_up || self.in_service >= SERVICE_MIN {
            return None;
        }
        while self.next_look.as_mut().poll(cx).is_ready() {
            self.next_look.as_mut().reset(now + LOOK_EVERY);
        }
        let standstill = now - self.last_success;
        let outage = match self.timeout {
            Some(error) => (standstill >= STUCK_AFTER).then_some(error),
            // The operator's limits can space requests out by any amount.
            None => (!is_throttled && standstill >= STANDSTILL).then_some(IoError::TimedOut),
        };
        if now >= self.due + DRAIN_TIME {
            outage.map(Action::Expire)
        } else {
            Some(outage.filter(|_| now >= self.due).map_or(Action::Serve, Action::Drain))
        }
    }
}
