# Bug 3002: a command that comes just after a new era is refused as unavailable

Status: fixed.

## How it showed

[The anchor](../anchor.md) shifted the simulator's schedules, and `the_voters_are_not_to_be_confirmed_again_while_a_third_empty_folder_waits` then failed. It confirms the voters through one node, and gives another command through a second within a millisecond.

## Cause

The second node probed the voters with its old epoch. A voter of a new era counts as silent, so the probe ended with no quorum before the node had fetched that era.

## Fix

If a probe fails while a fetch is under way, the command waits for the next epoch, for 1.5 s at most, and probes again (`membership/src/operator.rs`).

## Tests

That test failed without the fix, under the schedule of the day. No script pins the race.
