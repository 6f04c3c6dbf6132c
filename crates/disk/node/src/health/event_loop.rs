//! Measuring how long the event loops that serve guests are held up, which delays every request whatever it waits for.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use kelpie_env::Instant;
use kelpie_node_api::Histogram;

use crate::wiring::context::Context;

/// Each look wakes an idle node, so they are only samples: a shorter hold-up may fall between two.
const LOOK_EVERY: Duration = Duration::from_millis(50);
/// Timers are rounded up by as much as this, even on an idle loop.
const TIMER_RESOLUTION: Duration = Duration::from_millis(1);
/// A hold-up counts as lasting if it shows in the mean of each of this many periods.
const PERIODS: usize = 4;
const PERIOD: Duration = Duration::from_secs(1);

/// Tells a node that is short of CPU from one that was held up once.
#[derive(Default)]
struct LastingDelay {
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

    fn get(&self) -> Duration {
        self.means.iter().copied().min().filter(|_| self.means.len() == PERIODS).unwrap_or_default()
    }
}

/// The delays that have been measured.
pub(crate) struct EventLoopWatch {
    cx: Rc<Context>,
    delays: RefCell<Histogram>,
    lasting_delay: RefCell<LastingDelay>,
}

impl EventLoopWatch {
    pub fn new(cx: &Rc<Context>) -> Rc<Self> {
        Rc::new(Self { cx: cx.clone(), delays: RefCell::default(), lasting_delay: RefCell::default() })
    }

    /// Records by how much a timer runs late, and then the slowest busy shard.
    pub async fn watch(&self) {
        loop {
            let due = self.cx.rt().now() + LOOK_EVERY;
            self.cx.rt().sleep_until(due).await;
            self.cx.shards.ping_busy().await;
            let delay = self.cx.rt().now() - (due + TIMER_RESOLUTION);
            self.delays.borrow_mut().record(delay.as_micros() as u64);
            self.lasting_delay.borrow_mut().record(delay, self.cx.rt().now());
        }
    }

    pub fn delays(&self) -> Histogram {
        self.delays.borrow().clone()
    }

    /// How late the loops have been running for some seconds.
    pub fn lasting_delay(&self) -> Duration {
        self.lasting_delay.borrow().get()
    }
}
