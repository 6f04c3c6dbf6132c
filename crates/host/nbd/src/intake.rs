//! Turns the client's bytes into pieces, in order, as fast as the connection's account allows.
//!
//! Long reads and writes are cut up so that no client needs 32 MiB at once in order to make progress.
//! Cuts fall between blocks, which are the unit of atomicity.

use std::task::{Context, Poll, ready};

use bytes::Bytes;
use kelpie_event_loop::Account;
use kelpie_nbd_wire::transmission::{Command, Request};
use kelpie_node_api::{BLOCK_SIZE, IoError, Volume};
use tokio::io::AsyncRead;

use crate::Hangup;
use crate::backlog::Refusal;
use crate::block_status::EXTENTS_SIZE_MAX;
use crate::inbox::Inbox;
use crate::piece::{OVERHEAD, Piece, Verdict};
use crate::request::{Agreement, Failure, is_change, is_oversized, outsizes_disk};

const PIECE_SIZE_MAX: usize = 1 << 20;
/// Whatever the allowance. While the cache is full, each piece of a write waits for a write-back of its own.
const PIECE_SIZE_MIN: usize = 64 << 10;
/// Pieces under way on one connection.
pub const RUNNING_MAX: usize = 256;
/// Refusals that a draining connection may have beside those, whatever its allowance.
const DRAINING_MAX: usize = 64;

/// What the next piece has to fit beside.
#[derive(Clone, Copy)]
pub struct Load {
    pub running: usize,
    /// The witness needs the rest of the present write, whether it fits or not.
    pub is_wanted: bool,
    /// The connection is draining its backlog.
    pub drain: Option<Refusal>,
    /// The connection is to stop between requests, with nothing more read.
    pub is_pausing: bool,
}

/// A piece with a write's payload, or with the reason to refuse it.
pub type Arrival = (Piece, Result<Bytes, Failure>);

pub enum Next {
    Piece(Arrival),
    /// Nothing more can start until a piece finishes or a reply is sent.
    Full,
    Paused,
    Closed,
}

/// The request being taken in.
struct Current {
    request: Request,
    refusal: Option<Failure>,
    /// The rest of a refused write's payload.
    to_skip: usize,
    /// How much of it earlier pieces covered.
    done: usize,
    verdict: Option<Verdict>,
    /// The next piece, once it is paid for, and its payload so far.
    filling: Option<(Piece, Vec<u8>)>,
}

pub struct Intake {
    pub inbox: Inbox,
    agreement: Agreement,
    current: Option<Current>,
    /// The last piece handed out must finish before another starts.
    alone: bool,
    closed: bool,
    fenced: bool,
    /// Present once changes are dropped: what is left of the last one's payload.
    to_drop: Option<usize>,
}

impl Intake {
    pub fn new(inbox: Inbox, agreement: Agreement) -> Self {
        Self { inbox, agreement, current: None, alone: false, closed: false, fenced: false, to_drop: None }
    }

    /// Reads no more. A long read that has begun is still seen through, unless it is oversized.
    pub fn close(&mut self) {
        self.closed = true;
        self.cut_write_short();
        self.current.take_if(|it| is_oversized(&it.request)).inspect(Current::leave_unanswered);
    }

    /// Says how much of its payload is unread, if no piece was being filled.
    fn cut_write_short(&mut self) -> usize {
        let Some(write) = self.current.take_if(|it| it.request.command == Command::Write) else { return 0 };
        write.leave_unanswered();
        if write.refusal.is_some() { write.to_skip } else { write.request.length as usize - write.done }
    }

    /// From now on changes are neither begun nor answered. It must just have said [`Next::Full`].
    pub fn drop_changes(&mut self) {
        assert!(self.current.as_ref().is_none_or(|it| it.filling.is_none()), "it is between pieces");
        self.to_drop = Some(self.cut_write_short());
        self.current.take_if(|current| is_change(&current.request));
    }

    /// Whether the reply to a long unbroken read may have begun and not ended, with so many pieces `running`.
    pub fn is_amid_reply(&self, running: usize) -> bool {
        let has_begun = self.current.as_ref().is_some_and(|current| current.done > 0);
        (self.alone && running > 0) || (has_begun && self.next_command() == Some(Command::Read))
    }

    pub fn is_closed(&self) -> bool {
        self.closed
    }

    /// Whether a long unbroken read is keeping every other request waiting.
    pub fn is_monopolised(&self) -> bool {
        self.alone
    }

    /// Whether part of a write has yet to be read.
    pub fn is_midway(&self) -> bool {
        self.current.as_ref().is_some_and(|current| current.request.command == Command::Write)
    }

    /// Whether a write has some pieces that have been handed out, and some that haven't.
    pub fn is_between_pieces(&self) -> bool {
        self.is_midway() && self.current.as_ref().is_some_and(|current| current.done > 0)
    }

    /// The request that has begun to be read, if it has pieces yet to start.
    pub fn next_command(&self) -> Option<Command> {
        let current = self.current.as_ref().filter(|current| !current.is_abandoned(self.agreement));
        current.map(|current| current.request.command)
    }

    pub fn is_fenced(&self) -> bool {
        self.fenced
    }

    /// Refuses every later request.
    pub fn fence(&mut self) {
        self.fenced = true;
    }

    pub fn poll_next(
        &mut self,
        cx: &mut Context<'_>,
        stream: &mut (impl AsyncRead + Unpin),
        volume: &impl Volume,
        account: &mut Account,
        load: Load,
    ) -> Poll<Result<Next, Hangup>> {
        self.current.take_if(|current| current.is_abandoned(self.agreement));
        while self.current.is_none() && !self.closed {
            if load.is_pausing && self.inbox.is_empty() && self.to_drop.is_none() {
                return Poll::Ready(Ok(Next::Paused));
            }
            if let Some(to_drop) = &mut self.to_drop {
                ready!(self.inbox.poll_skip(cx, stream, to_drop))?;
            }
            let header = ready!(self.inbox.poll_array(cx, stream))?;
            self.begin(Request::decode(&header).ok_or(Hangup::Protocol("bad request magic"))?, volume);
        }
        let Some(current) = &mut self.current else { return Poll::Ready(Ok(Next::Closed)) };

        self.alone &= load.running > 0;
        if let Some(error) = load.drain.and_then(|refusal| refusal.of(current.request.command)) {
            current.refuse_rest(error, self.agreement);
        }
        ready!(self.inbox.poll_skip(cx, stream, &mut current.to_skip))?;
        if current.filling.is_none() && !self.alone {
            current.filling = current.cut(self.agreement, account, load).map(|piece| (piece, Vec::new()));
        }
        let Some((piece, payload)) = &mut current.filling else { return Poll::Ready(Ok(Next::Full)) };
        if current.request.command == Command::Write {
            payload.reserve_exact(piece.length - payload.len());
            ready!(self.inbox.poll_payload(cx, stream, payload, piece.length))?;
        }

        let (mut piece, payload) = current.filling.take().expect("it was just filled");
        let input = current.refusal.map_or(Ok(payload.into()), Err);
        self.alone = current.must_run_alone(self.agreement, piece.length);
        current.done += piece.length;
        if current.is_divisible() && current.done < current.request.length as usize {
            piece.verdict = Some(current.verdict.get_or_insert_default().clone());
        } else {
            piece.verdict = current.verdict.take();
            self.current = None;
        }
        Poll::Ready(Ok(Next::Piece((piece, input))))
    }

    fn begin(&mut self, request: Request, volume: &impl Volume) {
        if request.command == Command::Disconnect {
            self.closed = true;
            return;
        }
        if self.to_drop.is_some() && is_change(&request) {
            self.to_drop = Some(if request.command == Command::Write { request.length as usize } else { 0 });
            return;
        }
        let refusal = if self.fenced {
            Some(IoError::Fenced.into())
        } else {
            self.agreement.check(&request, volume.info()).err()
        };
        let mut to_skip = 0;
        if request.command == Command::Write && outsizes_disk(&request, volume.info()) {
            // More likely garbage than the start of gigabytes worth waiting for.
            self.closed = true;
        } else if request.command == Command::Write && refusal.is_some() {
            to_skip = request.length as usize;
        }
        self.current = Some(Current { request, refusal, to_skip, done: 0, verdict: None, filling: None });
    }
}

impl Current {
    /// Otherwise the pieces that have been handed out would answer for the whole request.
    fn leave_unanswered(&self) {
        self.verdict.iter().for_each(|verdict| verdict.set(Some(IoError::ShuttingDown.into())));
    }

    fn is_divisible(&self) -> bool {
        self.refusal.is_none() && matches!(self.request.command, Command::Read | Command::Write)
    }

    /// Does nothing in the middle of a piece, or of a reply that can't be broken off.
    fn refuse_rest(&mut self, error: IoError, agreement: Agreement) {
        let is_replying = agreement.is_unbroken_read(&self.request) && self.done > 0;
        if self.refusal.is_none() && self.filling.is_none() && !is_replying {
            self.refusal = Some(error.into());
            if self.request.command == Command::Write {
                self.to_skip = self.request.length as usize - self.done;
            }
        }
    }

    /// An unbroken read whose first piece failed has had its answer.
    fn is_abandoned(&self, agreement: Agreement) -> bool {
        agreement.is_unbroken_read(&self.request)
            && self.verdict.as_ref().is_some_and(|verdict| verdict.get().is_some())
    }

    /// No other reply may come between the pieces of an unbroken read.
    fn must_run_alone(&self, agreement: Agreement, length: usize) -> bool {
        self.refusal.is_none()
            && agreement.is_unbroken_read(&self.request)
            && length < self.request.length as usize
    }

    /// Sizes the next piece and pays for it, if it can start now.
    fn cut(&self, agreement: Agreement, account: &mut Account, load: Load) -> Option<Piece> {
        let request = self.request;
        let offset = request.offset + self.done as u64;
        let unbroken = agreement.is_unbroken_read(&request);
        let left = request.length as usize - self.done;
        let limit =
            account.allowance().clamp(PIECE_SIZE_MIN, if unbroken { usize::MAX } else { PIECE_SIZE_MAX });
        let length = match request.command {
            _ if self.refusal.is_some() => 0,
            Command::Read | Command::Write | Command::Cache if left <= limit => left,
            Command::Read | Command::Write | Command::Cache => {
                let limit = limit.min(PIECE_SIZE_MAX);
                limit - ((offset + limit as u64) % BLOCK_SIZE) as usize
            }
            Command::BlockStatus => EXTENTS_SIZE_MAX,
            _ => 0,
        };
        let running_max = if self.must_run_alone(agreement, length) { 1 } else { RUNNING_MAX };
        let changed = match request.command {
            Command::Write => length as u64,
            Command::Trim | Command::WriteZeroes if self.refusal.is_none() => request.length.into(),
            _ => 0,
        };
        let cost = length + completed_bytes(offset, changed) + OVERHEAD;
        let is_paid_for = match load {
            Load { is_wanted: true, .. } if !is_oversized(&request) => account.try_overdraw(cost),
            // The requests that a drain leaves running may have the whole allowance.
            Load { running, drain: Some(_), .. } if self.refusal.is_some() => {
                (running < RUNNING_MAX + DRAINING_MAX).then(|| account.take(cost)).is_some()
            }
            Load { running, .. } => running < running_max && account.try_take(cost),
        };
        is_paid_for.then_some(Piece {
            request,
            offset,
            length,
            cost,
            verdict: None,
            queued_since: None,
            first_in_line_since: None,
        })
    }
}

/// What the gateway holds for the blocks that a change covers only in part. It completes them before it waits for room.
fn completed_bytes(offset: u64, length: u64) -> usize {
    let edges =
        [offset, offset + length].into_iter().filter(|at| length > 0 && !at.is_multiple_of(BLOCK_SIZE));
    edges.count() * BLOCK_SIZE as usize
}
