# Bug 251: a host that rejoins brings back a block that had been overwritten

Status: fixed.

## How it showed

In a review of [bug 200](200-rejoin-discards-what-another-host-has.md)'s fix, in the simulator. A guest saved a 1 and then a 5 in one block, and only hosts that were given up had either. On two of them a lost record had replaced the 5.
The third had been rolled back, and had only the 1. When it rejoined after the others, the block read as 1, with no error, and health was `ok`.

## Cause

The fix of bug 200 put a *damaged* block in place of the write that the first host no longer had. Nobody knows that write's position, so the block had the lowest that it could. Any write in the hole could then mend it, and not only the last.

The *discarded* block from before that fix had the same position. With that, the 1 returned if the hosts rejoined together, since a later position wins a merge.

## Fix

The block is *discarded* again, and has the hole's last position, so it replaces every write in the hole in whatever order they come (`Part::cut`). An error is better than stale data. Bug 200's change to the holder's audit is undone too.

## Cost

Bug 200 is open again, and now also takes the block if its host rejoins together with the others.

## Tests

`salvage::rejoining::a_host_that_rejoins_with_an_overwritten_block_does_not_bring_that_back` read the 1 without the fix, and also with only bug 200's fix undone. It tries three orders of the hosts.

## Attack

A review read `Part::cut` for other ways in which a copy that returns could replace something. It sent blocks from outside the holes too, and a lost deletion of a snapshot then destroyed that snapshot on the survivors. That was run, and is [bug 260](260-rejoin-frees-a-snapshot.md).
It ran this bug's case with no surviving copy, in three orders, and random schedules of losses and rejoins (`salvage::random_schedules`). None gave an older block.

Bug 200 has since been fixed in another way, with this bug's test unchanged.
