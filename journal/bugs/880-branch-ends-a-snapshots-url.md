# Bug 880: a branch ends the URL of a snapshot that is only in the log

Status: fixed.

## How it showed

In [an attack on the branches](../attack-on-branches.md). The drives were full, so no checkpoint had the snapshot yet. Four hosts of five lost power, and the fifth then answered the snapshot's URL with `UrlEnded`, which is final.
The snapshot was whole, and a new URL would have read it. A snapshot's socket goes by the same id, though that wasn't run. With room on the drives, the window is one checkpoint.

## Cause

A snapshot's id was made of its position and a hash of its root, size and time. A [branch](../branches.md) folds the tail anew, and so gives the tail's snapshots other roots.

## Fix

The hash has the root's birth, and not its branch (`Snapshot::id`). The time still tells a snapshot from an undone one at the same position.

## Tests

`branches::the_url_of_a_snapshot_that_is_only_in_the_log_outlasts_a_branch`.
