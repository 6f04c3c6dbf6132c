//! The life of a connection after its handshake. Each turn takes in, runs and answers all that it can.

use std::future::poll_fn;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use futures::stream::{FuturesUnordered, StreamExt};
use kelpie_front::{IoError, Volume};
use kelpie_turns::{Polling, Vigil, yield_turn};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::oneshot;
use tokio::time::{Sleep, sleep};

use crate::Hangup;
use crate::budget::Account;
use crate::inbox::Inbox;
use crate::intake::{Intake, Next};
use crate::outbox::Outbox;
use crate::request::{Agreement, Failure};

/// How long a closing connection waits for a client that isn't taking its replies.
const LINGER: Duration = Duration::from_secs(5);
/// A client that sends its next request this soon after the last reply is waiting for each in turn.
/// It is polled for, and so are its reads, if they are quick too.
const CLIENT_POLL_MAX: Duration = Duration::from_micros(120);
const READ_POLL_MAX: Duration = Duration::from_micros(300);

/// Resolves when the server wants the connection to end.
pub type Dismissal = oneshot::Receiver<()>;

pub async fn transmit(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    volume: impl Volume,
    agreement: Agreement,
    inbox: Inbox,
    mut account: Account,
    mut dismissal: Dismissal,
    polling: Polling,
) -> Result<(), Hangup> {
    let mut intake = Intake::new(inbox, agreement);
    let mut outbox = Outbox::new(agreement);
    // It first polls its futures in the order given, so requests start in the order received.
    let mut running = FuturesUnordered::new();
    let mut linger: Option<Pin<Box<Sleep>>> = None;
    let (mut for_client, mut for_reply) =
        (Vigil::new(polling, CLIENT_POLL_MAX), Vigil::new(polling, READ_POLL_MAX));

    let turn = |cx: &mut Context<'_>| {
        if !intake.is_closed() && Pin::new(&mut dismissal).poll(cx).is_ready() {
            intake.close();
        }
        let was_running = running.len();
        let stopped_at = loop {
            match intake.poll_next(cx, stream, &volume, &mut account, running.len())? {
                Poll::Ready(Next::Piece(piece, input)) => running.push(piece.run(&volume, input)),
                other => break other,
            }
        };
        intake.inbox.end_turn();

        let before = (running.len(), account.held());
        if before.0 > was_running {
            for_client.end(Instant::now());
        }
        while let Poll::Ready(Some(finished)) = running.poll_next_unpin(cx) {
            match finished.1 {
                Err(Failure::Volume(IoError::ShuttingDown)) => {
                    intake.close();
                    yield_turn(cx);
                }
                Err(Failure::Volume(IoError::Fenced)) => intake.fence(),
                _ => {}
            }
            outbox.push(finished, &mut account)?;
        }
        let all_sent = outbox.poll_send(cx, stream, &mut account)?.is_ready();

        let now = Instant::now();
        if running.len() < before.0 {
            for_reply.end(now);
        }
        let polls = match running.len() {
            0 => all_sent && for_client.wait(now),
            1 => for_client.is_kept() && for_reply.wait(now),
            _ => false,
        };
        if polls {
            yield_turn(cx);
        }
        match stopped_at {
            Poll::Ready(Next::Closed) if running.is_empty() && all_sent => return Poll::Ready(Ok(())),
            Poll::Ready(Next::Full) if before != (running.len(), account.held()) => yield_turn(cx),
            _ => {}
        }
        if intake.is_closed() && running.is_empty() {
            return linger
                .get_or_insert_with(|| Box::pin(sleep(LINGER)))
                .as_mut()
                .poll(cx)
                .map(|()| Err(Hangup::TooSlow));
        }
        linger = None;
        Poll::Pending
    };
    // A turn bounds its own work. Tokio's budget would put off some pieces' first steps, out of order.
    tokio::task::unconstrained(poll_fn(turn)).await
}
