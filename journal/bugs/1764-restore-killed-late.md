# Bug 1764: a restore that is killed late can't be finished

Status: fixed.

## How it showed

An outside test of backups killed restores near their end. Disks were left without their settings, reserved, or with a snapshot of their progress.

## Cause

Settings were applied after the rename, and by name. Only the last record was deleted.

## Fix

The draft gets its outage policy first, and its limits and labels before the rename. Each record deletes all others. Only the last is deleted after the rename, by the disk's id. Its name has the backup's id, so a repeat that finds it on an unchanged disk finishes that.

## Tests

`backups::interruptions::a_restore_that_is_cut_off_at_any_step_shows_no_unfinished_disk_and_its_repeat_finishes` in the cluster tests fails with 0.2.0's program, and passes now. The script that first showed it no longer does.
