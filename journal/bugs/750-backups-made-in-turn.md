# Bug 750: After a restore from backups made one host at a time, new writes read as old data, or as another disk's

Status: fixed.

## How it showed

A tester backed eight hosts up in turn while guests wrote, restored them all as the runbook says, and deleted the disks that `check` named. Three of the other 14 then read old data in place of newly saved writes.
If disks had been created before the last host's backup, two new disks read blocks of those. Backups of a cluster that was stopped all at once did no such harm, nor did those of five hosts, where every host keeps every log.

## Cause

A holder whose backup is later than those of a log's keepers has blocks at positions beyond that log's end. The log is taken over in the ordinary way and hands the same positions out again, so the holder's higher version wins.
A shard of the catalog hands the same disk ids out again likewise. [Bug 700](700-later-files-after-a-restore.md)'s fix refuses only hosts that start after the restore's epoch, and these took part in it.

## Fix

A log's first weak takeover after a restore's leap counts as a salvage, unless fewer than three of a set can have forgotten anything (`Salvage::after_restore`). So a disk freezes its objects and skips positions, and a shard skips ids.
`check` and the survey then name the disks in which a later backup has replaced blocks. It keeps the seats and the disk's reservation, since a mere move of the folders looks the same. A cluster that has never been restored or moved has no leap, and is not affected.

A restore that makes no leap, as by snapshots of the volumes, is not helped. That is left under bug 700, with its test. Read from the code: nor is a log that was salvaged between two of the backups, if its restored keepers know nothing of that, since both may skip as far.

## Cost

Format and protocol: a salvage, and a disk's record of it, have new fields. Neither version was raised again.
After a restore, or a move of three of a log's keepers and three voters at once, a disk bears what a salvage costs. Its next writes go to new objects, as after a snapshot. It can't be written until it has made a checkpoint, which takes room,
and it frees nothing that it had until every member has answered. A disk that was being created just then may come back as `recovered-*`.

## Tests

In `sim/staggered.rs`: `a_holder_with_a_later_backup_than_the_keepers_overwrites_no_new_write` and `a_new_disk_reads_nothing_of_one_that_only_the_last_backup_has`. Both read the undone data without the fix.
`a_move_of_every_folder_keeps_reservations_and_snapshots` is the control. Bug 700's `later_files_of_the_very_epoch_that_was_restored_overwrite_nothing` is no longer expected to fail. The tester's three cases passed on real processes, once each, and `check` named 15 of the 24 disks in two of them.
