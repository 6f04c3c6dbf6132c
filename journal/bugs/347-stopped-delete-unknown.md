# Bug 347: deleting a stopped disk on a healthy cluster can end with an unknown outcome

Status: fixed.

## How it showed

With random delays in the nodes' system calls, `disk delete --with-snapshots` in `a_log_that_cannot_be_replayed_stops_its_disk_and_no_node` said within a second that too few nodes answer.

## Cause

By reading, since no log shows it. The deletion is committed as a checkpoint, and the next session both answers the command and clears the log away. If the clearing won, the caller found a dead disk and no record of who had deleted it.

## Fix

The node that committed the deletion answers that it is done, if that session gave no answer and the catalog has the disk as dead (`gateway/disk/commands.rs`).

## Cost

None.

## Tests

That test, with those delays, failed 4 of 61 runs without the fix and none of 70 with it. No test fails every time without the fix.
