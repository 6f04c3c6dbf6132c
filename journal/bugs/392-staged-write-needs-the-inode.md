# Bug 392: a large write to a disk that has lost a part of its inode can't be read after a restart

Status: open.

Known issue: a disk that has lost a part of its inode to `accept-loss` may still take writes. Its large ones then give errors once its gateway has restarted, although the hosts have them. Copy out what can be read, and don't write to such a disk.

## How it showed

In the random schedules of a review of [bug 200](200-rejoin-discards-what-another-host-has.md)'s fix. Staged writes that had been answered after the loss were errors after the next restart. Small writes beside them were read.

## Cause

By reading: only write-back fetches the bytes of the staged writes that a session inherits (`Session::load_inherited`), and it does so after the fold. That fails for ever without the inode, so reads wait for the bytes in vain.

## What was tried

Nothing yet. When the fold fails, the session could read the tail's staged objects and supply their blocks, or it could refuse writes as a salvaged disk does that can't be written back.

## Tests

`losses::a_staged_write_to_a_disk_that_has_lost_its_inode_is_read_after_a_restart` is an expected failure.
