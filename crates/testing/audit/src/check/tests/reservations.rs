//! Reserved disks: who may open them, and what a VM is owed across its connections.

use super::*;
use crate::sector::Value::Zero;

/// The disk is reserved at n0 from the start.
pub fn reserved(waits: bool) -> (Story, Id) {
    let mut story = Story::new();
    let part = story.know_faults().part("n0", waits, None);
    (story, part)
}

impl Story {
    fn part(&mut self, node: &str, waits: bool, source: Option<Id>) -> Id {
        let (id, volume, span) = (self.id(), self.volume, span(0, 0));
        self.events.push(Event::Part(Part { id, source, volume, node: node.into(), waits, span }));
        id
    }

    fn end_part(&mut self, part: Id, span: Span, done: bool) -> &mut Story {
        self.events.push(Event::PartEnd(PartEnd { part, span, done }));
        self
    }

    fn try_export(&mut self, part: Id, node: &str, at: u64, admission: Admission) -> Id {
        let session = self.try_attach(Target::Volume(self.volume), node, span(at, at), admission);
        self.last_attach().key = Key::Part(part);
        session
    }

    pub fn open(&mut self, part: Id, node: &str, at: u64) -> Id {
        self.try_export(part, node, at, Admission::Granted)
    }
}

#[test]
fn a_url_is_refused_even_while_the_node_is_dead() {
    let (mut story, part) = reserved(false);
    story.try_attach(Target::Volume(story.volume), "n1", span(1, 1), Admission::Refused("reserved".into()));
    story.passes();
    story.fault(FaultKind::Kill, "n0", span(2, 20)).attach("n1", 10);
    story.breaks(Rule::Reserved);
    story.end_part(part, span(8, 9), false).passes();
}

#[test]
fn so_are_commands_that_would_take_the_disk() {
    for (exits, allowed) in [(vec![Some(1)], true), (vec![Some(3), Some(1)], true), (vec![Some(0)], false)] {
        let (mut story, part) = reserved(false);
        let (line, said, took_effect) = Default::default();
        let command = Command { line, span: span(1, 2), exits, took_effect, despite: Some(part), said };
        story.events.push(Event::Command(command));
        if allowed { story.passes() } else { story.breaks(Rule::Reserved) }
    }
}

#[test]
fn an_export_opens_only_where_it_has_a_part() {
    let (mut story, part) = reserved(false);
    story.try_export(part, "n1", 1, Admission::Refused("not here".into()));
    story.passes();
    story.open(part, "n1", 2);
    story.breaks(Rule::Reserved);
}

#[test]
fn an_ended_export_is_refused_and_its_connections_fail() {
    let (mut story, part) = reserved(false);
    let session = story.open(part, "n0", 1);
    story.end_part(part, span(5, 6), true).request(session, Op::FLUSH, span(5, 5), Reply::Error(5));
    story.read(session, 5, 7, Zero).passes();
    story.clone().read(session, 7, 8, Zero).breaks(Rule::Fenced);
    story.open(part, "n0", 7);
    story.breaks(Rule::Fenced);
}

#[test]
fn a_vm_is_not_refused_its_own_disk() {
    let (mut story, part) = reserved(false);
    let session = story.open(part, "n0", 1);
    story.try_export(part, "n0", 10, Admission::Refused("in use".into()));
    story.passes();
    story.detach(session, 2, Ending::ByClient);
    story.breaks(Rule::Takeover);
}

#[test]
fn nor_after_its_node_has_died_with_writes_unflushed() {
    for front in [Front::Nbd, Front::Vhost] {
        let (mut story, part) = reserved(false);
        let session = story.open(part, "n0", 1);
        story.write(session, 1, 1);
        story.detach(session, 1, Ending::ByClient);
        story.restart(FaultKind::Kill, "n0", span(2, 3)).events.push(Event::Healthy(30 * SECOND));
        story.try_export(part, "n0", 200, Admission::Refused("status 1".into()));
        story.last_attach().front = front;
        story.breaks(Rule::Takeover);
    }
}

#[test]
fn no_past_fault_excuses_a_command_that_asks_for_force() {
    for line in ["disk attach d1 --node n1", "disk migrate d1 --to n1"] {
        let (mut story, _) = reserved(false);
        story.restart(FaultKind::Kill, "n0", span(2, 3)).events.push(Event::Healthy(30 * SECOND));
        let (line, span, exits, said) = (line.into(), span(200, 200), vec![Some(1)], "add --force".into());
        story.events.push(Event::Command(Command {
            line,
            span,
            exits,
            took_effect: None,
            despite: None,
            said,
        }));
        story.breaks(Rule::Command);
    }
}

#[test]
fn what_an_older_connection_left_never_lands_after_a_newer_is_let_in() {
    let (mut story, part) = reserved(false);
    let old = story.open(part, "n0", 1);
    let left = story.request(old, op(Kind::Write, 0, 8), span(2, 3), Reply::Unanswered);
    story.detach(old, 3, Ending::ByClient);
    let new = story.open(part, "n0", 4);
    story.clone().read(new, 5, 6, left).passes();
    story.clone().read(new, 5, 6, Zero).read(new, 7, 8, left).breaks(Rule::Settled);
    story.write(new, 5, 6);
    story.read(new, 7, 8, left).breaks(Rule::Saved);
}

#[test]
fn a_vm_that_reconnects_has_all_its_writes_and_no_errors() {
    let (mut story, part) = reserved(false);
    let old = story.open(part, "n0", 1);
    let value = story.write(old, 2, 3);
    story.restart(FaultKind::Kill, "n0", span(4, 6)).detach(old, 4, Ending::ByServer);
    let new = story.open(part, "n0", 7);
    story.clone().read(new, 8, 9, value).passes();
    story.clone().read(new, 8, 9, Zero).breaks(Rule::Saved);
    story.request(new, Op::FLUSH, span(8, 8), Reply::Error(5));
    story.breaks(Rule::EarlyError);
}

/// Also gives the source's part, and the sessions at the source and the destination.
fn migrating() -> (Story, Id, Id, Id) {
    let (mut story, first) = reserved(false);
    let second = story.part("n1", false, Some(first));
    let (source, target) = (story.open(first, "n0", 1), story.open(second, "n1", 2));
    (story, first, source, target)
}

#[test]
fn both_ends_of_a_migration_serve_the_same_disk() {
    let (mut story, _, source, target) = migrating();
    let value = story.write(source, 3, 4);
    story.clone().read(target, 5, 6, value).read(source, 7, 8, value).passes();
    story.clone().read(target, 5, 6, Zero).breaks(Rule::Saved);
    story.request(source, Op::FLUSH, span(5, 5), Reply::Error(5));
    story.breaks(Rule::EarlyError);
}

#[test]
fn a_flush_works_on_an_ended_export_only_until_a_read_has_been_refused() {
    let (mut story, part) = reserved(false);
    let session = story.open(part, "n0", 1);
    story.end_part(part, span(5, 6), true).flush(session, 7, 7);
    story.request(session, Op::read(0, 8), span(8, 9), Reply::Error(5));
    story.passes();
    story.flush(session, 10, 10);
    story.breaks(Rule::Fenced);
    story.fault(FaultKind::Isolate, "n0", span(2, 20)).passes();
}

#[test]
fn the_destinations_first_write_ends_the_sources_export() {
    let (mut story, first, source, target) = migrating();
    let value = story.write(target, 3, 5);
    story.request(source, Op::read(0, 8), span(4, 4), Reply::Error(5));
    story.try_export(first, "n0", 20, Admission::Refused("ended".into()));
    story.read(source, 4, 6, value).passes();
    story.clone().read(source, 6, 7, value).breaks(Rule::Fenced);
    story.open(first, "n0", 30);
    story.breaks(Rule::Fenced);
}

#[test]
fn a_vm_that_waits_gets_no_error_and_is_served_once_the_outage_is_over() {
    for (end, reply, broken) in
        [(70, done(), None), (30, Reply::Error(5), Some(Rule::EarlyError)), (100, done(), Some(Rule::Stall))]
    {
        let (mut story, part) = reserved(true);
        let session = story.open(part, "n0", 1);
        story.fault(FaultKind::Isolate, "n0", span(2, 60)).events.push(Event::Healthy(65 * SECOND));
        story.request(session, Op::FLUSH, span(3, end), reply);
        assert_eq!(story.broken(), Vec::from_iter(broken));
    }
}
