//! The rules about who may open a reserved disk. Unlike those for bare names, most hold through any fault.

use super::index::Index;
use super::report::{Report, Rule, seconds};
use super::service::SLACK;
use crate::history::{Admission, Attach, FaultKind, Front, Id, Micros, NEVER, Span, Target, Volume};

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
    // Over NBD such a reservation lets its VM in, and gives it errors. Over vhost-user that is all that a refusal is.
    let may_be_told_of_loss = attach.front == Front::Vhost
        && first_chance_of_loss(index, term.part.id, index.volumes[&term.part.volume]) <= span.end;
    let is_kept_out = match admission {
        Admission::Refused(_) => !may_be_told_of_loss,
        Admission::Unknown => true,
        Admission::Granted | Admission::Unreachable => false,
    };
    if entitled && index.calm(lately) && is_kept_out {
        report.breach(Rule::Takeover, || describe("the disk was reserved for it"));
    }
}

/// When a `writeback` reservation may first have lost writes. Over NBD a gateway that starts afresh
/// can't ask the guest whether it had flushed, so any harm to a node with a part is enough.
pub fn first_chance_of_loss(index: &Index, part: Id, volume: &Volume) -> Micros {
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
            !loses_nothing && felt.overlaps(at_most) && !index.sound(&term.part.node, so_far)
        });
        harmful.map(|(fault, _)| fault.span.start)
    });
    chances.min().unwrap_or(NEVER)
}
