//! The one place where overlapping writes are put in order.
//!
//! A write waits here for the earlier ones that share a block with it, and stays until it has its
//! position in the log. So a partial block is completed by one write at a time, and writes that overlap
//! take effect in the order that they came. A read waits for those writes too, but holds nobody up. If it
//! passed one whose client had gone, it would show that write not to have happened, which then would.
//! That can't be so of a write from the read's own connection, which it passes if drives are full.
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
    clients: Cell<u64>,
}

/// Tells one connection's writes from another's.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct ClientId(u64);

/// A read's place among the writes. It holds nobody up.
pub(crate) struct Place<'a> {
    order: &'a Order,
    number: u64,
    blocks: Range<u64>,
}

struct Queued {
    number: u64,
    /// None for the gateway's own writes.
    client: Option<ClientId>,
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
    pub fn new_client(&self) -> ClientId {
        ClientId(self.clients.replace(self.clients.get() + 1))
    }

    pub fn join(&self, client: Option<ClientId>, blocks: Range<u64>) -> Turn<'_> {
        let number = self.arrivals.replace(self.arrivals.get() + 1);
        self.queue.borrow_mut().push_back(Queued { number, client, blocks: blocks.clone(), left: None });
        Turn { order: self, number, blocks }
    }

    /// Behind every write to `blocks` that has come by this call.
    pub fn place(&self, blocks: Range<u64>) -> Place<'_> {
        Place { order: self, number: self.arrivals.get(), blocks }
    }

    async fn until_clear(&self, before: u64, blocks: &Range<u64>, passing: Option<ClientId>) {
        while let Some(left) = self.last_in_the_way(before, blocks, passing) {
            Wait::Overlap.during(left.notified()).await;
        }
    }

    /// Gives the signal of the newest earlier write to any of `blocks`, which is likely to leave last.
    fn last_in_the_way(
        &self,
        before: u64,
        blocks: &Range<u64>,
        passing: Option<ClientId>,
    ) -> Option<Rc<Signal>> {
        let mut queue = self.queue.borrow_mut();
        let earlier = queue.partition_point(|queued| queued.number < before);
        let is_passed = |queued: &Queued| passing.is_some() && queued.client == passing;
        let last = queue
            .range_mut(..earlier)
            .rfind(|queued| overlap(&queued.blocks, blocks) && !is_passed(queued))?;
        (!broken(Rule::IgnoreOverlap)).then(|| last.left.get_or_insert_default().clone())
    }
}

impl Place<'_> {
    /// Waits until every earlier write has its position or has been given up, except those of the client `passing`.
    pub async fn reached(&self, passing: Option<ClientId>) {
        self.order.until_clear(self.number, &self.blocks, passing).await;
    }
}

impl Turn<'_> {
    pub async fn reached(&self) {
        self.order.until_clear(self.number, &self.blocks, None).await;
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
