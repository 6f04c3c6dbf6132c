# Bug 750: After a restore from backups made one host at a time, new writes read as old data, or as another disk's

Status: fixed.

## How it showed

A tester backed eight hosts up in turn while guests wrote, restored them all as the runbook says, and deleted the disks that `check` named. Three of the other 14 then read old data in place of newly saved writes.
If disks had been created before the last host's backup, two new disks read blocks of those. Backups of a cluster that was stopped all at once did no such harm, nor did those of five hosts, where every host keeps every log.

## Cause

A holder whose backup is later than those of a log's keepers has blocks at positions beyond that log's end. The log is taken over in the ordinary way and hands the same positions out again, so the holder's higher version wins.
A shard of the catalog hands the same disk ids out again likewise. [Bug 700](700-later-files-after-a-restore.md)'s fix refuses only hosts that start after the restore's epoch, and these took part in it.

## Fix

A takeover in which three keepers can't prove their memory starts a random [branch](../branches.md), which is part of every new object's id, and a shard draws a random prefix for new disk ids. Neither needs to notice the restore.

The expected failure, `a_new_disk_reads_nothing_of_one_that_only_the_last_snapshot_of_a_volume_has`, passes unchanged. `sim/branches.rs` has the cases that had no test: a holder with a later snapshot of its volume, and a later drive
after a move or a salvage between the two backups. `snapshots_of_volumes_that_were_made_in_turn_bring_back_nothing_undone` runs both of the tester's cases on real processes.

The rest of this page is about an earlier fix, which has been taken out.

## The first fix

A log's first weak takeover after a restore's leap counts as a salvage, unless fewer than three of a set can have forgotten anything (`Salvage::after_restore`). So a disk freezes its objects and skips positions, and a shard skips ids.
`check` and the survey then name the disks in which a later backup has replaced blocks. It keeps the seats and the disk's reservation, since a mere move of the folders looks the same. A cluster that has never been restored or moved has no leap, and is not affected.

A restore that makes no leap, as by snapshots of the volumes, is not helped. That is left under bug 700, with its test. Read from the code: nor is a log that was salvaged between two of the backups, if its restored keepers know nothing of that, since both may skip as far.

### Cost

Format and protocol: a salvage, and a disk's record of it, have new fields. Neither version was raised again.
After a restore, or a move of three of a log's keepers and three voters at once, a disk bears what a salvage costs. Its next writes go to new objects, as after a snapshot. It can't be written until it has made a checkpoint, which takes room,
and it frees nothing that it had until every member has answered. A disk that was being created just then may come back as `recovered-*`.

### Tests

In `sim/staggered.rs`: `a_holder_with_a_later_backup_than_the_keepers_overwrites_no_new_write` and `a_new_disk_reads_nothing_of_one_that_only_the_last_backup_has`. Both read the undone data without the fix.
`a_move_of_every_folder_keeps_reservations_and_snapshots` is the control. Bug 700's `later_files_of_the_very_epoch_that_was_restored_overwrite_nothing` is no longer expected to fail. The tester's three cases passed on real processes, once each, and `check` named 15 of the 24 disks in two of them.

### Attack

A tester ran these on real processes, and compared with the programs from before the fix. Verdict: keep it, but the README must say more than it did when the fix was made.

**What held.** The three cases that showed the bug passed, once each. Six hosts' folders were moved twelve times under reserved write-back and write-through guests with writes of up to 1 MiB, with snapshots and clones made just before, and kills just after.
No saved block was wrong or unreadable, and the last `check` was clean. A write-back guest that was cut off by a power cut was held, as it is without the fix. Three voters were also moved three times beside running guests, with no error.
A host that stays away from a move stops every disk until it is removed, with the fix and without, and nothing is lost. No QEMU was run.

**What the fix made worse.** Nothing was lost in either case.

- Five drives were filled until writes waited, and the folders were moved to drives of the same size. A trim then failed with `ENOSPC` after 25 s, in two runs of two. Before the fix it succeeded at once and freed room, in two of two.
  `admit` holds even trims until the leap, and that needs a checkpoint. Reads and `disk delete` work, and writes went on about a second after the drives were enlarged.
- With drives three quarters full, a host died just after the move, and a guest overwrote its 330 MiB. It was refused after 82 MiB, against 319 before, and deleting the disk had freed nothing 8 s later. That was run once each, and is the cost given above.

**What is still broken**, though the README's entry for bug 700 left it out or denied it:

- This very bug, if the backups are snapshots of the volumes, for which hard links kept the birth times. Two new disks read other disks' blocks, in two runs of two. No host turns up later in that case, and the entry spoke only of those, and not of other customers' data.
- Later files of the restored epoch still destroy what has been saved since. Sixty disks were created between two backups of running hosts. After the restore to the first, twelve more were created and written, and one host went back to the second.
  Health was `unavailable`, and after a power cut 7 of the 12 were gone, in two runs of two. `accept-loss` didn't bring them back, and `check` passed. With the first backup on that host all stayed, and before the fix such disks were lost too.
  By reading, a shard skips ids but no positions, so the later keeper's mark or records win.
- A later `--drive` still overwrites new writes if the folders were moved between the two backups. One or two of 16 flushed blocks read as the undone data, with health `ok` and `check` passing, in two runs of two. With no move, or with the earlier drive, all were right.
  By reading, both histories count one restore, and so leap as far. The same should hold for a drive from a drill, or from an earlier restore of that backup.

**The changed test.** Taking `should_panic` off `later_files_of_the_very_epoch_that_was_restored_overwrite_nothing` was right: its body is unchanged, and on real processes the disk that it models read its new writes with the fix, and old data without.
But it covers only a disk that was in the backup, so its name says too much, and none of the tests that were left to fail covers the last two cases.

So the bug was left for snapshots of volumes, which no node can tell from a power cut. The refused trim was [bug 751](751-trim-after-a-move.md).
