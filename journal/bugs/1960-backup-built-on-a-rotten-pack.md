# Bug 1960: a backup succeeds on top of a pack whose bytes have rotted

Status: open.

Harm: data.

Known issue: If bytes of a stored backup change and its files keep their lengths, later backups built on it succeed and don't restore. Run `backup verify` regularly, and `create --full` when it finds damage.

## How it showed

It is what is left of [bug 1781](1781-backup-built-on-an-emptied-pack.md).

## Cause

`create` compares lengths, and doesn't read its ancestors.

## Fix

None. Only reading can find it, and that is the whole disk for each backup: 4 PB a night for 40,000 disks of 100 GB. A prune doesn't delete a backup that restores for one that doesn't, but a pack that all of a disk's backups share spoils them all.

## Tests

`a_backup_is_not_built_on_a_rotten_pack` is the expected failure.
