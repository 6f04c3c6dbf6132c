# Bug 280: a writer that wakes from a long pause helps two rollbacks bring an old log back

Status: fixed.

## How it showed

It was a lead from the review of [bug 148](148-newest-roster-passes-for-old.md), and showed in the simulator. A writer was paused, and its log left two keepers that slept and a third that was restored. Health returned to `ok`.
Those three came back while the log's new keepers were paused, and the writer woke. Then the other two of the old set were restored, and a saved write read as zeros. Two folders had been rolled back since the last `ok`.

## Cause

The writer got the new epoch before it learnt that it was deposed. Its roster was [known to be old](../../docs/internals/log.md#an-old-roster), but its set was right, so it gave that the present date. The two sleepers had promised nobody else, and stored it.
So the old roster passed for a new one, and the takeover asked no other member. Beginning any move had the same effect, since a joint roster had one date for both sets.

## Fix

Each set has its own date, and the first set's changes only in step 4 of a move (`log/src/writer/moving.rs`). By then a quorum has stored the joint roster, so the writer hadn't been replaced when it chose the date. A set that is right but misdated is moved to itself.

## Cost

A roster has one more field, on drives and in messages. A misdated roster is mended at the end of a move, and not at its start.

## Tests

`old_sets::dates::a_deposed_writer_that_wakes_cannot_make_its_roster_pass_for_a_new_one` read zeros when a joint roster was made to date both sets again. It passes with that change now, since the writer resigns on the new epoch before it moves. `a_move_that_has_only_begun_does_not_make_the_first_set_any_newer` checks the verdicts.
The model's `pointers_sleeper` goes on from an old set without `DateNeedsQuorum`, and is safe with it.

## Attack

A review read every place that sets a date, for an old roster that passes for new, and found none. A writer that has been replaced can date only a second set, and the first still shows the roster's age. The other direction had a hole: [bug 381](381-move-begun-before-the-news.md).
