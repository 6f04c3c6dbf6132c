//! One timer for the housekeeping of all connections. Those with nothing under way don't use it.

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

/// One connection's wish to be woken at the next tick: the count when it was made.
#[derive(Default)]
pub struct Alarm(Option<u64>);

impl Ticker {
    /// Wakes the task at the next tick.
    pub fn set(self: &Rc<Self>, alarm: &mut Alarm, context: &Context) {
        if alarm.0.is_some() {
            return;
        }
        alarm.0 = Some(self.count.get());
        let mut waiting = self.waiting.borrow_mut();
        if waiting.is_empty() {
            tokio::task::spawn_local(self.clone().tick());
        }
        waiting.push(context.waker().clone());
    }

    /// Whether there has been a tick since the alarm was set. If so, it is set no longer.
    pub fn has_rung(&self, alarm: &mut Alarm) -> bool {
        alarm.0.take_if(|count| *count != self.count.get()).is_some()
    }

    async fn tick(self: Rc<Self>) {
        tokio::time::sleep(PERIOD).await;
        self.count.set(self.count.get() + 1);
        self.waiting.take().into_iter().for_each(Waker::wake);
    }
}
