# Bug 391: a host that rejoins drops a snapshot's last good block, if the snapshot's deletion was lost

Status: fixed.

## How it showed

In a review of [bug 200](200-rejoin-discards-what-another-host-has.md)'s fix, in the simulator. The lost records had deleted a snapshot, so the salvaged disk had it again. Of its three holders, one had missed the deletion.
Unless that one rejoined first, the snapshot's block was an error for good.

## Cause

The deletion had lowered the floor of the block that followed the snapshot's. That one has data, and is from before the mark, so it wasn't taken for a shadow.

## Fix

Any block is a shadow if it reaches down into a stretch that the other copy serves from an earlier write (`store/shadows.rs`). Only its floor is raised, so what bug 200 says a read may return still holds.

## Cost

A host that was behind may send blocks that have rightly been overwritten since, and its rejoin needs room for them until the next audit. Protocol: `LiftShadows` no longer has the mark.

## Tests

`salvage::returning_blocks::a_snapshot_whose_deletion_was_lost_is_whole_if_one_of_the_hosts_that_rejoin_missed_that`. Without the fix, its steps gave an error in two of the three orders.

## Attack

A review read it, and ran nothing. The wider rule also lifts a block that rightly replaced another. But its floor rises only to where the other copy's coverage and next write both allow, so each read that it opens gets the write of that time.
The uncovered write is listed as damaged until it is mended, and no entry with a page is dropped.
