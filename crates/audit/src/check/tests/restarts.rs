//! Sessions that carry on after their node has died, as vhost-user's do.

use super::*;
use crate::sector::Value::Zero;

/// The node is away from 10 until `back`.
fn restarted(writeback: bool, kind: FaultKind, back: u64) -> (Story, Id) {
    let mut story = Story::new(writeback);
    let session = story.attach("n0", 0);
    story.events.push(Event::Interruption(Interruption { session, span: span(10, back) }));
    story.know_faults().fault(kind, "n0", span(9, back));
    (story, session)
}

fn fail(story: &mut Story, session: Id, at: u64) -> &mut Story {
    story.request(session, Op::FLUSH, span(at, at), Reply::Error(1));
    story
}

#[test]
fn a_restart_is_only_a_pause_unless_cached_writes_may_be_lost() {
    for (writeback, kind, flushed, excused) in [
        (true, FaultKind::Kill, false, true),
        (true, FaultKind::Kill, true, false),
        (true, FaultKind::Stop, false, false),
        (false, FaultKind::Kill, false, false),
    ] {
        let (mut story, session) = restarted(writeback, kind, 12);
        story.write(session, 1, 2);
        if flushed {
            story.flush(session, 3, 4);
        }
        fail(&mut story, session, 13);
        if excused { story.passes() } else { story.breaks(Rule::EarlyError) }
    }
}

#[test]
fn a_loss_is_never_hidden() {
    let (mut story, session) = restarted(true, FaultKind::Kill, 12);
    let value = story.write(session, 1, 2);
    story.clone().read(session, 13, 14, value).passes();
    story.clone().read(session, 13, 14, Zero).breaks(Rule::Fresh);
    fail(&mut story, session, 13).read(session, 14, 15, value).breaks(Rule::HiddenLoss);
}

#[test]
fn only_a_write_that_was_in_flight_may_land_again() {
    for (answered, allowed) in [(13, true), (8, false)] {
        let (mut story, session) = restarted(false, FaultKind::Kill, 12);
        let slow = story.write(session, 1, answered);
        story.read(session, 2, 3, slow).write(session, 4, 5);
        story.read(session, 14, 15, slow);
        if allowed { story.passes() } else { story.breaks(Rule::Saved) }
    }
}

#[test]
fn a_request_that_the_next_life_forgets_is_a_stall() {
    let (mut story, session) = restarted(false, FaultKind::Kill, 30);
    story.flush(session, 9, 50);
    story.passes();
    story.request(session, Op::FLUSH, span(9, 70), Reply::Unanswered);
    story.breaks(Rule::Stall);
}

#[test]
fn a_request_in_a_stopped_queue_waits_only_until_the_stop() {
    for (stopped, reply, excused) in
        [(30, Reply::Unanswered, true), (40, Reply::Unanswered, false), (30, Reply::Error(1), false)]
    {
        let mut story = Story::new(false);
        let session = story.attach("n0", 0);
        story.know_faults().fault(FaultKind::Pause, "n1", span(1, 50));
        story.request(session, Op::FLUSH, span(1, 50), reply);
        let Some(&Event::Request(Request { id: request, .. })) = story.events.last() else { unreachable!() };
        story.events.push(Event::Shelving(Shelving { request, at: stopped * SECOND }));
        if excused { story.passes() } else { story.breaks(Rule::Stall) }
    }
}

#[test]
fn a_queue_stops_within_the_time_of_a_flush_after_the_last_answer() {
    for (stopped, paused, in_time) in [(55, "n1", true), (60, "n1", false), (60, "n0", true)] {
        let mut story = Story::new(false);
        let session = story.attach("n0", 0);
        story.know_faults().fault(FaultKind::Pause, paused, span(1, 70));
        story.request(session, Op::FLUSH, span(1, 27), Reply::Error(1));
        story.events.push(Event::RingStop(RingStop { session, span: span(2, stopped) }));
        if in_time { story.passes() } else { story.breaks(Rule::Stall) }
    }
}

#[test]
fn a_healthy_node_does_not_interrupt() {
    let mut story = Story::new(false);
    let session = story.attach("n0", 0);
    story.events.push(Event::Interruption(Interruption { session, span: span(10, 11) }));
    story.know_faults().breaks(Rule::EarlyError);
}
