# Bug 3082: on ext4 with `data=journal`, `check` exits 0 over a rotten copy

Status: fixed.

## How it showed

A review of what Kelpie assumes of other software rotted a block under such a file system. `check` passed until the page cache was emptied (C5).

## Cause

A file counted as direct if it accepted `O_DIRECT`. ext4 accepts the flag there, and uses the page cache. So the io_uring engine's scrubs read the cache. That engine also had no record of failed syncs, so a later sync could pass for good.

## Fix

A file goes to io_uring only if `statx` gives it an alignment for direct I/O. That is 512 on plain ext4, and 0 with `data=journal`. XFS and FUSE are taken without it, since they don't fall back to the cache for aligned requests, and tmpfs has no drive.
Any other file goes to the threads, which drop the cached pages before a scrub's read, and take turns to sync.

The ring's first failed sync of a file now stands for all later ones. Its syncs may still overlap: a direct write hears of its own failure, so there is no write-back error for one sync to take from another.

Thought about only: making each of the ring's syncs wait for those beside it, which would slow every durable write.

## Cost

btrfs, ZFS, and ext4 before Linux 6.1 now use threads, which take [more CPU](../io-engine.md). A cache below the page cache, such as ZFS's or a drive's own, still can't be seen.

## Tests

`folder::an_uncached_read_sees_rot_on_a_file_system_that_only_pretends_to_read_directly`, which needs root, and `operation::no_sync_succeeds_after_one_has_failed`.
