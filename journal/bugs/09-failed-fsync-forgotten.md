# Bug 9: without direct I/O, a failed fsync is forgotten at the restart, and saved writes are lost later

Status: fixed.

## How it showed

With the `threads` engine, a drive refused one write. The node halted, as it should, and was restarted. Health was `ok` and `kelpie check` passed. After a power cut or a remount, the keeper's log had a hole,
or the holder lacked a block that it had answered for.

## Cause

Linux keeps the pages of a failed write-back in its cache, and marks them clean. The start's sync therefore wrote nothing, and its reads showed the frame or the block as if it were stored. The simulator's drive dropped
those pages, so no seed could see it. Linux also reports such a failure once for each open file, while the store's writer and its staging sync one file side by side.

## Fix

`File::read_uncached` reads the drive itself: by a second descriptor with direct I/O, or, where that is refused, after evicting the range. Every read from which a start concludes something uses it, in the keeper's files,
the store and the identity. A file's cached pages are also dropped when it is opened. Syncs through the page cache take turns on each file, and the first failure is returned by all later ones.
The simulator's drive now keeps a failed sync's pages readable until a reboot, in every test and seed.

## Cost

None with direct I/O. Without it, a start reads its logs from the drive, each file has two descriptors, and a staged write's sync may wait for the writer's.

## Tests

`a_frame_whose_sync_failed_is_not_believed_for_being_in_the_page_cache`, `overwrites_whose_sync_failed_are_stored_when_they_are_sent_again` and `a_staged_copy_whose_sync_failed_is_stored_when_it_is_sent_again`
fail if uncached reads use the cache. `a_sync_fails_if_another_has_taken_its_error` fails if each sync returns only its own result. Both original cases, on ext4 over a device that fails, now lose nothing.

## Attack

A review read the paths of a failed sync: a restart with either engine, the second descriptor's reads (which write dirty pages back, but leave the error for the next sync), and each caller that doesn't halt on one.
It found nothing. With io_uring a failure is not repeated to later syncs as it is in the simulator's drive; there no page is cached, and the first caller to hear of it halts.
