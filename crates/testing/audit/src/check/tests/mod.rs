//! The checker's own proof. `contents` and `service` set a history that is allowed beside one, a small
//! step away, that isn't. `model` generates histories from a correct store, and from broken ones.

mod contents;
mod desertion;
mod model;
mod reservations;
mod restarts;
mod service;
mod urls;

use super::report::Rule;
use crate::history::*;
use crate::sector::Value;

const SECTORS: u32 = 16;

/// A history written by hand. Times are in seconds.
#[derive(Clone)]
struct Story {
    events: Vec<Event>,
    next_id: Id,
    volume: Id,
}

fn span(start: u64, end: u64) -> Span {
    Span { start: start * SECOND, end: end * SECOND }
}

impl Story {
    fn new() -> Story {
        let mut story = Story { events: Vec::new(), next_id: 0, volume: 0 };
        story.begin_volume(None);
        story
    }

    fn id(&mut self) -> Id {
        self.next_id += 1;
        self.next_id
    }

    fn begin_volume(&mut self, base: Option<Id>) {
        let id = self.id();
        self.volume = id;
        self.events.push(Event::Volume(Volume { id, name: format!("d{id}"), sectors: SECTORS, base }));
    }

    fn try_attach(&mut self, target: Target, node: &str, span: Span, admission: Admission) -> Id {
        let session = self.id();
        self.events.push(Event::Attach(Attach {
            session,
            target,
            node: node.into(),
            front: Front::Nbd,
            key: Key::Url(session),
            span,
            admission,
        }));
        session
    }

    fn attach(&mut self, node: &str, at: u64) -> Id {
        self.try_attach(Target::Volume(self.volume), node, span(at, at), Admission::Granted)
    }

    /// Tries the URL that `first` asked for again.
    fn try_again(&mut self, first: Id, node: &str, at: u64, admission: Admission) -> Id {
        let session = self.try_attach(Target::Volume(self.volume), node, span(at, at), admission);
        self.last_attach().key = Key::Url(first);
        session
    }

    fn last_attach(&mut self) -> &mut Attach {
        let Some(Event::Attach(attach)) = self.events.last_mut() else { unreachable!() };
        attach
    }

    /// The node's process ends at the start of `down`, and the next begins at its end.
    fn restart(&mut self, kind: FaultKind, node: &str, down: Span) -> &mut Story {
        self.events.push(Event::Death(node.into(), Span { end: down.start, ..down }));
        self.events.push(Event::Start(node.into(), down.end));
        self.fault(kind, node, down)
    }

    fn detach(&mut self, session: Id, at: u64, ending: Ending) {
        self.events.push(Event::Detach(Detach { session, at: at * SECOND, ending }));
    }

    fn request(&mut self, session: Id, op: Op, span: Span, reply: Reply) -> Value {
        let id = self.id();
        self.events.push(Event::Request(Request { id, session, op, span, reply }));
        Value::Data(id)
    }

    /// Of the first block.
    fn write(&mut self, session: Id, start: u64, end: u64) -> Value {
        self.request(session, op(Kind::Write, 0, 8), span(start, end), done())
    }

    fn read(&mut self, session: Id, start: u64, end: u64, value: Value) -> &mut Story {
        self.request(session, Op::read(0, 8), span(start, end), Reply::Done(vec![(8, value)]));
        self
    }

    fn flush(&mut self, session: Id, start: u64, end: u64) {
        self.request(session, Op::FLUSH, span(start, end), done());
    }

    fn snapshot(&mut self, span: Span, blocks: [Value; 2]) -> Id {
        let (id, volume) = (self.id(), self.volume);
        self.events.push(Event::Snapshot(Snapshot {
            id,
            name: format!("s{id}"),
            volume,
            sectors: SECTORS,
            span,
        }));
        self.read_snapshot(id, span.end, blocks.map(|value| (8, value)).to_vec());
        id
    }

    fn read_snapshot(&mut self, snapshot: Id, at: Micros, runs: Vec<(u32, Value)>) {
        let span = Span { start: at, end: at };
        let session = self.try_attach(Target::Snapshot(snapshot), "any", span, Admission::Granted);
        self.request(session, Op::read(0, SECTORS), span, Reply::Done(runs));
    }

    fn know_faults(&mut self) -> &mut Story {
        self.events.push(Event::FaultsAreKnown);
        self
    }

    fn fault(&mut self, kind: FaultKind, node: &str, span: Span) -> &mut Story {
        self.events.push(Event::Fault(Fault { kind, nodes: vec![node.into()], span }));
        self
    }

    fn broken(&self) -> Vec<Rule> {
        super::check(&self.events, 0).breaches.into_keys().collect()
    }

    #[track_caller]
    fn breaks(&self, rule: Rule) {
        assert_eq!(self.broken(), [rule], "{}", super::check(&self.events, 0));
    }

    #[track_caller]
    fn passes(&self) {
        assert_eq!(self.broken(), [], "{}", super::check(&self.events, 0));
    }
}

fn op(kind: Kind, first: u32, count: u32) -> Op {
    Op { kind, fua: false, first, count }
}

fn done() -> Reply {
    Reply::Done(Vec::new())
}
