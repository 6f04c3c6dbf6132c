# Bug 700: After a cluster is restored to a backup, one host with later files overwrites saved writes

Status: fixed.

## How it showed

A tester backed five stopped hosts up on Monday and on Tuesday, restored all to Monday, ran `confirm-voter`, and saved new writes. One host was then restored from its Tuesday backup. Saved blocks read as on Tuesday, and others gave errors.
The same happened if that host had been removed instead, and came back with `--rejoin`. Its higher epoch also undid its removal. If the restore had needed `accept-loss`, 12 of 16 objects were lost.

## Cause

The restored cluster used the same epoch numbers, object ids and log positions as the history that it had undone. Nothing told the two apart, so the higher epoch won, and so did the higher version of each block.

## Fix

Three rules, of which none needs the restore to be noticed:

- [Eras](../eras.md). Calls, answers, heartbeats, stores and log files carry their era and epoch, and those of another history are refused and left as they are.
- A log branches whenever three keepers can't prove their memory, and a keeper on a rival branch counts for nothing. That covers later folders of the very epoch that was restored.
- The branch is part of each new object's id, so no later drive has an object that has been written since.

A later drive of the very epoch may still turn old blocks into errors, which is [a stated limit](../../docs/fault-model.md#a-later-drive-of-the-very-epoch-that-was-restored).

## What was tried

The first fix had an epoch skip a random million numbers or more if three voters were on copies or gone, and refused any node whose epoch was in the gap. It went by birth times and by an epoch's number.
So it missed snapshots of volumes, forced epochs, drives and stores by themselves, later files of the very epoch, and any drill of a cluster that had had no epoch since its backup. It is deleted, and the gaps of format 9 convert to eras.

## Cost

Folder format 10 and wire 11. A host whose backup is an epoch later than the voters' is refused if it starts after them: [bug 703](703-early-confirmation-locks-out.md).

## Tests

All of `sim/restores.rs`. Of those, `later_files_of_the_very_epoch_that_was_restored_destroy_no_new_disk`, `later_files_overwrite_nothing_in_a_cluster_that_went_back_to_snapshots_of_its_volumes` and `a_cluster_that_still_has_the_epoch_of_its_backup_ignores_the_folder_of_a_drill` failed under the first fix.
`sim/eras.rs` has later drives and a drill's, a store or logs by themselves, a folder whose identity is gone, two folders of a drill, and a drill on one host. `kelpie-sim --restores` draws such histories at random.

## Attack

This was on the first fix.

A tester, on real processes, copied the folders of eight hosts under load three times: after a stop, a kill and a rolling stop, with two hosts starting only after `confirm-voter`. No node was refused, and every block read well.

**One stray host could stop every healthy one**, since the higher leap won on one node's word. That is [bug 702](702-a-stray-stops-the-cluster.md), which is fixed.

- A backup was tried out of the cluster's reach, with `confirm-voter`. Later one real host was started on that tried folder, and the other four stopped, in two runs of two. Before the fix all five ran and read well, as they do now with the untouched backup. This is a single loss, so here the fix did more harm than the bug did.
- A cluster was restored to a backup from before an earlier leap, which a restore or a mere move of its folders had made. A host that was off was removed, and later booted. The earlier leap was the longer, as it is half of the time, so the four healthy nodes stopped and the stale one ran. That showed once after a restore and once after a move.

Nothing was lost once the stray was stopped and the others started. But each healthy node said to set its files aside and start empty, and following that would give up every write since the backup.
The fix changed no existing test.
