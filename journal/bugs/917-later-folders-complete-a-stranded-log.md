# Bug 917: later folders bring undone writes back to a disk that a restore left stranded

Status: open.

Known issue: if a restore from backups made host by host leaves a disk's log stranded, and later folders of the restored epoch turn up, the disk comes back with writes that no backup has. Run `accept-loss` for such a disk, or delete it, as part of the restore.

## How it showed

[Random restores](../random-restores.md) found it, and their judge was changed to allow it. [An attack on eras](../attack-on-eras.md) counts it as a bug: the cluster had recovered and gone on, so those writes were undone, and the disk should have stayed an error.
No write that was saved since is harmed, as the disk took none.

## Cause

A log branches at its first takeover after the restore. A stranded one has had none, so later folders are keepers like any other, and complete it.

## What was tried

Nothing was built. The keepers that are left could note that the log was stranded, but a folder that was only unmounted must still complete it, and has the same bits.

## Tests

`later_folders_bring_nothing_back_to_a_disk_that_a_restore_left_stranded` is expected to fail. The judge of `--restores` still allows the case, until the disk is salvaged.
