//! Getting reads to holders: one holder first, and the next when that fails or is late.
//!
//! A call costs far more than a block does. So short reads that begin together, on whichever disks, share one
//! message to each holder, and its task and timers. No read ever waits for others to join it.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::pin::pin;
use std::rc::{Rc, Weak};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use futures::FutureExt;
use kelpie_env::{Lane, yield_now};
use kelpie_epoch::{Feature, Nodes};
use kelpie_peers::{Call, Hedge, Once, Peers};
use kelpie_types::{BLOCK_SIZE, BlockData, BlockMask, BlockRuns, NodeId, ObjectId};

use super::ReadError;
use super::ranking::{QUEUEING_MAX, Ranking};
use crate::messages::{Read, ReadRuns, SHARED_BLOCKS_MAX, Wanted};

/// How long the last holder to be asked is waited for before looking elsewhere.
pub(super) const READ_TIMEOUT: Duration = Duration::from_secs(3);
/// A longer read has a message to itself, so that no short one waits for it.
const SHORT_READ_BLOCKS: usize = 7;
/// Checking this many blocks takes under 100 µs.
const CHECKSUMS_PER_YIELD: usize = 128;
/// Long reads are asked of a further holder only while fewer blocks than this are. All the answers share one link.
const HEDGED_BLOCKS_MAX: usize = 512;
/// An answer may wait behind every block that is under way. This is what one takes at 16 Mbit/s.
const TIME_PER_BLOCK: Duration = Duration::from_millis(2);

type Outcome = Result<BlockRuns, ReadError>;
type Answer = Result<BlockRuns, kelpie_store::ReadError>;

pub(super) struct Reader {
    peers: Peers,
    /// The reads that are about to be sent, to their first node or their next.
    queue: RefCell<Vec<Weak<Request>>>,
    under_way: Cell<usize>,
    blocks_under_way: Cell<usize>,
    hedged_blocks: Cell<usize>,
    hedged_reads: Cell<u64>,
}

/// Whom a read has yet to ask.
pub(super) enum Sources {
    /// The object's holders, in an order that is chosen as the read is sent.
    Holders,
    InOrder(Nodes),
}

/// A read, as its caller has it. Nothing more is done for one that is dropped.
pub(super) struct Reading(Rc<Request>);

/// One read. Only its caller owns it, so nothing more is done for a read that has ended or been given up.
struct Request {
    reader: Rc<Reader>,
    wanted: Wanted,
    blocks: usize,
    untried: RefCell<Sources>,
    /// The nodes that have it, and have yet to answer.
    awaited: RefCell<Nodes>,
    /// Its part of the reader's.
    hedged_blocks: Cell<usize>,
    /// It has been refused already, and goes on to the next node whatever each says.
    is_search: Cell<bool>,
    has_been_refused: Cell<bool>,
    /// Some node has refused it, and there is nobody left to ask while the others take their time.
    is_stalled: Cell<bool>,
    is_settled: Cell<bool>,
    outcome: Cell<Option<Outcome>>,
    caller: Cell<Option<Waker>>,
}

/// The reads in one message.
struct Batch {
    node: NodeId,
    blocks: usize,
    /// The least of its reads' [`Ranking::queueing`].
    queueing: Duration,
    is_open: bool,
    requests: Vec<Weak<Request>>,
    message: Vec<Wanted>,
}

impl Reader {
    pub fn new(peers: Peers) -> Rc<Self> {
        let (queue, under_way, blocks_under_way, hedged_blocks, hedged_reads) = Default::default();
        Rc::new(Self { peers, queue, under_way, blocks_under_way, hedged_blocks, hedged_reads })
    }

    pub fn hedged_reads(&self) -> u64 {
        self.hedged_reads.get()
    }

    /// Asks the sources in turn, without giving up on those asked before.
    pub fn read(self: &Rc<Self>, wanted: Wanted, sources: Sources) -> Reading {
        self.under_way.update(|count| count + 1);
        self.blocks_under_way.update(|count| count + wanted.blocks.len());
        if wanted.blocks.len() > SHORT_READ_BLOCKS {
            self.peers.note_long_read(wanted.blocks.len() * BLOCK_SIZE);
        }
        let request = Rc::new(Request {
            reader: self.clone(),
            blocks: wanted.blocks.len(),
            wanted,
            is_search: Cell::new(matches!(sources, Sources::InOrder(_))),
            has_been_refused: Cell::new(false),
            is_stalled: Cell::new(false),
            untried: RefCell::new(sources),
            awaited: RefCell::default(),
            hedged_blocks: Cell::new(0),
            is_settled: Cell::new(false),
            outcome: Cell::new(None),
            caller: Cell::new(None),
        });
        match self.under_way.get() {
            1 => self.dispatch(vec![Rc::downgrade(&request)]),
            _ => self.enqueue(&request),
        }
        Reading(request)
    }

    /// The queue is sent by a new task, which runs after those that are ready now have added their reads.
    fn enqueue(self: &Rc<Self>, request: &Rc<Request>) {
        let mut queue = self.queue.borrow_mut();
        queue.push(Rc::downgrade(request));
        if queue.len() == 1 {
            let this = self.clone();
            self.peers.rt().spawn(async move { this.dispatch(this.queue.take()) });
        }
    }

    fn dispatch(self: &Rc<Self>, requests: Vec<Weak<Request>>) {
        let mut ranking = Ranking::new(&self.peers, self.under_way.get());
        let mut batches: Vec<Batch> = Vec::new();
        for request in waiting(&requests) {
            let mut untried = match request.untried.replace(Sources::Holders) {
                Sources::InOrder(nodes) => nodes,
                Sources::Holders => ranking.holders(request.wanted.object.partition(), |node| {
                    batches.iter().any(|batch| batch.takes(node, &request))
                }),
            };
            let (queueing, has_nobody_left) =
                (ranking.queueing(&untried, request.blocks), untried.is_empty());
            while !untried.is_empty() {
                let node = untried.remove(0);
                Batch::add(&mut batches, node, &request, queueing);
                // If all of them are on probation or behind, asking them all would only add to their load.
                let has_better =
                    queueing.is_zero() && untried.iter().any(|&other| !self.peers.is_on_probation(other));
                let is_doubled = has_better && self.peers.is_on_probation(node);
                if !(is_doubled && request.claim_hedge(Duration::ZERO, Hedge::MIN)) {
                    break;
                }
            }
            request.untried.replace(Sources::InOrder(untried));
            if request.awaited.borrow().is_empty() {
                request.settle(Err(ReadError::Unavailable));
            } else if has_nobody_left {
                request.stall();
            }
        }
        for batch in batches {
            let hedge_delay = ranking.hedge_delay(batch.node, batch.blocks);
            self.send(batch, hedge_delay);
        }
    }

    fn send(
        self: &Rc<Self>,
        Batch { node, blocks, queueing, requests, message, .. }: Batch,
        hedge_delay: Duration,
    ) {
        let (this, began) = (self.clone(), self.peers.rt().now());
        let transfer =
            (TIME_PER_BLOCK * self.blocks_under_way.get().saturating_sub(blocks) as u32).min(QUEUEING_MAX);
        let call = self.call(node, message, Once(READ_TIMEOUT + queueing.max(transfer)));
        self.peers.rt().spawn(async move {
            let (rt, mut call) = (this.peers.rt(), pin!(call));
            let is_overtaken = || waiting(&requests).next().is_none();
            let mut reply = rt.deadline(began + hedge_delay, call.as_mut()).await;
            let (queued_until, lane) =
                (began + hedge_delay + queueing, Lane::for_holder(blocks * BLOCK_SIZE));
            while reply.is_err()
                && rt.now() < queued_until
                && !this.peers.standing_backlog(node, lane).is_zero()
            {
                reply = rt.deadline(queued_until.min(rt.now() + Hedge::MAX), call.as_mut()).await;
            }
            // Only a long read can be put off, and it has a message to itself.
            while reply.is_err()
                && !waiting(&requests).all(|request| this.hedge(&request, rt.now() - began, hedge_delay))
            {
                reply = rt.timeout(hedge_delay.min(Hedge::MAX), call.as_mut()).await;
            }
            // Even once others have served its reads, it is given a while to show how slow its holder is.
            while reply.is_err() {
                reply = rt.timeout(Hedge::MAX, call.as_mut()).await;
                if is_overtaken() {
                    break;
                }
            }
            this.peers.note_read(node, blocks, rt.now() - began, is_overtaken());
            let mut answers = reply.into_iter().flatten();
            for request in &requests {
                this.take_answer(request, node, answers.next()).await;
            }
        });
    }

    /// The answers, in order, or none if the call fails.
    fn call(
        &self,
        node: NodeId,
        mut message: Vec<Wanted>,
        limit: Once,
    ) -> impl Future<Output = Vec<Answer>> + use<> {
        let is_long = |wanted: &mut Wanted| wanted.blocks.len() > SHORT_READ_BLOCKS;
        match message.pop_if(|wanted| is_long(wanted) && self.peers.view().allows(Feature::BlockRuns)) {
            Some(wanted) => {
                assert!(message.is_empty(), "a long read has a message to itself");
                self.peers.call(node, ReadRuns(wanted).with(limit)).map(Vec::from_iter).left_future()
            }
            None => {
                let call = self.peers.call(node, Read(message).with(limit)).map(Result::unwrap_or_default);
                call.map(|answers| answers.into_iter().map(|it| it.map(BlockRuns::from_iter)).collect())
                    .right_future()
            }
        }
    }

    /// Says no if that has to be put off.
    fn hedge(self: &Rc<Self>, request: &Rc<Request>, waited: Duration, usual: Duration) -> bool {
        if matches!(&*request.untried.borrow(), Sources::InOrder(nodes) if !nodes.is_empty()) {
            if !request.claim_hedge(waited, usual) {
                return false;
            }
            self.hedged_reads.update(|count| count + 1);
            self.enqueue(request);
        } else {
            request.stall();
        }
        true
    }

    async fn take_answer(self: &Rc<Self>, request: &Weak<Request>, node: NodeId, answer: Option<Answer>) {
        let Some(request) = request.upgrade() else { return };
        request.has_been_refused.update(|was| was || matches!(answer, Some(Err(_))));
        match answer {
            _ if request.is_settled.get() => {}
            Some(Ok(data)) if request.is_answered_by(&data).await => request.settle(Ok(data)),
            Some(Err(kelpie_store::ReadError::Gone)) if !request.is_search.get() => {
                request.settle(Err(ReadError::Gone))
            }
            _ => self.enqueue(&request),
        }
        request.awaited.borrow_mut().retain(|other| *other != node);
    }
}

fn waiting(requests: &[Weak<Request>]) -> impl Iterator<Item = Rc<Request>> {
    requests.iter().filter_map(Weak::upgrade).filter(|request| !request.is_settled.get())
}

/// Whether each block is intact.
fn checks(object: ObjectId, indices: &BlockMask, data: &BlockRuns) -> impl Iterator<Item = bool> {
    let check = move |(index, (bytes, checksum))| BlockData::checksum_of(object, index, bytes) == checksum;
    indices.iter().zip(data.iter()).map(check)
}

impl Reading {
    /// Waits for every source.
    pub async fn outcome(self) -> Outcome {
        poll_fn(|context| self.poll_outcome(context)).await
    }

    /// The same, but gives nothing if the read stalls first. It then goes on.
    pub fn outcome_or_stall(&self) -> impl Future<Output = Option<Outcome>> {
        poll_fn(|context| match self.poll_outcome(context) {
            Poll::Pending if self.0.is_stalled.get() => Poll::Ready(None),
            outcome => outcome.map(Some),
        })
    }

    /// Gives each outcome once. The task is also woken if the read stalls.
    pub fn poll_outcome(&self, context: &mut Context) -> Poll<Outcome> {
        let outcome = self.0.outcome.take();
        if !matches!(outcome, Some(Ok(_))) {
            self.0.caller.set(Some(context.waker().clone()));
        }
        outcome.map_or(Poll::Pending, Poll::Ready)
    }

    pub fn wanted(&self) -> &Wanted {
        &self.0.wanted
    }

    pub fn has_ended(&self) -> bool {
        self.0.is_settled.get()
    }

    /// Whether it has ended, or waits only for nodes that are late.
    pub fn is_stuck(&self) -> bool {
        self.has_ended() || self.0.is_stalled.get()
    }

    pub fn awaits(&self, node: NodeId) -> bool {
        self.0.awaited.borrow().contains(&node)
    }

    /// Adds a source to a read that has been sent, and takes it up again if it had failed.
    pub fn also_ask(&self, node: NodeId) {
        let request = &self.0;
        let Sources::InOrder(untried) = &mut *request.untried.borrow_mut() else {
            unreachable!("a read's holders are ranked when it is first sent");
        };
        if self.awaits(node) {
            return;
        }
        if let data @ Some(Ok(_)) = request.outcome.take() {
            return request.outcome.set(data);
        }
        request.is_search.set(true);
        if !untried.contains(&node) {
            untried.push(node);
        }
        // Otherwise the answer that is awaited, or its lateness, brings on the next source.
        if request.is_settled.take() | request.is_stalled.take() {
            request.reader.enqueue(request);
        }
    }
}

impl Request {
    fn claim_hedge(&self, waited: Duration, usual: Duration) -> bool {
        if self.blocks <= SHORT_READ_BLOCKS {
            return true;
        }
        // One that has a part may need its third holder, and can't give its part back until then.
        let has_room = self.hedged_blocks.get() > 0 || self.reader.hedged_blocks.get() < HEDGED_BLOCKS_MAX;
        let may = has_room && self.reader.peers.claim_long_hedge(self.blocks * BLOCK_SIZE, waited, usual);
        if may {
            for count in [&self.hedged_blocks, &self.reader.hedged_blocks] {
                count.update(|count| count + self.blocks);
            }
        }
        may
    }

    async fn is_answered_by(&self, data: &BlockRuns) -> bool {
        if !data.has_blocks(self.blocks) {
            return false;
        }
        let Wanted { object, ref blocks, .. } = self.wanted;
        if self.blocks > SHORT_READ_BLOCKS {
            let (blocks, data) = (blocks.clone(), data.clone());
            let check = move || checks(object, &blocks, &data).all(|is_intact| is_intact);
            if let Ok(is_intact) = self.reader.peers.rt().offload(self.blocks * BLOCK_SIZE, check) {
                return is_intact.await;
            }
        }
        for (count, is_intact) in (1..).zip(checks(object, blocks, data)) {
            if !is_intact {
                return false;
            }
            if count % CHECKSUMS_PER_YIELD == 0 && count < self.blocks {
                yield_now().await;
            }
        }
        true
    }

    /// The first outcome stands, unless the caller names another source.
    fn settle(&self, outcome: Outcome) {
        if !self.is_settled.replace(true) {
            self.outcome.set(Some(outcome));
            self.wake_caller();
        }
    }

    /// Holders that are all merely slow have the data, and a search would only add to their load.
    fn stall(&self) {
        if self.has_been_refused.get() || self.is_search.get() {
            self.is_stalled.set(true);
            self.wake_caller();
        }
    }

    fn wake_caller(&self) {
        self.caller.take().into_iter().for_each(Waker::wake);
    }
}

impl Drop for Request {
    fn drop(&mut self) {
        self.reader.under_way.update(|count| count - 1);
        self.reader.blocks_under_way.update(|count| count - self.blocks);
        self.reader.hedged_blocks.update(|count| count - self.hedged_blocks.get());
    }
}

impl Batch {
    fn takes(&self, node: NodeId, request: &Request) -> bool {
        let has_room = self.blocks.max(self.requests.len()) + request.blocks.max(1) <= SHARED_BLOCKS_MAX;
        self.node == node && self.is_open && has_room && request.blocks <= SHORT_READ_BLOCKS
    }

    fn add(batches: &mut Vec<Self>, node: NodeId, request: &Rc<Request>, queueing: Duration) {
        let index = batches.iter().rposition(|batch| batch.takes(node, request)).unwrap_or_else(|| {
            let is_open = request.blocks <= SHORT_READ_BLOCKS;
            batches.push(Self {
                node,
                blocks: 0,
                queueing,
                is_open,
                requests: Vec::new(),
                message: Vec::new(),
            });
            batches.len() - 1
        });
        let batch = &mut batches[index];
        batch.blocks += request.blocks;
        batch.queueing = batch.queueing.min(queueing);
        batch.requests.push(Rc::downgrade(request));
        batch.message.push(request.wanted.clone());
        request.awaited.borrow_mut().push(node);
        request.is_stalled.set(false);
    }
}
