//! The rules about who may open a reserved disk. Unlike those for bare names, most hold through any fault.

use super::index::Index;
use super::report::{Report, Rule, seconds};
use super::service::SLACK;
use crate::history::{Admission, Attach, FaultKind, Front, Id, Micros, NEVER, Part, Span, Target, Volume};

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

/// Whether by `time` the reservation's VM had sent a write that could be cached, and a node was harmed after that.
fn may_have_lost_a_write(index: &Index, part: Id, time: Micros) -> bool {
    let Part { reservation, volume, .. } = *index.parts[&part].part;
    let is_ours = |part: Id| index.parts[&part].part.reservation == reservation;
    let sessions = index.sessions_on(Target::Volume(volume));
    let requests = sessions.filter(|it| it.attach.part.is_some_and(is_ours)).flat_map(|it| &it.requests);
    let cached = requests.filter(|request| request.op.changes_data() && !request.op.fua);
    let first = cached.map(|request| request.span.start).min().filter(|&first| first <= time);
    first.is_some_and(|first| first_harm(index, part, index.volumes[&volume], first) <= time)
}

/// When a `writeback` reservation may first have lost writes. Over NBD a gateway that starts afresh
/// can't ask the guest whether it had flushed, so any harm to a node with a part is enough.
pub fn first_chance_of_loss(index: &Index, part: Id, volume: &Volume) -> Micros {
    first_harm(index, part, volume, 0)
}

/// The same, by a fault that was still felt at `since`, or came later.
fn first_harm(index: &Index, part: Id, volume: &Volume, since: Micros) -> Micros {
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
            let is_in_time = felt.overlaps(at_most) && felt.end >= since;
            !loses_nothing && is_in_time && !index.sound(&term.part.node, so_far)
        });
        harmful.map(|(fault, _)| fault.span.start)
    });
    chances.min().unwrap_or(NEVER)
}
