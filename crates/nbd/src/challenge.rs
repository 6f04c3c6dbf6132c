//! Making sure that a client is still there, before running a queue whose end can't be seen.
//!
//! A client that gave up during a stall may have written the same blocks again on another connection, so
//! its old writes must not follow. Its hanging up is hidden behind them. But one byte of a reply draws a
//! reset from a closed socket, and writing the next then fails.

use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use kelpie_turns::yield_turn;
use tokio::io::AsyncWrite;
use tokio::time::{Sleep, sleep};

use crate::Hangup;
use crate::budget::Account;
use crate::outbox::Outbox;

/// Ample for a reply to reach a closed TCP socket, and for the reset to come back.
pub const RESET_TIME_MAX: Duration = Duration::from_millis(250);

#[derive(Default)]
pub enum Challenge {
    #[default]
    None,
    /// It is to be made with the next reply.
    Due,
    /// The first byte has gone.
    Made(Pin<Box<Sleep>>),
}

impl Challenge {
    pub fn is_open(&self) -> bool {
        !matches!(self, Self::None)
    }

    /// Whether a reply is being held back on purpose.
    pub fn is_pausing(&self) -> bool {
        matches!(self, Self::Made(pause) if !pause.is_elapsed())
    }

    /// Only when the outbox is empty, since TLS must repeat an unfinished write exactly.
    pub fn set_due(&mut self, is_due: bool) {
        if !matches!(self, Self::Made(_)) {
            *self = if is_due { Self::Due } else { Self::None };
        }
    }

    /// Ready when the outbox may be emptied as usual.
    pub fn poll(
        &mut self,
        cx: &mut Context<'_>,
        outbox: &mut Outbox,
        stream: &mut (impl AsyncWrite + Unpin),
        account: &mut Account,
    ) -> Poll<Result<(), Hangup>> {
        while outbox.has_reply() {
            match self {
                Self::None => break,
                Self::Due => {
                    ready!(outbox.poll_send_byte(cx, stream, account))?;
                    *self = Self::Made(Box::pin(sleep(RESET_TIME_MAX)));
                }
                Self::Made(pause) => {
                    ready!(pause.as_mut().poll(cx));
                    ready!(outbox.poll_send_byte(cx, stream, account))?;
                    *self = Self::None;
                    // The queue may move again.
                    yield_turn(cx);
                }
            }
        }
        Poll::Ready(Ok(()))
    }
}
