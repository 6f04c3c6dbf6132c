//! The one place where overlapping writes are put in order.
//!
//! A write waits here for the earlier ones that share a block with it, and stays until it has its
//! position in the log. So a partial block is completed by one write at a time, and writes that overlap
//! take effect in the order that they came. A read waits for those writes too, but holds nobody up. If it
//! passed one whose client had gone, it would show that write not to have happened, which then would.
//!
//! A request takes its place before it is throttled, since those waits don't always end in order.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::ops::Range;

use kelpie_env::sabotage::{Rule, broken};
use kelpie_env::{Signal, Wait};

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
    blocks: Range<u64>,
}

pub(crate) fn overlap(one: &Range<u64>, other: &Range<u64>) -> bool {
    one.start < other.end && other.start < one.end
}

impl Order {
    pub fn join(&self, blocks: Range<u64>) -> Turn<'_> {
        let number = self.arrivals.replace(self.arrivals.get() + 1);
        self.queue.borrow_mut().push_back((number, blocks.clone()));
        Turn { order: self, number, blocks }
    }

    /// Waits until every write to `blocks` that has come by this call has its position, or has been given up.
    pub fn earlier_writes(&self, blocks: Range<u64>) -> impl Future<Output = ()> {
        self.until_clear(self.arrivals.get(), blocks)
    }

    async fn until_clear(&self, before: u64, blocks: Range<u64>) {
        let is_clear = || {
            let queue = self.queue.borrow();
            let mut earlier = queue.iter().take_while(|(number, _)| *number < before);
            !earlier.any(|(_, other)| overlap(other, &blocks)) || broken(Rule::IgnoreOverlap)
        };
        Wait::Overlap.during(self.left.until(|| is_clear().then_some(()))).await;
    }
}

impl Turn<'_> {
    pub async fn reached(&self) {
        self.order.until_clear(self.number, self.blocks.clone()).await;
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        let mut queue = self.order.queue.borrow_mut();
        if let Ok(index) = queue.binary_search_by_key(&self.number, |(number, _)| *number) {
            queue.remove(index);
        }
        self.order.left.notify();
    }
}
