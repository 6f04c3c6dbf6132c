# Bug 1702: after a restart, a node drops its good copies in favour of a failed drive's

Status: fixed.

## How it showed

In an outside test of recovery. A drive failed with damaged data on each of three hosts in turn, and each was repaired. A clean restart then lost 3 to 8 of 80 objects.

## Cause

A start tries failed drives again, and their objects belong on them. The mover compared the two copies' maps, found nothing to copy, and removed the good one. It read the target only if damage had been seen there already.

## Fix

A copy is dropped only on a `Redundant`: proof that the copies which stay have just read its blocks from their own drives. [The decision](../dropping-copies.md) has the options and the cost. No format changed.

## Tests

`returning::no_copy_is_dropped_in_favour_of_a_failed_drive_that_is_still_being_read`. With the reading switched off it loses a saved block, which `sabotage::confirm_unread` checks at every run. The outside test no longer shows the bug.
