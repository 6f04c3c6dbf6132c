//! Writes that were left unanswered on a connection that its client closed.

use super::*;

/// A write is left on a connection that ends at 3 s. Returns the next by its URL, and the write.
fn left_behind(kind: Kind, ending: Ending) -> (Story, Id, Value) {
    let mut story = Story::new();
    let deserter = story.know_faults().attach("a", 0);
    let left = story.request(deserter, op(kind, 0, 8), span(2, 3), Reply::Unanswered);
    story.detach(deserter, 3, ending);
    let heir = story.try_again(deserter, "a", 3, Admission::Granted);
    (story, heir, left)
}

#[test]
fn a_deserted_write_never_lands_on_one_sent_after_the_close() {
    let (mut story, heir, left) = left_behind(Kind::Write, Ending::Deserted);
    story.request(heir, op(Kind::Write, 0, 8), Span { start: 3 * SECOND + 1, end: 4 * SECOND }, done());
    story.read(heir, 5, 6, left).breaks(Rule::Deserted);
}

#[test]
fn nor_does_a_deserted_trim() {
    let (mut story, heir, _) = left_behind(Kind::Trim, Ending::Deserted);
    story.clone().read(heir, 6, 7, Value::Zero).passes();
    story.write(heir, 4, 5);
    story.read(heir, 6, 7, Value::Zero).breaks(Rule::Deserted);
}

#[test]
fn a_read_sent_after_the_close_settles_a_deserted_write() {
    let (mut story, heir, left) = left_behind(Kind::Write, Ending::Deserted);
    story.clone().read(heir, 4, 5, Value::Zero).read(heir, 6, 7, left).breaks(Rule::Deserted);
    story.clone().read(heir, 4, 5, left).read(heir, 6, 7, left).passes();
    story.read(heir, 4, 5, Value::Zero).read(heir, 6, 7, Value::Zero).passes();
}

#[test]
fn the_next_connection_settles_it_however_the_last_ended() {
    let (mut story, heir, left) = left_behind(Kind::Write, Ending::ByClient);
    story.write(heir, 4, 5);
    story.read(heir, 6, 7, left).breaks(Rule::Saved);
}
