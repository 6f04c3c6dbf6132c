//! Finding out when requests came, on a connection that has no room to start them.
//!
//! A request's time limit runs from its arrival, which a socket doesn't record. So once a connection has been
//! stuck, slow or crowded for a second, what its client sends is moved into memory as it comes, with the time. That takes
//! an allowance of its own, and then the [`Spool`]. [`crate::backlog`] answers for whatever is beyond both.
//!
//! Reading ahead also finds a client that has vanished, whose queue is then dropped.

use std::collections::VecDeque;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::{Buf, Bytes};
use kelpie_event_loop::{Account, Outage, yield_turn};
use kelpie_nbd_wire::transmission::{Command, Request};
use kelpie_node_api::{IoError, OutagePolicy, Volume};
use tokio::io::{AsyncRead, ReadBuf};
use tokio::time::{Instant, Sleep, sleep};

use crate::Hangup;
use crate::intake::RUNNING_MAX;
use crate::pace::{Flow, Pace, Spell};
use crate::spool::Spool;
use crate::window::{Arrivals, Counter};

pub const STUCK_AFTER: Duration = Duration::from_secs(1);
pub const CHUNK_SIZE_MAX: usize = 32 << 10;
/// Stands for a chunk's bookkeeping, so that tiny ones are bounded too.
const CHUNK_OVERHEAD: usize = 64;

pub struct ReadAhead<'a, S> {
    pub stream: &'a mut S,
    account: Account,
    chunks: VecDeque<Chunk>,
    /// What follows the chunks.
    spool: Spool,
    outage: &'a Outage<IoError>,
    last_bytes: LastBytes,
    counter: Counter,
    queued_since: Option<Instant>,
    /// Runs while the connection is full, from its last progress.
    stuck: Option<Pin<Box<Sleep>>>,
    pace: Option<Pace>,
    /// Of being full of requests that take little room while they queue.
    crowded: Option<Spell>,
    flow: Flow,
}

struct Chunk {
    arrived: Instant,
    bytes: Bytes,
    cost: usize,
}

/// The end of all that the client has sent so far.
#[derive(Default)]
struct LastBytes([u8; Request::SIZE]);

impl LastBytes {
    fn extend(&mut self, bytes: &[u8]) {
        let new = bytes.len().min(Request::SIZE);
        self.0.copy_within(new.., 0);
        self.0[Request::SIZE - new..].copy_from_slice(&bytes[bytes.len() - new..]);
    }

    /// A client that has said goodbye still wants its requests carried out.
    fn are_farewell(&self) -> bool {
        Request::decode(&self.0).is_some_and(|request| request.command == Command::Disconnect)
    }
}

impl<'a, S: AsyncRead + Unpin> ReadAhead<'a, S> {
    pub fn new(stream: &'a mut S, account: Account, spool: Spool, outage: &'a Outage<IoError>) -> Self {
        Self {
            stream,
            account,
            chunks: VecDeque::new(),
            spool,
            outage,
            last_bytes: LastBytes::default(),
            counter: Counter::default(),
            queued_since: None,
            stuck: None,
            pace: None,
            crowded: None,
            flow: Flow::default(),
        }
    }

    /// By when all that has been read from this had arrived, if the last of it had to queue.
    pub fn queued_since(&self) -> Option<Instant> {
        self.queued_since
    }

    pub fn arrivals(&self) -> Arrivals {
        self.counter.arrivals
    }

    pub fn is_link_slow(&self) -> bool {
        self.flow.is_slow()
    }

    pub fn is_empty(&self) -> bool {
        self.chunks.is_empty() && self.spool.is_empty()
    }

    /// Whether the queue is longer than memory holds.
    pub fn has_overflowed(&self) -> bool {
        !self.spool.is_empty() || self.account.held() + self.chunk_size() > self.account.allowance()
    }

    fn chunk_size(&self) -> usize {
        CHUNK_SIZE_MAX.min(self.account.allowance() / 2)
    }

    /// Whether it can see no further.
    pub fn is_full(&self) -> bool {
        self.has_overflowed() && self.spool.is_full()
    }

    /// The connection is no longer stuck, until another second goes by.
    pub fn note_progress(&mut self) {
        self.stuck = None;
    }

    pub fn note_finished(&mut self, pieces: usize) {
        self.pace.take_if(|pace| pace.note_finished(pieces));
    }

    /// For each turn in which the connection is full, and gets nothing done. Says whether it is stuck
    /// with a client that may have gone.
    pub fn watch(
        &mut self,
        cx: &mut Context<'_>,
        volume: &impl Volume,
        running: usize,
        next: Option<Command>,
    ) -> Result<bool, Hangup> {
        let now = Instant::now();
        let is_stuck =
            self.stuck.get_or_insert_with(|| Box::pin(sleep(STUCK_AFTER))).as_mut().poll(cx).is_ready();
        let is_crawling = self.pace.get_or_insert_with(|| Pace::begin(now)).is_crawling(now, running);
        let has_time_limit = || volume.outage() == OutagePolicy::Fail;
        // However fast they flow, there may be minutes of them. So much of long writes wouldn't fit in the spool.
        let are_short = running >= RUNNING_MAX;
        let is_crowded = (are_short || next != Some(Command::Write))
            && Spell::extend(&mut self.crowded, now, STUCK_AFTER) >= STUCK_AFTER;
        if is_stuck || ((is_crawling || is_crowded) && has_time_limit() && !volume.is_throttled()) {
            let may_spool = has_time_limit() && (is_stuck || is_crawling || are_short);
            return Ok(self.read_chunk(cx, now, may_spool)? && is_stuck);
        }
        Ok(false)
    }

    /// Says whether the client may have gone unnoticed. Requests that have no time limit aren't worth spooling.
    fn read_chunk(&mut self, cx: &mut Context<'_>, now: Instant, may_spool: bool) -> Result<bool, Hangup> {
        self.queued_since.get_or_insert(now);
        let (has_overflowed, chunk_size) = (self.has_overflowed(), self.chunk_size());
        if has_overflowed && !(may_spool && self.spool.poll_room(cx, chunk_size) == Poll::Ready(true)) {
            return Ok(true);
        }
        let mut space = vec![0; chunk_size - CHUNK_OVERHEAD];
        let mut buffer = ReadBuf::new(&mut space);
        match Pin::new(&mut *self.stream).poll_read(cx, &mut buffer) {
            Poll::Ready(Ok(())) if !buffer.filled().is_empty() => {
                self.last_bytes.extend(buffer.filled());
                self.counter.extend(buffer.filled());
                self.flow.note_bytes(now, buffer.filled().len());
                if has_overflowed {
                    self.spool.push(buffer.filled(), chunk_size, now);
                } else {
                    self.keep(now, Bytes::copy_from_slice(buffer.filled()));
                }
                yield_turn(cx);
                Ok(true)
            }
            Poll::Ready(_) if self.last_bytes.are_farewell() => Ok(true),
            Poll::Ready(ending) => Err(ending.map_or_else(Hangup::from, |()| Hangup::Left)),
            Poll::Pending => Ok(false),
        }
    }

    fn keep(&mut self, arrived: Instant, bytes: Bytes) {
        let cost = bytes.len() + CHUNK_OVERHEAD;
        self.account.take(cost);
        self.chunks.push_back(Chunk { arrived, bytes, cost });
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for ReadAhead<'_, S> {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        if this.chunks.is_empty()
            && let Some((arrived, page)) = ready!(this.spool.poll_pop(cx, |since| this.outage.waited(since)))?
        {
            this.keep(arrived, page);
        }
        if let Some(chunk) = this.chunks.front_mut() {
            let length = chunk.bytes.len().min(buffer.remaining());
            buffer.put_slice(&chunk.bytes[..length]);
            chunk.bytes.advance(length);
            this.queued_since = Some(chunk.arrived);
            if let Some(spent) = this.chunks.pop_front_if(|chunk| chunk.bytes.is_empty()) {
                this.account.give_back(spent.cost);
            }
            return Poll::Ready(Ok(()));
        }
        let earlier = buffer.filled().len();
        ready!(Pin::new(&mut *this.stream).poll_read(cx, buffer))?;
        this.last_bytes.extend(&buffer.filled()[earlier..]);
        this.counter.extend(&buffer.filled()[earlier..]);
        this.queued_since = None;
        Poll::Ready(Ok(()))
    }
}
