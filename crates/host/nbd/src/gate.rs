//! Holds a request back while its lane waits for evidence of the client, and draws that evidence out.
//!
//! The client can only acknowledge what it is sent, and there may be no reply to send. But every reply
//! begins with the same magic number, so a *challenge* sends a little of that early. A client might then
//! block until it has the rest, so the write is taken in whole beforehand, if that can be done promptly.

use std::ops::Range;
use std::pin::Pin;
use std::task::Context;
use std::time::Duration;

use bytes::Bytes;
use kelpie_event_loop::yield_turn;
use kelpie_nbd_wire::transmission::Command;
use kelpie_node_api::{IoError, PATIENCE};
use tokio::time::{Instant, Sleep, sleep};

use crate::Hangup;
use crate::outbox::Outbox;
use crate::overtaking::{Lane, Mark};
use crate::piece::Piece;
use crate::request::{Failure, is_change, is_oversized};

/// Sent one at a time. Linux acknowledges two small segments as soon as they are read, but one after 40 ms.
pub const CHALLENGE_BYTES: usize = 2;
/// Nothing wakes a task for an acknowledgment, so it looks this often, and less as time goes on.
const LOOK_EVERY: Range<Duration> = Duration::from_millis(1)..Duration::from_millis(100);

/// After this long, the client is challenged in the middle of its write.
pub const TAKING_TIME_MAX: Duration = Duration::from_millis(250);

/// A piece with a write's payload, or with the reason to refuse it.
pub type Arrival = (Piece, Result<Bytes, Failure>);

#[derive(Default)]
pub struct Gate {
    /// They are all of one request.
    held: Vec<Arrival>,
    wait: Option<Wait>,
}

struct Wait {
    began: Instant,
    next_look: Pin<Box<Sleep>>,
    /// What the lane last waited for, and how many bytes have been sent for that.
    mark: Option<Mark>,
    challenge_bytes: usize,
}

impl Gate {
    pub fn push(&mut self, arrival: Arrival) {
        self.held.push(arrival);
    }

    pub fn is_holding(&self) -> bool {
        !self.held.is_empty()
    }

    /// Whether the write that is held has more pieces to come, and can be taken in whole.
    pub fn wants_more(&self, lane: &Lane) -> bool {
        lane.is_waiting()
            && !self.holds_oversized()
            && self.held.last().is_some_and(|(piece, _)| !piece.is_last())
    }

    fn holds_oversized(&self) -> bool {
        self.held.last().is_some_and(|(piece, _)| is_oversized(&piece.request))
    }

    /// The node is stopping, so what is held goes unanswered, like what hasn't been read.
    pub fn close(&mut self) {
        self.refuse(IoError::ShuttingDown);
    }

    fn refuse(&mut self, error: IoError) {
        self.held.iter_mut().for_each(|(_, input)| *input = Err(error.into()));
    }

    /// Hands over what it holds, if that may start.
    pub fn release(&mut self, lane: &Lane, mut start: impl FnMut(Arrival)) -> Result<(), Hangup> {
        let Some((piece, input)) = self.held.first() else { return Ok(()) };
        let (request, held_since) = (piece.request, self.wait.as_ref().map(|wait| wait.began));
        if input.is_err() || piece.failure().is_some() {
            lane.give_up();
        } else if !matches!(request.command, Command::Flush | Command::Cache) {
            let bytes = piece.offset..request.offset + u64::from(request.length);
            if !lane.may_start(&bytes, is_change(&request), held_since)? {
                return Ok(());
            }
            lane.overtake(&bytes, held_since);
        }
        let queued_since = piece.queued_since.or(held_since);
        self.wait = None;
        self.held.drain(..).for_each(|(piece, input)| start((Piece { queued_since, ..piece }, input)));
        Ok(())
    }

    /// For each turn that ends with a request held. It sees to it that there is another.
    pub fn keep_waiting(&mut self, cx: &mut Context<'_>, lane: &Lane, outbox: &mut Outbox) {
        let is_whole = !self.wants_more(lane);
        // The later pieces of an oversized write may need challenges too.
        let bytes_max = if self.holds_oversized() { 1 } else { CHALLENGE_BYTES };
        let wait = self.wait.get_or_insert_with(|| Wait {
            began: Instant::now(),
            next_look: Box::pin(sleep(LOOK_EVERY.start)),
            mark: None,
            challenge_bytes: 0,
        });
        if std::mem::replace(&mut wait.mark, lane.awaited_mark()) != wait.mark {
            wait.challenge_bytes = 0;
        }
        let waited = wait.began.elapsed();
        let may_challenge = lane.is_waiting() && (is_whole || waited >= TAKING_TIME_MAX);
        // The end of the magic number is the last challenge until there is a reply, so others give way to it for
        // as long as it takes. It is kept for a whole write, whose client has shown that it isn't silent.
        let may_finish = || is_whole && (wait.challenge_bytes > 0 || lane.is_acknowledged_up_to_mark());
        let wants_byte = may_challenge && wait.challenge_bytes < bytes_max && !outbox.is_out_of_early_bytes();
        if wants_byte
            && (outbox.push_early_byte(CHALLENGE_BYTES) || (may_finish() && outbox.push_early_byte(0)))
        {
            wait.challenge_bytes += 1;
            yield_turn(cx);
        }
        lane.note_last_challenge(outbox.is_out_of_early_bytes());
        look_again(cx, &mut wait.next_look, waited);
        if waited >= PATIENCE {
            self.refuse(IoError::TimedOut);
        }
    }
}

/// Has the task woken in time for its next look at an acknowledgment that it has `waited` for.
pub fn look_again(cx: &mut Context<'_>, next_look: &mut Pin<Box<Sleep>>, waited: Duration) {
    while next_look.as_mut().poll(cx).is_ready() {
        next_look.as_mut().reset(Instant::now() + (waited / 8).clamp(LOOK_EVERY.start, LOOK_EVERY.end));
    }
}
