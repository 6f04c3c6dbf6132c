//! Frames replies, and sends all that are ready with one vectored write.
//!
//! Data is copied only if it has to wait for the client. A read's data may be a slice that keeps a far larger
//! buffer alive, and the connection is charged only for the slice.

use std::collections::VecDeque;
use std::io::IoSlice;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes, BytesMut};
use kelpie_event_loop::{Account, offload, yield_turn};
use kelpie_nbd_wire::transmission::{
    CHUNK_BLOCK_STATUS, CHUNK_DATA, CHUNK_ERROR, CHUNK_MAGIC, CHUNK_NONE, Command, Request,
    SIMPLE_REPLY_MAGIC, SimpleReply,
};
use kelpie_node_api::IoError;
use tokio::io::AsyncWrite;

use crate::Hangup;
use crate::courier::Courier;
use crate::piece::{Finished, OVERHEAD, Piece};
use crate::request::{Agreement, Failure};

/// A data chunk's header, with its offset.
const HEAD_SIZE_MAX: usize = 28;
/// Linux's IOV_MAX.
const SLICES_MAX: usize = 1024;
/// A client that reads as fast as we write has to let the thread's other work in.
const BYTES_PER_TURN: usize = 1 << 20;
/// What another thread is given to send at once.
const BYTES_PER_ERRAND_MAX: usize = 2 << 20;
/// Less goes out in a few packets, and costs no more to send than a thread does to wake.
const BYTES_PER_ERRAND_MIN: usize = 512 << 10;
/// One burst shouldn't make a connection costly for as long as it lives.
const IDLE_PARTS_MAX: usize = 128;
/// A part this long that shares its buffer with nothing is a holder's whole reply, and keeps little more alive.
const WHOLE_REPLY_SIZE_MIN: usize = 128 << 10;
static PADDING: [u8; 64 << 10] = [0; _];

enum Part {
    /// Held inline, at the end of the array, to save an allocation for each reply.
    Head {
        bytes: [u8; HEAD_SIZE_MAX],
        start: usize,
    },
    Data(Bytes),
    /// So many zeros.
    Padding(usize),
    /// Goes back to the account when everything before it has been sent.
    Refund(usize),
}

impl Part {
    fn length(&self) -> usize {
        if let Self::Padding(length) = self { *length } else { self.front().len() }
    }

    /// All that is unsent. Only padding takes more than one.
    fn slices(&self) -> impl Iterator<Item = &[u8]> {
        let (front, length) = (self.front(), self.length());
        (0..length).step_by(front.len().max(1)).map(move |done| &front[..front.len().min(length - done)])
    }

    fn front(&self) -> &[u8] {
        match self {
            Self::Head { bytes, start } => &bytes[*start..],
            Self::Data(data) => data,
            Self::Padding(length) => &PADDING[..PADDING.len().min(*length)],
            Self::Refund(_) => &[],
        }
    }
}

pub struct Outbox {
    agreement: Agreement,
    parts: VecDeque<Part>,
    /// How many parts, from the front, keep no memory alive but their own.
    detached: usize,
    bytes_sent: u64,
    /// How many requests have had their last reply queued.
    answers: u64,
    /// How much of the next reply's magic number has gone ahead of it.
    early_bytes: usize,
    /// How many bytes the witness's challenges still need to be sent. Any will do.
    challenge_bytes: usize,
    /// The last write has to be repeated, and under TLS with no fewer bytes. Or else the courier is making one.
    is_blocked: bool,
    courier: Option<Courier>,
    /// The courier's last write filled the socket. Only a write of its own has the event loop wait for room.
    must_write_itself: bool,
    /// [`kelpie_node_api::Volume::relay_writes`]. A relay gets it after the reply to each change that succeeds.
    pub relay_writes: u64,
}

impl Outbox {
    pub fn new(agreement: Agreement, courier: Option<Courier>) -> Self {
        Self {
            agreement,
            parts: VecDeque::new(),
            detached: 0,
            bytes_sent: 0,
            answers: 0,
            early_bytes: 0,
            challenge_bytes: 0,
            is_blocked: false,
            courier,
            must_write_itself: false,
            relay_writes: 0,
        }
    }

    /// At least those that the client may have. The witness takes any later one for news.
    pub fn bytes_sent(&self) -> u64 {
        self.bytes_sent + self.courier.as_ref().map_or(0, Courier::bytes_under_way) as u64
    }

    pub fn answers(&self) -> u64 {
        self.answers
    }

    pub fn push(
        &mut self,
        Finished { mut piece, result }: Finished,
        account: &mut Account,
    ) -> Result<(), Hangup> {
        let mut failure = result.as_ref().err().copied();
        let mut last = true;
        if let Some(verdict) = piece.verdict.take() {
            failure = verdict.get().or(failure);
            verdict.set(failure);
            last = Rc::strong_count(&verdict) == 1;
        }
        let request = piece.request;
        let unbroken = self.agreement.is_unbroken_read(&request);
        let mut data = result.unwrap_or_default();
        match failure {
            Some(failure) if unbroken && piece.offset != request.offset => self.break_off(&piece, failure)?,
            Some(failure) => {
                data.clear();
                if last || unbroken {
                    self.push_failure(&request, failure);
                }
            }
            None if request.command == Command::BlockStatus => {
                // Each context has a chunk. The last one's payload is left to go out as any reply's data does.
                for chunk in data.drain(..data.len() - 1) {
                    self.push_chunk_head(&request, CHUNK_BLOCK_STATUS, false, &[], chunk.len());
                    self.parts.push_back(Part::Data(chunk));
                }
                self.push_chunk_head(&request, CHUNK_BLOCK_STATUS, true, &[], data[0].len());
            }
            None => self.push_success_head(&piece, last),
        }
        let kept = if data.is_empty() { OVERHEAD } else { piece.cost };
        account.give_back(piece.cost - kept);
        self.parts.extend(data.into_iter().map(Part::Data));
        let is_streamed = unbroken && piece.offset != request.offset;
        if is_streamed && last && failure.is_none() && self.agreement.structured {
            self.push_chunk_head(&request, CHUNK_NONE, true, &[], 0);
        }
        self.parts.push_back(Part::Refund(kept));
        Ok(())
    }

    /// Fails an unbroken read whose data has begun to go out. The protocol has its chunk padded, and an error follow.
    fn break_off(&mut self, piece: &Piece, failure: Failure) -> Result<(), Hangup> {
        // A simple reply's header has claimed success. And what a shutdown interrupts must go unanswered.
        if !self.agreement.structured || failure == Failure::Volume(IoError::ShuttingDown) {
            return Err(Hangup::BrokenReply);
        }
        let missing = piece.request.length as usize - (piece.offset - piece.request.offset) as usize;
        self.parts.push_back(Part::Padding(missing));
        self.push_failure(&piece.request, failure);
        Ok(())
    }

    /// Queues a byte of the next reply, whichever that turns out to be, if that leaves `reserve` more to be
    /// sure of. No unbroken read may be under way.
    pub fn push_early_byte(&mut self, reserve: usize) -> bool {
        let magic = if self.agreement.structured { CHUNK_MAGIC } else { SIMPLE_REPLY_MAGIC };
        let Some(&byte) = magic.to_be_bytes()[..size_of_val(&magic) - reserve].get(self.early_bytes) else {
            return false;
        };
        self.parts.push_back(Part::Data(vec![byte].into()));
        self.early_bytes += 1;
        self.challenge_bytes += 1;
        true
    }

    /// Whether nothing more can be sent until there is a reply.
    pub fn is_out_of_early_bytes(&self) -> bool {
        self.early_bytes_left() == 0
    }

    pub fn has_sent_early_bytes(&self) -> bool {
        self.early_bytes > 0
    }

    pub fn early_bytes_left(&self) -> usize {
        size_of_val(&SIMPLE_REPLY_MAGIC) - self.early_bytes
    }

    fn push_success_head(&mut self, piece: &Piece, last: bool) {
        let request = &piece.request;
        let offset = piece.offset.to_be_bytes();
        match request.command {
            Command::Read if !self.agreement.is_unbroken_read(request) => {
                self.push_chunk_head(request, CHUNK_DATA, last, &offset, piece.length);
            }
            Command::Read if piece.offset != request.offset => {}
            Command::Read if self.agreement.structured => {
                self.push_chunk_head(request, CHUNK_DATA, last, &offset, request.length as usize);
            }
            Command::Read => self.push_simple(request, 0),
            _ if last && self.early_bytes > 0 && self.agreement.structured => {
                self.push_chunk_head(request, CHUNK_NONE, true, &[], 0);
            }
            _ if last => {
                self.push_simple(request, 0);
                if self.agreement.relay_size.is_some() {
                    self.push_head(&[&self.relay_writes.to_be_bytes()]);
                }
            }
            _ => {}
        }
    }

    fn push_failure(&mut self, request: &Request, failure: Failure) {
        // An error would reach the guest, but an unanswered request is sent again on reconnecting.
        if failure == Failure::Volume(IoError::ShuttingDown) {
            return;
        }
        let errno = failure.errno(request.command);
        if !self.agreement.structured {
            return self.push_simple(request, errno);
        }
        let text = failure.to_string();
        let fields = [&errno.to_be_bytes()[..], &(text.len() as u16).to_be_bytes()].concat();
        self.push_chunk_head(request, CHUNK_ERROR, true, &fields, text.len());
        self.parts.push_back(Part::Data(text.into()));
    }

    fn push_simple(&mut self, request: &Request, errno: u32) {
        self.answers += 1;
        self.push_head(&[&SimpleReply { errno, cookie: request.cookie }.encode()]);
    }

    fn push_chunk_head(
        &mut self,
        request: &Request,
        kind: u16,
        last: bool,
        fields: &[u8],
        data_length: usize,
    ) {
        self.answers += u64::from(last);
        self.push_head(&[
            &CHUNK_MAGIC.to_be_bytes(),
            &u16::from(last).to_be_bytes(),
            &kind.to_be_bytes(),
            &request.cookie.to_be_bytes(),
            &((fields.len() + data_length) as u32).to_be_bytes(),
            fields,
        ]);
    }

    fn push_head(&mut self, fields: &[&[u8]]) {
        let (mut bytes, mut start) = ([0; HEAD_SIZE_MAX], HEAD_SIZE_MAX);
        for field in fields.iter().rev() {
            start -= field.len();
            bytes[start..][..field.len()].copy_from_slice(field);
        }
        self.parts.push_back(Part::Head { bytes, start: start + std::mem::take(&mut self.early_bytes) });
    }

    /// Whether a challenge can go out while replies are held.
    pub fn can_challenge_alone(&self) -> bool {
        !self.is_blocked && !self.is_out_of_early_bytes()
    }

    /// Sends only as many bytes as challenges need, from the front. Ready once those are sent.
    pub fn poll_challenge(
        &mut self,
        cx: &mut Context<'_>,
        stream: &mut (impl AsyncWrite + Unpin),
        account: &mut Account,
    ) -> Poll<Result<(), Hangup>> {
        while self.challenge_bytes > 0 {
            self.advance(0, account);
            let byte = &self.parts.front().expect("each challenge has queued a byte").front()[..1];
            let written = Pin::new(&mut *stream).poll_write(cx, byte)?;
            self.is_blocked = written.is_pending();
            self.note_sent(ready!(written), account)?;
        }
        Pin::new(stream).poll_flush(cx).map_err(Hangup::from)
    }

    fn note_sent(&mut self, count: usize, account: &mut Account) -> Result<(), Hangup> {
        if count == 0 {
            return Err(Hangup::Left);
        }
        self.advance(count, account);
        self.bytes_sent += count as u64;
        self.challenge_bytes = self.challenge_bytes.saturating_sub(count);
        Ok(())
    }

    /// Ready once everything is sent.
    pub fn poll_send(
        &mut self,
        cx: &mut Context<'_>,
        stream: &mut (impl AsyncWrite + Unpin),
        account: &mut Account,
    ) -> Poll<Result<(), Hangup>> {
        ready!(self.poll_courier(cx, account))?;
        self.advance(0, account);
        let mut sent = 0;
        while !self.parts.is_empty() {
            if self.is_for_courier() {
                // This sends nothing, but only if the socket has room.
                self.is_blocked = true;
                if Pin::new(&mut *stream).poll_write(cx, &[])?.is_pending() {
                    self.detach();
                    return Poll::Pending;
                }
                self.send_by_courier();
                ready!(self.poll_courier(cx, account))?;
                continue;
            }
            self.must_write_itself = false;
            if sent >= BYTES_PER_TURN {
                yield_turn(cx);
                return Poll::Pending;
            }
            let mut slices = Vec::with_capacity(self.parts.len().min(SLICES_MAX));
            slices.extend(self.parts.iter().flat_map(Part::slices).take(SLICES_MAX).map(IoSlice::new));
            let written = Pin::new(&mut *stream).poll_write_vectored(cx, &slices)?;
            self.is_blocked = written.is_pending();
            let Poll::Ready(count) = written else {
                self.detach();
                return Poll::Pending;
            };
            self.note_sent(count, account)?;
            sent += count;
        }
        self.parts.shrink_to(IDLE_PARTS_MAX);
        Pin::new(stream).poll_flush(cx).map_err(Hangup::from)
    }

    fn is_for_courier(&self) -> bool {
        let unsent = self.parts.iter().map(Part::length).sum();
        self.courier.is_some()
            && !self.must_write_itself
            && offload::should_send(unsent)
            && unsent >= BYTES_PER_ERRAND_MIN
    }

    fn send_by_courier(&mut self) {
        let (mut parts, mut bytes) = (Vec::with_capacity(self.parts.len().min(SLICES_MAX)), 0);
        // Heads are copied into one buffer, since an allocation for each would cost as much as sending it.
        let mut heads = BytesMut::with_capacity(HEAD_SIZE_MAX * parts.capacity());
        for part in self.parts.iter().filter(|part| part.length() > 0).take(SLICES_MAX) {
            parts.push(match part {
                Part::Data(data) => data.clone(),
                _ => {
                    heads.extend_from_slice(part.front());
                    heads.split().freeze()
                }
            });
            bytes += part.length();
            // Of padding, that was only the front.
            if bytes >= BYTES_PER_ERRAND_MAX || matches!(part, Part::Padding(_)) {
                break;
            }
        }
        self.courier.as_mut().expect("it has been chosen").send(parts);
    }

    /// Ready once no other thread is writing.
    fn poll_courier(&mut self, cx: &mut Context<'_>, account: &mut Account) -> Poll<Result<(), Hangup>> {
        if let Some(courier) = &mut self.courier
            && let Some(delivery) = ready!(courier.poll(cx))?
        {
            (self.is_blocked, self.must_write_itself) = (false, delivery.has_filled_socket);
            if delivery.bytes > 0 {
                self.note_sent(delivery.bytes, account)?;
            }
        }
        Poll::Ready(Ok(()))
    }

    /// For when what is queued has to wait.
    pub fn detach(&mut self) {
        for part in self.parts.range_mut(self.detached..) {
            if let Part::Data(data) = part
                && !(data.len() >= WHOLE_REPLY_SIZE_MIN && data.is_unique())
            {
                *data = Bytes::copy_from_slice(data);
            }
        }
        self.detached = self.parts.len();
    }

    fn advance(&mut self, mut count: usize, account: &mut Account) {
        while let Some(part) = self.parts.front_mut() {
            let length = part.length();
            match part {
                Part::Head { start, .. } if count < length => return *start += count,
                Part::Data(data) if count < length => return data.advance(count),
                Part::Padding(left) if count < length => return *left -= count,
                Part::Refund(cost) => account.give_back(*cost),
                _ => count -= length,
            }
            self.parts.pop_front();
            self.detached = self.detached.saturating_sub(1);
        }
    }
}
