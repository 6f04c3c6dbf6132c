# Bug 1746: a slow `prune --keep` deletes the newest backup, if names come round

Status: fixed.

## How it showed

An outside test of backups held up a prune that had chosen `monday`, while the nightly job replaced that backup.

## Cause

The prune kept names, and looked each up again to remove it.

## Fix

It keeps the increment's id, and deletes a manifest only if that still names it. The request can still arrive late, and `object_store` has no conditional deletion. So a backup also keeps its manifest in its `outcome`, and the next prune puts back one that has gone with no tombstone. Until then that backup isn't listed.
Deleting a manifest by hand therefore no longer deletes a backup.

## Tests

`a_name_that_has_come_round_survives_a_slow_prune_and_a_late_deletion` in the backup crate fails when removal goes by name, and when no manifest is put back. The script that first showed it no longer does.
