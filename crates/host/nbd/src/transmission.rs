//! The life of a connection after its handshake. Each turn takes in, runs and answers all that it can.

use std::future::poll_fn;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::stream::{FuturesUnordered, StreamExt};
use kelpie_event_loop::{Account, Outage, Polling, Vigil, yield_turn};
use kelpie_node_api::{IoError, OutagePolicy, PATIENCE, Volume};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::oneshot;
use tokio::time::{Sleep, sleep};

use crate::Hangup;
use crate::backlog::{Backlog, Situation};
use crate::bypass::Bypass;
use crate::courier::Courier;
use crate::inbox::Inbox;
use crate::intake::{Intake, Load, Next};
use crate::long_read::ReadSpools;
use crate::outbox::Outbox;
use crate::piece::{Finished, Piece, Workshop};
use crate::read_ahead::{ReadAhead, STUCK_AFTER};
use crate::request::{Agreement, Failure};
use crate::socket::Socket;
use crate::spool::Spool;
use crate::stream::Stream;
use crate::window::Counts;
use crate::witness::{Payload, Witness};

/// How long a closing connection waits for a client that isn't taking its replies.
const LINGER: Duration = Duration::from_secs(5);
/// A client that sends its next request this soon after the last reply is waiting for each in turn.
/// It is polled for, and so are its reads, if they are quick too.
const CLIENT_POLL_MAX: Duration = Duration::from_micros(120);
const READ_POLL_MAX: Duration = Duration::from_micros(300);

/// How often a connection that has requests looks at the time, and at its disk's limits.
const LOOK_EVERY: Duration = Duration::from_millis(100);
const LOOK_IN_DRAIN_EVERY: Duration = Duration::from_millis(20);
const SIZE_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Resolves when the server wants the connection to end.
pub type Dismissal = oneshot::Receiver<()>;

pub enum Ending {
    Closed,
    /// The disk is to move. Nothing has been read that hasn't been answered, so another transmission can go on from here.
    Paused,
}

/// `size_told` is what the client takes the disk's size to be.
pub async fn transmit(
    stream: &mut impl Stream,
    volume: &impl Volume,
    (agreement, size_told): (Agreement, u64),
    (inbox, account, spool, read_spools): (Inbox, Account, Spool, ReadSpools),
    socket: Socket,
    dismissal: &mut Dismissal,
    polling: Polling,
) -> Result<Ending, Hangup> {
    let workshop = Workshop {
        is_relays: agreement.relay_size.is_some(),
        volume,
        contexts: agreement.contexts,
        outage: Outage::new(PATIENCE, IoError::TimedOut),
        unbegun: 0.into(),
        read_spools: (!agreement.structured).then_some(read_spools),
        spooled: None.into(),
        cohort: Default::default(),
    };
    let outbox = Outbox::new(agreement, stream.plain_socket().map(Courier::new));
    let mut connection = Connection {
        input: ReadAhead::new(stream, account.sibling(), spool, &workshop.outage),
        backlog: Backlog::new(agreement.structured),
        last_failure: None,
        is_refusing: false,
        next_look: Box::pin(sleep(LOOK_EVERY)),
        full_since: None,
        bypass: Bypass::default(),
        witness: Witness::new(volume, socket),
        workshop: &workshop,
        intake: Intake::new(inbox, agreement),
        running: FuturesUnordered::new(),
        outbox,
        answers: 0,
        account,
        socket,
        dismissal,
        linger: None,
        for_client: Vigil::new(polling, CLIENT_POLL_MAX),
        for_reply: Vigil::new(polling, READ_POLL_MAX),
    };
    let is_outgrown = std::cell::Cell::new(false);
    let turn = |cx: &mut Context<'_>| {
        if is_outgrown.get() && !connection.intake.is_closed() {
            connection.intake.close();
        }
        connection.turn(cx, Piece::run)
    };
    let watch_growth = async {
        loop {
            workshop.volume.until_asked_to_reconnect().await;
            is_outgrown.set(workshop.volume.info().size != size_told);
        }
    };
    // A turn bounds its own work. Tokio's budget would put off some pieces' first steps, out of order.
    tokio::select! {
        biased;
        never = watch_growth => never,
        end = tokio::task::unconstrained(poll_fn(turn)) => if is_outgrown.get() { Err(Hangup::Outgrown) } else { end },
        () = until_resized(&workshop, agreement.relay_size) => Ok(Ending::Closed),
    }
}

/// A relay hears of growth only by a new link. So this waits for a moment at which that is harmless: no request would
/// begin a long wait again, and the node can open another socket.
async fn until_resized(workshop: &Workshop<'_, impl Volume>, size_told: Option<u64>) {
    let Some(size_told) = size_told else { return std::future::pending().await };
    let mut slow = Vec::new();
    while workshop.volume.info().size == size_told
        || (!slow.is_empty()
            && workshop.volume.outage() == OutagePolicy::Fail
            && !workshop.volume.is_throttled())
        || std::os::unix::net::UnixDatagram::unbound().is_err()
    {
        slow.push(std::rc::Rc::downgrade(&workshop.cohort.take()));
        sleep(SIZE_POLL_INTERVAL).await;
        slow.retain(|cohort| cohort.strong_count() > 0);
    }
}

/// `F` is the future of [`Piece::run`]. That type has no name, and boxing it would cost an allocation.
struct Connection<'a, S, V, F> {
    input: ReadAhead<'a, S>,
    backlog: Backlog,
    /// In a drain, the client's last answer waits here until it has sent another request, or the drain is over.
    last_failure: Option<Finished>,
    /// Whether the next turn may refuse what it reads.
    is_refusing: bool,
    next_look: Pin<Box<Sleep>>,
    /// Since when the next piece has had no room.
    full_since: Option<tokio::time::Instant>,
    bypass: Bypass,
    witness: Witness,
    workshop: &'a Workshop<'a, V>,
    intake: Intake,
    /// It first polls its futures in the order given, so requests start in the order received.
    running: FuturesUnordered<F>,
    outbox: Outbox,
    /// Those of the outbox's answers that aren't being held back.
    answers: u64,
    account: Account,
    socket: Socket,
    dismissal: &'a mut Dismissal,
    linger: Option<Pin<Box<Sleep>>>,
    for_client: Vigil,
    for_reply: Vigil,
}

impl<'a, S, V, F> Connection<'a, S, V, F>
where
    S: AsyncRead + AsyncWrite + Unpin,
    V: Volume,
    F: Future<Output = Finished>,
{
    fn turn(
        &mut self,
        cx: &mut Context<'_>,
        run: impl Fn(Piece, &'a Workshop<'a, V>, Result<Bytes, Failure>) -> F,
    ) -> Poll<Result<Ending, Hangup>> {
        if !self.intake.is_closed() && Pin::new(&mut self.dismissal).poll(cx).is_ready() {
            self.intake.close();
        }
        self.intake.inbox.allowance = self.account.allowance();
        let stopped_at = self.start_pieces(cx, run)?;
        if matches!(stopped_at, Poll::Ready(Next::Full))
            && self.waits_for_room()
            && self.bypass.open(&mut self.account)
        {
            self.intake.drop_changes();
            yield_turn(cx);
        }
        let has_yielded = self.intake.inbox.end_turn();
        let (was_running, was_held) = (self.running.len(), self.account.held());
        self.finish_pieces(cx)?;
        if self.bypass.is_spent() && !self.intake.is_closed() {
            self.intake.close();
            yield_turn(cx);
        }
        let some_finished = self.running.len() < was_running;
        self.input.note_finished(was_running - self.running.len());
        let is_starved = stopped_at.is_pending() && !has_yielded;
        self.time_backlog(cx, is_starved)?;
        let payload = match stopped_at {
            _ if !self.intake.is_between_pieces() => Payload::Whole,
            Poll::Ready(Next::Full) => Payload::Blocked,
            _ => Payload::Arriving,
        };
        self.witness.attend(cx, self.workshop.volume, &mut self.outbox, payload)?;
        let all_sent = self.send_replies(cx)?;
        let counts =
            Counts { arrivals: self.input.arrivals(), answers: self.answers, has_read_all: is_starved };
        self.backlog.note_counts(counts, self.workshop.volume);

        self.keep_vigil(cx, some_finished, all_sent);
        let volume = self.workshop.volume;
        match stopped_at {
            Poll::Ready(Next::Closed) if self.running.is_empty() && all_sent => {
                return Poll::Ready(Ok(Ending::Closed));
            }
            Poll::Ready(Next::Paused) if self.running.is_empty() && all_sent => match self.is_at_ease() {
                true => return Poll::Ready(Ok(Ending::Paused)),
                false => yield_turn(cx),
            },
            // There is room again, and nothing else would wake the task to use it.
            Poll::Ready(Next::Full) if some_finished || self.account.held() != was_held => yield_turn(cx),
            Poll::Ready(Next::Full)
                if !self.running.is_empty()
                    && self.input.watch(cx, volume, self.running.len(), self.intake.next_command())? =>
            {
                // The end of the stream is out of sight, and no timeout will bring a reply that finds it closed.
                if self.input.has_overflowed() && volume.outage() == OutagePolicy::Wait {
                    self.socket.check_open()?;
                }
                if self.input.is_full() && volume.outage() == OutagePolicy::Fail {
                    self.backlog.note_out_of_sight(self.input.is_link_slow());
                }
            }
            _ => {}
        }
        self.poll_linger(cx).map(|()| Err(Hangup::TooSlow))
    }

    /// Whether it has no state that a new transmission would lack, apart from the requests that are running.
    fn is_at_ease(&self) -> bool {
        let is_in_trouble = !self.backlog.is_blank()
            || self.workshop.outage.timeouts().is_some()
            || self.last_failure.is_some();
        let is_challenging = self.witness.is_waiting() || self.outbox.has_sent_early_bytes();
        self.input.is_empty()
            && !is_in_trouble
            && !is_challenging
            && !self.intake.is_closed()
            && !self.intake.is_fenced()
    }

    /// Whether it is a relay's, and is stuck behind writes that only room on the drives can end.
    fn waits_for_room(&self) -> bool {
        let volume = &self.workshop.volume;
        self.workshop.is_relays
            && self.full_since.is_some_and(|since| since.elapsed() >= STUCK_AFTER)
            && volume.outage() == OutagePolicy::Wait
            && volume.lacks_space()
    }

    /// `is_starved` says that it has read all that has come.
    fn time_backlog(&mut self, cx: &mut Context<'_>, is_starved: bool) -> Result<(), Hangup> {
        let Workshop { volume, outage, .. } = self.workshop;
        let situation = Situation {
            is_idle: is_starved && self.running.is_empty(),
            is_midway: self.intake.is_midway(),
            has_read_ahead: !self.input.is_empty(),
            has_overflowed: self.input.has_overflowed(),
            is_monopolised: self.intake.is_monopolised(),
            next: self.intake.next_command(),
            is_trying_disk: !self.running.is_empty(),
            arrivals: self.input.arrivals(),
        };
        self.backlog.update(outage, &situation);
        if !self.running.is_empty() || self.backlog.exists() {
            while self.next_look.as_mut().poll(cx).is_ready() {
                let gap = if self.backlog.is_draining() { LOOK_IN_DRAIN_EVERY } else { LOOK_EVERY };
                self.next_look.as_mut().reset(tokio::time::Instant::now() + gap);
                outage.note_throttled(volume.is_throttled());
            }
        }
        let has_other_request = !self.running.is_empty() || situation.next.is_some();
        if has_other_request || !self.backlog.holds_last_answer() || self.intake.is_closed() {
            self.answer_last_failure()?;
        }
        Ok(())
    }

    fn answer_last_failure(&mut self) -> Result<(), Hangup> {
        self.last_failure.take().map_or(Ok(()), |finished| self.outbox.push(finished, &mut self.account))
    }

    /// Says whether all have been sent.
    fn send_replies(&mut self, cx: &mut Context<'_>) -> Result<bool, Hangup> {
        let may_challenge = self.witness.is_waiting();
        let may_hold = (!may_challenge || self.outbox.can_challenge_alone()) && !self.intake.is_closed();
        let holds_refusals = self.backlog.holds_refusals() && self.account.held() <= self.account.allowance();
        let is_holding = may_hold && (self.backlog.holds_replies() || holds_refusals);
        let is_flushed = if is_holding {
            self.outbox.detach();
            may_challenge && self.outbox.poll_challenge(cx, self.input.stream, &mut self.account)?.is_ready()
        } else {
            self.answers = self.outbox.answers();
            self.outbox.poll_send(cx, self.input.stream, &mut self.account)?.is_ready()
        };
        if is_flushed {
            self.witness.note_flushed(self.outbox.bytes_sent());
        }
        let all_sent = is_flushed && !is_holding;
        self.workshop.outage.note_awaits_client(!all_sent && !is_holding);
        // Refusals take no room, so it is for unsent replies to bound them.
        let is_bounded = all_sent || (is_holding && holds_refusals);
        let is_refusing = is_bounded && self.backlog.refusal(self.input.queued_since()).is_some();
        if !std::mem::replace(&mut self.is_refusing, is_refusing) && is_refusing {
            yield_turn(cx);
        }
        Ok(all_sent)
    }

    /// Starts all that have come and fit, and returns what it stopped at.
    fn start_pieces(
        &mut self,
        cx: &mut Context<'_>,
        run: impl Fn(Piece, &'a Workshop<'a, V>, Result<Bytes, Failure>) -> F,
    ) -> Result<Poll<Next>, Hangup> {
        let was_running = self.running.len();
        // Refusals end in the turn that starts them.
        let mut is_trying_disk = was_running > 0;
        let is_pausing = self.workshop.volume.is_asked_to_move(cx.waker()) && self.is_at_ease();
        let stopped_at = loop {
            // Otherwise nothing would show that the disk is back.
            let may_refuse = self.is_refusing && (is_trying_disk || self.backlog.has_just_probed());
            let load = Load {
                running: self.running.len() - self.bypass.passed(),
                is_wanted: self.witness.wants_whole_write() && self.intake.is_between_pieces(),
                drain: self.backlog.refusal(self.input.queued_since()).filter(|_| may_refuse),
                is_pausing,
            };
            match self.intake.poll_next(cx, &mut self.input, self.workshop.volume, &mut self.account, load)? {
                Poll::Ready(Next::Piece((piece, input))) => {
                    self.backlog.note_activity(piece.request.command);
                    let may_be_drained = self.backlog.exists() || self.workshop.outage.timeouts().is_some();
                    let queued_since =
                        self.input.queued_since().or_else(|| may_be_drained.then(tokio::time::Instant::now));
                    let first_in_line_since = self.full_since.take();
                    let piece = Piece { queued_since, first_in_line_since, ..piece };
                    is_trying_disk |= input.is_ok();
                    self.workshop.unbegun.update(|count| count + 1);
                    self.bypass.note_start(&piece);
                    self.running.push(run(piece, self.workshop, input));
                }
                other => break other,
            }
        };
        if matches!(stopped_at, Poll::Ready(Next::Full)) {
            self.full_since.get_or_insert_with(tokio::time::Instant::now);
        }
        if self.running.len() > was_running {
            self.for_client.end(Instant::now());
        }
        Ok(stopped_at)
    }

    fn finish_pieces(&mut self, cx: &mut Context<'_>) -> Result<(), Hangup> {
        loop {
            let finished = match self.running.poll_next_unpin(cx) {
                Poll::Ready(Some(finished)) => match self.bypass.note_end(finished) {
                    Some(finished) => finished,
                    None => continue,
                },
                // The set gives way when its futures do. But each piece must begin in the turn that took it in.
                Poll::Pending if self.workshop.unbegun.get() > 0 => continue,
                _ if self.intake.is_amid_reply(self.running.len() - self.bypass.passed()) => return Ok(()),
                _ => match self.bypass.take_ended(&mut self.account) {
                    Some(finished) => finished,
                    None => return Ok(()),
                },
            };
            self.answer_last_failure()?;
            match finished.result {
                Err(Failure::Volume(IoError::ShuttingDown)) => {
                    self.intake.close();
                    // It takes another turn to find the intake closed.
                    yield_turn(cx);
                }
                Err(Failure::Volume(IoError::Fenced)) if self.workshop.is_relays => {
                    return Err(Hangup::Relink);
                }
                Err(Failure::Volume(IoError::Fenced)) => self.intake.fence(),
                Err(Failure::Volume(error)) if error.is_timeout() => {
                    self.backlog.note_activity(finished.piece.request.command);
                    finished.piece.fail_request(error.into());
                    self.last_failure = Some(finished);
                    continue;
                }
                Ok(_) => {
                    self.input.note_progress();
                    self.backlog.note_success(finished.piece.request.command, finished.piece.queued_since);
                    self.outbox.relay_writes = self.workshop.volume.relay_writes();
                }
                _ => {}
            }
            self.outbox.push(finished, &mut self.account)?;
        }
    }

    /// Stays awake for the client's next request, or for its only one to finish, if that is worth while.
    fn keep_vigil(&mut self, cx: &mut Context<'_>, some_finished: bool, all_sent: bool) {
        let now = Instant::now();
        if some_finished {
            self.for_reply.end(now);
        }
        let polls = match self.running.len() {
            0 => all_sent && self.for_client.wait(now),
            1 => self.for_client.is_kept() && self.for_reply.wait(now),
            _ => false,
        };
        if polls {
            yield_turn(cx);
        }
    }

    /// Ready when a closing connection has had nothing but replies to send for too long.
    fn poll_linger(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        if !self.intake.is_closed() || !self.running.is_empty() {
            self.linger = None;
            return Poll::Pending;
        }
        self.linger.get_or_insert_with(|| Box::pin(sleep(LINGER))).as_mut().poll(cx)
    }
}
