//! Counts what a run did, and fails one that did too little to prove anything.

use super::index::Index;
use super::report::{Counts, Report, Rule};
use crate::history::{
    Admission, Event, Front, IncidentKind, Kind, NEVER, Reply, Request, SECOND, Span, Target,
};
use crate::sector::SECTOR;

pub fn check(index: &Index, least_requests: u64, report: &mut Report) {
    count(index, &mut report.counts);
    tally(index, report);
    let counts = &report.counts;
    let some = least_requests.min(1);
    let final_reads = index.events.iter().filter(|event| matches!(event, Event::FinalRead(..))).count();
    let verdicts = index.events.iter().filter(|event| match event {
        Event::Incident(incident) => {
            matches!(incident.kind, IncidentKind::CheckFailed | IncidentKind::NeverHealthy)
        }
        event => matches!(event, Event::Verified),
    });
    let tried_vhost = index.events.iter().any(|e| matches!(e, Event::Attach(a) if a.front == Front::Vhost));
    let quotas = [
        ("successful requests", counts.reads + counts.writes + counts.flushes, least_requests),
        ("reads", counts.reads, least_requests / 5),
        ("writes", counts.writes, least_requests / 5),
        ("flushes", counts.flushes, least_requests / 200),
        ("requests over vhost-user", counts.vhost_requests, if tried_vhost { least_requests / 5 } else { 0 }),
        ("snapshots", counts.snapshots, some),
        ("moves between gateways", counts.moves, some),
        ("final reads", final_reads as u64, some),
        ("closing checks", verdicts.count() as u64, some),
    ];
    for (what, done, least) in quotas {
        if done < least {
            report.breach(Rule::TooLittleWork, || format!("{done} {what}, of at least {least}"));
        }
    }
    for event in index.events {
        if let Event::FinalRead(target, None) = event {
            report.breach(Rule::Recovery, || format!("{} couldn't be read at the end", index.name(*target)));
        }
    }
}

fn tally(index: &Index, report: &mut Report) {
    for event in index.events {
        let (name, count) = match event {
            Event::Tally(name, count) => (name.clone(), *count),
            Event::Fault(fault) => (format!("fault {:?}", fault.kind), 1),
            Event::Command(command) if command.done() => {
                (command.line.split(' ').take(2).collect::<Vec<_>>().join(" "), 1)
            }
            _ => continue,
        };
        *report.tallies.entry(name).or_default() += count;
    }
    for event in index.events {
        if let Event::Needed(name) = event
            && report.tallies.get(name).is_none_or(|count| *count == 0)
        {
            report.breach(Rule::TooLittleWork, || format!("no sign of {name}"));
        }
    }
}

/// `spans` are in order of start.
fn most_at_once(spans: &[Span]) -> u64 {
    let mut ends: Vec<_> = spans.iter().map(|span| span.end).collect();
    ends.sort_unstable();
    let ended_by = |time| ends.partition_point(|end| *end < time) as u64;
    (1..).zip(spans).map(|(begun, span)| begun - ended_by(span.start)).max().unwrap_or(0)
}

fn count(index: &Index, counts: &mut Counts) {
    let (mut sectors_read, mut sectors_written) = (0, 0);
    for session in index.sessions.values() {
        let requests = session.requests.len() as u64;
        match session.attach.front {
            Front::Nbd => counts.nbd_requests += requests,
            Front::Vhost => counts.vhost_requests += requests,
            Front::Transfer => continue,
        }
        if session.attach.part().is_some() {
            let waited_long = |r: &&&Request| r.succeeded() && r.span.length() > 26 * SECOND;
            counts.reserved_requests += requests;
            counts.long_waits += session.requests.iter().filter(waited_long).count() as u64;
        }
        counts.sessions += 1;
        counts.migrations += u64::from(session.migrated());
        counts.moves += u64::from(session.superseded != NEVER);
        counts.takeovers += u64::from(session.superseded < session.open_until());
        // Reading snapshots is no evidence that a live disk works.
        let live = u64::from(matches!(session.attach.target, Target::Volume(_)));
        let mut spans: Vec<_> = session.requests.iter().map(|request| request.span).collect();
        spans.sort_by_key(|span| span.start);
        counts.deepest_queue = counts.deepest_queue.max(most_at_once(&spans));
        let mut busy_until = session.attach.span.end;
        for span in spans {
            counts.wakings += u64::from(span.start.saturating_sub(busy_until) >= 6 * SECOND);
            busy_until = busy_until.max(span.end);
        }
        for gap in index.downtimes(&session.attach.node).filter(|gap| gap.start > session.attach.span.end) {
            let resumed = || session.requests.iter().filter(|r| r.succeeded() && r.span.end > gap.end);
            counts.reconnections += u64::from(resumed().next().is_some());
            counts.resumed_requests += resumed().filter(|r| r.span.start < gap.start).count() as u64;
        }
        for request in &session.requests {
            counts.requests += 1;
            counts.fenced_probes += u64::from(request.span.start > session.superseded);
            match (&request.reply, request.op.kind) {
                (Reply::Error(_), _) => counts.errors += 1,
                (Reply::Unanswered, _) => counts.unanswered += 1,
                (_, Kind::Flush) => counts.flushes += 1,
                (_, Kind::Read) => {
                    counts.reads += live;
                    sectors_read += u64::from(request.op.count);
                }
                _ => {
                    counts.writes += 1;
                    sectors_written += u64::from(request.op.count);
                }
            }
        }
    }
    for (fault, felt) in index.faults.iter().filter(|(_, felt)| felt.end != NEVER) {
        if !index.faults.iter().any(|(next, _)| next.span.end > fault.span.end && next.span.start < felt.end)
        {
            counts.longest_recovery_ms = counts.longest_recovery_ms.max((felt.end - fault.span.end) / 1000);
        }
    }
    counts.read_mib = (sectors_read * SECTOR as u64) >> 20;
    counts.written_mib = (sectors_written * SECTOR as u64) >> 20;
    for event in index.events {
        match event {
            Event::Attach(attach) => {
                counts.refused_attaches += u64::from(matches!(attach.admission, Admission::Refused(_)));
                counts.dead_names_tried += u64::from(attach.span.start > index.key_ended(attach));
            }
            Event::Volume(volume) => counts.clones_and_rollbacks += u64::from(volume.base.is_some()),
            Event::Snapshot(_) => counts.snapshots += 1,
            Event::Command(_) => counts.commands += 1,
            Event::Fault(_) => counts.faults += 1,
            Event::Incident(incident) => {
                counts.nodes_gave_up += u64::from(incident.kind == IncidentKind::GaveUp)
            }
            _ => {}
        }
    }
}
