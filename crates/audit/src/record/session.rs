//! A session: connections to one export through one node, with every request on them recorded.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::Duration;

use fastrand::Rng;

use super::link::Link;
use super::{Recorder, sleep_ms};
use crate::front::{Answer, nbd, vhost};
use crate::history::{
    Admission, Attach, Detach, Ending, Event, Front, Id, IncidentKind, Interruption, Micros, Op, Reply,
    Request, SECOND, Span, Target,
};
use crate::kelpie::Endpoint;

pub struct Session {
    pub id: Id,
    pub node: String,
    recorder: Arc<Recorder>,
    target: Target,
    link: Link,
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    /// Ids only grow, so the first is the oldest.
    in_flight: BTreeMap<Id, (Op, Micros)>,
    failed: bool,
    ending: Option<Ending>,
    contact: Contact,
    /// When it last reconnected. Waits count from then.
    reconnected: Micros,
}

/// An NBD session ends when its node hangs up. Over vhost-user it can carry on.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Contact {
    #[default]
    Unbroken,
    /// The node hung up then.
    Lost(Micros),
    /// The node hung up then, and is back. Until a request succeeds, it may still be trying for the disk.
    Regaining(Micros),
}

impl Session {
    pub fn open(
        recorder: &Arc<Recorder>,
        (node, front): (Endpoint, Front),
        target: Target,
        export: &str,
        rng: &mut Rng,
    ) -> Option<Arc<Session>> {
        Session::begin(recorder, (node, front), target, None, |node| {
            Link::open(recorder, node, front, export, rng)
        })
    }

    /// With just one connection, over NBD. `part` is whose export it is, unless that is the bare name.
    pub fn open_single(
        recorder: &Arc<Recorder>,
        node: Endpoint,
        target: Target,
        part: Option<Id>,
        export: &str,
        rng: &mut Rng,
    ) -> Option<Arc<Session>> {
        let dialect = nbd::Dialect { structured: rng.bool(), export_name: false };
        Session::begin(recorder, (node, Front::Nbd), target, part, |node| {
            Ok(Link::Nbd(vec![nbd::connect(&node.nbd, export, dialect)?]))
        })
    }

    /// Over vhost-user, at the socket of a reservation's `part`.
    pub fn open_socket(
        recorder: &Arc<Recorder>,
        node: Endpoint,
        target: Target,
        part: Id,
        path: &Path,
        rng: &mut Rng,
    ) -> Option<Arc<Session>> {
        Session::begin(recorder, (node, Front::Vhost), target, Some(part), |_| {
            Link::plug(recorder, vhost::Socket::Reserved(path), rng)
        })
    }

    fn begin(
        recorder: &Arc<Recorder>,
        (node, front): (Endpoint, Front),
        target: Target,
        part: Option<Id>,
        connect: impl FnOnce(&Endpoint) -> Result<Link, Admission>,
    ) -> Option<Arc<Session>> {
        let journal = &recorder.journal;
        let (id, start) = (journal.new_id(), journal.now());
        let link = connect(&node);
        let admission = link.as_ref().map_or_else(Admission::clone, |_| Admission::Granted);
        let span = journal.since(start);
        journal.log(Event::Attach(Attach {
            session: id,
            target,
            node: node.name.clone(),
            front,
            part,
            span,
            admission,
        }));
        let session = Arc::new(Session {
            id,
            node: node.name,
            recorder: recorder.clone(),
            target,
            link: link.ok()?,
            state: Mutex::default(),
            changed: Condvar::new(),
        });
        session.start_listening();
        Some(session)
    }

    /// Over NBD, only one thread at a time may submit, and it blocks while the node isn't reading.
    pub fn submit(&self, mut op: Op) {
        // Virtio has no FUA.
        op.fua &= matches!(self.link, Link::Nbd(_));
        let id = self.recorder.journal.new_id();
        {
            let mut state = self.state();
            if state.ending.is_some() {
                return;
            }
            state.in_flight.insert(id, (op, self.recorder.journal.now()));
        }
        if let Err(error) = self.link.send(id, op, self.recorder.pattern) {
            self.end(if error.kind() == io::ErrorKind::WouldBlock {
                Ending::ByClient
            } else {
                Ending::ByServer
            });
        }
    }

    /// The client's port of the first NBD connection.
    pub fn port(&self) -> Option<u16> {
        let Link::Nbd(connections) = &self.link else { return None };
        Some(connections[0].local_addr().ok()?.port())
    }

    pub fn contact(&self) -> Contact {
        self.state().contact
    }

    /// Tries once, if contact is lost.
    pub fn reconnect(self: &Arc<Self>) {
        let (Contact::Lost(since), Link::Vhost(device)) = (self.contact(), &self.link) else { return };
        if device.reconnect().is_ok() {
            let mut state = self.state();
            state.reconnected = self.log_interruption(since);
            state.contact = Contact::Regaining(since);
            drop(state);
            self.start_listening();
            self.submit(Op::read(0, 1));
        }
    }

    /// Whether the session is open with fewer than `depth` requests in flight, waiting a moment for that.
    pub fn has_room(&self, depth: usize) -> bool {
        let busy = |state: &mut State| state.in_flight.len() >= depth;
        let (state, _) =
            self.changed.wait_timeout_while(self.state(), Duration::from_millis(20), busy).unwrap();
        state.ending.is_none() && state.in_flight.len() < depth
    }

    /// How long the oldest request in flight has waited.
    pub fn waiting(&self) -> Option<Micros> {
        let state = self.state();
        let (_, (_, start)) = state.in_flight.first_key_value()?;
        Some(self.recorder.journal.now() - state.reconnected.max(*start))
    }

    /// Whether any request has been answered with an error.
    pub fn failed(&self) -> bool {
        self.state().failed
    }

    pub fn closed(&self) -> bool {
        self.state().ending.is_some()
    }

    pub fn migrated(&self) -> bool {
        self.state().ending == Some(Ending::Migrated)
    }

    /// Whether it was the node that ended it.
    pub fn dropped(&self) -> bool {
        self.state().ending == Some(Ending::ByServer)
    }

    /// Reads the whole export, unless it fails or stalls. Then closes the session.
    pub fn read_all(&self, sectors: u32) -> bool {
        const STEP: u32 = 512;
        let wait_for = |depth| loop {
            if self.has_room(depth) {
                return !self.failed();
            } else if self.closed()
                || self.contact() != Contact::Unbroken
                || self.waiting() > Some(15 * SECOND)
            {
                return false;
            }
        };
        let asked = (0..sectors).step_by(STEP as usize).all(|first| {
            self.submit(Op::read(first, STEP));
            wait_for(16)
        });
        let complete = asked && wait_for(1);
        self.close();
        complete
    }

    /// Says goodbye if nothing is in flight, and otherwise just hangs up.
    pub fn close(&self) {
        self.end(Ending::ByClient);
    }

    pub fn can_migrate(&self) -> bool {
        matches!(self.link, Link::Vhost(_))
    }

    /// Ends the session as the source of a live migration, and stays connected while `arrive` runs.
    pub fn migrate<T>(&self, arrive: impl FnOnce() -> T) -> T {
        let journal = &self.recorder.journal;
        let stop = match &self.link {
            Link::Vhost(device) => device.stop_for_migration(journal, self.id),
            Link::Nbd(_) => Err(io::ErrorKind::Unsupported.into()),
        };
        if let Err(error) = &stop
            && error.kind() == io::ErrorKind::InvalidData
        {
            journal.incident(IncidentKind::BadProtocol, format!("{} sent {error}", self.node));
        }
        // Time for the last answers to be recorded. A guest that has seen an error isn't migrated.
        sleep_ms(50);
        if stop.is_err() || self.failed() || self.contact() != Contact::Unbroken {
            self.close();
            return arrive();
        }
        // The source has promised what a flush would.
        let (id, span, reply) = (journal.new_id(), journal.since(journal.now()), Reply::Done(Vec::new()));
        journal.log(Event::Request(Request { id, session: self.id, op: Op::FLUSH, span, reply }));
        self.end(Ending::Migrated);
        let arrived = arrive();
        self.link.hang_up(false);
        arrived
    }

    fn end(&self, mut ending: Ending) {
        let mut state = self.state();
        if state.ending.is_some() {
            return;
        }
        let journal = &self.recorder.journal;
        match state.contact {
            Contact::Unbroken => {}
            Contact::Lost(since) => {
                ending = Ending::ByServer;
                self.log_interruption(since);
            }
            Contact::Regaining(since) => journal.log(Event::Attach(Attach {
                session: journal.new_id(),
                target: self.target,
                node: self.node.clone(),
                front: Front::Vhost,
                part: None,
                span: journal.since(since),
                admission: Admission::Unknown,
            })),
        }
        state.ending = Some(ending);
        let at = journal.now();
        journal.log(Event::Detach(Detach { session: self.id, at, ending }));
        if ending != Ending::Migrated {
            self.link.hang_up(state.in_flight.is_empty());
        }
        for (id, (op, start)) in std::mem::take(&mut state.in_flight) {
            let (span, reply) = (Span { start, end: at }, Reply::Unanswered);
            journal.log(Event::Request(Request { id, session: self.id, op, span, reply }));
        }
        self.changed.notify_all();
    }

    /// Returns when it ended.
    fn log_interruption(&self, start: Micros) -> Micros {
        let span = self.recorder.journal.since(start);
        self.recorder.journal.log(Event::Interruption(Interruption { session: self.id, span }));
        span.end
    }

    fn start_listening(self: &Arc<Self>) {
        let count = if let Link::Nbd(connections) = &self.link { connections.len() } else { 1 };
        for index in 0..count {
            let session = self.clone();
            std::thread::spawn(move || match &session.link {
                Link::Nbd(connections) => {
                    let mut answers = nbd::Answers::new(&connections[index]);
                    session.listen(|| answers.next(|id| session.asked(id)));
                }
                Link::Vhost(device) => session.listen(|| device.next(None)),
            });
        }
    }

    fn asked(&self, id: Id) -> Option<Op> {
        self.state().in_flight.get(&id).map(|(op, _)| *op)
    }

    fn listen(&self, mut next: impl FnMut() -> io::Result<Answer>) {
        let journal = &self.recorder.journal;
        let error = loop {
            let answer = match next() {
                Ok(answer) => answer,
                Err(error) => break error,
            };
            let (id, end) = (answer.id, journal.now());
            let Some(op) = self.asked(id) else { return };
            let reply = match answer.error {
                0 => Reply::Done(self.recorder.pattern.recognise(op.first, &answer.data)),
                errno => Reply::Error(errno),
            };
            // Logged under the lock, so that once the session is closed its record is complete.
            let mut state = self.state();
            let Some((_, start)) = state.in_flight.remove(&id) else { return };
            state.failed |= answer.error != 0;
            if answer.error == 0 {
                state.contact = Contact::Unbroken;
            }
            journal.log(Event::Request(Request {
                id,
                session: self.id,
                op,
                span: Span { start, end },
                reply,
            }));
            self.changed.notify_all();
        };
        if error.kind() == io::ErrorKind::InvalidData && !self.closed() {
            journal.incident(IncidentKind::BadProtocol, format!("{} sent {error}", self.node));
        } else if matches!(self.link, Link::Vhost(_)) {
            self.state().contact = Contact::Lost(journal.now());
            return;
        }
        self.end(Ending::ByServer);
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }
}
