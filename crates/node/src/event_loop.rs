//! Measuring how long the node's event loop is held up, which delays every request whatever it waits for.

use std::rc::Rc;
use std::time::Duration;

use crate::Node;

/// Each look wakes an idle node, so they are only samples: a shorter hold-up may fall between two.
const LOOK_EVERY: Duration = Duration::from_millis(50);
/// Timers are rounded up by as much as this, even on an idle loop.
const TIMER_RESOLUTION: Duration = Duration::from_millis(1);

impl Node {
    /// Records by how much a timer runs late. It is left to the caller to start, since in the simulator work
    /// takes no time.
    pub async fn watch_event_loop(self: Rc<Self>) {
        loop {
            let due = self.rt().now() + LOOK_EVERY;
            self.rt().sleep_until(due).await;
            let delay = self.rt().now() - (due + TIMER_RESOLUTION);
            self.event_loop_delays.borrow_mut().record(delay.as_micros() as u64);
        }
    }
}
