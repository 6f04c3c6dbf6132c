//! Measuring how long the event loops that serve guests are held up, which delays every request whatever it waits for.

use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use kelpie_env::Instant;

use crate::Node;

/// Each look wakes an idle node, so they are only samples: a shorter hold-up may fall between two.
const LOOK_EVERY: Duration = Duration::from_millis(50);
/// Timers are rounded up by as much as this, even on an idle loop.
const TIMER_RESOLUTION: Duration = Duration::from_millis(1);
/// A hold-up counts as lasting if it shows in the mean of each of this many periods.
const PERIODS: usize = 4;
const PERIOD: Duration = Duration::from_secs(1);

/// Tells a node that is short of CPU from one that was held up once.
#[derive(Default)]
pub(crate) struct LastingDelay {
    /// Of the latest periods.
    means: VecDeque<Duration>,
    period_began: Instant,
    sum: Duration,
    samples: u32,
}

impl LastingDelay {
    fn record(&mut self, delay: Duration, now: Instant) {
        (self.sum, self.samples) = (self.sum + delay, self.samples + 1);
        if now - self.period_began >= PERIOD {
            self.means.truncate(PERIODS - 1);
            self.means.push_front(self.sum / self.samples);
            (self.period_began, self.sum, self.samples) = (now, Duration::ZERO, 0);
        }
    }

    pub fn get(&self) -> Duration {
        self.means.iter().copied().min().filter(|_| self.means.len() == PERIODS).unwrap_or_default()
    }
}

impl Node {
    /// Returns once the keeper's thread and every shard's have had a turn.
    pub async fn ping_threads(&self) {
        futures::join!(self.keeper.read(|_| ()), self.shards.each(|_| ()));
    }

    /// Records by how much a timer runs late, and then the slowest busy shard. It is left to the caller to start, since
    /// in the simulator work takes no time.
    pub async fn watch_event_loop(self: Rc<Self>) {
        loop {
            let due = self.rt().now() + LOOK_EVERY;
            self.rt().sleep_until(due).await;
            self.shards.ping_busy().await;
            let delay = self.rt().now() - (due + TIMER_RESOLUTION);
            self.event_loop_delays.borrow_mut().record(delay.as_micros() as u64);
            self.lasting_delay.borrow_mut().record(delay, self.rt().now());
        }
    }
}
