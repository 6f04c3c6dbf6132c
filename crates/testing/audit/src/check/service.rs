//! The rules about who is served and how soon: attachment, fencing, errors, stalls and exit statuses.

use super::index::{Index, Session};
use super::report::{Report, Rule, seconds};
use super::reservations;
use crate::history::{
    Admission, Attach, Command, Ending, Event, Fault, FaultKind, Front, IncidentKind, Kind, Micros, NEVER,
    Reply, Request, RingStop, SECOND, Span, Target,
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
            Event::Attach(attach) if attach.span.start > index.key_ended(attach) => {
                check_dead_name(index, attach, report);
            }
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
                    IncidentKind::Lingered | IncidentKind::BareName => Rule::Fenced,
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
    let early = |request: &Request| request.span.length() < EARLIEST_ERROR;
    let waits = session.attach.part().is_some_and(|part| index.parts[&part].part.waits);
    let told = first_news_of_its_end(index, session);
    for &request in &session.requests {
        let describe = || format!("{name}: {}", index.describe(request));
        match request.reply {
            // It has nothing to save, so it asks nobody, and fails only once its gateway knows that it was replaced.
            Reply::Done(_) if request.op.kind == Kind::Flush && request.span.start <= told => {}
            Reply::Done(_) if request.span.start > session.superseded => report.breach(Rule::Fenced, || {
                format!("{}, though it had lost the disk by {}", describe(), seconds(session.superseded))
            }),
            Reply::Error(_) if read_only && request.op.changes_data() => {}
            Reply::Error(_)
                if request.span.end < fenced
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
            if stall(index, session, request) > LONGEST_STALL && index.calm(last_stretch) {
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
    if let Some(at) = last_word.filter(|at| *at < fenced) {
        let node = &session.attach.node;
        let lifetime = Span { start: session.attach.span.start, end: at };
        let survivable = |fault: &Fault| {
            !fault.nodes.contains(node) || matches!(fault.kind, FaultKind::Isolate | FaultKind::Pause)
        };
        // A relay outlives its node, whatever becomes of that.
        if session.attach.front == Front::Vhost || index.calm_but_for(lifetime, survivable) {
            let (id, at) = (session.attach.session, seconds(at));
            report.breach(Rule::EarlyError, || format!("{name}: {node} hung up on session {id} at {at}"));
        }
    }
}

/// When the session's gateway had shown that it knew itself replaced: a read had been refused at once, with no fault
/// to explain it.
fn first_news_of_its_end(index: &Index, session: &Session) -> Micros {
    let is_news = |request: &&&Request| {
        matches!((request.op.kind, &request.reply), (Kind::Read, Reply::Error(_)))
            && request.span.length() < EARLIEST_ERROR
            && request.span.start > session.superseded
            && index.calm(request.span)
    };
    session.requests.iter().filter(is_news).map(|read| read.span.end).min().unwrap_or(Micros::MAX)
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

/// The earliest time at which something else may have taken the session's disk.
fn first_chance_of_fencing(index: &Index, session: &Session) -> Micros {
    let own = session.attach;
    if matches!(own.target, Target::Snapshot(_)) {
        return Micros::MAX;
    }
    if let Some(part) = own.part() {
        return index.parts[&part].export_may_end();
    }
    let rivals = index.attaches(own.target).iter().filter(|rival| {
        rival.key != own.key
            && match rival.admission {
                Admission::Granted => rival.span.end > own.span.start,
                Admission::Unknown => rival.span.end + LINGERING_ATTACH > own.span.start,
                // A slow refusal may be an attach that timed out and took effect all the same.
                Admission::Refused(_) => rival.span.end > own.span.start && rival.span.length() > SLACK,
                Admission::NoUrl(_) | Admission::Unreachable => false,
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

/// For how much of `span` the session's node was neither paused nor away, and it had its relay, if it needs one.
fn time_present(index: &Index, session: &Session, span: Span) -> Micros {
    let span = Span { end: span.end.min(relay_killed(index, session)).max(span.start), ..span };
    if span.length() < SECOND / 10 {
        return span.length();
    }
    let pauses = index.faults.iter().map(|(fault, _)| fault);
    let own =
        pauses.filter(|fault| fault.kind == FaultKind::Pause && fault.nodes.contains(&session.attach.node));
    let absences = own.map(|pause| pause.span).chain(waits_for_a_restart(index, session));
    let away = absences.map(|gap| gap.end.min(span.end).saturating_sub(gap.start.max(span.start)));
    span.length().saturating_sub(away.sum())
}

/// From then on its guest hangs.
fn relay_killed(index: &Index, session: &Session) -> Micros {
    let Attach { front, span, .. } = session.attach;
    let kills = index.faults.iter().map(|(fault, _)| fault).filter(|fault| {
        *front == Front::Vhost && fault.kind == FaultKind::KillRelays && fault.span.end > span.start
    });
    kills.map(|kill| kill.span.start).min().unwrap_or(NEVER)
}

/// A relay keeps its requests while its node has no process. A node that has lost its files may never serve it again.
fn waits_for_a_restart(index: &Index, session: &Session) -> Vec<Span> {
    let Attach { node, front, span, .. } = session.attach;
    if *front != Front::Vhost {
        return Vec::new();
    }
    let is_a_loss = |down: Span| {
        let mut faults = index.faults.iter().map(|(fault, _)| fault);
        faults.any(|fault| {
            matches!(fault.kind, FaultKind::Empty | FaultKind::Older)
                && fault.nodes.contains(node)
                && fault.span.overlaps(down)
        })
    };
    let downtimes = index.downtimes(node).filter(|down| down.end > span.end);
    downtimes.map(|down| if is_a_loss(down) { Span { end: NEVER, ..down } } else { down }).collect()
}

fn check_dead_name(index: &Index, attach: &Attach, report: &mut Report) {
    if attach.admission == Admission::Granted {
        report.breach(Rule::Fenced, || {
            let (name, ended) = (index.name(attach.target), seconds(index.key_ended(attach)));
            let Attach { key, node, span, .. } = attach;
            format!(
                "{name}: {node} served {key:?} at {}, though it had ended by {ended}",
                seconds(span.start)
            )
        });
    }
}

/// Whether nothing can have ended a URL since its first use.
fn is_still_good(index: &Index, first: &Attach, until: Micros) -> bool {
    let since = Span { start: first.span.start, end: until };
    let is_a_rival = |other: &&Attach| other.key != first.key && other.span.overlaps(since);
    index.calm(since)
        && index.volume_end(first.target) > until
        && !index.attaches(first.target).iter().any(is_a_rival)
}

/// The kill of a node that gave up by itself is backdated, since it may have died unnoticed. That excuses what came
/// before, but doesn't show that the node was gone by then.
fn exit_seen_at(index: &Index, fault: &Fault) -> Option<Micros> {
    let ([node], FaultKind::Kill) = (fault.nodes.as_slice(), fault.kind) else { return None };
    index.events.iter().find_map(|event| match event {
        Event::Incident(it)
            if it.kind == IncidentKind::GaveUp && it.detail.split(' ').next() == Some(node.as_str()) =>
        {
            (fault.span.start..=fault.span.end).contains(&it.at).then_some(it.at)
        }
        _ => None,
    })
}

fn check_attach(index: &Index, attach: &Attach, report: &mut Report) {
    let Attach { target, node, span, admission, .. } = attach;
    let describe = |why: &str| {
        let (name, start, end) = (index.name(*target), seconds(span.start), seconds(span.end));
        format!("{name}: attach through {node}, {start}..{end}, was {admission:?}, though {why}")
    };
    let exclusive = matches!(target, Target::Volume(_));
    let by_url = index.sessions_on(*target).filter(|session| exclusive && session.attach.part().is_none());
    let earlier = by_url.filter(|session| session.attach.session < attach.session);
    let owner = earlier.last();
    let calm = index.calm(Span { start: span.start.saturating_sub(SLACK), end: span.end });
    let granted = *admission == Admission::Granted;

    if granted && owner.is_some_and(|owner| index.secure(owner, span.end)) {
        report.breach(Rule::Exclusive, || describe("a gateway was alive and had another client"));
    }
    let is_kept_out = matches!(admission, Admission::Refused(_) | Admission::NoUrl(_) | Admission::Unknown);
    if let Some(first) = index.first_use(attach) {
        // The node works through what the last connection has left, and none of that may take longer than this.
        let lingers = |last: &Session| {
            let has_left_requests = last.requests.iter().any(|it| matches!(it.reply, Reply::Unanswered));
            let time = if has_left_requests { LONGEST_STALL } else { SLACK };
            span.start < last.open_until().saturating_add(time)
        };
        if is_kept_out && !owner.is_some_and(lingers) && is_still_good(index, first.attach, span.end) {
            report.breach(Rule::Takeover, || describe("nobody else had had the disk since that URL did"));
        }
        return;
    }
    // A node takes a moment to notice that its client has gone.
    let vacant = owner.is_none_or(|owner| owner.open_until().saturating_add(SLACK) <= span.start);
    if calm && vacant && is_kept_out {
        report.breach(Rule::Takeover, || describe("it had no other client"));
    }

    let is_a_move = |owner: &&Session| owner.attach.node != *node && *admission != Admission::Unreachable;
    let Some(owner) = owner.filter(is_a_move) else { return };
    for (fault, _) in &index.faults {
        let silenced = matches!(fault.kind, FaultKind::Kill | FaultKind::Pause | FaultKind::Isolate)
            && fault.nodes == [owner.attach.node.as_str()];
        if !silenced || span.end >= fault.span.end || span.end <= fault.span.start {
            continue;
        }
        let surely_since = exit_seen_at(index, fault).unwrap_or(fault.span.start);
        let clock_start = if granted { surely_since.max(span.start) } else { surely_since };
        let overdue = span.end > clock_start + LONGEST_TAKEOVER;
        let since_fault = Span { start: fault.span.start, end: span.end };
        if overdue && index.calm_but_for(since_fault, |other| std::ptr::eq(other, *fault)) {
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
    } else if calm
        && blocker.is_none()
        && reserved.is_none()
        && !command.done()
        && command.took_effect != Some(true)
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
