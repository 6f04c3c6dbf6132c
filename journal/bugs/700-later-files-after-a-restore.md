# Bug 700: After a cluster is restored to a backup, one host with later files overwrites saved writes

Status: partly fixed.

Known issue: if a whole cluster is put back to a backup, and a host then turns up with later files, those can overwrite or destroy what has been saved since: if no epoch was made between the two states, if the cluster went back by snapshots of its volumes or with fewer than three voters' folders, or if only a `--drive` or a store is the later one. After such a restore, discard every later backup, and wipe each host that wasn't restored. Wipe the folders of a restore drill too: a node that has had no epoch since that backup takes on their history.

## How it showed

A tester backed five stopped hosts up on Monday and on Tuesday, restored all to Monday, ran `confirm-voter`, and saved new writes. One host was then restored from its Tuesday backup. Saved blocks read as on Tuesday, and others gave errors.
The same happened if that host had been removed instead, and came back with `--rejoin`. Its higher epoch also undid its removal. If the restore had needed `accept-loss`, 12 of 16 objects were lost.

## Cause

The restored cluster used the same epoch numbers, object ids and log positions as the history that it had undone. Nothing told the two apart, so the higher epoch won, and so did the higher version of each block.

## Fix

An epoch that is decided while three voters are on copies or gone skips a million numbers or more (`round.rs`), and every later epoch lists the gap. A node whose own epoch is in a gap is of the undone history.
Calls from it and its answers are refused (`peers`). It doesn't store the cluster's epoch, so `--rejoin` can't let it in either, and it stops once three of its voters have shown it such an epoch (`spread.rs`, and [bug 702](702-a-stray-stops-the-cluster.md)).
The leap is one of a thousand lengths, chosen at random, so that two restores of one backup are told apart too, though the length doesn't say which came later. Voters that `accept-loss` gives up don't count towards the three, since they may have last copies, and are screened if they rejoin.

The tester's remedy was to count the restore as an accepted loss, and screen members' copies. That wasn't built. A screening goes by the positions that a salvage skipped, and a plain restore salvages no log. It would also come too late, since a member serves before it has heard of any newer epoch.

## What is left

The sign is an epoch's number, so it misses files that have none of their own (a `--drive`, or `store-*` alone), a folder whose identity is gone too, and later files of the very epoch that was restored. Stopping a node for its backup makes a new epoch afterwards, but a backup of a running one doesn't.
In the same way, a node that has had no epoch since a backup, or none at all, takes on the history of a drill of that backup if it meets one of the drill's folders. If that is true of every node, one such folder brings them all over.
After a leap, new writes mostly go to objects that no later files have. But [an attack](750-backups-made-in-turn.md#attack) showed that later files of the same epoch still destroy disks that were created since, and that a later `--drive` overwrites new writes if the folders had been moved between the two backups. The second has no test. Without a leap, backups that were made one host at a time still do [bug 750](750-backups-made-in-turn.md)'s harm.
There is no leap if fewer than three voters show that they are copies, and none in an epoch that `accept-loss` forces. After snapshots of the volumes, five voters [can't tell a restore from a power cut](136-five-voters-rolled-back-with-former-ones.md).

## What was tried

Only the fix above was built. These were thought through:

- Refusing the restored epoch's own number too would refuse every host that is restored to the same backup but starts late, and every host that was merely off while the voters' folders were moved.
- A new cluster id at each restore would cover drives and stores, whose labels name the cluster. But it would refuse those same hosts, and every label would have to change while the nodes run.
- Every log could skip positions at a restore, as in a salvage, and every copy that missed the restore be screened before it serves. That looks complete for restores that can be told. It needs a mark on each store, and changes every node's start.

## Cost

Format and protocol: the epoch lists the gaps. Neither version was raised again. Epoch numbers are large after a restore, or after all folders were moved.
Availability: a host whose backup is even one epoch later than the voters' is refused if it starts after the `confirm-voter`, though it may have last copies. If that word is given by mistake, to copies of a cluster that still exists, the real nodes stop if such copies answer in the place of three of their voters.
Their files are kept, and they start again once the copies are off. Before, the two histories were mixed.

## Tests

In `sim/restores.rs`: `a_host_that_is_restored_to_a_later_backup_than_its_cluster_is_refused`, `a_host_with_later_files_that_starts_out_of_reach_gives_nothing_to_the_others` and `a_host_that_was_removed_instead_of_restored_cannot_rejoin_with_its_later_files`. All three fail without the fix, and the tester's cases pass with it.
`a_host_may_go_back_again_to_the_backup_that_its_cluster_was_restored_to` is the control.
`later_files_of_the_very_epoch_that_was_restored_overwrite_nothing` passes since bug 750's fix. `later_files_of_the_very_epoch_that_was_restored_destroy_no_new_disk`, `later_files_overwrite_nothing_in_a_cluster_that_went_back_to_snapshots_of_its_volumes` and `a_cluster_that_still_has_the_epoch_of_its_backup_ignores_the_folder_of_a_drill` are expected to fail.

## Attack

A tester, on real processes, copied the folders of eight hosts under load three times: after a stop, a kill and a rolling stop, with two hosts starting only after `confirm-voter`. No node was refused, and every block read well.

**One stray host could stop every healthy one**, since the higher leap won on one node's word. That is [bug 702](702-a-stray-stops-the-cluster.md), which is fixed.

- A backup was tried out of the cluster's reach, with `confirm-voter`. Later one real host was started on that tried folder, and the other four stopped, in two runs of two. Before the fix all five ran and read well, as they do now with the untouched backup. This is a single loss, so here the fix did more harm than the bug did.
- A cluster was restored to a backup from before an earlier leap, which a restore or a mere move of its folders had made. A host that was off was removed, and later booted. The earlier leap was the longer, as it is half of the time, so the four healthy nodes stopped and the stale one ran. That showed once after a restore and once after a move.

Nothing was lost once the stray was stopped and the others started. But each healthy node said to set its files aside and start empty, and following that would give up every write since the backup.
The fix changed no existing test.
