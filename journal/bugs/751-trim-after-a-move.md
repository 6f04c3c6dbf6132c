# Bug 751: after a restore or a move of all folders, a full cluster refuses trims

Status: open.

Known issue: if a cluster's drives are full when all its folders are restored or moved, a trim gets `ENOSPC` until room has been made in another way. Delete a disk, or add room. Nothing is lost.

## How it showed

An attack on [bug 750](750-backups-made-in-turn.md#attack)'s fix found it, on real processes, and it is new with that fix. Five full hosts' folders were moved. The disk read well, but a trim failed after 25 s, in two runs of two. Before the fix it succeeded at once.

## Cause

By reading: a disk takes no change until it has skipped the positions that may have been used (`gateway/disk/brake.rs`). That takes a checkpoint, for which there is no room.

## What was tried

Nothing was built. A trim that went ahead would take one of those positions, and a later backup's block could then win over it. The fix is kept, since the bug that it ends gave wrong data.

## Tests

`a_full_cluster_takes_a_trim_after_its_folders_have_been_moved` is expected to fail. Without the move its trim succeeds.
