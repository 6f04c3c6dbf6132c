# Bug 1711: failed drives that are tried again cost saved writes, while health is ok

Status: fixed.

## How it showed

In an outside test of drives. Three drives rotted and failed, one at a time, with a full repair after each. After a clean restart, 10 to 37 of 1,000 saved writes gave errors, and health was `ok`.

## Cause

That of [bug 1702](1702-a-drive-that-is-being-read-vouches.md). Also, rot changes no file's times, so the store passed for one that had been at rest, and was never read. Nothing remembered that its drive had failed.

## Fix

A copy is dropped only on a `Redundant`: proof that the copies which stay have just read its blocks from their own drives. [The decision](../dropping-copies.md) has the options and the cost. No format changed.

A drive that is given up is now listed in `failed-drives-a` and `-b` in the data directory, by the id in its label, and is read before health counts it again. 0.2.0 ignores those files. A failed drive that is moved to another node isn't on that node's list, so health counts it as it would any drive with rot that nothing has read.

## Tests

`returning::no_copy_is_dropped_in_favour_of_a_failed_drive_that_has_rotted`. With the reading switched off it loses a saved block, which `sabotage::confirm_unread` checks at every run. The outside test no longer shows the bug. `health_is_not_ok_until_a_drive_that_had_failed_is_read` is for the list.
