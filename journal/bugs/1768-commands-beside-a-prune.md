# Bug 1768: beside a prune, `verify` finds damage in a sound store, and a second prune fails

Status: fixed.

## How it showed

An outside test of backups held each up while another prune ran.

## Cause

Neither allowed for a listed backup having been pruned since.

## Fix

Damage is reported only if the manifest still names that increment. Removing a backup that has gone succeeds.

## Tests

`a_backup_that_is_pruned_meanwhile_fails_neither_a_verify_nor_another_prune` in the backup crate. It uses the new interfaces, so it was not seen to fail. The script that first showed it no longer does. The test of overlapping commands no longer excuses a missing file.
