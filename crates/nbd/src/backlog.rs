//! Answering on time for the part of a client's queue that the node can't see.
//!
//! [`Outage`] times a request from when it came. But a client may keep requests to itself until others are answered,
//! as QEMU does beyond 16, or have sent more than [`crate::read_ahead`] has room for. Nothing says how old those are.
//! The rule lets any request fail once its disk is out of service, so the connection then *drains* them:
//!
//! 1. For a moment it serves as usual. It does so for reads and for writes apart, since an unreadable block is no
//!    reason to fail writes, nor a full cluster to fail reads.
//! 2. It fails the requests that may be old, and refuses what it reads. One is left running, to find out if the
//!    disk is back. Any success ends the drain.
//! 3. When the client sends no more, that one fails too.
//!
//! Until then the client is never left with all its answers. So one that has had them, and tries again, gets a fresh 25 s.
//!
//! That won't do for QEMU 7.2, which hands on no answer until it has those of all the requests that it sent before it.
//! So a client with structured replies, as QEMU is, has all that it sent failed, and the one that is left running gets
//! only a moment. What it sends straight after its last answer is drained too.

use std::time::Duration;

use kelpie_front::{IoError, PATIENCE};
use kelpie_nbd_wire::transmission::Command;
use kelpie_turns::{Came, Outage};
use tokio::time::Instant;

use crate::read_ahead::STUCK_AFTER;

/// The first step of a drain.
const TRIAL_TIME: Duration = Duration::from_millis(500);
/// A client that sends nothing for this long after an answer has nothing queued.
const QUIET_MIN: Duration = Duration::from_millis(300);
/// In an unseen queue, the request that is left running may be overdue itself, so another takes its place this often.
const PROBE_TIME_MAX: Duration = Duration::from_secs(1);
/// The same, for each of QEMU's batches. A draining connection looks at the time every 20 ms.
const BATCH_TIME_MAX: Duration = Duration::from_millis(30);
/// A client that replaces each request that fails is never quiet.
const DRAIN_TIME_MAX: Duration = Duration::from_secs(3);
/// A request that is still queued after this much service is overdue whatever the faults, so they are forgotten.
const UNSEEN_SERVICE_MAX: Duration = PATIENCE;
/// An unseen queue that has been due for this long is late whatever is done, and its client may have replaced it all.
const UNSEEN_OVERDUE_MAX: Duration = Duration::from_secs(10);
/// Replies are held back for no longer than this, and only while successes follow each other within `HOLD_GAP_MAX`.
const HOLD_TIME_MAX: Duration = Duration::from_secs(5);
const HOLD_GAP_MAX: Duration = Duration::from_millis(600);

const _: () = assert!(
    STUCK_AFTER.as_millis() + PATIENCE.as_millis() + DRAIN_TIME_MAX.as_millis() + TRIAL_TIME.as_millis()
        < 30_000
);
const _: () = assert!(QUIET_MIN.as_millis() < HOLD_GAP_MAX.as_millis());

/// The connection at the end of a turn.
pub struct Situation {
    /// It has read all that has come, and nothing is running.
    pub is_idle: bool,
    /// It is in the middle of reading a write.
    pub is_midway: bool,
    /// Requests are waiting that it has read ahead.
    pub has_read_ahead: bool,
    /// Those are more than its memory holds.
    pub has_overflowed: bool,
    /// A long read keeps all others waiting.
    pub is_monopolised: bool,
    /// The request that is being read, or has no room to start.
    pub next: Option<Command>,
}

/// What a draining connection refuses, and how.
#[derive(Clone, Copy)]
pub struct Refusal {
    error: IoError,
    trials: Trials,
}

/// When the first read, and the first request of any other kind, was taken in since the last success.
#[derive(Clone, Copy, Default)]
struct Trials([Option<Instant>; 2]);

#[derive(Default)]
pub struct Backlog {
    may_be_qemu: bool,
    trials: Trials,
    drain: Option<Drain>,
    unseen: Option<Unseen>,
    /// The latest timeout that has had its drain.
    last_timeout: Option<Instant>,
}

struct Drain {
    began: Instant,
    /// When the request that is left running began, or at least when the last one failed.
    probe_began: Instant,
    was_idle: bool,
    error: IoError,
    /// The requests that may be older than they look.
    suspects: Came,
    is_refusing: bool,
    last_activity: Instant,
}

/// A queue that has outgrown the spool, until the connection has seen its end.
///
/// All of it may have been sent when the connection stopped reading. The limit of 30 s comes before service
/// without errors, so it is timed from then, less the time for which it was served.
struct Unseen {
    since: Instant,
    /// The time between successes that came close together.
    in_service: Duration,
    last_run: Option<Run>,
    idle_since: Option<Instant>,
}

/// Successes that came close together.
#[derive(Clone, Copy)]
struct Run {
    first: Instant,
    last: Instant,
}

impl Backlog {
    pub fn new(may_be_qemu: bool) -> Self {
        Self { may_be_qemu, ..Self::default() }
    }

    /// The connection is stuck, and has no room to read further ahead.
    pub fn note_out_of_sight(&mut self) {
        self.unseen.get_or_insert_with(|| Unseen {
            since: Instant::now(),
            in_service: Duration::ZERO,
            last_run: None,
            idle_since: None,
        });
    }

    pub fn note_success(&mut self) {
        (self.drain, self.trials) = (None, Trials::default());
        self.unseen.iter_mut().for_each(Unseen::note_success);
    }

    /// A request or a piece of one has been read, or has failed.
    pub fn note_activity(&mut self, command: Command) {
        self.trials.0[Trials::index(command)].get_or_insert_with(Instant::now);
        self.drain.iter_mut().for_each(|drain| drain.last_activity = Instant::now());
        self.unseen.iter_mut().for_each(|unseen| unseen.idle_since = None);
    }

    /// Whether time alone can change it.
    pub fn exists(&self) -> bool {
        self.drain.is_some() || self.unseen.is_some()
    }

    pub fn is_draining(&self) -> bool {
        self.drain.is_some()
    }

    pub fn holds_last_answer(&self) -> bool {
        self.is_draining() && !self.may_be_qemu
    }

    /// For the next request. `queued_since` is unset if it is yet to come.
    pub fn refusal(&self, queued_since: Option<Instant>) -> Option<Refusal> {
        let drain = self.drain.as_ref().filter(|drain| drain.is_refusing && self.trials.are_over())?;
        queued_since
            .is_none_or(|since| drain.suspects.includes(since))
            .then_some(Refusal { error: drain.error, trials: self.trials })
    }

    /// A client that replaces each request that is answered would keep the end of an unseen queue from ever
    /// showing, and its new requests would be taken for old ones. So once that queue moves, replies wait a little.
    pub fn holds_replies(&self) -> bool {
        let Some(Unseen { since, last_run: Some(run), .. }) = &self.unseen else { return false };
        since.elapsed() < PATIENCE && run.first.elapsed() < HOLD_TIME_MAX && run.last.elapsed() < HOLD_GAP_MAX
    }

    /// For the end of each turn.
    pub fn update(&mut self, outage: &Outage<IoError>, situation: &Situation) {
        if !self.exists() && outage.timeouts().is_none() {
            return;
        }
        let now = Instant::now();
        self.unseen.take_if(|unseen| unseen.has_ended(now, situation.is_idle, outage));
        self.begin_drain_if_due(now, outage, situation);
        let Some(drain) = &mut self.drain else { return };

        let was_refusing = drain.is_refusing;
        drain.is_refusing = (was_refusing || now - drain.began >= TRIAL_TIME) && self.trials.are_over();
        if !drain.is_refusing {
            return;
        }
        let is_trial_over = !was_refusing;
        if std::mem::replace(&mut drain.was_idle, situation.is_idle) {
            drain.probe_began = now;
        }
        let has_more_to_refuse = situation.has_read_ahead && !matches!(drain.suspects, Came::NotBefore(_));
        if is_trial_over || situation.is_midway || has_more_to_refuse {
            drain.last_activity = now;
        }
        let is_quiet = now - drain.last_activity >= QUIET_MIN;
        // No request can be answered before it has come, and a link may be slow to bring an unseen queue.
        let is_over = is_quiet || (self.unseen.is_none() && now - drain.began >= DRAIN_TIME_MAX);
        // The request that is left running mustn't be in the way of one that can't be refused.
        let needs_room =
            situation.is_monopolised || situation.next.is_some_and(|it| !self.trials.has_begun(it));
        let is_probe_over = match self.may_be_qemu && now - drain.began < DRAIN_TIME_MAX {
            true => now - drain.probe_began >= BATCH_TIME_MAX,
            // In the end it has all its time, or a disk that is back but slow would never be noticed.
            false => {
                self.unseen.as_ref().is_some_and(|unseen| !unseen.is_long_overdue(outage))
                    && now - drain.probe_began >= PROBE_TIME_MAX
            }
        };
        if is_trial_over || is_probe_over || needs_room || is_over {
            outage.expire(drain.suspects, drain.error);
            drain.probe_began = now;
        }
        if is_over {
            (self.drain, self.unseen) = (None, None);
        }
    }

    fn begin_drain_if_due(&mut self, now: Instant, outage: &Outage<IoError>, situation: &Situation) {
        let timeouts = outage.out_of_service();
        let new_timeouts = timeouts.filter(|it| self.last_timeout.replace(it.last) != Some(it.last));
        let is_unseen_due = self.unseen.as_ref().is_some_and(|unseen| unseen.is_due(outage));
        if self.drain.is_some() || (new_timeouts.is_none() && !is_unseen_due) {
            return;
        }
        let suspects = match timeouts {
            _ if self.may_be_qemu => Came::QueuedOrNot,
            // A queue that fits in memory had all come by then, but for what the client held back until it had an error.
            Some(timeouts) if self.unseen.is_none() && !situation.has_overflowed => {
                Came::NotBefore(timeouts.first)
            }
            _ => Came::Whenever,
        };
        let error = outage.timeouts().map_or(IoError::TimedOut, |timeouts| timeouts.error);
        self.drain = Some(Drain {
            began: now,
            probe_began: now,
            was_idle: situation.is_idle,
            error,
            suspects,
            is_refusing: false,
            last_activity: now,
        });
    }
}

impl Refusal {
    pub fn of(self, command: Command) -> Option<IoError> {
        self.trials.has_begun(command).then_some(self.error)
    }
}

impl Trials {
    fn index(command: Command) -> usize {
        usize::from(!matches!(command, Command::Read | Command::Cache | Command::BlockStatus))
    }

    fn has_begun(self, command: Command) -> bool {
        self.0[Self::index(command)].is_some()
    }

    fn are_over(self) -> bool {
        self.0.iter().flatten().all(|began| began.elapsed() >= TRIAL_TIME)
    }
}

impl Unseen {
    fn note_success(&mut self) {
        let now = Instant::now();
        let run = self.last_run.filter(|run| now - run.last < STUCK_AFTER);
        self.in_service += run.map_or(Duration::ZERO, |run| now - run.last);
        self.last_run = Some(Run { first: run.map_or(now, |run| run.first), last: now });
    }

    fn has_ended(&mut self, now: Instant, is_idle: bool, outage: &Outage<IoError>) -> bool {
        self.idle_since = is_idle.then(|| self.idle_since.unwrap_or(now));
        self.idle_since.is_some_and(|since| now - since >= QUIET_MIN)
            || self.in_service >= UNSEEN_SERVICE_MAX
            || (self.is_long_overdue(outage) && outage.standstill() < STUCK_AFTER)
    }

    fn is_due(&self, outage: &Outage<IoError>) -> bool {
        outage.waited(self.since) >= PATIENCE
            && self.out_for(outage) >= PATIENCE
            && outage.standstill() >= STUCK_AFTER
    }

    fn is_long_overdue(&self, outage: &Outage<IoError>) -> bool {
        self.out_for(outage) >= PATIENCE + UNSEEN_OVERDUE_MAX
    }

    fn out_for(&self, outage: &Outage<IoError>) -> Duration {
        // The disk had been stuck for a second before.
        (outage.waited(self.since) + STUCK_AFTER).saturating_sub(self.in_service)
    }
}
