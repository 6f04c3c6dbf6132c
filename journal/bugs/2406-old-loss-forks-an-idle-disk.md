# Bug 2406: an idle disk that had lost data waits for a choice after a restore

Status: fixed.

## How it showed

In seed 122 of `--restores`, at 679a1205. A disk had lost blocks in one restore. Its hosts' volumes were later snapshotted in turn while it was idle, and after that restore it wouldn't open.

## Cause

Its log got a checkpoint between two snapshots, so only two keepers had that. It named data that no node had, which [bug 1728](1728-later-folder-is-taken-up.md)'s rule takes for a host that was left out. But the earlier checkpoint lacked that data too.

## Fix

A lone checkpoint with the same inode and snapshots as the others' forks nothing.

Forking only if the earlier one is whole was only thought through. A single lost block would then leave the rest of a disk without the guard.

## Tests

`left_out::a_later_checkpoint_that_changes_no_data_forks_no_disk_that_had_lost_some` fails with the rule taken out.
