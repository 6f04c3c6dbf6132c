# Bug 3003: behind a broken link, a voter forgets an emptied node for seconds at a time

Status: fixed.

## How it showed

[The anchor](../anchor.md) shifted the simulator's schedules, and `a_voter_that_moves_twice_is_found_across_a_broken_link` then failed with seed 7. The voters asked for `confirm-voter`, and a moment later waited for the emptied node instead.

## Cause

By reading: that node's wishes go by a relay, which was drawn at random, and drawn again only once if it had lately been silent. With one dead address of two, a quarter of the wishes were lost. They come about every three seconds, and a voter keeps one for four.

## Fix

It is drawn up to six times (`membership/src/relay.rs`), which by the same sum loses one wish in 64. A silent relay must still be tried now and then, since it may be back. A command that meets such a gap changes nothing, and can be repeated.

## Tests

That test failed without the fix, under the schedule of the day. How often the gap comes wasn't measured.
