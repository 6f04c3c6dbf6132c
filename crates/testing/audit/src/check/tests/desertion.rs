//! Writes that were left unanswered on a connection that its client closed.

use super::*;

/// A write is left on one of two connections to a node, which ends at 3 s. Returns the other, and the write.
fn left_behind(kind: Kind, ending: Ending) -> (Story, Id, Value) {
    let mut story = Story::new();
    let deserter = story.attach("a", 0);
    let heir = story.try_again(deserter, "a", 0, Admission::Granted);
    let left = story.request(deserter, op(kind, 0, 8), span(2, 3), Reply::Unanswered);
    story.detach(deserter, 3, ending);
    (story, heir, left)
}

#[test]
fn a_deserted_write_never_lands_on_one_sent_after_the_close() {
    let overwritten = |sent: Micros| {
        let (mut story, heir, left) = left_behind(Kind::Write, Ending::Deserted);
        story.request(heir, op(Kind::Write, 0, 8), Span { start: sent, end: 4 * SECOND }, done());
        story.know_faults().read(heir, 5, 6, left);
        story
    };
    overwritten(3 * SECOND + 5001).breaks(Rule::Deserted);
    overwritten(3 * SECOND + 5000).passes();
}

#[test]
fn nor_does_a_deserted_trim() {
    let overwritten = |sent| {
        let (mut story, heir, _) = left_behind(Kind::Trim, Ending::Deserted);
        story.write(heir, sent, 5);
        story.know_faults().read(heir, 6, 7, Value::Zero);
        story
    };
    overwritten(4).breaks(Rule::Deserted);
    overwritten(2).passes();
}

#[test]
fn a_read_sent_after_the_close_settles_a_deserted_write() {
    let (mut story, heir, left) = left_behind(Kind::Write, Ending::Deserted);
    story.know_faults();
    story.clone().read(heir, 4, 5, Value::Zero).read(heir, 6, 7, left).breaks(Rule::Deserted);
    story.clone().read(heir, 2, 5, Value::Zero).read(heir, 6, 7, left).passes();
    story.clone().read(heir, 4, 5, left).read(heir, 6, 7, left).passes();
    story.read(heir, 4, 5, Value::Zero).read(heir, 6, 7, Value::Zero).passes();
}

#[test]
fn only_a_close_that_is_known_to_have_reached_the_node_counts() {
    let late = |ending| {
        let (mut story, heir, left) = left_behind(Kind::Write, ending);
        story.write(heir, 4, 5);
        story.read(heir, 6, 7, left);
        story
    };
    late(Ending::Deserted).know_faults().breaks(Rule::Deserted);
    late(Ending::Deserted).passes();
    late(Ending::ByClient).know_faults().passes();
}
