//! Charging for CPU time. A process has one core, for which its ready tasks queue.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use crate::executor::TaskId;

/// For how long each step keeps a machine's core busy.
///
/// By default work takes no time, so that a test's timing depends only on the faults that it sets. Give costs to
/// see what a shortage of CPU does: without them retries are free, and no storm of them can show.
/// See `journal/short-of-cpu.md`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CpuCosts {
    /// Receiving a message takes one.
    pub poll: Duration,
    /// Sending a request or a reply.
    pub message: Duration,
}

#[derive(Default)]
pub(crate) struct Core {
    /// The machine's.
    costs: Rc<Cell<CpuCosts>>,
    busy_until: Cell<u64>,
    /// The executor has a dispatch pending exactly while this isn't empty.
    pub run_queue: RefCell<VecDeque<TaskId>>,
}

impl Core {
    pub fn new(costs: Rc<Cell<CpuCosts>>) -> Self {
        Self { costs, ..Self::default() }
    }

    pub fn is_free_of_charge(&self) -> bool {
        self.costs.get() == CpuCosts::default()
    }

    pub fn busy_until(&self) -> u64 {
        self.busy_until.get()
    }

    pub fn charge_poll(&self, now: u64) {
        self.charge(self.costs.get().poll, now);
    }

    pub fn charge_message(&self, now: u64) {
        self.charge(self.costs.get().message, now);
    }

    fn charge(&self, cost: Duration, now: u64) {
        self.busy_until.update(|until| until.max(now) + cost.as_nanos() as u64);
    }
}
