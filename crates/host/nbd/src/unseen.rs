//! Timing a queue that has outgrown the spool, and getting to see its end.

use std::time::Duration;

use kelpie_event_loop::Outage;
use kelpie_node_api::{IoError, PATIENCE};
use tokio::time::Instant;

use crate::backlog::QUIET_MIN;
use crate::read_ahead::STUCK_AFTER;
use crate::window::SERVICE_GAP_MAX;

/// A request that is still queued after this much service is overdue whatever the faults, so they are forgotten.
const UNSEEN_SERVICE_MAX: Duration = PATIENCE;
/// An unseen queue that has been due for this long is late whatever is done, and its client may have replaced it all.
const UNSEEN_OVERDUE_MAX: Duration = Duration::from_secs(10);
/// Replies are held back for no longer than this, and only while successes follow each other within `HOLD_GAP_MAX`.
const HOLD_TIME_MAX: Duration = Duration::from_secs(5);
const HOLD_GAP_MAX: Duration = Duration::from_millis(600);
/// On a disk that is slower than that, they are held once the queue has been unseen for this long.
const SLOW_HOLD_AFTER: Duration = Duration::from_secs(5);
/// This much service counts as part of the outages around it, since the limit of 30 s has no room for it.
const SERVICE_IGNORED: Duration = Duration::from_secs(2);

const _: () = assert!(QUIET_MIN.as_millis() < HOLD_GAP_MAX.as_millis());

/// A queue that has outgrown the spool, until the connection has seen its end.
///
/// All of it may have been sent when the connection stopped reading. The limit of 30 s comes before service
/// without errors, so it is timed from then, less the time for which it was served.
pub struct Unseen {
    since: Instant,
    /// The time between successes that came close together.
    in_service: Duration,
    last_run: Option<Run>,
    idle_since: Option<Instant>,
    /// The latest success that came seconds after the one before, though not an outage after it.
    last_slow_success: Option<Instant>,
    /// When the oldest request came whose reply may be held.
    oldest_served: Instant,
    pub is_link_slow: bool,
}

/// Successes that came close together.
#[derive(Clone, Copy)]
struct Run {
    first: Instant,
    last: Instant,
}

impl Unseen {
    pub fn begin(is_link_slow: bool) -> Self {
        let now = Instant::now();
        Self {
            since: now,
            in_service: Duration::ZERO,
            last_run: None,
            idle_since: None,
            last_slow_success: None,
            oldest_served: now,
            is_link_slow,
        }
    }

    pub fn note_activity(&mut self) {
        self.idle_since = None;
    }

    /// A client that replaces each request that is answered would keep the end of the queue from ever showing,
    /// and its new requests would be taken for old ones. So once the queue moves, replies wait a little.
    /// On a slow disk they wait for longer, since the time between its successes counts as an outage.
    pub fn holds_replies(&self) -> bool {
        let is_quick = |run: Run| run.first.elapsed() < HOLD_TIME_MAX && run.last.elapsed() < HOLD_GAP_MAX;
        let is_slow = |at: Instant| at - self.since >= SLOW_HOLD_AFTER && at.elapsed() < SERVICE_GAP_MAX;
        self.oldest_served.elapsed() < PATIENCE
            && (self.last_run.is_some_and(is_quick) || self.last_slow_success.is_some_and(is_slow))
    }

    pub fn note_success(&mut self, queued_since: Option<Instant>) {
        let now = Instant::now();
        self.oldest_served = self.oldest_served.min(queued_since.unwrap_or(now));
        if self.last_run.is_some_and(|run| (STUCK_AFTER..SERVICE_GAP_MAX).contains(&(now - run.last))) {
            self.last_slow_success = Some(now);
        }
        let run = self.last_run.filter(|run| now - run.last < STUCK_AFTER);
        self.in_service += run.map_or(Duration::ZERO, |run| now - run.last);
        self.last_run = Some(Run { first: run.map_or(now, |run| run.first), last: now });
    }

    pub fn has_ended(&mut self, now: Instant, is_idle: bool, outage: &Outage<IoError>) -> bool {
        self.idle_since = is_idle.then(|| self.idle_since.unwrap_or(now));
        self.idle_since.is_some_and(|since| now - since >= QUIET_MIN)
            || self.in_service >= UNSEEN_SERVICE_MAX
            || (self.is_long_overdue(outage) && outage.standstill() < STUCK_AFTER)
    }

    pub fn is_due(&self, outage: &Outage<IoError>, lead: Duration) -> bool {
        outage.waited(self.since) + lead >= PATIENCE
            && self.out_for(outage) + lead >= PATIENCE
            && outage.standstill() >= STUCK_AFTER
    }

    pub fn is_long_overdue(&self, outage: &Outage<IoError>) -> bool {
        self.out_for(outage) >= PATIENCE + UNSEEN_OVERDUE_MAX
    }

    fn out_for(&self, outage: &Outage<IoError>) -> Duration {
        // The disk had been stuck for a second before.
        (outage.waited(self.since) + STUCK_AFTER)
            .saturating_sub(self.in_service.saturating_sub(SERVICE_IGNORED))
    }
}
