# Bug 129: `member remove` says that a deleted disk would lose saved writes

Status: fixed.

## How it showed

In a review of the fix of bug 69. A disk was deleted. After a power cut one of five hosts was rolled back to before that, and another never returned. The removal that `status` advised needed `--yes`, for a disk with no name.

## Cause

The rolled-back keeper had the disk's log, and the other four had destroyed it, which looks like four losses. It couldn't ask the catalog, which was waiting for the removal.

## Fix

The stakes leave out disks that a shard's checkpoint or records show to be dead (`Catalog::dead_in`).

## Cost

Working out the stakes reads the 16 shards' checkpoints once more.

## Tests

`stakes::a_removal_is_harmless_although_a_keeper_has_gone_back_to_before_a_deletion`, in the simulator, failed without the fix. Its control, with no rollback, passed.
