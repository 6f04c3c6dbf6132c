//! One timer for the housekeeping of all connections. It stops when there are none.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::task::{Context, Waker};
use std::time::Duration;

const PERIOD: Duration = Duration::from_millis(500);

/// How many ticks make up `duration`.
pub const fn ticks(duration: Duration) -> u32 {
    (duration.as_millis() / PERIOD.as_millis()) as u32
}

#[derive(Default)]
pub struct Ticker {
    count: Cell<u64>,
    waiting: RefCell<Vec<Waker>>,
}

impl Ticker {
    /// Whether there has been a tick since `seen` was last passed in. Wakes the task at the next.
    pub fn ticked(self: &Rc<Self>, seen: &mut Option<u64>, context: &Context) -> bool {
        let before = seen.replace(self.count.get());
        if before == *seen {
            return false;
        }
        let mut waiting = self.waiting.borrow_mut();
        if waiting.is_empty() {
            tokio::task::spawn_local(self.clone().tick());
        }
        waiting.push(context.waker().clone());
        before.is_some()
    }

    async fn tick(self: Rc<Self>) {
        tokio::time::sleep(PERIOD).await;
        self.count.set(self.count.get() + 1);
        self.waiting.take().into_iter().for_each(Waker::wake);
    }
}
