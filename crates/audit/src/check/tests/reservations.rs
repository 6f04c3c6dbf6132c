//! Reserved disks: who may open them, and what a VM is owed across its connections.

use super::*;
use crate::check::index::Index;
use crate::sector::Value::Zero;

const RESERVATION: Id = 1000;

/// The disk is reserved at n0 from the start.
fn reserved(writeback: bool, waits: bool) -> (Story, Id) {
    let mut story = Story::new(writeback);
    let part = story.know_faults().part("n0", waits);
    (story, part)
}

impl Story {
    fn part(&mut self, node: &str, waits: bool) -> Id {
        let (id, volume, span) = (self.id(), self.volume, span(0, 0));
        self.events.push(Event::Part(Part {
            id,
            reservation: RESERVATION,
            volume,
            node: node.into(),
            waits,
            span,
        }));
        id
    }

    fn end_part(&mut self, part: Id, span: Span, done: bool) -> &mut Story {
        self.events.push(Event::PartEnd(PartEnd { part, span, done }));
        self
    }

    fn try_export(&mut self, part: Id, node: &str, at: u64, admission: Admission) -> Id {
        let session = self.try_attach(Target::Volume(self.volume), node, span(at, at), admission);
        let Some(Event::Attach(attach)) = self.events.last_mut() else { unreachable!() };
        attach.part = Some(part);
        session
    }

    fn open(&mut self, part: Id, node: &str, at: u64) -> Id {
        self.try_export(part, node, at, Admission::Granted)
    }
}

#[test]
fn the_bare_name_is_refused_even_while_the_node_is_dead() {
    let (mut story, part) = reserved(false, false);
    story.try_attach(Target::Volume(story.volume), "n1", span(1, 1), Admission::Refused("reserved".into()));
    story.passes();
    story.fault(FaultKind::Kill, "n0", span(2, 20)).attach("n1", 10);
    story.breaks(Rule::Reserved);
    story.end_part(part, span(8, 9), false).passes();
}

#[test]
fn so_are_commands_that_would_take_the_disk() {
    for (exits, allowed) in [(vec![Some(1)], true), (vec![Some(3), Some(1)], true), (vec![Some(0)], false)] {
        let (mut story, part) = reserved(false, false);
        let (line, said, took_effect) = Default::default();
        let command = Command { line, span: span(1, 2), exits, took_effect, despite: Some(part), said };
        story.events.push(Event::Command(command));
        if allowed { story.passes() } else { story.breaks(Rule::Reserved) }
    }
}

#[test]
fn an_export_opens_only_where_it_has_a_part() {
    let (mut story, part) = reserved(false, false);
    story.try_export(part, "n1", 1, Admission::Refused("not here".into()));
    story.passes();
    story.open(part, "n1", 2);
    story.breaks(Rule::Reserved);
}

#[test]
fn an_ended_export_is_refused_and_its_connections_fail() {
    let (mut story, part) = reserved(false, false);
    let session = story.open(part, "n0", 1);
    story.end_part(part, span(5, 6), true).request(session, Op::FLUSH, span(5, 5), Reply::Error(5));
    story.read(session, 5, 7, Zero).passes();
    story.clone().read(session, 7, 8, Zero).breaks(Rule::Fenced);
    story.open(part, "n0", 7);
    story.breaks(Rule::Fenced);
}

#[test]
fn a_vm_is_not_refused_its_own_disk() {
    let (mut story, part) = reserved(false, false);
    let session = story.open(part, "n0", 1);
    story.try_export(part, "n0", 10, Admission::Refused("in use".into()));
    story.passes();
    story.detach(session, 2, Ending::ByClient);
    story.breaks(Rule::Takeover);
}

#[test]
fn a_vhost_guest_that_boots_is_given_errors_only_if_cached_writes_may_have_been_lost() {
    let cases = [
        (Front::Vhost, true, Some(1), (FaultKind::Kill, "n0"), true),
        (Front::Vhost, true, None, (FaultKind::Kill, "n0"), false),
        (Front::Vhost, true, Some(100), (FaultKind::Kill, "n0"), false),
        (Front::Vhost, true, Some(1), (FaultKind::Kill, "n1"), false),
        (Front::Vhost, true, Some(1), (FaultKind::Stop, "n0"), false),
        (Front::Vhost, false, Some(1), (FaultKind::Kill, "n0"), false),
        (Front::Nbd, true, Some(1), (FaultKind::Kill, "n0"), false),
    ];
    for (front, writeback, written_at, (fault, node), allowed) in cases {
        let (mut story, part) = reserved(writeback, false);
        if let Some(at) = written_at {
            let session = story.open(part, "n0", at);
            story.write(session, at, at);
            story.detach(session, at, Ending::ByClient);
        }
        story.fault(fault, node, span(2, 3)).events.push(Event::Healthy(30 * SECOND));
        story.try_export(part, "n0", 200, Admission::Refused("status 1".into()));
        let Some(Event::Attach(attach)) = story.events.last_mut() else { unreachable!() };
        attach.front = front;
        if allowed { story.passes() } else { story.breaks(Rule::Takeover) }
    }
}

#[test]
fn nor_once_a_flush_or_a_quiet_second_has_saved_them() {
    // The write is at 1 s. Of flushes in quick succession, only some are recorded in the log.
    let cases: [(&[u64], _, _); 5] =
        [(&[], 4, true), (&[], 5, false), (&[2], 3, false), (&[0], 3, true), (&[2, 2], 3, true)];
    for (flushes, killed_at, allowed) in cases {
        let (mut story, part) = reserved(true, false);
        let session = story.open(part, "n0", 0);
        story.write(session, 1, 1);
        flushes.iter().for_each(|&at| story.flush(session, at, at));
        story.detach(session, killed_at, Ending::ByClient);
        story.fault(FaultKind::Kill, "n0", span(killed_at, 9)).events.push(Event::Healthy(30 * SECOND));
        story.try_export(part, "n0", 200, Admission::Refused("status 1".into()));
        let Some(Event::Attach(attach)) = story.events.last_mut() else { unreachable!() };
        attach.front = Front::Vhost;
        if allowed { story.passes() } else { story.breaks(Rule::Takeover) }
    }
}

#[test]
fn an_attach_needs_force_only_if_a_vhost_guest_may_have_lost_cached_writes() {
    const ADVICE: &str = "discard any saved state of it, and add --force";
    let cases = [
        (Front::Vhost, true, true, Some(FaultKind::Kill), "", ADVICE, true),
        (Front::Vhost, true, true, None, " --force", ADVICE, true),
        (Front::Vhost, true, true, None, "", ADVICE, false),
        (Front::Vhost, true, true, Some(FaultKind::Stop), "", ADVICE, false),
        (Front::Vhost, true, true, Some(FaultKind::Kill), " --force", "no", false),
        (Front::Vhost, true, false, Some(FaultKind::Kill), " --force", ADVICE, false),
        (Front::Vhost, false, true, Some(FaultKind::Kill), " --force", ADVICE, false),
        (Front::Nbd, true, true, Some(FaultKind::Kill), " --force", ADVICE, false),
    ];
    for (front, writeback, has_written, fault, flags, said, allowed) in cases {
        let (mut story, part) = reserved(writeback, false);
        let session = story.open(part, "n0", 1);
        let Some(Event::Attach(attach)) = story.events.last_mut() else { unreachable!() };
        attach.front = front;
        if has_written {
            story.write(session, 1, 1);
        }
        story.detach(session, 1, Ending::ByClient);
        if let Some(fault) = fault {
            story.fault(fault, "n0", span(2, 3)).events.push(Event::Healthy(30 * SECOND));
        }
        story.end_part(part, span(100, 100), true);
        let name = Index::new(&story.events).volumes[&story.volume].name.clone();
        let commands = [
            (format!("disk detach {name} --node n0{flags}"), 100, 0),
            (format!("disk attach {name} --node n1"), 200, 1),
        ];
        story.events.extend(commands.map(|(line, at, exit)| {
            let (span, exits, said) = (span(at, at), vec![Some(exit)], said.into());
            Event::Command(Command { line, span, exits, took_effect: None, despite: None, said })
        }));
        if allowed { story.passes() } else { story.breaks(Rule::Command) }
    }
}

#[test]
fn a_migration_needs_force_only_if_the_named_nodes_vm_may_have_been_cut_off() {
    let cases = [
        (Ending::ByClient, None, "", "n0", false),
        (Ending::ByClient, Some("n2"), "", "n0", false),
        (Ending::ByClient, Some("n0"), "", "n0", true),
        (Ending::Deserted, None, "", "n0", true),
        (Ending::ByClient, None, " --force", "n0", true),
        (Ending::ByClient, None, " --force", "n0 --force", false),
        (Ending::ByClient, None, " --force", "n2", false),
    ];
    for (ending, killed, flags, to, allowed) in cases {
        let (mut story, part) = reserved(false, false);
        story.part("n1", false);
        let session = story.open(part, "n0", 1);
        story.detach(session, 1, ending);
        if let Some(node) = killed {
            story.fault(FaultKind::Kill, node, span(2, 3)).events.push(Event::Healthy(30 * SECOND));
        }
        story.end_part(part, span(99, 101), true);
        let name = Index::new(&story.events).volumes[&story.volume].name.clone();
        let commands = [
            (format!("disk detach {name} --node n0{flags}"), 100, 0),
            (format!("disk migrate {name} --to {to}"), 200, 1),
        ];
        story.events.extend(commands.map(|(line, at, exit)| {
            let (span, exits) = (span(at, at), vec![Some(exit)]);
            let said =
                "n3: node n0 was detached by force, or has lost a client without seeing it leave".into();
            Event::Command(Command { line, span, exits, took_effect: None, despite: None, said })
        }));
        if allowed { story.passes() } else { story.breaks(Rule::Command) }
    }
}

#[test]
fn only_a_client_that_writes_makes_up_for_one_that_was_cut_off() {
    for writes in [false, true] {
        let (mut story, part) = reserved(false, false);
        story.part("n1", false);
        let first = story.open(part, "n0", 1);
        story.detach(first, 1, Ending::Deserted);
        let second = story.open(part, "n0", 10);
        if writes {
            story.write(second, 11, 12);
        }
        story.detach(second, 13, Ending::ByClient);
        story.end_part(part, span(99, 101), true);
        let name = Index::new(&story.events).volumes[&story.volume].name.clone();
        let (line, said) = (format!("disk migrate {name} --to n0"), "node n0 was detached by force".into());
        let (span, exits) = (span(200, 200), vec![Some(1)]);
        let refused = Command { line, span, exits, took_effect: None, despite: None, said };
        story.events.push(Event::Command(refused));
        if writes { story.breaks(Rule::Command) } else { story.passes() }
    }
}

#[test]
fn a_migration_fears_its_own_source_only_if_the_destination_may_seem_newer() {
    use FaultKind::{Empty, Join, Kill, Older, Pause};
    // The part is granted at 100 s, and each fault is felt for 20 s.
    let cases: [(&[_], _); 11] = [
        (&[], false),
        (&[(Join, "n2", 150)], true),
        (&[(Join, "n3", 150)], false),
        (&[(Kill, "n2", 150), (Empty, "n2", 150), (Older, "n2", 150)], false),
        (&[(Join, "n2", 10)], false),
        (&[(Join, "n2", 10), (Pause, "n3", 150)], false),
        (&[(Join, "n2", 90)], true),
        (&[(Join, "n2", 10), (Pause, "n3", 90)], true),
        (&[(Pause, "n3", 90)], false),
        (&[(Older, "n3", 90)], true),
        (&[(Join, "n0", 90)], true),
    ];
    for (faults, allowed) in cases {
        let (mut story, _) = reserved(false, false);
        for event in &mut story.events {
            if let Event::Part(part) = event {
                part.span = span(100, 100);
            }
        }
        for &(kind, node, at) in faults {
            story.fault(kind, node, span(at, at + 1)).events.push(Event::Healthy((at + 20) * SECOND));
        }
        let line = format!("disk migrate {} --to n2", Index::new(&story.events).volumes[&story.volume].name);
        let (span, exits, said) = (span(200, 200), vec![Some(1)], "n3: node n0 was detached by force".into());
        story.events.push(Event::Command(Command {
            line,
            span,
            exits,
            took_effect: None,
            despite: None,
            said,
        }));
        if allowed { story.passes() } else { story.breaks(Rule::Command) }
    }
}

#[test]
fn what_an_older_connection_left_never_lands_after_a_newer_is_let_in() {
    let (mut story, part) = reserved(false, false);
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
fn a_writeback_vm_that_reconnects_is_never_left_without_its_writes() {
    let (mut story, part) = reserved(true, false);
    let old = story.open(part, "n0", 1);
    let value = story.write(old, 2, 3);
    story.fault(FaultKind::Kill, "n0", span(4, 6)).detach(old, 4, Ending::ByServer);
    let new = story.open(part, "n0", 7);
    story.clone().read(new, 8, 9, value).passes();
    story.clone().read(new, 8, 9, Zero).breaks(Rule::Fresh);
    for (flush, allowed) in [(Reply::Error(5), true), (done(), false)] {
        let mut story = story.clone();
        story.request(new, Op::FLUSH, span(8, 9), flush);
        let next = story.end_part(part, span(10, 11), true).attach("n1", 12);
        story.read(next, 13, 14, Zero);
        if allowed { story.passes() } else { story.breaks(Rule::Saved) }
    }
}

#[test]
fn only_the_loss_of_cached_writes_excuses_errors_after_a_restart() {
    for (writeback, kind, excused) in
        [(true, FaultKind::Kill, true), (true, FaultKind::Stop, false), (false, FaultKind::Kill, false)]
    {
        let (mut story, part) = reserved(writeback, false);
        let session = story.fault(kind, "n0", span(4, 6)).open(part, "n0", 7);
        story.request(session, Op::FLUSH, span(8, 8), Reply::Error(5));
        if excused { story.passes() } else { story.breaks(Rule::EarlyError) }
    }
}

#[test]
fn both_ends_of_a_migration_serve_the_same_disk() {
    let (mut story, first) = reserved(true, false);
    let second = story.part("n1", false);
    let (source, target) = (story.open(first, "n0", 1), story.open(second, "n1", 2));
    let value = story.write(source, 3, 4);
    story.clone().read(target, 5, 6, value).read(source, 7, 8, value).passes();
    story.clone().read(target, 5, 6, Zero).breaks(Rule::Saved);
    story.request(source, Op::FLUSH, span(5, 5), Reply::Error(5));
    story.breaks(Rule::EarlyError);
}

#[test]
fn a_vm_that_waits_gets_no_error_and_is_served_once_the_outage_is_over() {
    for (end, reply, broken) in
        [(70, done(), None), (30, Reply::Error(5), Some(Rule::EarlyError)), (100, done(), Some(Rule::Stall))]
    {
        let (mut story, part) = reserved(false, true);
        let session = story.open(part, "n0", 1);
        story.fault(FaultKind::Isolate, "n0", span(2, 60)).events.push(Event::Healthy(65 * SECOND));
        story.request(session, Op::FLUSH, span(3, end), reply);
        assert_eq!(story.broken(), Vec::from_iter(broken));
    }
}
