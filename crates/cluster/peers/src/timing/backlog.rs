//! Telling a call that waits in a long queue from one that is lost.
//!
//! Under overload a lane's queue may be longer than its calls' timeout. If each were then given up and sent again,
//! the node would work only on requests that nobody waits for any more. So a timeout runs from the last answer
//! to a call that was ahead in the queue. There are only so many of those, so a lost call still times out.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use kelpie_env::{Instant, Lane};
use kelpie_types::{Map, NodeId};

use crate::Kind;

/// A lane has a backlog while its answers take this long.
const WAIT_MIN: Duration = Duration::from_millis(250);
/// Queues fill and empty as checkpoints free memory, so a long one is remembered for this long.
const MEMORY: Duration = Duration::from_secs(10);
/// Requests that run together end in any order. So one that was sent this much later counts as ahead too.
const REORDERING: Duration = Duration::from_secs(1);

pub(crate) type Queue = (NodeId, Lane);

#[derive(Default)]
pub(crate) struct Backlogs {
    queues: RefCell<Map<Queue, Backlog>>,
    /// Calls from before this time were slow because of an outage, and so say nothing of the next burst.
    forgotten_at: Cell<Instant>,
}

/// Two of a lane's slow answers.
#[derive(Clone, Copy)]
struct Backlog {
    latest: Answer,
    slowest: Answer,
    /// A call that was made after both has been answered quickly, or most nodes are no longer late.
    has_emptied: bool,
}

#[derive(Clone, Copy)]
struct Answer {
    asked_at: Instant,
    at: Instant,
}

/// The queue that the call waits in, if it carries guests' data. Other calls' time limits are strict.
pub(crate) fn queue_of(to: NodeId, kind: Kind, lane: Lane) -> Option<Queue> {
    matches!(kind.family(), Kind::Append | Kind::Stage | Kind::Merge | Kind::Read).then_some((to, lane))
}

impl Backlogs {
    /// How long it took, unless it has been forgotten.
    fn wait(&self, Answer { asked_at, at }: Answer, now: Instant) -> Duration {
        if now - at < MEMORY && asked_at >= self.forgotten_at.get() { at - asked_at } else { Duration::ZERO }
    }

    pub fn note_answer(&self, queue: Queue, asked_at: Instant, now: Instant) {
        if now - asked_at >= WAIT_MIN {
            let (latest, mut all) = (Answer { asked_at, at: now }, self.queues.borrow_mut());
            let old = all.get(&queue).map(|old| old.slowest);
            let slowest = old.filter(|&old| self.wait(old, now) > self.wait(latest, now)).unwrap_or(latest);
            all.insert(queue, Backlog { latest, slowest, has_emptied: false });
        } else if let Some(backlog) = self.queues.borrow_mut().get_mut(&queue) {
            backlog.has_emptied |= asked_at >= backlog.latest.at;
        }
    }

    /// The last time since which two nodes have each given a slow answer.
    pub fn last_shared_queueing(&self) -> Option<Instant> {
        let all = self.queues.borrow();
        let answers = || all.iter().map(|(&(node, _), backlog)| (backlog.latest.at, node));
        let (_, latest) = answers().max()?;
        answers().filter(|&(_, node)| node != latest).map(|(at, _)| at).max()
    }

    pub fn longest_of_all(&self, now: Instant) -> Duration {
        self.queues.borrow().keys().map(|&queue| self.longest_wait(queue, now)).max().unwrap_or_default()
    }

    /// For when the trouble that made most queues long is over.
    pub fn note_emptied(&self) {
        self.queues.borrow_mut().values_mut().for_each(|backlog| backlog.has_emptied = true);
    }

    pub fn forget(&self, now: Instant) {
        self.forgotten_at.set(now);
    }

    /// When a call that was made at `asked_at` last moved up in its queue.
    pub fn last_progress(&self, queue: Queue, asked_at: Instant) -> Instant {
        let latest = self.queues.borrow().get(&queue).map(|backlog| backlog.latest);
        let ahead = latest.filter(|answer| answer.asked_at <= asked_at + REORDERING);
        ahead.map_or(asked_at, |answer| answer.at.max(asked_at))
    }

    pub fn longest_wait(&self, queue: Queue, now: Instant) -> Duration {
        let backlog = self.queues.borrow().get(&queue).copied();
        backlog.map_or(Duration::ZERO, |it| self.wait(it.slowest, now).max(self.wait(it.latest, now)))
    }

    /// The same, but zero if the queue has since been seen to be short.
    pub fn standing_wait(&self, queue: Queue, now: Instant) -> Duration {
        let has_emptied = self.queues.borrow().get(&queue).is_none_or(|it| it.has_emptied);
        if has_emptied { Duration::ZERO } else { self.longest_wait(queue, now) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_answers_to_calls_ahead_are_progress() {
        let (backlogs, queue) = (Backlogs::default(), (NodeId(1), Lane::GuestBulk));
        let at = |seconds| Instant::default() + Duration::from_secs(seconds);
        backlogs.note_answer(queue, at(1), at(6));
        assert_eq!(backlogs.last_progress(queue, at(2)), at(6));
        assert_eq!(backlogs.last_progress((NodeId(1), Lane::Guest), at(2)), at(2));
        backlogs.note_answer(queue, at(4), at(7));
        assert_eq!(backlogs.last_progress(queue, at(2)), at(2));
        assert_eq!([15, 16, 17].map(|now| backlogs.longest_wait(queue, at(now)).as_secs()), [5, 3, 0]);
    }
}
