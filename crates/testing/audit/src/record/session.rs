//! A session: connections to one export through one node, with every request on them recorded.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::Duration;

use fastrand::Rng;

use super::link::Link;
use super::urls::Url;
use super::{Recorder, sleep_ms};
use crate::front::{Answer, nbd};
use crate::history::{
    Admission, Attach, Detach, Ending, Event, Front, Id, IncidentKind, Key, Micros, Op, Reply, Request,
    SECOND, Span, Target,
};
use crate::kelpie::Endpoint;

pub struct Session {
    pub id: Id,
    pub node: String,
    recorder: Arc<Recorder>,
    link: Link,
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    /// Ids only grow, so the first is the oldest.
    in_flight: BTreeMap<Id, (Op, Micros)>,
    failed: bool,
    has_written: bool,
    ending: Option<Ending>,
}

impl Session {
    /// Through a new URL of the disk or snapshot `name`. The time that it takes to get one counts.
    pub fn open(
        recorder: &Arc<Recorder>,
        node: Endpoint,
        target: Target,
        name: &str,
        rng: &mut Rng,
    ) -> Option<(Arc<Session>, Url)> {
        let (id, mut export) = (recorder.journal.new_id(), String::new());
        let session = Session::begin(recorder, id, (&node, Front::Nbd), target, Key::Url(id), || {
            export = recorder.ask_for_url(&node, name)?;
            match target {
                Target::Volume(_) => Link::open_single(&node, &export, rng),
                Target::Snapshot(_) => Link::open(&node, &export, rng),
            }
        })?;
        Some((session, Url { id, target, node, export }))
    }

    /// With another connection to a URL that has been used.
    pub fn reopen(recorder: &Arc<Recorder>, url: &Url, rng: &mut Rng) -> Option<Arc<Session>> {
        Session::open_export(recorder, &url.node, url.target, Key::Url(url.id), &url.export, rng)
    }

    /// With just one connection, over NBD.
    pub fn open_export(
        recorder: &Arc<Recorder>,
        node: &Endpoint,
        target: Target,
        key: Key,
        export: &str,
        rng: &mut Rng,
    ) -> Option<Arc<Session>> {
        let id = recorder.journal.new_id();
        Session::begin(recorder, id, (node, Front::Nbd), target, key, || Link::open_single(node, export, rng))
    }

    /// Over vhost-user, at the socket of a reservation's `part`.
    pub fn open_socket(
        recorder: &Arc<Recorder>,
        node: &Endpoint,
        target: Target,
        part: Id,
        path: &Path,
        rng: &mut Rng,
    ) -> Option<Arc<Session>> {
        let (id, key) = (recorder.journal.new_id(), Key::Part(part));
        Session::begin(recorder, id, (node, Front::Vhost), target, key, || Link::plug(recorder, path, rng))
    }

    fn begin(
        recorder: &Arc<Recorder>,
        id: Id,
        (node, front): (&Endpoint, Front),
        target: Target,
        key: Key,
        connect: impl FnOnce() -> Result<Link, Admission>,
    ) -> Option<Arc<Session>> {
        let (journal, node) = (&recorder.journal, node.name.clone());
        let start = journal.now();
        let link = connect();
        let admission = link.as_ref().map_or_else(Admission::clone, |_| Admission::Granted);
        let span = journal.since(start);
        journal.log(Event::Attach(Attach {
            session: id,
            target,
            node: node.clone(),
            front,
            key,
            span,
            admission,
        }));
        let session = Arc::new(Session {
            id,
            node,
            recorder: recorder.clone(),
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
        Some(self.recorder.journal.now() - start)
    }

    /// Whether any request has been answered with an error.
    pub fn failed(&self) -> bool {
        self.state().failed
    }

    /// Whether any write has succeeded.
    pub fn has_written(&self) -> bool {
        self.state().has_written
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
            } else if self.closed() || self.waiting() > Some(15 * SECOND) {
                return false;
            }
        };
        let asked = (0..sectors).step_by(STEP as usize).all(|first| {
            self.submit(Op::read(first, STEP.min(sectors - first)));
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

    /// Ends the session as the source of a live migration.
    pub fn migrate(&self) {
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
        self.end(if stop.is_err() || self.failed() { Ending::ByClient } else { Ending::Migrated });
    }

    fn end(&self, ending: Ending) {
        let mut state = self.state();
        if state.ending.is_some() {
            return;
        }
        let journal = &self.recorder.journal;
        state.ending = Some(ending);
        let at = journal.now();
        journal.log(Event::Detach(Detach { session: self.id, at, ending }));
        self.link.hang_up(state.in_flight.is_empty());
        for (id, (op, start)) in std::mem::take(&mut state.in_flight) {
            let (span, reply) = (Span { start, end: at }, Reply::Unanswered);
            journal.log(Event::Request(Request { id, session: self.id, op, span, reply }));
        }
        self.changed.notify_all();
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
            state.has_written |= answer.error == 0 && op.changes_data();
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
        }
        self.end(Ending::ByServer);
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }
}
