# Bug 347: deleting a stopped disk on a healthy cluster can end with an unknown outcome

Status: fixed.

## How it showed

With random delays in the nodes' system calls, `disk delete --with-snapshots` in `a_log_that_cannot_be_replayed_stops_its_disk_and_no_node` said within a second that too few nodes answer.

## Cause

The deletion is committed as a checkpoint, and the next session both answers the command and clears the log away. If the clearing won, the caller found a dead disk and no record of who had deleted it.

## Fix

The node that committed the deletion answers that it is done, if that session gave no answer and the catalog has the disk as dead (`gateway/disk/commands.rs`).

## Cost

None.

## Tests

That test, with those delays, failed 4 of 61 runs without the fix and none of 70 with it.

`the_deletion_of_a_stopped_disk_is_answered_even_if_its_log_is_cleared_away_first` deletes 40 stopped disks in the simulator, with messages held up for up to 100 ms. With the question to the catalog taken out, 7 of them ended as unknown.

## Attack

A review wrote that test, which confirms the cause. By reading, "done" is said only after this very command's checkpoint has committed, and a repeat can't loop, since each attempt ends its ticket.
If the catalog then takes over a second to answer, the outcome is still unknown, which is true.
