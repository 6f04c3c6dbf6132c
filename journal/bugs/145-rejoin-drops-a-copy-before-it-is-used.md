# Bug 145: hosts that rejoin drop the last good copies of a block that the survivor could not mend

Status: fixed.

## How it showed

In a review of [bug 132](132-rejoin-misses-a-copy-that-is-out.md)'s fix. Three hosts were given up, a block rotted on its one surviving holder, and that drive was full. The three rejoined, two of them with good copies.
Room was made afterwards, but the block was an error for good.

## Cause

`Holder::screen` dropped its copy once each fetch had been answered, even if the answer was that the copy was still damaged.
The same happened if the blocks were lost on their way, or if a full drive had no room to mark the rot that a reading had found. And where there were holes to fill, nothing verified the other copies.

## Fix

A rejoining node drops a copy only when the others' copies, read back from their drives, show that they need nothing of it (`Holder::hand_over`). Each of them lists its damaged blocks, marked or not (`FindDamage`).
Together they must cover all of its part, and no block that is damaged in all of them may be one that it has intact. So it doesn't wait for a block that it lacks too. No answer to a fetch counts for anything.

Otherwise it keeps the copy, tries again each second, and `status` names the nodes that it waits for.

## Cost

Availability: a rejoin now waits for room on a full survivor, or for a drive that can't be read to be replaced, and the node serves no objects meanwhile. Speed: copies with holes are read back too, and mended ones twice.
Protocol: one new call, which replaces `Inspect`'s `verify`, and one more field in a node's report.

## Tests

In `salvage::last_copy`, these failed without the fix. The first three also check what `status` says.

- `hosts_that_rejoin_keep_a_block_that_a_full_survivor_cannot_mend_yet`
- `hosts_that_rejoin_keep_a_block_that_has_rotted_unread_on_a_full_survivor`
- `hosts_that_rejoin_keep_a_block_that_does_not_reach_the_survivor`
- `hosts_that_rejoin_mend_a_rotted_block_of_a_copy_whose_holes_they_fill`

The controls are `hosts_that_rejoin_mend_a_block_that_is_known_to_have_rotted` and `hosts_that_rejoin_do_not_wait_for_a_block_that_they_lack_too`.

## Attack

A review ran three cases that broke the rule: [bug 202](202-rejoin-trusts-its-own-bad-read.md), which is fixed, and [bug 200](200-rejoin-discards-what-another-host-has.md) and [bug 201](201-rejoin-keeps-a-lost-records-block.md).
It read for waits that nothing can end, and found none. The rewritten tests still have the three earlier cases, with their assertion.
