//! What reads and snapshots may return.

use super::*;
use crate::sector::Value::Zero;

fn attached() -> (Story, Id) {
    let mut story = Story::new();
    let session = story.attach("n0", 0);
    (story, session)
}

#[test]
fn a_saved_write_is_never_replaced_by_older_data_or_zeros() {
    let (mut story, first) = attached();
    let old = story.write(first, 1, 2);
    let new = story.write(first, 3, 4);
    let second = story.attach("n1", 5);
    story.clone().read(second, 6, 7, new).passes();
    story.clone().read(second, 6, 7, old).breaks(Rule::Saved);
    story.read(second, 6, 7, Zero).breaks(Rule::Saved);
}

#[test]
fn overlapping_writes_land_in_either_order_but_only_one() {
    let (mut story, session) = attached();
    let (a, b) = (story.write(session, 1, 4), story.write(session, 2, 3));
    story.clone().read(session, 5, 6, a).passes();
    story.read(session, 5, 6, b).passes();
    story.read(session, 7, 8, a).breaks(Rule::Settled);
}

#[test]
fn a_write_that_has_been_seen_is_not_unseen_even_while_in_flight() {
    let (mut story, session) = attached();
    let value = story.write(session, 1, 10);
    story.read(session, 2, 3, Zero).read(session, 4, 5, value).passes();
    story.read(session, 6, 7, Zero).breaks(Rule::Settled);
}

#[test]
fn an_answered_write_is_saved_with_no_flush_whatever_becomes_of_its_gateway() {
    for kind in [FaultKind::Kill, FaultKind::Stop, FaultKind::Isolate] {
        let (mut story, first) = attached();
        let value = story.write(first, 1, 2);
        story.know_faults().fault(kind, "n0", span(2, 9));
        story.clone().read(first, 3, 4, Zero).breaks(Rule::Saved);
        let second = story.attach("n1", 5);
        story.clone().read(second, 6, 7, value).passes();
        story.read(second, 6, 7, Zero).breaks(Rule::Saved);
    }
}

#[test]
fn an_unanswered_write_is_settled_by_the_first_read_after_its_gateway_is_gone() {
    let (mut story, first) = attached();
    let value = story.request(first, op(Kind::Write, 0, 8), span(1, 2), Reply::Unanswered);
    // The next client has another URL, or else the same.
    for (ending, node, is_new_url) in [
        (Ending::ByServer, "n0", true),
        (Ending::ByClient, "n1", true),
        (Ending::ByClient, "n0", true),
        (Ending::ByClient, "n0", false),
    ] {
        let mut story = story.clone();
        story.detach(first, 2, ending);
        let second = if is_new_url {
            story.attach(node, 3)
        } else {
            story.try_again(first, node, 3, Admission::Granted)
        };
        story.clone().read(second, 4, 5, value).passes();
        story.read(second, 4, 5, Zero).passes();
        story.read(second, 6, 7, value);
        story.breaks(Rule::Settled);
    }
}

#[test]
fn a_failed_write_may_land_but_not_on_a_later_one() {
    let (mut story, session) = attached();
    let failed = story.request(session, op(Kind::Write, 0, 8), span(1, 27), Reply::Error(5));
    story.clone().read(session, 30, 31, failed).passes();
    story.clone().read(session, 30, 31, Zero).passes();
    story.write(session, 28, 29);
    story.read(session, 30, 31, failed).breaks(Rule::FailedWrite);
}

#[test]
fn zeros_need_a_trim_that_could_be_the_latest_write() {
    let (mut story, session) = attached();
    let value = story.write(session, 1, 2);
    story.request(session, op(Kind::Trim, 0, 16), span(3, 4), done());
    story.clone().read(session, 5, 6, value).breaks(Rule::Saved);
    story.read(session, 5, 6, Zero).passes();
    story.write(session, 7, 8);
    story.read(session, 9, 10, Zero).breaks(Rule::Saved);
}

#[test]
fn a_block_is_never_torn() {
    let (mut story, session) = attached();
    let whole = story.request(session, op(Kind::Write, 0, 16), span(1, 9), done());
    let rival = story.write(session, 1, 9);
    let part = story.request(session, op(Kind::Write, 4, 4), span(1, 9), done());
    let reading = |runs: &[(u32, Value)]| {
        let mut story = story.clone();
        story.request(session, Op::read(0, 16), span(2, 3), Reply::Done(runs.to_vec()));
        story
    };
    reading(&[(8, Zero), (8, whole)]).passes();
    reading(&[(4, whole), (4, part), (8, Zero)]).passes();
    reading(&[(4, whole), (12, Zero)]).breaks(Rule::Atomic);
    reading(&[(4, whole), (4, rival), (8, Zero)]).breaks(Rule::Atomic);
}

#[test]
fn a_partial_write_does_not_undo_its_neighbour() {
    let (mut story, session) = attached();
    story.request(session, op(Kind::Write, 0, 1), span(1, 2), done());
    let right = story.request(session, op(Kind::Write, 1, 7), span(1, 2), done());
    story.request(session, Op::read(0, 8), span(3, 4), Reply::Done(vec![(1, Zero), (7, right)]));
    story.breaks(Rule::Saved);
}

#[test]
fn bytes_from_elsewhere_or_from_the_future_are_foreign() {
    let (mut story, first) = attached();
    let theirs = story.write(first, 1, 2);
    story.begin_volume(None);
    let second = story.attach("n0", 3);
    let future = story.write(second, 8, 9);
    for value in [theirs, future, Value::Garbage, Value::Misplaced(1)] {
        story.clone().read(second, 4, 5, value).breaks(Rule::Foreign);
    }
}

#[test]
fn a_snapshot_is_one_point_within_its_command() {
    let (mut story, session) = attached();
    let before = story.write(session, 1, 2);
    let first = story.write(session, 4, 5);
    let second = story.request(session, op(Kind::Write, 8, 8), span(6, 7), done());
    let after = story.write(session, 9, 10);
    let showing = |blocks| {
        let mut story = story.clone();
        story.snapshot(span(3, 8), blocks);
        story
    };
    for blocks in [[before, Zero], [first, Zero], [first, second]] {
        showing(blocks).passes();
    }
    for blocks in [[Zero, Zero], [before, second], [after, second]] {
        showing(blocks).breaks(Rule::SnapshotPoint);
    }
    showing([first, Value::Garbage]).breaks(Rule::Foreign);
}

#[test]
fn a_snapshot_has_every_write_that_was_answered_before_it() {
    let (mut story, session) = attached();
    story.write(session, 1, 2);
    story.snapshot(span(3, 4), [Zero, Zero]);
    story.breaks(Rule::SnapshotPoint);
}

#[test]
fn a_snapshot_never_changes() {
    let (mut story, session) = attached();
    let value = story.write(session, 1, 9);
    let snapshot = story.snapshot(span(2, 3), [Zero, Zero]);
    story.read_snapshot(snapshot, 10 * SECOND, vec![(8, value), (8, Zero)]);
    story.breaks(Rule::SnapshotChanged);
}

#[test]
fn a_clone_or_rollback_starts_as_its_snapshot() {
    let (mut story, first) = attached();
    let kept = story.write(first, 1, 2);
    let snapshot = story.snapshot(span(3, 4), [kept, Zero]);
    let later = story.write(first, 5, 6);
    story.begin_volume(Some(snapshot));
    let second = story.attach("n1", 7);
    story.clone().read(second, 8, 9, later).breaks(Rule::Foreign);
    story.clone().read(second, 8, 9, Zero).breaks(Rule::Foreign);
    story.read(second, 8, 9, kept).passes();
    story.write(second, 10, 11);
    story.read(second, 12, 13, kept).breaks(Rule::Saved);
}

#[test]
fn what_a_disk_gains_by_growing_is_zeros_until_it_is_written() {
    let mut story = Story::new();
    let parent = story.attach("n0", 0);
    let snapshot = story.snapshot(span(1, 2), [Zero, Zero]);
    let beyond = |kind| op(kind, SECTORS, 8);
    let value = story.request(parent, beyond(Kind::Write), span(3, 4), done());
    let seeing = |story: &Story, session, value| {
        let mut story = story.clone();
        story.request(session, beyond(Kind::Read), span(8, 9), Reply::Done(vec![(8, value)]));
        story
    };
    seeing(&story, parent, value).passes();
    seeing(&story, parent, Zero).breaks(Rule::Saved);
    story.begin_volume(Some(snapshot));
    let clone = story.attach("n0", 5);
    seeing(&story, clone, Zero).passes();
    seeing(&story, clone, value).breaks(Rule::Foreign);
}

#[test]
fn a_snapshot_takes_no_write() {
    let mut story = Story::new();
    let snapshot = story.snapshot(span(1, 2), [Zero, Zero]);
    let session = story.try_attach(Target::Snapshot(snapshot), "n0", span(3, 3), Admission::Granted);
    story.request(session, op(Kind::Trim, 0, 8), span(4, 4), Reply::Error(1));
    story.passes();
    story.write(session, 5, 6);
    story.breaks(Rule::SnapshotChanged);
}
