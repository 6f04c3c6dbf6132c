# Bug 260: hosts that rejoin destroy a snapshot's blocks that had survived

Status: fixed.

## How it showed

In a review of [bug 251](251-rejoin-brings-back-an-overwritten-block.md)'s fix, in the simulator. The records that `accept-loss` gave up had deleted a snapshot, so the salvaged disk had it again, and could read it from the survivors.
Once the three hosts had rejoined, those blocks were errors on every copy.

## Cause

The deletion had freed the snapshot's blocks on the three, and lowered the floors of the blocks after them. Those have positions from before the mark, and so passed as the disk's own.
Whenever there was a hole to fill, even one with no write in it, a node that rejoined sent all such blocks, and they replaced the snapshot's. By reading, so could a block that it sent to mend a damaged one.

## Fix

It sends only what lies in a hole, with no floor lower than the hole's start (`Part::cut`). A block that mends another has just that one's position, and replaces no other (`Store::export_as_of`).

## Cost

None. A block that one from a hole has overwritten now waits for an audit to free it.

## Tests

`salvage::rejoining::hosts_that_rejoin_free_no_block_of_a_snapshot_whose_deletion_was_lost` failed without the fix.

## Attack

A review ran lost deletions among the schedules of [bug 200](200-rejoin-discards-what-another-host-has.md)'s attack, and no snapshot lost a block that had been read. A block that only a host which missed the deletion has was [bug 391](391-lost-deletion-shadows-a-snapshot.md).
