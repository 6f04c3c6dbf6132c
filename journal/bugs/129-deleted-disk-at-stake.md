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

## Attack

A tester ran the case twice on five real nodes, with a name that was used again, and deleted disks with and without clones. The removal needed no `--yes`, and all read right. A removal of three hosts still listed every live disk.

But `status` has the same fault, which the fix doesn't reach. While the host is awaited, it says that giving keepers up "can lose saved writes, and takes `kelpie cluster accept-loss`", because of the deleted disk's log.
That needs no rollback: it is enough that one host was off during the deletion. It isn't said without the deletion, or if every host saw that. That is [bug 692](692-status-fears-for-a-deleted-disk.md).
