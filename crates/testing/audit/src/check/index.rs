//! A history arranged for the rules, with what can be deduced about each session.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use super::report::seconds;
use crate::history::{
    Admission, Attach, Command, Detach, Ending, Event, Fault, FaultKind, Id, Key, Micros, NEVER, Part, Reply,
    Request, Snapshot, Span, Target, Volume,
};

pub struct Session<'a> {
    pub attach: &'a Attach,
    pub detach: Option<Detach>,
    pub requests: Vec<&'a Request>,
    /// When a newer connection was first known to have the disk, or a reserved disk's export had ended.
    pub superseded: Micros,
    /// When another URL was first known to have had the disk.
    replaced: Micros,
    /// By when its unanswered writes have happened or never will. A live gateway may still be working
    /// through a connection that the client has abandoned, so hanging up is not enough.
    pub concluded: Micros,
    /// If its client closed its socket: its unanswered writes come before any request sent after this, or never.
    pub deserted: Micros,
}

impl Session<'_> {
    pub fn open_until(&self) -> Micros {
        self.detach.map_or(NEVER, |detach| detach.at)
    }

    pub fn migrated(&self) -> bool {
        self.detach.is_some_and(|detach| detach.ending == Ending::Migrated)
    }
}

/// A part in a reservation, and what is known of its end.
pub struct Term<'a> {
    pub part: &'a Part,
    /// It was in force until this time at least.
    pub may_end: Micros,
    /// It was over by this time.
    pub ended: Micros,
    /// When a migration's destination first sent a write, which may have ended this part's reads and writes.
    may_be_left: Micros,
    /// When such a write was first answered.
    left: Micros,
}

impl Term<'_> {
    pub fn covers(&self, span: Span) -> bool {
        self.part.span.end <= span.start && span.end < self.may_end
    }

    /// Its export was good until this time at least. The part stays listed after that, until it is detached.
    pub fn export_may_end(&self) -> Micros {
        self.may_end.min(self.may_be_left)
    }

    pub fn export_ended(&self) -> Micros {
        self.ended.min(self.left)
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
    volume_ends: HashMap<Target, Micros>,
    deaths: Vec<(&'a str, Span)>,
    starts: Vec<(&'a str, Micros)>,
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
                    index.parts.insert(
                        part.id,
                        Term { part, may_end: NEVER, ended: NEVER, may_be_left: NEVER, left: NEVER },
                    );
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
                Event::VolumeEnd(volume, at) => _ = index.volume_ends.insert(Target::Volume(*volume), *at),
                Event::Death(node, span) => index.deaths.push((node, *span)),
                Event::Start(node, at) => index.starts.push((node, *at)),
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
        index.note_first_writes();
        for session in index.sessions.values_mut() {
            let attaches = &index.attaches[&session.attach.target];
            deduce(session, attaches, session.attach.part().map(|part| &index.parts[&part]));
            // A fault that the history doesn't list may have come between the client and its gateway.
            let close = session.detach.filter(|d| d.ending == Ending::Deserted && index.faults_known);
            session.deserted = close.map_or(NEVER, |close| close.at);
        }
        index
    }

    /// A migration goes one way: the destination's first write ends the source's export.
    fn note_first_writes(&mut self) {
        for session in self.sessions.values() {
            let source = session.attach.part().and_then(|part| self.parts[&part].part.source);
            let Some(source) = source.and_then(|source| self.parts.get_mut(&source)) else { continue };
            for write in session.requests.iter().filter(|request| request.op.changes_data()) {
                source.may_be_left = source.may_be_left.min(write.span.start);
                source.left = source.left.min(if write.succeeded() { write.span.end } else { NEVER });
            }
        }
    }

    fn add_attach(&mut self, attach: &'a Attach) {
        self.attaches.entry(attach.target).or_default().push(attach);
        if attach.admission == Admission::Granted {
            let session = Session {
                attach,
                detach: None,
                requests: Vec::new(),
                superseded: NEVER,
                replaced: NEVER,
                concluded: NEVER,
                deserted: NEVER,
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

    /// The times for which the node may have had no process.
    pub fn downtimes(&self, node: &str) -> impl Iterator<Item = Span> {
        self.deaths.iter().filter(move |(name, _)| *name == node).map(move |(_, death)| {
            let starts = self.starts.iter().filter(|(name, at)| *name == node && *at >= death.end);
            Span { start: death.start, end: starts.map(|(_, at)| *at).min().unwrap_or(NEVER) }
        })
    }

    /// The attach that asked for the URL that this one uses, if that was an earlier one.
    pub fn first_use(&self, attach: &Attach) -> Option<&Session<'a>> {
        match attach.key {
            Key::Url(id) if id != attach.session => self.sessions.get(&id),
            _ => None,
        }
    }

    /// By when the export that `attach` asked for was dead for ever.
    pub fn key_ended(&self, attach: &Attach) -> Micros {
        if let Some(part) = attach.part() {
            return self.parts[&part].export_ended();
        }
        let Some(first) = self.first_use(attach) else { return NEVER };
        let deaths = self.deaths.iter().filter(|(node, _)| *node == first.attach.node);
        let deaths =
            deaths.filter(|(_, death)| death.start > first.attach.span.end).map(|(_, death)| death.end);
        deaths.fold(first.replaced.min(self.volume_end(attach.target)), Micros::min)
    }

    pub fn volume_end(&self, target: Target) -> Micros {
        self.volume_ends.get(&target).copied().unwrap_or(NEVER)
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
        let newer =
            granted_after(own.span.end).find(|attach| attach.key == own.key && attach.session != own.session);
        session.superseded = term.export_ended().min(newer.map_or(NEVER, |attach| attach.span.end));
        session.concluded = session.superseded;
        return;
    }
    let successor = granted_after(own.span.end).find(|attach| attach.key != own.key);
    session.replaced = successor.map_or(NEVER, |attach| attach.span.end);
    let newer = granted_after(own.span.end).filter(|attach| attach.session != own.session);
    session.superseded = newer.map(|attach| attach.span.end).min().unwrap_or(NEVER);
    session.concluded = session.superseded;
}
