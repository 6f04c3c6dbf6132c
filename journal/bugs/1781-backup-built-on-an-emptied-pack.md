# Bug 1781: after one file of a store is emptied, the nightly job destroys every good backup

Status: fixed.

## How it showed

A test of situations from other systems' users emptied one pack. Three nights of `create` and `prune --keep 3` exited 0, and then no backup restored.

## Cause

`create` looked only for the names of its parent's packs, and `--keep` counted manifests.

## Fix

Each increment stores its packs' lengths. `create` compares those of its whole chain with the listing, and reads any pack that differs or has none on record. It sends its base's own bad packs again, and everything if an ancestor's is bad.
`--keep` counts only backups that pass that check, and reads each pack that they don't share with the backup to be deleted. So rot can't cost the last good backup either.

`create` now makes about four small requests for each ancestor. It reads a chain of 0.2.0 once in full, and an interrupted backup's packs when it resumes. A prune reads what the kept backups have added, full ones included.
Rot that keeps the length is [bug 1960](1960-backup-built-on-a-rotten-pack.md).

## Tests

`a_backup_is_not_built_on_a_pack_of_the_wrong_length` in the backup crate fails when lengths are ignored. The script that first showed it no longer does. `the_last_backup_that_restores_is_kept_though_rotten_ones_follow_it` fails when the prune reads nothing.
