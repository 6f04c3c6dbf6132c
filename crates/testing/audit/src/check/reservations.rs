//! The rules about who may open a reserved disk. Unlike those for URLs, most hold through any fault.

use super::index::Index;
use super::report::{Report, Rule, seconds};
use super::service::SLACK;
use crate::history::{Admission, Attach, Span, Target};

/// Whether the attach used a reservation, or may have met one.
pub fn concern(index: &Index, attach: &Attach) -> bool {
    attach.part().is_some()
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
    let Some(term) = attach.part().map(|part| &index.parts[&part]) else {
        let mut terms = index.parts.values().filter(|term| *target == Target::Volume(term.part.volume));
        if granted && terms.any(|term| term.covers(*span)) {
            report.breach(Rule::Reserved, || describe("it used a URL of a reserved disk"));
        }
        return;
    };
    if granted && *node != term.part.node {
        report.breach(Rule::Reserved, || describe("that node has no part in the reservation"));
    }

    let lately = Span { start: span.start.saturating_sub(SLACK), end: span.end };
    let mut older = index.sessions_on(*target).filter(|other| other.attach.key == attach.key);
    let busy =
        older.any(|other| lately.overlaps(Span { start: other.attach.span.start, end: other.open_until() }));
    let entitled = *node == term.part.node && term.covers(*span) && span.end < term.export_may_end() && !busy;
    let is_kept_out = matches!(admission, Admission::Refused(_) | Admission::Unknown);
    if entitled && index.calm(lately) && is_kept_out {
        report.breach(Rule::Takeover, || describe("the disk was reserved for it"));
    }
}
