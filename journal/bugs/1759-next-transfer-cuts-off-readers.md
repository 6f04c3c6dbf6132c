# Bug 1759: the next transfer cuts off a mirror's export and URL

Status: fixed.

## How it showed

An outside test of backups exported a mirror during a transfer. The export exited 3, and its URL gave `EIO`.

## Cause

Each transfer deletes the copy before it. Any node reads a snapshot without the disk's writer, so nobody knew of its readers.

## Fix

A reader of a mirror tells the writer of itself twice a second, and the writer refuses to delete its snapshot. A later transfer does that. This is a new call, so **it works only in format 11.**
A new writer waits until it is 1.5 s old before it deletes a mirror's snapshot. A reader that can't reach it by then, or is silent for 30 s, may still get errors, and never wrong bytes.

Two other ways weren't built. Asking every node at each deletion is 400,000 calls a second for 40,000 mirrors a minute on 600 hosts. Keeping copies for a fixed time helps no long export.

## Tests

`backups::mirrors::a_copy_outlasts_later_transfers_for_as_long_as_it_has_a_reader` in the cluster tests fails with 0.2.0's program, and passes now. The script that first showed it no longer does.
