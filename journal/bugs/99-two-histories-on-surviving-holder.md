# Bug 99: after a salvage, copies can disagree with a holder that survived

Status: fixed.

## How it showed

It was predicted while fixing [bug 19](19-two-histories-after-rejoin.md), and then reproduced in the simulator: that bug's run on nine nodes, where one holder of the object is no keeper, and survives.
Agreement is halted so that the log doesn't move, and recovery is paused so that it doesn't spread that holder's blocks first. One snapshot then read in three ways.

## Cause

The salvage took up records that were never committed, and wrote them back at their old positions. The surviving holder had the committed writes of those positions, and kept them.

## Fix

Nothing is stored at a position that a lost record may have had. The checkpoint before the leap folds the tail as if it had come after the leap, over frozen objects (`fold_past_leap`).
So the old objects are read only as of the last checkpoint, which all histories share, and the tail's blocks, pages and snapshots get new ids.

- Staged blocks are still looked for at their old positions, where an earlier writer may have promoted them.
- A clone with a hold on a snapshot that moves gets a hold on all the old objects instead, as after [bug 21](21-salvage-loses-hold.md).
- That checkpoint names positions which the log has yet to skip, so no command may come before the leap. Both are made only as a session begins, and a successor that finds the checkpoint just leaps.

Dropping the records after the mark was rejected: it loses saved writes in the usual case, in which they were committed.

## Cost

A salvage sends the tail's staged writes again instead of promoting them. A clone of a snapshot that was still in the tail names its old objects, and the salvage no longer writes those again if all their copies are lost.
Format: a checkpoint before a leap may name positions beyond itself.

## Tests

`salvage::rejoining::a_snapshot_taken_after_a_salvage_reads_alike_on_a_holder_that_survived_with_another_history` failed without the fix.
`salvage::tail` takes a staged write, a trim and a snapshot through two salvages, and interrupts one at each step, also between the checkpoint and the leap.

Two tests relied on the tail going into the old object: `a_block_that_a_lost_write_replaced_is_an_error_and_counts_as_lost` and `hosts_that_rejoin_complete_a_patch_without_their_later_writes`.
They now let that write reach a checkpoint first, and assert what they did. The first one's old steps are `a_block_that_a_snapshot_kept_from_a_lost_write_reads_as_before_it`, since that block can now be read.

## Attack

A review ran a clone of a snapshot that moves (`a_clone_whose_snapshot_moved_past_the_leap_outlives_its_image`). It kept its blocks while its image was overwritten and deleted, and all was freed in the end.
Its hold is recovered from the catalog. By reading, the hold's own record can't be in such a tail: it follows a checkpoint that covers the snapshot, and a replay starts from that.

With a full host the salvage waits, and loses nothing, but the disk can't be read meanwhile. That is [bug 146](146-salvage-without-room.md).

The two changed tests assert what they did, and the second one's old steps are now a test again too, with the same results. A block that reads as before a lost write is what the runbook has always said of a disk that
`accept-loss` lists: it may lose its latest writes, saved ones too. The test now also reads it before any new write, to show that the answer doesn't change.

The first of those two tests has its old timing back, with nothing between the saved write and the lost one. An earlier write now takes the object past the snapshot, so that the block is lost as it was then, and all the old assertions hold.
The version that waits is `..._just_after_a_checkpoint_...`. The one whose block can be read also checks that nothing is ever counted as lost.
