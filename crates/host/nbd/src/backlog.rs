//! Answering on time for the part of a client's queue that the node can't see.
//!
//! [`Outage`] times a request from when it came. But a client may keep requests to itself until others are answered,
//! as QEMU does beyond 16, or have sent more than [`crate::read_ahead`] has room for. Nothing says how old those are.
//! The rule lets any request fail once its disk is out of service. So if there may be such requests, the connection
//! then *drains* them, as it does once they may have waited through 25 s of separate outages:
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

use kelpie_event_loop::{Came, Outage};
use kelpie_nbd_wire::transmission::Command;
use kelpie_node_api::{IoError, OutagePolicy, PATIENCE, Volume};
use tokio::time::Instant;

use crate::read_ahead::STUCK_AFTER;
use crate::unseen::Unseen;
use crate::window::{Arrivals, Counts, Window};

/// The first step of a drain.
const TRIAL_TIME: Duration = Duration::from_millis(500);
/// A client that sends nothing for this long after an answer has nothing queued.
pub const QUIET_MIN: Duration = Duration::from_millis(300);
/// In an unseen queue, the request that is left running may be overdue itself, so another takes its place this often.
const PROBE_TIME_MAX: Duration = Duration::from_secs(1);
/// The same, for each of QEMU's batches. A draining connection looks at the time every 20 ms.
const BATCH_TIME_MAX: Duration = Duration::from_millis(30);
/// After such a batch, this many requests are refused with none left running, if they come within this time.
const UNPROBED_MAX: usize = 256;
const UNPROBED_TIME_MAX: Duration = Duration::from_millis(100);
/// For this much of its drain, an unseen queue's client gets no replies, so that it can't replace what is refused.
const REFUSALS_HOLD_MAX: Duration = Duration::from_millis(1500);
/// An unseen queue on a slow link is read and thrown away this much sooner, and its errors wait.
const SLOW_LINK_LEAD: Duration = Duration::from_secs(8);
/// A client that replaces each request that fails is never quiet.
const DRAIN_TIME_MAX: Duration = Duration::from_secs(3);

const _: () = assert!(
    STUCK_AFTER.as_millis() + PATIENCE.as_millis() + DRAIN_TIME_MAX.as_millis() + TRIAL_TIME.as_millis()
        < 30_000
);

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
    pub is_trying_disk: bool,
    pub arrivals: Arrivals,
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
    window: Window,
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
    /// When a request was last running, and when one began to after none had for a while.
    last_tried: Instant,
    tried_again: Option<Instant>,
    /// It has begun ahead of its time, for the sake of a slow link.
    is_early: bool,
    holds_refusals: bool,
    /// When a request that was left running in QEMU's batch last failed, and how many have come since.
    probed: Option<(Instant, usize)>,
}

impl Backlog {
    pub fn new(may_be_qemu: bool) -> Self {
        Self { may_be_qemu, ..Self::default() }
    }

    /// The connection is stuck, and has no room to read further ahead.
    pub fn note_out_of_sight(&mut self, is_link_slow: bool) {
        self.unseen.get_or_insert_with(|| Unseen::begin(is_link_slow));
    }

    pub fn note_success(&mut self, command: Command, queued_since: Option<Instant>) {
        (self.drain, self.trials) = (None, Trials::default());
        self.unseen.iter_mut().for_each(|unseen| unseen.note_success(queued_since));
        self.window.note_success(command);
    }

    /// For the end of each turn.
    pub fn note_counts(&mut self, counts: Counts, volume: &impl Volume) {
        self.window.note_counts(counts, self.unseen.is_some(), || {
            self.may_be_qemu && volume.outage() == OutagePolicy::Fail
        });
    }

    /// A request or a piece of one has been read, or has failed.
    pub fn note_activity(&mut self, command: Command) {
        self.trials.0[Trials::index(command)].get_or_insert_with(Instant::now);
        if let Some(drain) = &mut self.drain {
            drain.last_activity = Instant::now();
            drain.probed.iter_mut().for_each(|(_, count)| *count += 1);
        }
        self.unseen.iter_mut().for_each(Unseen::note_activity);
    }

    /// Whether time alone can change it.
    pub fn exists(&self) -> bool {
        self.drain.is_some() || self.unseen.is_some()
    }

    /// Whether a new connection's would do as well.
    pub fn is_blank(&self) -> bool {
        !self.exists() && !self.window.has_stalled()
    }

    pub fn is_draining(&self) -> bool {
        self.drain.is_some()
    }

    pub fn holds_last_answer(&self) -> bool {
        self.is_draining() && !self.may_be_qemu
    }

    /// Whether a batch may be refused whole. Giving each its moment would get through too few of them.
    pub fn has_just_probed(&self) -> bool {
        let probed = self.drain.as_ref().and_then(|drain| drain.probed);
        // Each request is noted when it is read, and again when it fails.
        probed.is_some_and(|(at, count)| count < 2 * UNPROBED_MAX && at.elapsed() < UNPROBED_TIME_MAX)
    }

    /// As [`Unseen::holds_replies`], for a queue that is being refused.
    pub fn holds_refusals(&self) -> bool {
        self.drain.as_ref().is_some_and(|drain| drain.holds_refusals)
    }

    /// For the next request. `queued_since` is unset if it is yet to come.
    pub fn refusal(&self, queued_since: Option<Instant>) -> Option<Refusal> {
        let drain = self.drain.as_ref().filter(|drain| drain.is_refusing && self.trials.are_over())?;
        // The disk may have come back while nothing was trying it.
        let is_being_tried_again = drain.tried_again.is_some_and(|at| at.elapsed() < BATCH_TIME_MAX);
        if drain.last_tried.elapsed() >= QUIET_MIN || is_being_tried_again {
            return None;
        }
        queued_since
            .is_none_or(|since| drain.suspects.includes(since))
            .then_some(Refusal { error: drain.error, trials: self.trials })
    }

    pub fn holds_replies(&self) -> bool {
        self.unseen.as_ref().is_some_and(Unseen::holds_replies)
    }

    /// For the end of each turn.
    pub fn update(&mut self, outage: &Outage<IoError>, situation: &Situation) {
        if !self.exists() && outage.timeouts().is_none() && !self.window.is_due(outage) {
            return;
        }
        let now = Instant::now();
        self.unseen.take_if(|unseen| unseen.has_ended(now, situation.is_idle, outage));
        self.begin_drain_if_due(now, outage, situation);
        let Some(drain) = &mut self.drain else { return };

        if situation.is_trying_disk && now - std::mem::replace(&mut drain.last_tried, now) >= QUIET_MIN {
            drain.tried_again = Some(now);
        }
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
        // The request that is left running mustn't be in the way of one that can't be refused.
        let needs_room =
            situation.is_monopolised || situation.next.is_some_and(|it| !self.trials.has_begun(it));
        if drain.is_early {
            drain.holds_refusals = true;
            if outage.timeouts().is_none() && now - drain.began < SLOW_LINK_LEAD {
                if needs_room {
                    outage.expire(drain.suspects, drain.error);
                }
                return;
            }
            (drain.is_early, drain.began) = (false, now);
        }
        // A client that has had no replies has sent nothing new. So when it is quiet, the end of its queue has come.
        self.unseen.take_if(|_| drain.holds_refusals && now - drain.last_activity >= QUIET_MIN);
        let holds_refusals = self.unseen.is_some() && now - drain.began < REFUSALS_HOLD_MAX;
        if std::mem::replace(&mut drain.holds_refusals, holds_refusals) && !holds_refusals {
            // It may have held more back, until it had them.
            drain.last_activity = now;
        }
        let is_quiet = now - drain.last_activity >= QUIET_MIN;
        // No request can be answered before it has come, and a link may be slow to bring an unseen queue.
        let is_over = is_quiet || (self.unseen.is_none() && now - drain.began >= DRAIN_TIME_MAX);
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
            if self.may_be_qemu && situation.is_trying_disk && !needs_room {
                drain.probed = Some((now, 0));
            }
        }
        if is_over {
            (self.drain, self.unseen) = (None, None);
            self.window.note_drained();
        }
    }

    fn begin_drain_if_due(&mut self, now: Instant, outage: &Outage<IoError>, situation: &Situation) {
        let timeouts = outage.out_of_service();
        let new_timeouts = timeouts.filter(|it| self.last_timeout.replace(it.last) != Some(it.last));
        // Otherwise every request has been seen, and has a time limit of its own.
        let may_hide_requests = self.unseen.is_some()
            || situation.has_overflowed
            || self.window.may_have_filled(situation.arrivals);
        let is_due = (new_timeouts.is_some() && may_hide_requests)
            || self.unseen.as_ref().is_some_and(|unseen| unseen.is_due(outage, Duration::ZERO))
            || self.window.is_due(outage);
        let needs_lead = |unseen: &Unseen| unseen.is_link_slow && unseen.is_due(outage, SLOW_LINK_LEAD);
        if self.drain.is_some() || !(is_due || self.unseen.as_ref().is_some_and(needs_lead)) {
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
            last_tried: now,
            tried_again: None,
            is_early: !is_due,
            holds_refusals: false,
            probed: None,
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
