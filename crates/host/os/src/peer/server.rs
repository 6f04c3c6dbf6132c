//! The answering end: runs one thread's connections.
//!
//! Work is bounded by letting no more requests in (`inbound`), so that the pressure reaches the caller's queue.
//! A dedicated connection is then no longer read, and a lane of a shared one gets no more credit.

use std::future::poll_fn;
use std::io::{self, ErrorKind};
use std::net::{SocketAddr, TcpStream};
use std::rc::Rc;
use std::task::{Context, Poll};
use std::time::Duration;

use kelpie_env::{Lane, Remote, Service};
use tokio::task::spawn_local;

use super::dispatch::Handler;
use super::frame::Decoder;
use super::handshake::Session;
use super::inbound::{Caller, Inbound, Rooms};
use super::segment::Piece;
use super::streams::WINDOW;
use super::ticker::{Alarm, Ticker, ticks};
use super::wire::{Recipient, Wire};
use super::{Channel, LANES};
use crate::keyring::Retirement;

/// A caller that leaves too many replies untouched for this long is frozen, and is cut off to free them.
const STALLED_TICKS_MAX: u32 = ticks(Duration::from_secs(5));
/// Credit is given in lumps, so that small calls cost no packets for it.
const GRANT_MIN: usize = WINDOW / 4;

/// The lanes of a connection that other threads answer.
type PassedOn = Box<[(Lane, Remote<Rc<dyn Service>>)]>;

pub struct Server {
    handler: Handler,
    rooms: [Rooms; LANES.len()],
    ticker: Rc<Ticker>,
}

struct Connection {
    wire: Wire,
    lanes: Lanes,
    alarm: Alarm,
    stalled_ticks: u32,
}

/// The lanes that a connection has used.
struct Lanes {
    server: Rc<Server>,
    channel: Channel,
    passed_on: PassedOn,
    caller: Rc<Caller>,
    used: Vec<Inbound>,
}

impl Server {
    pub fn new(handler: Handler) -> Rc<Self> {
        Rc::new(Self { handler, rooms: LANES.map(Rooms::new), ticker: Rc::default() })
    }

    /// Answers a connection's calls in the background.
    pub fn serve(
        self: &Rc<Self>,
        socket: TcpStream,
        session: Session,
        retirement: Retirement,
        channel: Channel,
        passed_on: PassedOn,
        from: SocketAddr,
    ) {
        let lanes = Lanes {
            server: self.clone(),
            channel,
            passed_on,
            caller: Caller::new(channel),
            used: Vec::new(),
        };
        let connection = tokio::net::TcpStream::from_std(socket)
            .and_then(|socket| Wire::new(socket, session, channel))
            .map(|wire| Box::new(Connection { wire, lanes, alarm: Alarm::default(), stalled_ticks: 0 }));
        spawn_local(async move {
            let error = match connection {
                Ok(mut connection) => connection.run(retirement).await,
                Err(error) => error,
            };
            tracing::debug!(%from, %error, "a caller's connection ended");
        });
    }
}

impl Connection {
    async fn run(&mut self, retirement: Retirement) -> io::Error {
        let failure = poll_fn(|context| self.step(context).err().map_or(Poll::Pending, Poll::Ready));
        let error = kelpie_env::race(retirement.wait(), failure).await;
        self.lanes.caller.disconnect();
        error
    }

    fn step(&mut self, context: &mut Context) -> io::Result<()> {
        let ticked = self.lanes.server.ticker.has_rung(&mut self.alarm);
        self.send_replies(context, ticked)?;
        self.lanes.caller.replies.borrow_mut().mute_writer();
        self.take_requests(context, ticked)?;
        // Some requests are answered as they are read.
        if self.lanes.caller.replies.borrow_mut().unmute_writer() {
            match self.lanes.used.iter().all(|inbound| inbound.held_bytes() == 0) {
                true => self.send_replies(context, false)?,
                // Sending may make room for those, so it takes a whole step.
                false => context.waker().wake_by_ref(),
            }
        }
        if self.wire.needs_inspection() || self.lanes.used.iter().any(Inbound::has_claim) {
            self.lanes.server.ticker.set(&mut self.alarm, context);
        }
        Ok(())
    }

    fn take_requests(&mut self, context: &mut Context, ticked: bool) -> io::Result<()> {
        let Self { wire, lanes, .. } = self;
        lanes.used.iter_mut().try_for_each(|inbound| inbound.resume(context))?;
        let is_shared = lanes.channel == Channel::Shared;
        if is_shared || lanes.used.iter().all(|inbound| inbound.held_bytes() == 0) {
            wire.receive(context, lanes)?;
        }
        for inbound in &mut lanes.used {
            inbound.follow_claim(ticked)?;
            if inbound.admitted >= GRANT_MIN {
                let admitted = std::mem::take(&mut inbound.admitted);
                if is_shared {
                    let mut replies = lanes.caller.replies.borrow_mut();
                    replies.grant(inbound.lane, admitted);
                    replies.wake_writer();
                }
            }
        }
        Ok(())
    }

    /// Fails if the path has died, or the caller is frozen.
    fn send_replies(&mut self, context: &mut Context, ticked: bool) -> io::Result<()> {
        let mut replies = self.lanes.caller.replies.borrow_mut();
        if ticked {
            self.wire.inspect()?;
            replies.shrink();
        }
        replies.set_writer(context.waker());
        let sent = self.wire.send(context, &mut replies)?;
        drop(replies);
        let is_stalled = sent == 0 && self.lanes.used.iter().any(Inbound::is_backed_up);
        self.stalled_ticks = if is_stalled { self.stalled_ticks + u32::from(ticked) } else { 0 };
        if self.stalled_ticks > STALLED_TICKS_MAX { Err(ErrorKind::TimedOut.into()) } else { Ok(()) }
    }
}

impl Recipient for Lanes {
    fn receive(&mut self, context: &Context, piece: Piece) -> io::Result<()> {
        // Replies need no credit. A caller sends some only to learn whether this end is still there.
        let Piece::Data(lane, bytes) = piece else { return Ok(()) };
        let is_shared = self.channel == Channel::Shared;
        let inbound = self.inbound(lane);
        inbound.receive(context, bytes)?;
        if is_shared && inbound.held_bytes() > WINDOW {
            return Err(io::Error::other("the caller has sent more than it had credit for"));
        }
        Ok(())
    }

    fn decoder(&mut self, context: &Context, lane: Lane) -> Option<&mut Decoder> {
        self.inbound(lane).decoder(context)
    }
}

impl Lanes {
    fn inbound(&mut self, lane: Lane) -> &mut Inbound {
        let index = self.used.iter().position(|inbound| inbound.lane == lane).unwrap_or_else(|| {
            let handler = match self.passed_on.iter().find(|(passed_on, _)| *passed_on == lane) {
                Some((_, service)) => Handler::Elsewhere(service.clone()),
                None => self.server.handler.clone(),
            };
            let rooms = self.server.rooms[lane as usize].clone();
            self.used.reserve_exact(1);
            self.used.push(Inbound::new(lane, handler, self.caller.clone(), rooms));
            self.used.len() - 1
        });
        &mut self.used[index]
    }
}
