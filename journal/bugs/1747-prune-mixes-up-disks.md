# Bug 1747: `prune --keep` deletes the only backup of a disk whose name another has taken

Status: fixed.

## How it showed

An outside test of backups renamed a disk, and gave its name to a new one. Two clusters at one URL would have done the same.

## Cause

Backups were grouped by disk name, and had no id.

## Fix

A backup is deleted only when enough others follow it in its own history, as in [bug 1745](1745-prune-trusts-a-clock.md). That costs space: the last backups of a deleted disk, of an undone history, and of each earlier chain of 0.2.0 stay until they are pruned by name.

## Tests

`backups::stores::backups_of_format_1_are_pruned_by_their_chain_and_not_for_a_new_disk_of_their_name` in the cluster tests fails with 0.2.0's program, and passes now. The script that first showed it no longer does. `another_disk_of_the_name_and_a_history_that_was_undone_keep_their_newest` and the seeded test fail when histories aren't told apart.
