//! Sessions that carry on after their node has died, as vhost-user's do.

use super::*;
use crate::sector::Value::Zero;

/// The node is away from 10 until `back`.
fn restarted(kind: FaultKind, back: u64) -> (Story, Id) {
    let (mut story, part) = reservations::reserved(false);
    let session = story.open(part, "n0", 0);
    story.last_attach().front = Front::Vhost;
    story.restart(kind, "n0", span(10, back));
    (story, session)
}

#[test]
fn a_restart_is_only_a_pause() {
    for kind in [FaultKind::Kill, FaultKind::Stop] {
        let (mut story, session) = restarted(kind, 12);
        let value = story.write(session, 1, 2);
        story.clone().read(session, 13, 14, value).passes();
        story.clone().read(session, 13, 14, Zero).breaks(Rule::Saved);
        story.request(session, Op::FLUSH, span(13, 13), Reply::Error(1));
        story.breaks(Rule::EarlyError);
    }
}

#[test]
fn a_write_that_is_sent_again_never_lands_on_a_later_one() {
    let (mut story, session) = restarted(FaultKind::Kill, 12);
    let slow = story.write(session, 1, 13);
    let later = story.read(session, 2, 3, slow).write(session, 4, 5);
    story.clone().read(session, 14, 15, later).passes();
    story.read(session, 14, 15, slow).breaks(Rule::Saved);
}

#[test]
fn a_request_that_the_next_life_forgets_is_a_stall() {
    let (mut story, session) = restarted(FaultKind::Kill, 30);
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
        let mut story = Story::new();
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
        let mut story = Story::new();
        let session = story.attach("n0", 0);
        story.know_faults().fault(FaultKind::Pause, paused, span(1, 70));
        story.request(session, Op::FLUSH, span(1, 27), Reply::Error(1));
        story.events.push(Event::RingStop(RingStop { session, span: span(2, stopped) }));
        if in_time { story.passes() } else { story.breaks(Rule::Stall) }
    }
}

#[test]
fn a_relay_does_not_hang_up_even_when_its_node_dies() {
    let (mut story, session) = restarted(FaultKind::Kill, 12);
    story.detach(session, 10, Ending::ByServer);
    story.breaks(Rule::EarlyError);
}

#[test]
fn a_guest_whose_relay_is_killed_may_hang_but_is_not_hung_up_on() {
    for (front, booted, may_hang) in
        [(Front::Vhost, 0, true), (Front::Vhost, 12, false), (Front::Nbd, 0, false)]
    {
        let (mut story, part) = reservations::reserved(false);
        let session = story.open(part, "n0", booted);
        story.last_attach().front = front;
        story.know_faults().fault(FaultKind::KillRelays, "", span(10, 11));
        let mut hung_up = story.clone();
        hung_up.detach(session, 14, Ending::ByServer);
        story.flush(session, 13, 60);
        if may_hang {
            story.passes()
        } else {
            story.breaks(Rule::Stall)
        }
        hung_up.breaks(Rule::EarlyError);
    }
}
