# Bug 611: after a restart on full drives, `status` says that data is lost

Status: fixed.

## How it showed

An attack on [bug 520](520-check-calls-trimmed-data-lost.md)'s fix found it. The drives were full, and every node restarted. `status` said "data is lost or out of reach", named the disk, and advised overwriting or deleting it. Nothing was lost.

## Cause

The survey had two verdicts for a disk that exists. One whose write-back was behind couldn't be called sound, so it was called harmed.

## Fix

If write-back is behind for lack of room, and nothing is missing but what may have been freed ahead of the checkpoint, the verdict is `Unfinished`. The disk isn't named, and is looked over again until there is room. Health still isn't ok.

## Cost

Protocol: a verdict, and a flag in a disk's description.

## Tests

In `regressions::freeing_early`, `a_restart_on_full_drives_is_not_said_to_have_lost_data` failed without the fix. `a_disk_that_has_lost_a_block_is_named_on_full_drives_too` is its control.

## Attack

A tester reran the original case on real processes. For 80 s after the restart `status` said that the disks were being looked over, and named none. Every block read right, and health was ok once there was room.

A real loss on full drives wasn't run. By the code, a survey that fails with an error still calls the disk harmed. The one existing test that changed only had some lines moved into a helper.
