//! A history arranged for the rules, with what can be deduced about each session.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use super::report::seconds;
use crate::history::{
    Admission, Attach, Command, DESERTION_GRACE, Detach, Ending, Event, Fault, FaultKind, Front, Id, Kind,
    Micros, NEVER, Part, Reply, Request, Snapshot, Span, Target, Volume,
};

pub struct Session<'a> {
    pub attach: &'a Attach,
    pub detach: Option<Detach>,
    pub requests: Vec<&'a Request>,
    /// When its node was away, in order.
    pub interruptions: Vec<Span>,
    /// What its cached writes and flushes belong to: over NBD its reservation, and otherwise the session itself.
    pub attachment: Id,
    /// When another node was first known to have the disk. On a reserved disk: when its part had ended,
    /// or a newer connection had been let in.
    pub superseded: Micros,
    /// When its gateway was known to have no more use for the session's cached writes.
    relieved: Micros,
    /// By when its unanswered writes have happened or never will. A live gateway may still be working
    /// through a connection that the client has abandoned, so hanging up is not enough.
    pub concluded: Micros,
    /// If its client closed its socket: its unanswered writes come before any request sent after this, or never.
    pub deserted: Micros,
    /// The attachment's successful flushes in order of start, each with the earliest end of it and all that follow.
    flushes: Vec<Span>,
}

impl Session<'_> {
    pub fn open_until(&self) -> Micros {
        self.detach.map_or(NEVER, |detach| detach.at)
    }

    pub fn migrated(&self) -> bool {
        self.detach.is_some_and(|detach| detach.ending == Ending::Migrated)
    }

    /// Whether the request may have been run twice, once by each life of its node.
    pub fn may_repeat(&self, request: &Request) -> bool {
        self.interruptions.iter().any(|gap| request.span.start <= gap.start && request.span.end >= gap.start)
    }

    /// Whether any write sent by `time` had yet to be flushed.
    pub fn unflushed_at(&self, time: Micros) -> bool {
        let mut writes = self.requests.iter().filter(|r| r.op.changes_data() && r.span.start <= time);
        writes.any(|write| self.flushed_after(write.span.end) > time)
    }

    /// When a flush that covers all that was acknowledged by `time` was first answered.
    fn flushed_after(&self, time: Micros) -> Micros {
        let next = self.flushes.partition_point(|flush| flush.start <= time);
        self.flushes.get(next).map_or(NEVER, |flush| flush.end)
    }
}

/// A part in a reservation, and what is known of its end.
pub struct Term<'a> {
    pub part: &'a Part,
    /// It was in force until this time at least.
    pub may_end: Micros,
    /// It was over by this time.
    pub ended: Micros,
}

impl Term<'_> {
    pub fn covers(&self, span: Span) -> bool {
        self.part.span.end <= span.start && span.end < self.may_end
    }
}

#[derive(Default)]
pub struct Index<'a> {
    pub events: &'a [Event],
    pub volumes: BTreeMap<Id, &'a Volume>,
    pub snapshots: BTreeMap<Id, &'a Snapshot>,
    pub sessions: BTreeMap<Id, Session<'a>>,
    pub parts: BTreeMap<Id, Term<'a>>,
    pub commands: Vec<&'a Command>,
    few_hosts: Option<usize>,
    pub faults_known: bool,
    /// Each fault, with the span from its start until the cluster was next healthy.
    pub faults: Vec<(&'a Fault, Span)>,
    /// When each shelved request was.
    pub shelved: HashMap<Id, Micros>,
    /// In order of start.
    attaches: HashMap<Target, Vec<&'a Attach>>,
}

impl<'a> Index<'a> {
    pub fn new(events: &'a [Event]) -> Index<'a> {
        let mut index = Index { events, ..Index::default() };
        let mut healthy = Vec::new();
        for event in events {
            match event {
                Event::FaultsAreKnown => index.faults_known = true,
                Event::FewHosts(hosts) => index.few_hosts = Some(*hosts),
                Event::Part(part) => {
                    index.parts.insert(part.id, Term { part, may_end: NEVER, ended: NEVER });
                }
                Event::PartEnd(end) => {
                    index.parts.entry(end.part).and_modify(|term| {
                        term.may_end = term.may_end.min(end.span.start);
                        term.ended = term.ended.min(if end.done { end.span.end } else { NEVER });
                    });
                }
                Event::Volume(volume) => _ = index.volumes.insert(volume.id, volume),
                Event::Snapshot(snapshot) => _ = index.snapshots.insert(snapshot.id, snapshot),
                Event::Attach(attach) => index.add_attach(attach),
                Event::Detach(detach) => {
                    index.sessions.entry(detach.session).and_modify(|s| s.detach = Some(*detach));
                }
                Event::Interruption(gap) => {
                    index.sessions.entry(gap.session).and_modify(|s| s.interruptions.push(gap.span));
                }
                Event::Shelving(shelving) => _ = index.shelved.insert(shelving.request, shelving.at),
                Event::Request(request) => {
                    index.sessions.entry(request.session).and_modify(|s| s.requests.push(request));
                }
                Event::Fault(fault) => index.faults.push((fault, fault.span)),
                Event::Healthy(at) => healthy.push(*at),
                Event::Command(command) => index.commands.push(command),
                Event::Incident(_)
                | Event::FinalRead(..)
                | Event::Tally(..)
                | Event::Needed(_)
                | Event::RingStop(_)
                | Event::Verified => {}
            }
        }
        for (fault, aftermath) in &mut index.faults {
            aftermath.end = healthy.iter().copied().filter(|at| *at > fault.span.end).min().unwrap_or(NEVER);
        }
        index.attaches.values_mut().for_each(|attaches| attaches.sort_by_key(|attach| attach.span.start));
        let flushes = flushes_by_attachment(&index.sessions);
        for session in index.sessions.values_mut() {
            session.flushes = flushes[&session.attachment].clone();
            let attaches = &index.attaches[&session.attach.target];
            deduce(session, attaches, session.attach.part.map(|part| &index.parts[&part]));
            // A fault that the history doesn't list may have come between the client and its gateway.
            let close = session.detach.filter(|d| d.ending == Ending::Deserted && index.faults_known);
            session.deserted = close.map_or(NEVER, |close| close.at + DESERTION_GRACE);
        }
        index
    }

    fn add_attach(&mut self, attach: &'a Attach) {
        self.attaches.entry(attach.target).or_default().push(attach);
        if attach.admission == Admission::Granted {
            let session = Session {
                attach,
                detach: None,
                requests: Vec::new(),
                interruptions: Vec::new(),
                attachment: attach
                    .part
                    .filter(|_| attach.front == Front::Nbd)
                    .map_or(attach.session, |part| self.parts[&part].part.reservation),
                superseded: NEVER,
                relieved: NEVER,
                concluded: NEVER,
                deserted: NEVER,
                flushes: Vec::new(),
            };
            self.sessions.insert(attach.session, session);
        }
    }

    pub fn attaches(&self, target: Target) -> &[&'a Attach] {
        self.attaches.get(&target).map_or(&[], Vec::as_slice)
    }

    pub fn sessions_on(&self, target: Target) -> impl Iterator<Item = &Session<'a>> {
        self.attaches(target).iter().filter_map(|attach| self.sessions.get(&attach.session))
    }

    /// Whether the cluster is known to have been whole and undisturbed throughout.
    pub fn calm(&self, span: Span) -> bool {
        self.calm_but_for(span, |_| false)
    }

    pub fn calm_but_for(&self, span: Span, ignore: impl Fn(&Fault) -> bool) -> bool {
        self.faults_known && self.faults.iter().all(|(fault, felt)| ignore(fault) || !felt.overlaps(span))
    }

    /// Whether the session was open, and its gateway sound, from its attach until `until`.
    pub fn secure(&self, session: &Session, until: Micros) -> bool {
        let span = Span { start: session.attach.span.start, end: until };
        session.open_until() > until && self.sound(&session.attach.node, span)
    }

    /// Whether a gateway is known to have been alive and in touch with most of its keepers throughout:
    /// no cut in the network, and at most two other nodes disturbed, which leave three.
    pub fn sound(&self, gateway: &String, span: Span) -> bool {
        use FaultKind::*;
        let felt = || self.faults.iter().filter(|(_, felt)| felt.overlaps(span)).map(|(fault, _)| fault);
        let disturbed: BTreeSet<_> = felt().flat_map(|fault| &fault.nodes).collect();
        self.faults_known
            && !felt().any(|fault| matches!(fault.kind, Isolate | OneWay | Bridge | Flap))
            && !disturbed.contains(gateway)
            && disturbed.len() <= self.few_hosts.map_or(2, |hosts| hosts.saturating_sub(3))
    }

    /// From when the effect that `request` wrote or saw can no longer be lost with its gateway.
    pub fn saved(&self, volume: &Volume, request: &Request) -> Micros {
        let session = &self.sessions[&request.session];
        if !volume.writeback || request.op.fua {
            return request.span.end;
        }
        let flushed = session.flushed_after(request.span.end);
        // Cached writes may be lost only if their gateway dies or is cut off. Not when it hands over or
        // stops cleanly, nor when its client leaves, nor when other nodes fail.
        let exposed = Span { start: request.span.start, end: flushed.min(session.relieved) };
        if self.sound(&session.attach.node, exposed) {
            request.span.end
        } else if session.relieved < flushed && self.calm_but_for(exposed, |f| f.kind == FaultKind::Stop) {
            session.relieved.max(request.span.end)
        } else {
            flushed
        }
    }

    pub fn name(&self, target: Target) -> String {
        match target {
            Target::Volume(id) => format!("{} (volume {id})", self.volumes.get(&id).map_or("?", |v| &v.name)),
            Target::Snapshot(id) => self.snapshots.get(&id).map_or("?", |s| &s.name).to_owned(),
        }
    }

    pub fn describe(&self, request: &Request) -> String {
        let Request { id, session, op, span, reply } = request;
        let outcome = match reply {
            Reply::Done(_) => "done".into(),
            Reply::Error(errno) => format!("errno {errno}"),
            Reply::Unanswered => "unanswered".into(),
        };
        format!(
            "{:?}{} #{id} [sectors {}+{}, session {session} on {}, {}..{}, {outcome}]",
            op.kind,
            if op.fua { " FUA" } else { "" },
            op.first,
            op.count,
            self.sessions[session].attach.node,
            seconds(span.start),
            seconds(span.end),
        )
    }
}

fn flushes_by_attachment(sessions: &BTreeMap<Id, Session>) -> HashMap<Id, Vec<Span>> {
    let mut all: HashMap<Id, Vec<Span>> = HashMap::new();
    for session in sessions.values() {
        let flushes = session.requests.iter().filter(|r| r.op.kind == Kind::Flush && r.succeeded());
        all.entry(session.attachment).or_default().extend(flushes.map(|flush| flush.span));
    }
    for flushes in all.values_mut() {
        flushes.sort_by_key(|flush| flush.start);
        let mut earliest = NEVER;
        for flush in flushes.iter_mut().rev() {
            earliest = earliest.min(flush.end);
            flush.end = earliest;
        }
    }
    all
}

fn deduce(session: &mut Session, attaches: &[&Attach], term: Option<&Term>) {
    // Any number of nodes may serve a snapshot at once.
    let own = session.attach;
    if matches!(own.target, Target::Snapshot(_)) {
        return;
    }
    let granted_after = |time: Micros| {
        let later = &attaches[attaches.partition_point(|attach| attach.span.start < time)..];
        later.iter().filter(|attach| attach.admission == Admission::Granted)
    };
    if let Some(term) = term {
        let newer = granted_after(own.span.end)
            .find(|attach| attach.part == own.part && attach.session != own.session);
        session.superseded = term.ended.min(newer.map_or(NEVER, |attach| attach.span.end));
        (session.relieved, session.concluded) = (term.ended, session.superseded);
        return;
    }
    let elsewhere = granted_after(own.span.end).find(|attach| attach.node != own.node);
    session.superseded = elsewhere.map_or(NEVER, |attach| attach.span.end);
    session.relieved = session.superseded;
    let hung_up = session.detach.filter(|detach| detach.ending == Ending::ByServer);
    let reopened = hung_up.and_then(|detach| granted_after(detach.at).next());
    session.concluded = session.superseded.min(reopened.map_or(NEVER, |attach| attach.span.end));
}
