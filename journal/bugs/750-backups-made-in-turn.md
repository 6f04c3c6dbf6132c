# Bug 750: After a restore from backups made one host at a time, new writes read as old data, or as another disk's

Status: open.

Known issue: if a whole cluster is restored from backups that were made one host at a time, writes that are saved afterwards can read as data from before the restore, though health is `ok` and `check` passes, and a new disk can read another customer's blocks. Back a cluster up only with every node stopped at once.

## How it showed

A tester backed eight hosts up in turn while guests wrote, restored them all as the runbook says, and deleted the disks that `check` named. Three of the other 14 then read old data in place of newly saved writes.
If disks had been created before the last host's backup, two new disks read blocks of those. Backups of a cluster that was stopped all at once did no such harm, nor did those of five hosts, where every host keeps every log.

## Cause

A holder whose backup is later than those of a log's keepers has blocks at positions beyond that log's end. The log is taken over in the ordinary way and hands the same positions out again, so the holder's higher version wins.
A shard of the catalog hands the same disk ids out again likewise. [Bug 700](700-later-files-after-a-restore.md)'s fix refuses only hosts that start after the restore's epoch, and these took part in it.

## Tests

In `sim/staggered.rs`, `a_holder_with_a_later_backup_than_the_keepers_overwrites_no_new_write` and `a_new_disk_reads_nothing_of_one_that_only_the_last_backup_has` are expected to fail.
There the new write can't be read at all.
