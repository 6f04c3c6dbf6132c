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
use std::rc::Rc;

use kelpie_env::sabotage::{Rule, broken};
use kelpie_env::{Signal, Wait};

#[derive(Default)]
pub(crate) struct Order {
    queue: RefCell<VecDeque<Queued>>,
    arrivals: Cell<u64>,
}

struct Queued {
    number: u64,
    blocks: Range<u64>,
    /// Made once a request waits for this write. A signal for the whole queue would wake them all each time.
    left: Option<Rc<Signal>>,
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
        self.queue.borrow_mut().push_back(Queued { number, blocks: blocks.clone(), left: None });
        Turn { order: self, number, blocks }
    }

    /// Waits until every write to `blocks` that has come by this call has its position, or has been given up.
    pub fn earlier_writes(&self, blocks: Range<u64>) -> impl Future<Output = ()> {
        self.until_clear(self.arrivals.get(), blocks)
    }

    async fn until_clear(&self, before: u64, blocks: Range<u64>) {
        while let Some(left) = self.last_in_the_way(before, &blocks) {
            Wait::Overlap.during(left.notified()).await;
        }
    }

    /// Gives the signal of the newest earlier write to any of `blocks`, which is likely to leave last.
    fn last_in_the_way(&self, before: u64, blocks: &Range<u64>) -> Option<Rc<Signal>> {
        let mut queue = self.queue.borrow_mut();
        let earlier = queue.partition_point(|queued| queued.number < before);
        let last = queue.range_mut(..earlier).rfind(|queued| overlap(&queued.blocks, blocks))?;
        (!broken(Rule::IgnoreOverlap)).then(|| last.left.get_or_insert_default().clone())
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
        let index = queue.binary_search_by_key(&self.number, |queued| queued.number);
        let queued =
            index.ok().and_then(|index| queue.remove(index)).expect("a turn has its place until now");
        if let Some(left) = queued.left {
            left.notify();
        }
    }
}
