//! The rules about who may open a reserved disk. Unlike those for bare names, most hold through any fault.

use super::index::{Index, Session, Term};
use super::report::{Report, Rule, seconds};
use super::service::SLACK;
use crate::history::{
    Admission, Attach, Command, Ending, Fault, FaultKind, Front, Id, Kind, Micros, NEVER, Part, Reply,
    Request, SECOND, Span, Target, Volume,
};

/// How long after the last cached write its gateway records that all are saved.
const QUIET: Micros = SECOND;
/// A flush records that too. One that closely follows another may find the record made, and not wait for its commit.
const FLUSH_INTERVAL: Micros = SECOND / 2;

/// Whether the attach used a reservation, or may have met one.
pub fn concern(index: &Index, attach: &Attach) -> bool {
    attach.part.is_some()
        || index.parts.values().any(|term| {
            let at_most = Span { start: term.part.span.start, end: term.ended };
            attach.target == Target::Volume(term.part.volume) && at_most.overlaps(attach.span)
        })
}

pub fn check_attach(index: &Index, attach: &Attach, report: &mut Report) {
    let Attach { target, node, span, admission, .. } = attach;
    let describe = |why: &str| {
        let (name, start, end) = (index.name(*target), seconds(span.start), seconds(span.end));
        format!("{name}: attach through {node}, {start}..{end}, was {admission:?}, though {why}")
    };
    let granted = *admission == Admission::Granted;
    let Some(term) = attach.part.map(|part| &index.parts[&part]) else {
        let mut terms = index.parts.values().filter(|term| *target == Target::Volume(term.part.volume));
        if granted && terms.any(|term| term.covers(*span)) {
            report.breach(Rule::Reserved, || describe("it used the bare name of a reserved disk"));
        }
        return;
    };
    if granted && span.start > term.ended {
        report.breach(Rule::Fenced, || describe("its export had ended"));
    } else if granted && *node != term.part.node {
        report.breach(Rule::Reserved, || describe("that node has no part in the reservation"));
    }

    let lately = Span { start: span.start.saturating_sub(SLACK), end: span.end };
    let mut older = index.sessions_on(*target).filter(|other| other.attach.part == attach.part);
    let busy =
        older.any(|other| lately.overlaps(Span { start: other.attach.span.start, end: other.open_until() }));
    let entitled = *node == term.part.node && term.covers(*span) && !busy;
    let is_kept_out = match admission {
        // Over NBD such a reservation lets its VM in, and gives it errors. Over vhost-user that is all that a refusal is.
        Admission::Refused(_) => {
            !(attach.front == Front::Vhost && may_have_lost_a_write(index, term.part.id, span.end))
        }
        Admission::Unknown => true,
        Admission::Granted | Admission::Unreachable => false,
    };
    if entitled && index.calm(lately) && is_kept_out {
        report.breach(Rule::Takeover, || describe("the disk was reserved for it"));
    }
}

/// Whether the command is a `disk attach` that was told to add `--force`, and the disk's last VM gives cause for that:
/// it used vhost-user, and may have lost a cached write, to a fault or to a forced detach.
pub fn needs_force(index: &Index, command: &Command) -> bool {
    let is_forced = |command: &Command| command.line.contains(" --force");
    let name = command.line.strip_prefix("disk attach ").and_then(|rest| rest.split(' ').next());
    let Some(name) = name.filter(|_| command.is_told_to_force() && !is_forced(command)) else { return false };
    let now = command.span.start;
    let parts = index.parts.values().map(|term| term.part);
    let earlier = parts.filter(|part| index.volumes[&part.volume].name == name && part.span.end <= now);
    let Some(last) = earlier.max_by_key(|part| part.span.start) else { return false };

    let was_forced_off = index.commands.iter().any(|other| {
        let is_since = (last.span.start..=now).contains(&other.span.start);
        is_since && is_forced(other) && other.line.starts_with(&format!("disk detach {name} "))
    });
    let mut requests = sessions_of_reservation(index, last.id).flat_map(|session| &session.requests);
    let has_cached =
        index.volumes[&last.volume].writeback && requests.any(|it| it.op.changes_data() && !it.op.fua);
    sessions_of_reservation(index, last.id).any(|session| session.attach.front == Front::Vhost)
        && ((has_cached && was_forced_off) || may_have_lost_a_write(index, last.id, now))
}

/// Whether the command is a `disk migrate` without `--force`, and each node that its refusal names gives cause for it.
pub fn may_fear_old_vms(index: &Index, command: &Command) -> bool {
    let words: Vec<_> = command.line.split(' ').collect();
    let ["disk", "migrate", name, "--to", to, ref flags @ ..] = words[..] else { return false };
    let is_earlier = |term: &&Term| {
        index.volumes[&term.part.volume].name == name && term.part.span.end <= command.span.start
    };
    let mut earlier: Vec<_> = index.parts.values().filter(is_earlier).collect();
    earlier.sort_by_key(|term| term.part.span.start);
    let reservation = earlier.last().map(|term| term.part.reservation);
    let gives_cause = |node: &str| {
        let is_there = |term: &&&Term| term.part.node == node && Some(term.part.reservation) == reservation;
        earlier.iter().rev().filter(is_there).enumerate().any(|(later_parts, term)| {
            let grant = Span { start: term.part.span.start.saturating_sub(SLACK), ..term.part.span };
            let may_be_there = if node == to {
                later_parts == 0 || !index.calm(Span { end: command.span.end, ..grant })
            } else {
                may_seem_newer(index, to, grant, command.span.end)
            };
            // The source's VM may be between two connections at any moment.
            let is_source = node != to && term.ended >= command.span.start;
            let was_cut_off = term.may_end <= command.span.end && may_have_been_cut_off(index, term);
            may_be_there && (is_source || was_cut_off)
        })
    };
    !flags.contains(&"--force") && command.feared_nodes().into_iter().all(gives_cause)
}

/// Whether by `now` the node may have joined in a later epoch than the one in which a part was granted.
///
/// No fault gives a member other addresses: a start that fails never announces itself, and a replaced folder isn't admitted.
fn may_seem_newer(index: &Index, node: &str, grant: Span, now: Micros) -> bool {
    use FaultKind::{Empty, Join, Older};
    let is_its_join = |fault: &Fault| fault.kind == Join && fault.nodes.iter().any(|it| it == node);
    let has_joined = index.faults.iter().any(|(fault, _)| is_its_join(fault) && fault.span.start <= now);
    // Any fault can keep the granting node in an epoch from before that join. Only these can leave it without a
    // founding member, or without the part's own node.
    let may_lag = |fault: &Fault| has_joined || matches!(fault.kind, Empty | Older | Join);
    !index.calm_but_for(Span { end: now, ..grant }, |fault| !is_its_join(fault))
        || !index.calm_but_for(grant, |fault| !may_lag(fault))
}

/// Whether the part was ended by force, or its node may not have seen its last writer and all later clients disconnect.
fn may_have_been_cut_off(index: &Index, term: &Term) -> bool {
    let Part { id, volume, node, span, .. } = term.part;
    let at_most = Span { start: span.start, end: term.ended };
    let forced = format!("disk detach {} --node {node} --force", index.volumes[volume].name);
    let was_forced = index.commands.iter().any(|it| it.line == forced && it.span.overlaps(at_most));

    let attaches = index.attaches(Target::Volume(*volume)).iter();
    let attaches: Vec<_> = attaches.filter(|it| it.part == Some(*id) && it.node == *node).collect();
    let has_disconnected = |session: &Session| {
        session.attach.front == Front::Nbd
            && session.detach.is_some_and(|detach| detach.ending == Ending::ByClient)
            && !session.requests.iter().any(|request| matches!(request.reply, Reply::Unanswered))
    };
    // One that only looks vouches for none before it.
    let has_written =
        |session: &Session| session.requests.iter().any(|it| it.op.changes_data() && it.succeeded());
    let sessions: Vec<_> = attaches.iter().map(|it| index.sessions.get(&it.session)).collect();
    let last_writer = sessions.iter().rposition(|session| session.is_some_and(has_written));
    let has_left =
        sessions[last_writer.unwrap_or(0)..].iter().all(|session| session.is_some_and(has_disconnected));
    // The node may have got to one that was given up only after a later one.
    let has_straggler = attaches.iter().any(|it| it.admission == Admission::Unknown);
    // The node that granted the part may not yet have heard of a restart.
    let lately = Span { start: span.start.saturating_sub(SLACK), ..at_most };
    was_forced || !has_left || has_straggler || !index.sound(node, lately)
}

fn sessions_of_reservation<'a>(index: &'a Index, part: Id) -> impl Iterator<Item = &'a Session<'a>> {
    let Part { reservation, volume, .. } = *index.parts[&part].part;
    let is_ours = move |part: Id| index.parts[&part].part.reservation == reservation;
    index.sessions_on(Target::Volume(volume)).filter(move |session| session.attach.part.is_some_and(is_ours))
}

/// Whether by `time` a node of the reservation was harmed while its log could still show cached writes (bug 205).
fn may_have_lost_a_write(index: &Index, part: Id, time: Micros) -> bool {
    let (volume, ours) = (index.parts[&part].part.volume, sessions_of_reservation(index, part));
    let requests: Vec<_> = ours.flat_map(|it| it.requests.iter().copied()).collect();
    let flushes: Vec<_> = requests.iter().copied().filter(|it| it.op.kind == Kind::Flush).collect();
    let mut cached = requests.iter().filter(|it| it.op.changes_data() && !it.op.fua && it.span.start <= time);
    cached.any(|write| first_harm(index, part, index.volumes[&volume], exposure(write, &flushes)) <= time)
}

/// From a cacheable write until the log must show it as saved: after a quiet second, or at a flush that covers it.
fn exposure(write: &Request, flushes: &[&Request]) -> Span {
    let quiet = write.span.end.saturating_add(QUIET + SLACK);
    let is_recorded = |flush: &Request| {
        let lately = Span { start: flush.span.start.saturating_sub(FLUSH_INTERVAL), ..flush.span };
        flush.succeeded() && !flushes.iter().any(|other| other.id != flush.id && other.span.overlaps(lately))
    };
    let covering = flushes.iter().filter(|it| it.session == write.session && it.span.start > write.span.end);
    let flushed = covering.filter(|it| it.span.end < quiet && is_recorded(it)).map(|it| it.span.end).min();
    Span { start: write.span.start, end: flushed.unwrap_or(quiet) }
}

/// When a `writeback` reservation may first have lost writes. Over NBD a gateway that starts afresh
/// can't ask the guest whether it had flushed, so any harm to a node with a part is enough.
pub fn first_chance_of_loss(index: &Index, part: Id, volume: &Volume) -> Micros {
    first_harm(index, part, volume, Span { start: 0, end: NEVER })
}

/// The same, by a fault that was felt at some time in `exposed`.
fn first_harm(index: &Index, part: Id, volume: &Volume, exposed: Span) -> Micros {
    if !volume.writeback {
        return NEVER;
    } else if !index.faults_known {
        return 0;
    }
    let terms =
        index.parts.values().filter(|term| term.part.reservation == index.parts[&part].part.reservation);
    let chances = terms.flat_map(|term| {
        let at_most = Span { start: term.part.span.start, end: term.ended };
        let harmful = index.faults.iter().filter(move |(fault, felt)| {
            let so_far = Span { end: fault.span.start.max(at_most.start), ..at_most };
            let loses_nothing = matches!(fault.kind, FaultKind::Stop | FaultKind::Withhold);
            let is_in_time = felt.overlaps(at_most) && felt.overlaps(exposed);
            !loses_nothing && is_in_time && !index.sound(&term.part.node, so_far)
        });
        harmful.map(|(fault, _)| fault.span.start)
    });
    chances.min().unwrap_or(NEVER)
}
