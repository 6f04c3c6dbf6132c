//! A session: connections to one export through one node, with every request on them recorded.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::net::{Shutdown, TcpStream};
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::Duration;

use fastrand::Rng;

use super::Recorder;
use crate::history::{
    Admission, Attach, Detach, Event, Id, IncidentKind, Micros, Op, Reply, Request, SECOND, Span, Target,
};
use crate::kelpie::Endpoint;
use crate::nbd::{self, Answers, Dialect};

pub struct Session {
    pub id: Id,
    pub node: String,
    recorder: Arc<Recorder>,
    connections: Vec<TcpStream>,
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    /// Ids only grow, so the first is the oldest.
    in_flight: BTreeMap<Id, (Op, Micros)>,
    failed: bool,
    closed: bool,
}

impl Session {
    pub fn open(
        recorder: &Arc<Recorder>,
        node: &Endpoint,
        target: Target,
        export: &str,
        rng: &mut Rng,
    ) -> Option<Arc<Session>> {
        let journal = &recorder.journal;
        let (id, start) = (journal.new_id(), journal.now());
        let connected = connect_all(node, export, rng);
        let admission = connected.as_ref().map_or_else(Admission::clone, |_| Admission::Granted);
        let span = journal.since(start);
        journal.log(Event::Attach(Attach { session: id, target, node: node.name.clone(), span, admission }));
        let session = Arc::new(Session {
            id,
            node: node.name.clone(),
            recorder: recorder.clone(),
            connections: connected.ok()?,
            state: Mutex::default(),
            changed: Condvar::new(),
        });
        for connection in &session.connections {
            let answers = Answers::new(connection.try_clone().expect("a socket can be duplicated"));
            let session = session.clone();
            std::thread::spawn(move || session.listen(answers));
        }
        Some(session)
    }

    /// Only one thread at a time may submit. It blocks while the node isn't reading.
    pub fn submit(&self, op: Op) {
        let id = self.recorder.journal.new_id();
        let bytes = nbd::request(id, op, self.recorder.pattern);
        {
            let mut state = self.state();
            if state.closed {
                return;
            }
            state.in_flight.insert(id, (op, self.recorder.journal.now()));
        }
        let mut connection = &self.connections[id as usize % self.connections.len()];
        if let Err(error) = connection.write_all(&bytes) {
            self.end(error.kind() != io::ErrorKind::WouldBlock);
        }
    }

    /// Whether the session is open with fewer than `depth` requests in flight, waiting a moment for that.
    pub fn has_room(&self, depth: usize) -> bool {
        let busy = |state: &mut State| state.in_flight.len() >= depth;
        let (state, _) =
            self.changed.wait_timeout_while(self.state(), Duration::from_millis(20), busy).unwrap();
        !state.closed && state.in_flight.len() < depth
    }

    /// How long the oldest request in flight has waited.
    pub fn waiting(&self) -> Option<Micros> {
        let since = self.state().in_flight.first_key_value().map(|(_, (_, start))| *start)?;
        Some(self.recorder.journal.now() - since)
    }

    /// Whether any request has been answered with an error.
    pub fn failed(&self) -> bool {
        self.state().failed
    }

    pub fn closed(&self) -> bool {
        self.state().closed
    }

    /// Reads the whole export, unless it fails or stalls. Then closes the session.
    pub fn read_all(&self) -> bool {
        const STEP: u32 = 512;
        let wait_for = |depth| loop {
            if self.has_room(depth) {
                return !self.failed();
            } else if self.closed() || self.waiting() > Some(15 * SECOND) {
                return false;
            }
        };
        let asked = (0..self.recorder.sectors()).step_by(STEP as usize).all(|first| {
            self.submit(Op::read(first, STEP));
            wait_for(16)
        });
        let complete = asked && wait_for(1);
        self.close();
        complete
    }

    /// Says goodbye if nothing is in flight, and otherwise just hangs up.
    pub fn close(&self) {
        self.end(false);
    }

    fn end(&self, by_server: bool) {
        let mut state = self.state();
        if std::mem::replace(&mut state.closed, true) {
            return;
        }
        let journal = &self.recorder.journal;
        let at = journal.now();
        journal.log(Event::Detach(Detach { session: self.id, at, by_server }));
        for mut connection in &self.connections {
            // Errors mean that the other end has gone already.
            if state.in_flight.is_empty() {
                let _ = connection.write_all(&nbd::disconnect());
            }
            let _ = connection.shutdown(Shutdown::Both);
        }
        for (id, (op, start)) in std::mem::take(&mut state.in_flight) {
            let (span, reply) = (Span { start, end: at }, Reply::Unanswered);
            journal.log(Event::Request(Request { id, session: self.id, op, span, reply }));
        }
        self.changed.notify_all();
    }

    fn listen(&self, mut answers: Answers) {
        let journal = &self.recorder.journal;
        let asked = |id| self.state().in_flight.get(&id).map(|(op, _)| *op);
        let error = loop {
            let answer = match answers.next(asked) {
                Ok(answer) => answer,
                Err(error) => break error,
            };
            let (id, end) = (answer.id, journal.now());
            let Some(op) = asked(id) else { return };
            let reply = match answer.error {
                0 => Reply::Done(self.recorder.pattern.recognise(op.first, &answer.data)),
                errno => Reply::Error(errno),
            };
            // Logged under the lock, so that once the session is closed its record is complete.
            let mut state = self.state();
            let Some((_, start)) = state.in_flight.remove(&id) else { return };
            state.failed |= answer.error != 0;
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
            journal.incident(IncidentKind::BadNbd, format!("{} sent {error}", self.node));
        }
        self.end(true);
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }
}

fn connect_all(node: &Endpoint, export: &str, rng: &mut Rng) -> Result<Vec<TcpStream>, Admission> {
    // The first connection uses NBD_OPT_GO, so that a refusal can be told from a crash.
    let mut connections =
        vec![nbd::connect(&node.nbd, export, Dialect { structured: rng.bool(), export_name: false })?];
    for _ in 0..rng.usize(0..3) {
        let dialect = Dialect { structured: rng.bool(), export_name: rng.bool() };
        connections.push(nbd::connect(&node.nbd, export, dialect).map_err(|_| Admission::Unknown)?);
    }
    Ok(connections)
}
