//! A machine's own clock, which starts anywhere and may run fast or slow, or stop.

use std::cell::Cell;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll};

use kelpie_env::Instant;

use crate::executor::{Event, Executor, TimerId};

const MILLION: u64 = 1_000_000;

pub(crate) struct Clock {
    executor: Rc<Executor>,
    id: u64,
    /// True time and this clock's reading, when the rate last changed.
    origin: Cell<(u64, u64)>,
    /// Its nanoseconds in a true millisecond.
    rate: Cell<u64>,
    is_stopped: Cell<bool>,
}

impl Clock {
    pub fn new(executor: Rc<Executor>, reading: u64) -> Rc<Self> {
        let origin = Cell::new((executor.now(), reading));
        let id = executor.serial();
        Rc::new(Self { id, origin, rate: Cell::new(MILLION), is_stopped: Cell::new(false), executor })
    }

    pub fn now(&self) -> Instant {
        let (time, reading) = self.origin.get();
        let passed = if self.is_stopped.get() { 0 } else { self.executor.now() - time };
        let rate = self.rate.get();
        Instant(reading + passed / MILLION * rate + passed % MILLION * rate / MILLION)
    }

    pub fn set_drift(&self, parts_per_million: i64) {
        assert!(parts_per_million > -(MILLION as i64), "a clock must go forward");
        self.origin.set((self.executor.now(), self.now().0));
        let rate = MILLION.saturating_add_signed(parts_per_million);
        // A kernel's timers go by its clock. Left as they were, these would be late by a clock that has sped up.
        if self.rate.replace(rate) != rate {
            self.executor.wake_sleepers(self.id);
        }
    }

    /// Only while nothing runs that could sleep on it.
    pub fn set_stopped(&self, is_stopped: bool) {
        if is_stopped != self.is_stopped.get() {
            self.origin.set((self.executor.now(), self.now().0));
            self.is_stopped.set(is_stopped);
        }
    }

    pub fn sleep_until(self: &Rc<Self>, deadline: Instant) -> Sleep {
        Sleep { clock: self.clone(), deadline, timer: None, armed_at_rate: 0 }
    }

    /// The true time of a reading still to come, unless it is centuries away.
    fn time_of(&self, deadline: Instant) -> Option<u64> {
        let (time, reading) = self.origin.get();
        let wait = (u128::from(deadline.0 - reading) * u128::from(MILLION)).div_ceil(self.rate.get().into());
        i64::try_from(u128::from(time) + wait).ok().map(i64::unsigned_abs)
    }
}

pub(crate) struct Sleep {
    clock: Rc<Clock>,
    deadline: Instant,
    timer: Option<TimerId>,
    armed_at_rate: u64,
}

impl Sleep {
    fn disarm(&mut self) {
        if let Some(id) = self.timer.take() {
            self.clock.executor.cancel(id);
        }
    }
}

impl Future for Sleep {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        if self.clock.now() >= self.deadline {
            return Poll::Ready(());
        }
        let (now, waker) = (self.clock.executor.now(), context.waker());
        let is_same_rate = self.armed_at_rate == self.clock.rate.get();
        match self.timer.filter(|&(due, _)| due > now && is_same_rate) {
            // It keeps its place among timers that are due together. If a new waker made a new timer, schedules would
            // depend on `will_wake`, which is only a best effort.
            Some(timer) => self.clock.executor.redirect(timer, waker),
            None => {
                self.disarm();
                self.armed_at_rate = self.clock.rate.get();
                if let Some(time) = self.clock.time_of(self.deadline) {
                    let wake = Event::Wake { waker: waker.clone(), clock: self.clock.id };
                    self.timer = Some(self.clock.executor.at(time, wake));
                }
            }
        }
        Poll::Pending
    }
}

impl Drop for Sleep {
    fn drop(&mut self) {
        self.disarm();
    }
}
