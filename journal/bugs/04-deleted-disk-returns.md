# Bug 4: a deleted disk's ended export is served again, with stale data

Status: fixed.

## How it showed

On three hosts a disk was deleted. Two nodes were reinstalled in turn, with health `ok` between, and the third was restored from a backup. An ended export opened, read old data, and had a write answered.

## Cause

A weak takeover asked the catalog whether the disk was dead only if a lost seat's node was still a member. Keepers that had destroyed the log, and were replaced afterwards, didn't count.

## Fix

It asks whenever any seat is lost (`Answers::may_be_of_a_destroyed_log`).

## Cost

Such a takeover waits for the disk's catalog shard, also when the lost keeper was removed or replaced.

## Tests

`reservations::a_rolled_back_keeper_does_not_bring_a_deleted_disk_back_after_the_others_were_replaced`, in the simulator, with one node replaced as the control. Without the fix it let the export in.

## Attack

A review read the callers of `take_over`, and the catalog's answers. Every disk's takeover asks, after its fence, and an unanswered question refuses it. With no seat lost, one of the three that have the deletion is heard, except as in
[bug 127](127-keeper-restored-long-ago.md). A deleted disk's log on a rolled-back keeper was run, and caused a false alarm ([bug 129](129-deleted-disk-at-stake.md)).
