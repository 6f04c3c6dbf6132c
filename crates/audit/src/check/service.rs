//! The rules about who is served and how soon: attachment, fencing, errors, stalls and exit statuses.

use super::index::{Index, Session};
use super::report::{Report, Rule, seconds};
use super::reservations;
use crate::history::{
    Admission, Attach, Command, Ending, Event, Fault, FaultKind, Front, IncidentKind, Micros, Reply, Request,
    RingStop, SECOND, Span, Target,
};

/// Allowed on top of each promised time, since the recorder shares its machine with the nodes.
pub const SLACK: Micros = 2 * SECOND;
/// Our stopwatch starts before the gateway's and stops after it, so this needs slack only for clock rate.
const EARLIEST_ERROR: Micros = 25 * SECOND - SECOND / 10;
const LONGEST_STALL: Micros = 30 * SECOND + SLACK;
const LONGEST_TAKEOVER: Micros = 5 * SECOND + SLACK;
/// How long a node may go on with an attach whose client has given up.
const LINGERING_ATTACH: Micros = 60 * SECOND;

pub fn check(index: &Index, report: &mut Report) {
    for session in index.sessions.values() {
        check_session(index, session, report);
    }
    for event in index.events {
        match event {
            Event::Attach(attach) if reservations::concern(index, attach) => {
                reservations::check_attach(index, attach, report);
            }
            Event::Attach(attach) if attach.front != Front::Transfer => check_attach(index, attach, report),
            Event::RingStop(stop) if index.faults_known => check_ring_stop(index, stop, report),
            Event::Command(command) => check_command(index, command, report),
            Event::Incident(incident) => {
                let rule = match incident.kind {
                    IncidentKind::GaveUp => continue,
                    IncidentKind::Crash => Rule::Crash,
                    IncidentKind::NeverHealthy | IncidentKind::NeverServed | IncidentKind::CheckFailed => {
                        Rule::Recovery
                    }
                    IncidentKind::Lingered => Rule::Fenced,
                    IncidentKind::BadProtocol => Rule::Protocol,
                    IncidentKind::SecretLogged => Rule::Secret,
                };
                let (kind, at) = (incident.kind, seconds(incident.at));
                report.breach(rule, || format!("{kind:?} at {at}: {}", incident.detail));
            }
            _ => {}
        }
    }
}

fn check_session(index: &Index, session: &Session, report: &mut Report) {
    let name = index.name(session.attach.target);
    let fenced = first_chance_of_fencing(index, session);
    let read_only = matches!(session.attach.target, Target::Snapshot(_));
    let doubted = first_chance_of_loss(index, session);
    let early = |request: &Request| request.span.length() < EARLIEST_ERROR;
    let errors = session.requests.iter().filter(|r| matches!(r.reply, Reply::Error(_)) && early(r));
    let errors = errors.filter(|error| error.span.end >= doubted && !was_out_of_service(session, error));
    let waits = session.attach.part.is_some_and(|part| index.parts[&part].part.waits);
    let told = errors.map(|error| error.span.end).min();
    report.counts.losses_reported += u64::from(told.is_some());
    for &request in &session.requests {
        let describe = || format!("{name}: {}", index.describe(request));
        match request.reply {
            Reply::Done(_) if request.span.start > session.superseded => report.breach(Rule::Fenced, || {
                format!("{}, though it had lost the disk by {}", describe(), seconds(session.superseded))
            }),
            Reply::Done(_) if told.is_some_and(|told| request.span.start > told) => {
                report.breach(Rule::HiddenLoss, describe);
            }
            Reply::Error(_) if read_only && request.op.changes_data() => {}
            Reply::Error(_)
                if request.span.end < fenced.min(doubted)
                    && (waits
                        || early(request) && !was_out_of_service(session, request)
                        || index.calm(request.span)) =>
            {
                report.breach(Rule::EarlyError, describe);
            }
            _ => {}
        }
        if waits {
            let last_stretch = Span { start: request.span.end.saturating_sub(LONGEST_STALL), ..request.span };
            if request.span.length() > LONGEST_STALL && index.calm(last_stretch) {
                report.breach(Rule::Stall, describe);
            }
            continue;
        }
        // Without the list of faults, a gateway that has no power looks just like one that hangs.
        if index.faults_known || !matches!(request.reply, Reply::Unanswered) {
            let stall = stall(index, session, request);
            report.counts.longest_stall_ms = report.counts.longest_stall_ms.max(stall / 1000);
            if index.faults_known && stall > LONGEST_STALL {
                report.breach(Rule::Stall, describe);
            }
        }
    }
    let last_word = session.detach.filter(|detach| detach.ending == Ending::ByServer).map(|detach| detach.at);
    let hang_ups = session.interruptions.iter().map(|gap| gap.start).chain(last_word);
    for at in hang_ups.filter(|at| *at < fenced) {
        let node = &session.attach.node;
        let lifetime = Span { start: session.attach.span.start, end: at };
        let survivable = |fault: &Fault| {
            !fault.nodes.contains(node) || matches!(fault.kind, FaultKind::Isolate | FaultKind::Pause)
        };
        if index.calm_but_for(lifetime, survivable) {
            let (id, at) = (session.attach.session, seconds(at));
            report.breach(Rule::EarlyError, || format!("{name}: {node} hung up on session {id} at {at}"));
        }
    }
}

/// Whether the session's disk had been out of service for 25 s when `failed` ended: another request had
/// been sent 25 to 30 s before, and waited in vain, and the disk hadn't gone on serving others meanwhile.
fn was_out_of_service(session: &Session, failed: &Request) -> bool {
    session.requests.iter().any(|other| {
        let waited_in_vain = matches!(other.reply, Reply::Error(_)) && other.span.length() >= EARLIEST_ERROR;
        waited_in_vain
            && (EARLIEST_ERROR..=LONGEST_STALL).contains(&failed.span.end.saturating_sub(other.span.start))
            && !was_serving(session, Span { start: other.span.start, end: failed.span.end })
    })
}

/// Whether requests were served for more than a moment, and not just as `span` began or ended.
fn was_serving(session: &Session, span: Span) -> bool {
    let is_inside = |r: &&&Request| r.span.start > span.start + SLACK && r.span.end + SLACK < span.end;
    let ends = session.requests.iter().filter(|r| r.succeeded()).filter(is_inside).map(|r| r.span.end);
    ends.clone().max().zip(ends.min()).is_some_and(|(last, first)| last - first > SLACK)
}

/// When a `writeback` session's node first died, other than cleanly, with writes unflushed.
fn first_chance_of_loss(index: &Index, session: &Session) -> Micros {
    let Target::Volume(volume) = session.attach.target else { return Micros::MAX };
    if let Some(part) = session.attach.part {
        return reservations::first_chance_of_loss(index, part, index.volumes[&volume]);
    }
    let stopped = |at: Micros| {
        index.faults.iter().any(|(fault, _)| {
            fault.kind == FaultKind::Stop
                && fault.nodes.contains(&session.attach.node)
                && fault.span.overlaps(Span { start: at, end: at })
        })
    };
    let mut deaths = session.interruptions.iter().map(|gap| gap.start);
    let lossy = |at: &Micros| index.volumes[&volume].writeback && !stopped(*at) && session.unflushed_at(*at);
    deaths.find(lossy).unwrap_or(Micros::MAX)
}

/// The earliest time at which something else may have taken the session's disk.
fn first_chance_of_fencing(index: &Index, session: &Session) -> Micros {
    let own = session.attach;
    if matches!(own.target, Target::Snapshot(_)) {
        return Micros::MAX;
    }
    if let Some(part) = own.part {
        return index.parts[&part].may_end;
    }
    let rivals = index.attaches(own.target).iter().filter(|rival| {
        rival.node != own.node
            && match rival.admission {
                Admission::Granted => rival.span.end > own.span.start,
                Admission::Unknown => rival.span.end + LINGERING_ATTACH > own.span.start,
                // A slow refusal may be an attach that timed out and took effect all the same.
                Admission::Refused(_) => rival.span.end > own.span.start && rival.span.length() > SLACK,
                Admission::Unreachable => false,
            }
    });
    let commands = index.commands.iter().filter(|c| c.despite == Some(own.session) && !c.refused());
    let starts = rivals.map(|rival| rival.span.start).chain(commands.map(|command| command.span.start));
    starts.min().unwrap_or(Micros::MAX)
}

fn stall(index: &Index, session: &Session, request: &Request) -> Micros {
    let shelved = index.shelved.get(&request.id).filter(|_| matches!(request.reply, Reply::Unanswered));
    let span = shelved.map_or(request.span, |&at| Span { end: at.max(request.span.start), ..request.span });
    time_present(index, session, span)
}

/// Shelved requests wait for this. It may take as long as the requests under way, which are timed themselves,
/// and then as long as a flush.
fn check_ring_stop(index: &Index, &RingStop { session: id, span }: &RingStop, report: &mut Report) {
    let Some(session) = index.sessions.get(&id) else { return };
    let answered = session.requests.iter().filter(|request| !matches!(request.reply, Reply::Unanswered));
    let answers = answered.map(|request| request.span.end).filter(|end| *end < span.end);
    let start = answers.fold(span.start, Micros::max);
    if time_present(index, session, Span { start, ..span }) > LONGEST_STALL {
        let (name, start, end) = (index.name(session.attach.target), seconds(span.start), seconds(span.end));
        report
            .breach(Rule::Stall, || format!("{name}: session {id} waited {start}..{end} for a ring to stop"));
    }
}

/// For how much of `span` the session's node was neither paused nor away.
fn time_present(index: &Index, session: &Session, span: Span) -> Micros {
    if span.length() < SECOND / 10 {
        return span.length();
    }
    let pauses = index.faults.iter().map(|(fault, _)| fault);
    let own =
        pauses.filter(|fault| fault.kind == FaultKind::Pause && fault.nodes.contains(&session.attach.node));
    let absences = own.map(|pause| pause.span).chain(session.interruptions.iter().copied());
    let away = absences.map(|gap| gap.end.min(span.end).saturating_sub(gap.start.max(span.start)));
    span.length().saturating_sub(away.sum())
}

fn check_attach(index: &Index, attach: &Attach, report: &mut Report) {
    let Attach { target, node, span, admission, .. } = attach;
    let describe = |why: &str| {
        let (name, start, end) = (index.name(*target), seconds(span.start), seconds(span.end));
        format!("{name}: attach through {node}, {start}..{end}, was {admission:?}, though {why}")
    };
    let exclusive = matches!(target, Target::Volume(_));
    let bare = index.sessions_on(*target).filter(|session| exclusive && session.attach.part.is_none());
    let earlier = bare.filter(|session| session.attach.session < attach.session);
    let owner = earlier.last().filter(|owner| owner.attach.node != *node);
    let calm = index.calm(Span { start: span.start.saturating_sub(SLACK), end: span.end });
    let granted = *admission == Admission::Granted;

    if granted && owner.is_some_and(|owner| index.secure(owner, span.end)) {
        report.breach(Rule::Exclusive, || describe("another gateway was alive and had a client"));
    }
    // A node takes a moment to notice that its client has gone, but the source of a migration has no excuse.
    let grace = |owner: &Session| if owner.migrated() { 0 } else { SLACK };
    let vacant = owner.is_none_or(|owner| owner.open_until().saturating_add(grace(owner)) <= span.start);
    if calm && vacant && matches!(admission, Admission::Refused(_) | Admission::Unknown) {
        report.breach(Rule::Takeover, || describe("no other gateway had a client"));
    }

    let Some(owner) = owner.filter(|_| *admission != Admission::Unreachable) else { return };
    for (fault, _) in &index.faults {
        let silenced = matches!(fault.kind, FaultKind::Kill | FaultKind::Pause | FaultKind::Isolate)
            && fault.nodes == [owner.attach.node.as_str()];
        let clock_start = if granted { fault.span.start.max(span.start) } else { fault.span.start };
        let overdue = span.end > clock_start + LONGEST_TAKEOVER && span.end < fault.span.end;
        let since_fault = Span { start: fault.span.start, end: span.end };
        if silenced && overdue && index.calm_but_for(since_fault, |other| std::ptr::eq(other, *fault)) {
            let why =
                format!("the only fault was its gateway's {:?} at {}", fault.kind, seconds(fault.span.start));
            report.breach(Rule::Takeover, || describe(&why));
        }
    }
}

fn check_command(index: &Index, command: &Command, report: &mut Report) {
    let calm = index.calm(command.span);
    let blocker = command.despite.and_then(|id| index.sessions.get(&id));
    let reserved = command.despite.and_then(|id| index.parts.get(&id));
    let broke_in = command.done() && reserved.is_some_and(|term| term.covers(command.span));
    let complaint = if broke_in {
        "the disk was reserved"
    } else if command.exits.iter().flatten().any(|exit| ![0, 1, 3].contains(exit)) {
        "the interface allows no such status here"
    } else if command.done() && command.took_effect == Some(false) {
        "a listing afterwards didn't show it"
    } else if command.refused() && command.took_effect == Some(true) {
        "it took effect"
    } else if command.done() && blocker.is_some_and(|session| index.secure(session, command.span.end)) {
        "a client was on the disk"
    } else if !command.feared_nodes().is_empty() {
        if reservations::may_fear_old_vms(index, command) {
            return;
        }
        "no VM that it names can have been cut off there"
    } else if calm
        && blocker.is_none()
        && reserved.is_none()
        && !command.done()
        && command.took_effect != Some(true)
        && !reservations::needs_force(index, command)
    {
        "nothing stood in its way"
    } else {
        return;
    };
    report.breach(if broke_in { Rule::Reserved } else { Rule::Command }, || {
        let Command { line, exits, said, span, .. } = command;
        let (start, end) = (seconds(span.start), seconds(span.end));
        format!("`{line}`, {start}..{end}, exited {exits:?}, but {complaint} ({said})")
    });
}
