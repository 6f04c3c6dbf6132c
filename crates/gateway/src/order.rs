//! The one place where overlapping writes are put in order.
//!
//! A write waits here for the earlier ones that share a block with it, and stays until it has its
//! position in the log. So a partial block is completed by one write at a time, and writes that overlap
//! take effect in the order that they came. Reads never wait here.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::ops::Range;

use kelpie_env::Signal;
use kelpie_env::sabotage::{Rule, broken};

#[derive(Default)]
pub(crate) struct Order {
    queue: RefCell<VecDeque<(u64, Range<u64>)>>,
    arrivals: Cell<u64>,
    left: Signal,
}

/// A place in the queue, given up when dropped.
pub(crate) struct Turn<'a> {
    order: &'a Order,
    number: u64,
}

impl Order {
    pub async fn turn(&self, blocks: Range<u64>) -> Turn<'_> {
        let turn = Turn { order: self, number: self.arrivals.replace(self.arrivals.get() + 1) };
        self.queue.borrow_mut().push_back((turn.number, blocks.clone()));
        let is_clear = || {
            let queue = self.queue.borrow();
            let mut earlier = queue.iter().take_while(|(number, _)| *number < turn.number);
            !earlier.any(|(_, other)| other.start < blocks.end && blocks.start < other.end)
                || broken(Rule::IgnoreOverlap)
        };
        self.left.until(|| is_clear().then_some(())).await;
        turn
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        let mut queue = self.order.queue.borrow_mut();
        if let Ok(index) = queue.binary_search_by_key(&self.number, |(number, _)| *number) {
            queue.remove(index);
        }
        if !queue.is_empty() {
            self.order.left.notify();
        }
    }
}
