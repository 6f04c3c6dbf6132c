# Bug 2362: a backup exits 0 and doesn't restore, if its store is remounted meanwhile

Status: fixed.

## How it showed

An outside test of the operator's tools unmounted a directory of backups during a `create`, and mounted it again. Three packs lay under the bare mount point, readable by all.

## Cause

The command kept nothing open there, and the library makes missing folders for each file. Nothing looked for the packs before the backup was named.

## Fix

`create` keeps the directory open, so a plain `umount` is refused. Before it names a backup, in any kind of store, it reads the chain's records and lists its own packs at their lengths. After `umount -l`, packs can still land under the mount point, but the command fails.

## Tests

`a_backup_fails_if_the_store_has_not_kept_its_packs_and_its_repeat_restores`, which wasn't run without the fix. The outside test's script now waits in vain for its `umount`.
