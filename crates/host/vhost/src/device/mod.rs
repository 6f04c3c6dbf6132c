//! The relay's work: one thread that serves the guest's rings through a `link`, and between turns obeys QEMU (`control`).
//!
//! It has no timer. While the node is away requests wait, and only a node that runs can say that they have waited enough.

mod claims;
mod control;
mod link;
mod request;
mod requests;

use std::collections::VecDeque;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::time::Instant;

use kelpie_node_api::Machine;
use rustix::event::Timespec;
use rustix::event::epoll::{self, EventData, EventFlags};
use rustix::io::Errno;
use rustix::net::{SocketFlags, accept_with, sockopt};

use self::link::{Broken, Event, Link};
use self::request::{Failure, Request};
use self::requests::{Cookie, Requests};
use crate::memory::Memory;
use crate::ring::Ring;
use crate::sharing::Mappings;
use crate::stamp::{Lineage, Stale};
use crate::stamp_page::{self, StampPage};
use crate::wire::{Disk, Hello, REFUSAL_TIMEOUT, State, Verdict};
use crate::{Fault, socket};

/// Beyond this, a guest's requests wait in its own memory.
const REQUESTS_MAX: usize = 4096;
/// So that a few long writes fit. The kernel may allow less.
const SEND_BUFFER_SIZE: usize = 2 << 20;
const EVENTS_MAX: usize = 32;
const RING_HALTED: &str = "a queue has stopped at a request in memory that QEMU doesn't share. Give every memory \
    backend share=on, and boot the VM again";

// What an event is about. Lower numbers are rings' kicks.
const QEMU: u64 = u64::MAX;
const LISTENER: u64 = QEMU - 1;
const LINK: u64 = QEMU - 2;

pub struct Device<'a> {
    qemu: BorrowedFd<'a>,
    /// Where the node connects.
    listener: BorrowedFd<'a>,
    read_only: bool,
    may_be_saved: bool,
    /// It is declared to be, or has brought a stamp that only a PC is given.
    is_pc: bool,
    socket_key: u64,
    mappings: Mappings,
    events: OwnedFd,

    features: u64,
    protocol_features: u64,
    /// The socket on which QEMU hears of changes to the config space, and the size that it last read there.
    notices: Option<OwnedFd>,
    size_told: Option<u64>,
    /// The size that a guest which has come from another QEMU believes in, until it has been told of a change.
    size_believed: Option<u64>,
    is_tethered: bool,
    has_started: bool,
    /// By the last stop, the guest had had an answer, here or on another host. So it may have cached something.
    has_been_used: bool,
    has_halted_ring: bool,
    memory: Memory,
    stamp_page: Option<StampPage>,
    rings: Vec<Ring>,
    /// The rings that may have new requests, and those that have new answers.
    kicked: VecDeque<usize>,
    answered: Vec<usize>,

    requests: Requests,
    link: Option<Link>,
    awaits_room: bool,
    state: State,
    /// As the last link that was opened described it.
    disk: Option<Disk>,
    is_overdue: bool,
    /// A write has failed on this link, and may have landed or not.
    is_writer_in_doubt: bool,
    lineage: Lineage,
}

impl<'a> Device<'a> {
    /// Serves until QEMU leaves or can't be served. Then `tell` gets what the node is to be told, and why.
    pub fn serve<T>(
        qemu: BorrowedFd<'a>,
        listener: BorrowedFd<'a>,
        id: u64,
        read_only: bool,
        machine: Option<Machine>,
        mappings: Mappings,
        tell: impl FnOnce(State, String) -> T,
    ) -> T {
        let mut device = match Self::new(qemu, listener, id, read_only, machine, mappings) {
            Ok(device) => device,
            Err(fault) => return tell(State::Refused, fault.to_string()),
        };
        let Err(fault) = device.run();
        // The disk may have been unplugged, to come back after others have used it. Or the memory's file may be used again.
        if matches!(fault, Fault::Left) {
            device.take_memento();
        }
        let state = match fault {
            Fault::Left if device.is_running() => State::Left,
            Fault::Left => State::Finished,
            // Until then QEMU has nothing of this relay's to lose, and a hang-up makes it say that something is wrong.
            _ if !device.has_started => State::Refused,
            _ => State::Died,
        };
        // This may be the last hold on the guest's memory, which takes seconds to free if it is large.
        let _memory = (std::mem::take(&mut device.memory), device.stamp_page.take());
        drop(device);
        tell(state, fault.to_string())
    }

    fn new(
        qemu: BorrowedFd<'a>,
        listener: BorrowedFd<'a>,
        id: u64,
        read_only: bool,
        machine: Option<Machine>,
        mappings: Mappings,
    ) -> Result<Self, Fault> {
        let events = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        epoll::add(&events, qemu, EventData::new_u64(QEMU), EventFlags::IN)?;
        epoll::add(&events, listener, EventData::new_u64(LISTENER), EventFlags::IN | EventFlags::ET)?;
        Ok(Self {
            qemu,
            listener,
            read_only,
            may_be_saved: machine.is_some(),
            is_pc: machine == Some(Machine::Pc),
            socket_key: stamp_page::key_of_socket(&socket::own_path(qemu)?),
            mappings,
            events,
            features: 0,
            protocol_features: 0,
            notices: None,
            size_told: None,
            size_believed: None,
            is_tethered: false,
            has_started: false,
            has_been_used: false,
            has_halted_ring: false,
            memory: Memory::default(),
            stamp_page: None,
            rings: Vec::new(),
            kicked: VecDeque::new(),
            answered: Vec::new(),
            requests: Requests::default(),
            link: None,
            awaits_room: false,
            state: State::Serving,
            disk: None,
            is_overdue: false,
            is_writer_in_doubt: false,
            lineage: Lineage::new(id),
        })
    }

    fn run(&mut self) -> Result<std::convert::Infallible, Fault> {
        loop {
            if self.turn()? {
                self.obey()?;
            }
        }
    }

    /// For a command that can't be answered yet. QEMU's later ones wait meanwhile.
    fn serve_until(&mut self, is_done: impl Fn(&Self) -> bool) -> Result<(), Fault> {
        epoll::modify(&self.events, self.qemu, EventData::new_u64(QEMU), EventFlags::empty())?;
        while !is_done(self) {
            // A hang-up is reported whatever is asked for.
            if self.turn()? {
                return Err(Fault::Left);
            }
        }
        Ok(epoll::modify(&self.events, self.qemu, EventData::new_u64(QEMU), EventFlags::IN)?)
    }

    fn is_running(&self) -> bool {
        self.rings.iter().any(Ring::is_started)
    }

    /// Waits for something to happen, and does all that it can. Says whether QEMU needs attention.
    fn turn(&mut self) -> Result<bool, Fault> {
        let mut space = [MaybeUninit::uninit(); EVENTS_MAX];
        let timeout = (self.may_take() && !self.kicked.is_empty()).then(Timespec::default);
        let events = match epoll::wait(&self.events, &mut space, timeout.as_ref()) {
            Err(Errno::INTR) => return Ok(false),
            events => events?.0,
        };
        let mut has_message = false;
        for &mut epoll::Event { data, flags, .. } in events {
            match data.u64() {
                QEMU => has_message = true,
                LISTENER => self.accept()?,
                LINK if flags == EventFlags::OUT => {}
                LINK => self.using_link(Self::receive)?,
                ring => self.note_kick(ring as usize),
            }
        }
        // The guest can be at work on its answers while the next requests are sent.
        self.tell_guest();
        self.take_requests()?;
        self.begin_requests();
        self.using_link(Self::send)?;
        self.tell_guest();
        Ok(has_message)
    }

    fn note_kick(&mut self, ring: usize) {
        if !self.kicked.contains(&ring) {
            self.kicked.push_back(ring);
        }
    }

    fn may_take(&self) -> bool {
        self.requests.len() < REQUESTS_MAX && !self.memory.awaits_log()
    }

    /// Rings take turns, so that a busy one can't keep the others waiting.
    fn take_requests(&mut self) -> Result<(), Fault> {
        let mut now = None;
        while self.may_take()
            && let Some(ring) = self.kicked.pop_front()
        {
            let Some((head, chain)) = self.rings[ring].take(&self.memory) else { continue };
            if chain.is_unanswerable {
                // The guest would take whatever its status byte last held for the answer.
                self.rings[ring].put_back();
                self.rings[ring].halt();
                if !std::mem::replace(&mut self.has_halted_ring, true) {
                    self.close_link()?;
                }
            } else {
                self.requests.park(Request::new(ring, head, chain, *now.get_or_insert_with(Instant::now)));
            }
            self.kicked.push_back(ring);
        }
        Ok(())
    }

    /// Even a flush waits for a link, since only that shows that the disk is still this guest's.
    fn begin_requests(&mut self) {
        if matches!(self.state, State::Ended | State::Stale) {
            return self.fail_requests(|_| true);
        }
        let Some(disk) = self.disk.filter(|_| self.link.as_ref().is_some_and(Link::is_open)) else { return };
        while let Some(cookie) = self.requests.unpark() {
            match self.requests[cookie].begin(&self.memory, &disk) {
                Ok(true) => {
                    if self.requests[cookie].is_change() {
                        self.lineage.note_write_sent();
                    }
                    self.requests.queue(cookie);
                }
                outcome => self.answer(cookie, outcome.map(drop)),
            }
        }
    }

    fn fail_requests(&mut self, is_due: impl Fn(&Request) -> bool) {
        for cookie in self.requests.withdraw(is_due) {
            self.answer(cookie, Err(Failure::Error));
        }
    }

    fn answer(&mut self, cookie: Cookie, outcome: Result<(), Failure>) {
        let request = self.requests.remove(cookie);
        let written = request.finish(&self.memory, outcome);
        if self.rings[request.ring].answer(&self.memory, request.head, written) {
            self.answered.push(request.ring);
        }
        request.merged.into_iter().for_each(|merged| self.answer(merged, outcome));
    }

    fn tell_guest(&mut self) {
        self.answered.drain(..).for_each(|ring| self.rings[ring].tell_guest(&self.memory));
    }

    /// Takes the node's next connection, if there is one and no link.
    fn accept(&mut self) -> Result<(), Fault> {
        while self.link.is_none() {
            let socket = match accept_with(self.listener, SocketFlags::CLOEXEC) {
                Err(Errno::AGAIN) => return Ok(()),
                socket => socket?,
            };
            let (state, writer) = (self.state, self.lineage.writer());
            let is_halted = self.has_halted_ring && self.rings.iter().any(Ring::is_halted);
            let cause = if is_halted { RING_HALTED.into() } else { String::new() };
            let hello = Hello { state, is_new: self.disk.is_none(), writer, cause };
            // It fails if the process that connected has gone since.
            if socket::send(&socket, &hello.encode(), &[self.qemu]).is_ok() {
                sockopt::set_socket_send_buffer_size(&socket, SEND_BUFFER_SIZE)?;
                epoll::add(&self.events, &socket, EventData::new_u64(LINK), EventFlags::IN)?;
                self.link = Some(Link::new(socket, writer));
            }
        }
        Ok(())
    }

    /// The node connects again, and is told how things stand by then.
    fn close_link(&mut self) -> Result<(), Fault> {
        self.link = None;
        (self.awaits_room, self.is_overdue, self.is_writer_in_doubt) = (false, false, false);
        self.requests.rewind();
        self.accept()
    }

    fn using_link(&mut self, work: fn(&mut Self) -> Result<(), Broken>) -> Result<(), Fault> {
        match work(self) {
            Ok(()) => Ok(()),
            Err(Broken::Link) => self.close_link(),
            Err(Broken::Memory) => Err(Fault::MemoryLost),
        }
    }

    fn send(&mut self) -> Result<(), Broken> {
        let Some(link) = self.link.as_mut().filter(|link| link.is_open()) else { return Ok(()) };
        let is_full = !link.send(&mut self.requests, &self.memory)?;
        if std::mem::replace(&mut self.awaits_room, is_full) != is_full {
            let flags = if is_full { EventFlags::IN | EventFlags::OUT } else { EventFlags::IN };
            epoll::modify(&self.events, link.socket.as_fd(), EventData::new_u64(LINK), flags)
                .map_err(|_| Broken::Link)?;
        }
        Ok(())
    }

    fn receive(&mut self) -> Result<(), Broken> {
        let Some(link) = &mut self.link else { return Ok(()) };
        link.receive(&self.requests, &self.memory)?;
        let outcome = loop {
            match self.link.as_mut().expect("it is still there").next_event(&self.requests, &self.memory) {
                Ok(Some(Event::Read(cookie))) => self.note_reply(cookie, Ok(())),
                Ok(Some(Event::Changed(cookie, writes))) => {
                    self.lineage.note_write_saved(writes);
                    self.note_reply(cookie, Ok(()));
                }
                Ok(Some(Event::Failed(cookie))) => self.note_reply(cookie, Err(Failure::Error)),
                Ok(Some(Event::Verdict(verdict))) => self.heed(verdict)?,
                end => break end.map(drop),
            }
        };
        self.requests.release();
        // The next link tells whether that write landed, which a stamp must know.
        if self.is_writer_in_doubt && !self.lineage.has_written() && self.requests.len() == 0 {
            outcome.and(Err(Broken::Link))
        } else {
            outcome
        }
    }

    fn note_reply(&mut self, cookie: Cookie, outcome: Result<(), Failure>) {
        let mut next = self.requests.note_reply(cookie, outcome).then_some((cookie, outcome));
        while let Some((cookie, outcome)) = next {
            match outcome {
                Ok(()) => self.advance(cookie),
                Err(_) => self.fail(cookie),
            }
            next = self.requests.take_early();
        }
    }

    fn advance(&mut self, cookie: Cookie) {
        if self.requests[cookie].advance(&self.memory) {
            self.requests.queue(cookie);
        } else {
            self.answer(cookie, Ok(()));
        }
    }

    fn fail(&mut self, cookie: Cookie) {
        let (piece, is_change) = (self.requests[cookie].piece(), self.requests[cookie].is_change());
        self.answer(cookie, Err(Failure::Error));
        if is_change {
            // Or in an outage each would begin its own wait only now, one after another.
            for held in self.requests.withdraw_held_behind(&piece) {
                self.answer(held, Err(Failure::Error));
            }
        }
        self.is_writer_in_doubt |= is_change;
    }

    fn heed(&mut self, verdict: Verdict) -> Result<(), Broken> {
        match verdict {
            Verdict::Opened(disk) => {
                self.requests.restart_clocks();
                // A guest's serial number never changes under it.
                self.disk = Some(Disk { serial: self.disk.unwrap_or(disk).serial, ..disk });
                self.announce_size();
                if let Err(Stale) = self.lineage.note_link(disk.version) {
                    self.state = State::Stale;
                } else if !self.has_started {
                    self.state = State::Idle;
                }
            }
            Verdict::Overdue => {
                self.is_overdue = true;
                let now = Instant::now();
                self.fail_requests(|request| now - request.taken_at >= REFUSAL_TIMEOUT);
            }
            Verdict::Ended => self.state = State::Ended,
        }
        if self.state == State::Serving { Ok(()) } else { Err(Broken::Link) }
    }
}
