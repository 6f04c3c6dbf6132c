# Bug 1752: an image that changes through a mapping is imported

Status: fixed.

## How it showed

An outside test of backups and images kept two counters in a mapped file during its import. The disk had values that the file never had together. An outside test of the operator's tools then showed the same of a block device.

## Cause

A change was judged by the file's length and time. Writes to pages that are already dirty change neither, and a block device wasn't checked at all.

## Fix

The contents decide. After the last byte the file is read again, and the hashes must agree. A raw image's first hash is of the very bytes that were sent. A packed one is hashed before it is unpacked, since `qemu-img` reads it out of sight.
So a raw file is read twice and a packed one three times, without their holes. A byte that changes and changes back between two readings isn't seen.

A read lease (`F_SETLEASE`) would cost no reading, but needs the file's owner, and doesn't work on devices. It wasn't tried.

## Tests

`whole_images::a_change_that_leaves_no_trace_in_the_metadata_is_noticed`. It failed before the fix.
