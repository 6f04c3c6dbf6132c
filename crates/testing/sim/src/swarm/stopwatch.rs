//! Times an answer. Only the answering node's own pause or clock bears on its time limits, and no other's.

use std::time::Duration;

use kelpie_env::Instant;

use super::stage::Stage;
use crate::Server;

/// A clock that is off by more than this share is wrong, and isn't merely drifting.
const DRIFT_MAX: f64 = 0.05;

pub struct Stopwatch<'a> {
    stage: &'a Stage,
    server: &'a Server,
    began: Instant,
    began_by_own_clock: Instant,
    was_paused: bool,
    pauses: u64,
}

impl<'a> Stopwatch<'a> {
    pub fn start(stage: &'a Stage, server: &'a Server) -> Self {
        let (began, began_by_own_clock) = (stage.cluster.rt().now(), server.process.rt().now());
        let (was_paused, pauses) = (server.process.is_paused(), stage.pauses_of(server.index));
        Self { stage, server, began, began_by_own_clock, was_paused, pauses }
    }

    /// The true time, unless the node's clock was stopped or wrong: then it can only go by that.
    pub fn elapsed(&self) -> Duration {
        let truly = self.stage.cluster.rt().now() - self.began;
        let by_own_clock = self.by_own_clock();
        if by_own_clock.abs_diff(truly) <= truly.mul_f64(DRIFT_MAX) { truly } else { by_own_clock }
    }

    pub fn by_own_clock(&self) -> Duration {
        self.server.process.rt().now() - self.began_by_own_clock
    }

    /// Whether the node has run for this long, both truly and by its own clock.
    pub fn has_exceeded(&self, limit: Duration) -> bool {
        let was_paused = self.was_paused || self.stage.pauses_of(self.server.index) != self.pauses;
        !was_paused && self.elapsed() >= limit && self.stage.cluster.rt().now() - self.began >= limit
    }
}
