//! The one place where overlapping writes are put in order.
//!
//! A write waits here for the earlier ones that share a block with it, and stays until it has its
//! position in the log. So a partial block is completed by one write at a time, and writes that overlap
//! take effect in the order that they came. A read waits for those writes too, but holds nobody up. If it
//! passed one whose client had gone, it would show that write not to have happened, which then would.
//! That can't be so of a write from the read's own connection, which it passes if drives are full.
//!
//! A request takes its place before it is throttled, since those waits don't always end in order.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::VecDeque;
use std::ops::{Range, RangeInclusive};
use std::rc::{Rc, Weak};

use bytes::Bytes;
use kelpie_env::sabotage::{Rule, broken};
use kelpie_env::{Signal, Wait};

use crate::io::pause::Pause;

#[derive(Default)]
pub(crate) struct Order {
    queue: RefCell<VecDeque<Queued>>,
    arrivals: Cell<u64>,
    clients: Cell<u64>,
    /// How many [`Barrier`]s there are.
    barriers: Cell<usize>,
    /// It counts as a barrier too.
    pub pause: Pause,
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
    /// It says that this one has left, or has been offered a sequel.
    changed: Option<Rc<Signal>>,
    sequel: Weak<Sequel>,
    has_offered: bool,
}

/// A write's part of its first block, which the write before may log with its own part. See `disk/edges.rs`.
///
/// It lives for as long as its write is unanswered.
pub(crate) struct Sequel {
    start: u64,
    /// They reach the end of the block.
    bytes: Bytes,
    logged: OnceCell<Logged>,
}

/// Where the write before has appended a sequel.
#[derive(Clone)]
pub(crate) struct Logged {
    /// Its number.
    pub session: u64,
    /// Those of all that write's records.
    pub serials: RangeInclusive<u64>,
}

/// While there is one, no sequel is offered.
pub(crate) struct Barrier<'a>(&'a Order);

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

    /// Takes a number in the order of arrival.
    pub fn arrive(&self) -> u64 {
        self.arrivals.replace(self.arrivals.get() + 1)
    }

    pub fn join(&self, client: Option<ClientId>, blocks: Range<u64>) -> Turn<'_> {
        let number = self.arrive();
        self.queue.borrow_mut().push_back(Queued {
            number,
            client,
            blocks: blocks.clone(),
            changed: None,
            sequel: Weak::new(),
            has_offered: false,
        });
        Turn { order: self, number, blocks }
    }

    /// Behind every write to `blocks` that has come by this call.
    pub fn place(&self, blocks: Range<u64>) -> Place<'_> {
        Place { order: self, number: self.arrivals.get(), blocks }
    }

    pub fn barrier(&self) -> Barrier<'_> {
        self.barriers.update(|count| count + 1);
        Barrier(self)
    }

    async fn until_clear(&self, before: u64, blocks: &Range<u64>, passing: Option<ClientId>) {
        while let Some(changed) = self.last_in_the_way(before, blocks, passing) {
            Wait::Overlap.during(changed.notified()).await;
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
        (!broken(Rule::IgnoreOverlap)).then(|| last.changed.get_or_insert_default().clone())
    }
}

impl Place<'_> {
    /// Waits until every earlier write has its position or has been given up, except those of the client `passing`.
    pub async fn reached(&self, passing: Option<ClientId>) {
        self.order.until_clear(self.number, &self.blocks, passing).await;
    }
}

impl Sequel {
    pub fn new(start: u64, bytes: Bytes) -> Self {
        Self { start, bytes, logged: OnceCell::new() }
    }

    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub fn logged(&self) -> Option<&Logged> {
        self.logged.get()
    }

    pub fn note_logged(&self, logged: Logged) {
        assert!(self.logged.set(logged).is_ok(), "a sequel is offered to one write, which is appended once");
    }
}

impl Barrier<'_> {
    /// Waits until each write is in the log wholly or not at all.
    pub async fn reached(&self) {
        let last_to_have_offered = || {
            let mut queue = self.0.queue.borrow_mut();
            Some(queue.iter_mut().rfind(|queued| queued.has_offered)?.changed.get_or_insert_default().clone())
        };
        while let Some(changed) = last_to_have_offered() {
            changed.notified().await;
        }
    }
}

impl Drop for Barrier<'_> {
    fn drop(&mut self) {
        self.0.barriers.update(|count| count - 1);
    }
}

impl Turn<'_> {
    pub fn arrival(&self) -> u64 {
        self.number
    }

    pub async fn reached(&self) {
        self.order.until_clear(self.number, &self.blocks, None).await;
    }

    /// The same for one of its blocks. Nobody else changes that block from then on.
    pub async fn reached_at(&self, block: u64) {
        self.order.until_clear(self.number, &(block..block + 1), None).await;
    }

    fn index_in(&self, queue: &VecDeque<Queued>) -> usize {
        let index = queue.binary_search_by_key(&self.number, |queued| queued.number);
        index.expect("a turn has its place until it is dropped")
    }

    /// Offers a sequel to the last earlier write to its first block, if that is the same client's and ends there.
    pub fn offer(&self, sequel: impl FnOnce() -> Sequel) -> Option<Rc<Sequel>> {
        let (mut queue, first) = (self.order.queue.borrow_mut(), self.blocks.start);
        let own = self.index_in(&queue);
        let client = queue[own].client;
        let before = queue.range_mut(..own).rfind(|queued| queued.blocks.contains(&first))?;
        let is_barred = self.order.barriers.get() > 0 || self.order.pause.is_on();
        if before.client != client || before.blocks.end != first + 1 || is_barred {
            return None;
        }
        let sequel = Rc::new(sequel());
        before.sequel = Rc::downgrade(&sequel);
        before.changed.iter().for_each(|changed| changed.notify());
        queue[own].has_offered = true;
        Some(sequel)
    }

    /// Waits to be offered a sequel that begins at this byte, which may be never.
    pub async fn sequel_at(&self, start: u64) -> Rc<Sequel> {
        loop {
            let changed = {
                let mut queue = self.order.queue.borrow_mut();
                let own = self.index_in(&queue);
                match queue[own].sequel.upgrade().filter(|sequel| sequel.start == start) {
                    Some(sequel) => return sequel,
                    None => queue[own].changed.get_or_insert_default().clone(),
                }
            };
            changed.notified().await;
        }
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        let mut queue = self.order.queue.borrow_mut();
        let index = self.index_in(&queue);
        if let Some(changed) = queue.remove(index).and_then(|queued| queued.changed) {
            changed.notify();
        }
    }
}
