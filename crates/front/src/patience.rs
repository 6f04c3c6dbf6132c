//! The time limit of a request that had to queue in its front end.
//!
//! A volume times a request from when it is given it. In an outage, those behind a front end's limit would
//! get their turn only as the ones in front fail, and would then wait all over again.

use std::time::{Duration, Instant};

use crate::IoError;

/// How long a request or command waits for the cluster before it fails.
pub const PATIENCE: Duration = Duration::from_secs(25);

/// When one client's volume last ran out of patience, and what it said.
#[derive(Default)]
pub struct LastTimeout(Option<(Instant, IoError)>);

/// A request that hasn't ended by `at` fails with `error`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Deadline {
    pub at: Instant,
    pub error: IoError,
}

impl LastTimeout {
    pub fn note(&mut self, error: IoError, now: Instant) {
        if matches!(error, IoError::TimedOut | IoError::NoSpace) {
            self.0 = Some((now, error));
        }
    }

    /// None unless a request has timed out since: a queue that is due to the disk's limits is no outage.
    pub fn deadline(&self, queued_since: Instant) -> Option<Deadline> {
        let (_, error) = self.0.filter(|&(at, _)| at > queued_since)?;
        Some(Deadline { at: queued_since + PATIENCE, error })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_request_that_queued_through_a_timeout_has_a_deadline() {
        let (mut last, queued) = (LastTimeout::default(), Instant::now());
        let later = queued + Duration::from_secs(1);
        last.note(IoError::OutOfRange, later);
        assert_eq!(last.deadline(queued), None);
        last.note(IoError::NoSpace, later);
        assert_eq!(last.deadline(queued), Some(Deadline { at: queued + PATIENCE, error: IoError::NoSpace }));
        assert_eq!(last.deadline(later), None);
    }
}
