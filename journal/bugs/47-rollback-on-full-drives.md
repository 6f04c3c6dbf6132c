# Bug 47: after a rollback on full drives, the disk can't be read

Status: fixed.

## How it showed

`snapshot rollback` succeeded, and two minutes later a read failed with ENOSPC after 25 s.

## Cause

The dirty map can't undo writes, so reads waited for a checkpoint that covered the rollback. That must first store the writes which the rollback has abandoned, and they didn't fit in the drives' reserve.

## Fix

No read waits for a checkpoint. A rollback makes the dirty map anew from the stretches of the tail that it leaves, and reads lay that over the snapshot's stored inode (`crates/disk/gateway/src/disk/rollback.rs`).
If the snapshot itself has found no room yet, they lay it over the last checkpoint.

## Cost

A rollback goes through the tail once, on the node's thread.

## Tests

`a_disk_that_is_rolled_back_while_the_drives_are_full_can_be_read` is the original case, and was an expected failure. `rollbacks_to_snapshots_that_found_no_room_show_each_as_it_was` goes back and forth between four snapshots, through two gateways.

The new map lacks the bytes of inherited staged writes, but every try at a checkpoint fetches those again before it needs room. `inherited_staged_writes_can_be_read_after_a_rollback_while_the_drives_are_full` shows that.

## Attack

A review read the rebuilt map against checkpoints under way, early freeing, inherited staged writes and the clean cache. `full_schedules::rollbacks` has a clone go through random writes, staged writes, trims, snapshots, their deletion, rollbacks, resizes and flattening,
with its drives now full and now not, and its gateway changing or restarting. It checks every block and the extents after each rollback, and 150 seeds passed.

That test and the two above fail with the fix taken out.
