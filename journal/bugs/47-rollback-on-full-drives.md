# Bug 47: after a rollback on full drives, the disk can't be read

Status: open.

Known issue: A disk that is rolled back while the drives are full can't be read until room is made elsewhere.

## How it showed

`snapshot rollback` succeeded, and two minutes later a read failed with ENOSPC after 25 s.

## Cause

Reads wait for a checkpoint that covers the rollback. That must first store the writes which the rollback has abandoned, and they don't fit in the drives' reserve.

## What was tried

Nothing yet. Reads could use the snapshot's stored root, or the fold could leave out changes that no remaining inode needs.

## Tests

`a_disk_that_is_rolled_back_while_the_drives_are_full_can_be_read` is expected to fail. Its control, without the rollback, passes.
