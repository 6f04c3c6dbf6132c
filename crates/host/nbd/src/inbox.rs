//! Reads many requests with one system call, through a buffer that idle connections don't keep.

use std::cell::Cell;
use std::pin::pin;
use std::rc::Rc;
use std::task::{Context, Poll, ready};

use bytes::BufMut;
use kelpie_event_loop::yield_turn;
use tokio::io::{AsyncRead, AsyncReadExt};

use crate::Hangup;

const BUFFER_SIZE: usize = 64 << 10;
/// From this size on, a system call of its own costs less than copying the payload.
const DIRECT_SIZE_MIN: usize = 32 << 10;
/// A client that never stops sending has to let the thread's other work in. This is about 100 µs of work.
const COST_PER_TURN: usize = 512 << 10;
/// Copying this many bytes takes as long as starting one request, or as a system call.
const REQUEST_COST: usize = 12 << 10;

/// The one buffer that all connections pass around.
pub type Spare = Rc<Cell<Vec<u8>>>;

pub struct Inbox {
    spare: Spare,
    buffer: Vec<u8>,
    consumed: usize,
    turn: Turn,
    /// What is read may have to wait here, so no more is read at once than the connection may hold.
    pub allowance: usize,
}

#[derive(Default)]
struct Turn {
    cost: usize,
    has_yielded: bool,
}

impl Inbox {
    pub fn new(spare: Spare) -> Self {
        Self { spare, buffer: Vec::new(), consumed: 0, turn: Turn::default(), allowance: BUFFER_SIZE }
    }

    /// Says whether it gave way with more to read, in which case another turn follows.
    pub fn end_turn(&mut self) -> bool {
        if self.unread().len() < BUFFER_SIZE / 2 && self.buffer.capacity() >= BUFFER_SIZE {
            let full_size = self.move_to(Vec::new());
            self.spare.set(full_size);
        }
        std::mem::take(&mut self.turn).has_yielded
    }

    pub fn poll_array<const N: usize>(
        &mut self,
        cx: &mut Context<'_>,
        stream: &mut (impl AsyncRead + Unpin),
    ) -> Poll<Result<[u8; N], Hangup>> {
        loop {
            if let Some(&array) = self.unread().first_chunk() {
                self.turn.cost += REQUEST_COST;
                self.consumed += N;
                return Poll::Ready(Ok(array));
            }
            ready!(self.poll_refill(cx, stream))?;
        }
    }

    /// Extends `payload` to `length` bytes.
    pub fn poll_payload(
        &mut self,
        cx: &mut Context<'_>,
        stream: &mut (impl AsyncRead + Unpin),
        payload: &mut Vec<u8>,
        length: usize,
    ) -> Poll<Result<(), Hangup>> {
        loop {
            payload.extend_from_slice(self.take(length - payload.len()));
            match length - payload.len() {
                0 => return Poll::Ready(Ok(())),
                missing @ DIRECT_SIZE_MIN.. => {
                    ready!(poll_read(cx, stream, payload, missing, &mut self.turn))?
                }
                _ => ready!(self.poll_refill(cx, stream))?,
            }
        }
    }

    /// Throws away bytes until `left` is zero.
    pub fn poll_skip(
        &mut self,
        cx: &mut Context<'_>,
        stream: &mut (impl AsyncRead + Unpin),
        left: &mut usize,
    ) -> Poll<Result<(), Hangup>> {
        loop {
            *left -= self.take(*left).len();
            if *left == 0 {
                return Poll::Ready(Ok(()));
            }
            ready!(self.poll_refill(cx, stream))?;
        }
    }

    /// Gives the old buffer, empty.
    fn move_to(&mut self, mut empty: Vec<u8>) -> Vec<u8> {
        empty.extend_from_slice(self.unread());
        self.buffer.clear();
        self.consumed = 0;
        std::mem::replace(&mut self.buffer, empty)
    }

    pub fn is_empty(&self) -> bool {
        self.unread().is_empty()
    }

    fn unread(&self) -> &[u8] {
        &self.buffer[self.consumed..]
    }

    fn take(&mut self, at_most: usize) -> &[u8] {
        let start = self.consumed;
        self.consumed += at_most.min(self.unread().len());
        &self.buffer[start..self.consumed]
    }

    fn poll_refill(
        &mut self,
        cx: &mut Context<'_>,
        stream: &mut (impl AsyncRead + Unpin),
    ) -> Poll<Result<(), Hangup>> {
        if self.buffer.capacity() < BUFFER_SIZE {
            let mut full_size = self.spare.take();
            full_size.reserve_exact(BUFFER_SIZE);
            self.move_to(full_size);
        }
        self.buffer.drain(..std::mem::take(&mut self.consumed));
        let room = (BUFFER_SIZE - self.buffer.len()).min(self.allowance);
        poll_read(cx, stream, &mut self.buffer, room, &mut self.turn)
    }
}

fn poll_read(
    cx: &mut Context<'_>,
    stream: &mut (impl AsyncRead + Unpin),
    onto: &mut Vec<u8>,
    at_most: usize,
    turn: &mut Turn,
) -> Poll<Result<(), Hangup>> {
    // A turn ends only here, so whatever has been read starts before another connection's requests can.
    if turn.cost >= COST_PER_TURN {
        turn.has_yielded = true;
        yield_turn(cx);
        return Poll::Pending;
    }
    let at_most = at_most.min((COST_PER_TURN - turn.cost).max(BUFFER_SIZE));
    let count = ready!(pin!(stream.read_buf(&mut onto.limit(at_most))).poll(cx))?;
    turn.cost += REQUEST_COST + count;
    Poll::Ready(if count == 0 { Err(Hangup::Left) } else { Ok(()) })
}
