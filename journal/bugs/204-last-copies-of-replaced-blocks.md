# Bug 204: a removal is said to take last copies that the disk no longer needs

Status: fixed.

## How it showed

In a review of [bug 143](143-false-last-copies-after-a-power-cut.md)'s fix. Three hosts had every copy of a disk's only block, and the log had a later write to it. The disk was listed, and was whole once they were given up.

## Cause

The examination asked for all that the newest checkpoint names, and didn't look at the records after it.

## Fix

If something is short, it now reads the log's tail. An object isn't needed if no snapshot names it, and the tail writes or trims every block that the live disk has in it (`node/stakes/holdings.rs`).

A mistake here would silence a true warning, so only records that the next takeover is sure to keep count (`Logs::lasting_records`): so few of the keepers that stay lack one that every quorum has it and none can rule it out,
and the process that wrote it has ended, and so can't abandon it. Nothing counts after the tail's first command, or while a node that isn't leaving is silent. In those cases the disk is still listed, on the safe side.

## Cost

Protocol: two more fields in `Examine`, and one in `Holdings`. Speed: the tail of a disk that would be listed is fetched.

## Tests

`stakes::the_last_copies_of_blocks_that_the_log_has_replaced_are_not_at_stake` failed without the fix. The true alarms are `a_block_beside_those_that_the_log_has_replaced_is_at_stake` and `a_block_that_the_log_has_replaced_is_at_stake_if_a_snapshot_has_it`.

Bug 143's random write-backs were run for 584 more seeds. All 195 losses had their warning, and 3 warnings were false, where about one run in thirty had had one.

## Attack

A review read it for a true warning that could be silenced, and found none. In 600 seeds of the random write-backs, all 200 losses had their warning, and 3 warnings were false.

All three have one cause. A stand-in's patch has every block that the disk still needs of an object, and a checkpoint covers those writes. The examination asked for coverage from zero, and didn't go by blocks.
`stakes::the_last_copies_of_blocks_that_a_patch_has_replaced_are_not_at_stake` showed it.

Now [the judge of losses](../judging-losses.md) has the last word on each object whose coverage is short, and goes by blocks. That test passes.
