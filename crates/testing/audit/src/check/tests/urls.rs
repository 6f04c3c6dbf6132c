//! When a URL may be used again, and when it is dead for ever.

use super::*;

/// A client has used a URL at n0, and has left.
fn used() -> (Story, Id) {
    let mut story = Story::new();
    let first = story.know_faults().attach("n0", 0);
    story.detach(first, 1, Ending::ByClient);
    (story, first)
}

fn tried(story: &Story, first: Id, admission: Admission) -> Story {
    let mut story = story.clone();
    story.try_again(first, "n0", 20, admission);
    story
}

fn refused() -> Admission {
    Admission::Refused("ended".into())
}

#[track_caller]
fn expect_dead(story: &Story, first: Id) {
    tried(story, first, refused()).passes();
    tried(story, first, Admission::Granted).breaks(Rule::Fenced);
}

#[test]
fn a_url_is_good_while_nothing_happens() {
    let (story, first) = used();
    tried(&story, first, Admission::Granted).passes();
    tried(&story, first, refused()).breaks(Rule::Takeover);
}

#[test]
fn it_dies_once_another_has_had_the_disk_at_any_node() {
    for node in ["n0", "n1"] {
        let (mut story, first) = used();
        let other = story.attach(node, 5);
        story.detach(other, 6, Ending::ByClient);
        expect_dead(&story, first);
    }
}

#[test]
fn it_dies_with_its_own_nodes_process() {
    let (mut story, first) = used();
    tried(story.restart(FaultKind::Kill, "n1", span(5, 6)), first, Admission::Granted).passes();
    expect_dead(story.restart(FaultKind::Stop, "n0", span(7, 8)), first);
}

#[test]
fn it_dies_with_a_rollback_or_a_delete() {
    let (mut story, first) = used();
    story.events.push(Event::VolumeEnd(story.volume, 5 * SECOND));
    expect_dead(&story, first);
}

#[test]
fn a_second_url_is_refused_at_the_firsts_own_node_too() {
    let mut story = Story::new();
    story.know_faults().attach("n0", 0);
    story.attach("n0", 5);
    story.breaks(Rule::Exclusive);
}

#[test]
fn so_is_its_own_second_connection() {
    let mut story = Story::new();
    let first = story.know_faults().attach("n0", 0);
    tried(&story, first, refused()).passes();
    tried(&story, first, Admission::Granted).breaks(Rule::Exclusive);
}

#[test]
fn it_may_be_kept_out_only_while_the_requests_that_it_left_may_run() {
    let mut story = Story::new();
    let first = story.know_faults().attach("n0", 0);
    story.request(first, op(Kind::Write, 0, 8), span(0, 1), Reply::Unanswered);
    story.detach(first, 1, Ending::Deserted);
    tried(&story, first, refused()).passes();
    story.try_again(first, "n0", 34, refused());
    story.breaks(Rule::Takeover);
}

#[test]
fn a_calm_cluster_gives_a_url() {
    let (mut story, _) = used();
    story.try_attach(Target::Volume(story.volume), "n1", span(9, 9), Admission::NoUrl("no".into()));
    story.breaks(Rule::Takeover);
}

#[test]
fn a_name_is_never_served() {
    let (mut story, _) = used();
    story.events.push(Event::Incident(Incident { kind: IncidentKind::BareName, at: 0, detail: "d1".into() }));
    story.breaks(Rule::Fenced);
}
