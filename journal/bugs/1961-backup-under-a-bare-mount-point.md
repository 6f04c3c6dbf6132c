# Bug 1961: a backup goes to the drive beneath an unmounted store, and exits 0

Status: fixed.

## How it showed

A review found it by reading. It also deleted the snapshot that the real store's next backup needed.

## Cause

A store with nothing in it was taken to be new.

## Fix

A store has an empty file, `increments/mark`, that no prune deletes. If the disk has a snapshot for that URL, and there is no mark and no record, `create` is refused, with `--full` too. The ways out are to mount it, or to delete the snapshot.
A disk's first backup to a URL can't tell. A store that 0.2.0 had pruned of everything is refused too.

## Tests

`backups::stores::a_bare_mount_point_is_refused_until_it_is_mounted_or_the_snapshot_is_deleted` in the cluster tests fails with 0.2.0's program, and passes now.
