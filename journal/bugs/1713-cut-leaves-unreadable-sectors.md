# Bug 1713: a power cut that leaves unreadable sectors stops every disk

Status: open.

Harm: stop.

Known issue: If a power cut leaves the sectors that three keepers were writing unreadable, their disks stop until `cluster accept-loss --yes`, although nothing saved is lost.

## How it showed

An outside test of drives cut the power of five hosts during one unanswered write, so that its torn pages gave errors on three keepers. All 23 logs stopped, in five runs of five.

## Cause

`Replay::finish` takes a bad page after the last good frame for damage to the whole keeper, since it may hide a frame. Three keepers write at the same moment.

## What is left to try

If all five keepers are heard with no other damage, count a last frame that none can read as unwritten. Nothing has been tried.

## Tests

`resuming::disks_return_after_a_cut_that_leaves_the_sectors_in_mid_write_unreadable` is expected to fail.
