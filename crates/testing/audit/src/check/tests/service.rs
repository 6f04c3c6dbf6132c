//! Who is served and how soon, and whether a run counts.

use super::*;
use crate::check::check;
use crate::sector::Value::Zero;

fn attached() -> (Story, Id) {
    let mut story = Story::new();
    let session = story.attach("n0", 0);
    (story, session)
}

fn attempt(story: &Story, span: Span, admission: Admission) -> Story {
    let mut story = story.clone();
    story.try_attach(Target::Volume(story.volume), "n1", span, admission);
    story
}

fn refused() -> Admission {
    Admission::Refused("busy".into())
}

#[test]
fn a_fenced_connection_fails_for_ever() {
    let (mut story, old) = attached();
    story.attach("n1", 5);
    story.request(old, Op::FLUSH, span(6, 6), Reply::Error(5));
    story.read(old, 4, 7, Zero).passes();
    story.attach("n0", 8);
    story.read(old, 9, 10, Zero).breaks(Rule::Fenced);
}

#[test]
fn a_healthy_gateway_keeps_its_disk_only_while_it_has_a_client() {
    let (mut story, session) = attached();
    story.know_faults();
    attempt(&story, span(5, 5), refused()).passes();
    attempt(&story, span(5, 5), Admission::Granted).breaks(Rule::Exclusive);
    attempt(&story, span(5, 5), Admission::Granted).fault(FaultKind::Pause, "n0", span(1, 9)).passes();
    attempt(&story, span(5, 5), Admission::Granted)
        .fault(FaultKind::Kill, "n2", span(1, 9))
        .breaks(Rule::Exclusive);
    attempt(&story, span(5, 5), Admission::Granted).fault(FaultKind::Bridge, "n2", span(1, 9)).passes();
    story.detach(session, 1, Ending::ByClient);
    attempt(&story, span(5, 5), Admission::Granted).passes();
    attempt(&story, span(5, 5), refused()).breaks(Rule::Takeover);
}

#[test]
fn a_gateway_among_few_hosts_is_sound_only_while_three_are() {
    for (hosts, allowed) in [(3, true), (4, false)] {
        let (mut story, _) = attached();
        story.know_faults().fault(FaultKind::Kill, "n2", span(1, 9)).events.push(Event::FewHosts(hosts));
        let story = attempt(&story, span(5, 5), Admission::Granted);
        if allowed { story.passes() } else { story.breaks(Rule::Exclusive) }
    }
}

#[test]
fn a_gateway_that_gave_up_is_silent_only_from_when_that_was_seen() {
    let (mut story, _) = attached();
    story.know_faults().fault(FaultKind::Kill, "n0", span(10, 30));
    attempt(&story, span(18, 18), refused()).breaks(Rule::Takeover);
    let detail = "n0 exited with 1".into();
    story.events.push(Event::Incident(Incident { kind: IncidentKind::GaveUp, at: 20 * SECOND, detail }));
    attempt(&story, span(18, 18), refused()).passes();
    attempt(&story, span(28, 28), refused()).breaks(Rule::Takeover);
}

#[test]
fn a_silent_gateway_is_replaced_in_time() {
    let (mut story, _) = attached();
    story.know_faults().fault(FaultKind::Pause, "n0", span(10, 30));
    attempt(&story, span(12, 12), refused()).passes();
    attempt(&story, span(11, 14), Admission::Granted).passes();
    attempt(&story, span(11, 19), Admission::Granted).breaks(Rule::Takeover);
    attempt(&story, span(18, 18), refused()).breaks(Rule::Takeover);
    attempt(&story, span(18, 18), refused()).fault(FaultKind::Kill, "n2", span(9, 20)).passes();
}

#[test]
fn errors_come_only_after_25_seconds_or_a_fence() {
    let (mut story, session) = attached();
    story.request(session, Op::FLUSH, span(1, 26), Reply::Error(5));
    story.passes();
    story.clone().know_faults().breaks(Rule::EarlyError);
    story.request(session, Op::FLUSH, span(30, 54), Reply::Error(5));
    story.breaks(Rule::EarlyError);
    attempt(&story, span(40, 40), refused()).breaks(Rule::EarlyError);
    attempt(&story, span(40, 50), Admission::Unknown).passes();
}

#[test]
fn a_request_may_fail_sooner_while_an_older_one_shows_its_disk_to_be_out_of_service() {
    for (end, is_excused) in [(20, false), (27, true), (40, false)] {
        let (mut story, session) = attached();
        story.request(session, Op::FLUSH, span(1, 26), Reply::Error(5));
        story.request(session, Op::FLUSH, span(19, end), Reply::Error(5));
        if is_excused { story.passes() } else { story.breaks(Rule::EarlyError) }
    }
}

#[test]
fn one_request_that_times_out_on_a_working_disk_excuses_no_other() {
    for (served_at, is_excused) in [([2, 26], true), ([10, 11], true), ([10, 15], false)] {
        let (mut story, session) = attached();
        story.request(session, Op::FLUSH, span(1, 26), Reply::Error(5));
        for at in served_at {
            story.request(session, Op::FLUSH, span(at, at), Reply::Done(Default::default()));
        }
        story.request(session, Op::FLUSH, span(19, 27), Reply::Error(5));
        if is_excused { story.passes() } else { story.breaks(Rule::EarlyError) }
    }
}

#[test]
fn only_a_dying_gateway_hangs_up() {
    let (mut story, session) = attached();
    story.detach(session, 5, Ending::ByServer);
    story.know_faults().fault(FaultKind::Kill, "n1", span(4, 6)).breaks(Rule::EarlyError);
    story.fault(FaultKind::Kill, "n0", span(4, 6)).passes();
}

#[test]
fn a_stall_is_excused_only_by_a_pause_of_its_own_gateway() {
    let (mut story, session) = attached();
    story.flush(session, 1, 41);
    story.know_faults().fault(FaultKind::Pause, "n1", span(1, 21)).breaks(Rule::Stall);
    story.fault(FaultKind::Pause, "n0", span(1, 21)).passes();
    assert_eq!(check(&story.events, 0).counts.longest_stall_ms, 20_000);
}

#[test]
fn exit_statuses_tell_the_truth() {
    let (mut story, session) = attached();
    story.know_faults();
    for (exits, took_effect, despite, allowed) in [
        (&[0][..], Some(true), None, true),
        (&[3, 1], Some(true), None, true),
        (&[1], None, Some(session), true),
        (&[0], Some(false), None, false),
        (&[1], Some(true), None, false),
        (&[1, 1], Some(false), None, false),
        (&[101, 0], Some(true), None, false),
        (&[0], None, Some(session), false),
    ] {
        let mut story = story.clone();
        let exits = exits.iter().copied().map(Some).collect();
        let (line, said) = Default::default();
        story.events.push(Event::Command(Command {
            line,
            span: span(1, 2),
            exits,
            took_effect,
            despite,
            said,
        }));
        if allowed { story.passes() } else { story.breaks(Rule::Command) }
    }
}

#[test]
fn a_cluster_that_does_not_recover_fails() {
    let incident = |kind| Event::Incident(Incident { kind, at: 0, detail: String::new() });
    for (event, rule) in [
        (incident(IncidentKind::NeverHealthy), Rule::Recovery),
        (incident(IncidentKind::NeverServed), Rule::Recovery),
        (incident(IncidentKind::CheckFailed), Rule::Recovery),
        (incident(IncidentKind::Crash), Rule::Crash),
        (incident(IncidentKind::BadProtocol), Rule::Protocol),
        (incident(IncidentKind::SecretLogged), Rule::Secret),
        (Event::FinalRead(Target::Volume(1), None), Rule::Recovery),
    ] {
        let (mut story, _) = attached();
        story.events.push(event);
        story.breaks(rule);
    }
}

#[test]
fn a_run_must_do_enough_and_reach_its_end() {
    let (mut story, first) = attached();
    let value = story.write(first, 1, 2);
    story.snapshot(span(3, 4), [value, Zero]);
    let second = story.attach("n1", 5);
    story.read(second, 6, 7, value).events.push(Event::FinalRead(Target::Volume(1), Some(second)));
    assert!(!check(&story.events, 2).passed());
    story.events.push(Event::Verified);
    assert!(check(&story.events, 2).passed());
    assert!(check(&story.events, 3).breaches.contains_key(&Rule::TooLittleWork));
}

#[test]
fn a_run_that_missed_the_path_it_was_meant_for_fails() {
    let (mut story, _) = attached();
    story.events.extend([Event::Needed("staged".into()), Event::Tally("staged".into(), 0)]);
    story.breaks(Rule::TooLittleWork);
    story.events.push(Event::Tally("staged".into(), 1));
    story.passes();
}

#[test]
fn recovery_is_timed_from_the_last_fault() {
    let (mut story, _) = attached();
    story.fault(FaultKind::Kill, "n1", span(1, 2)).fault(FaultKind::Kill, "n2", span(20, 30));
    story.events.extend([Event::Healthy(37 * SECOND), Event::Healthy(90 * SECOND)]);
    assert_eq!(check(&story.events, 0).counts.longest_recovery_ms, 7000);
}
