# Bug 121: a patch that lands after its stalled drive has returned goes unnoticed

Status: fixed.

## How it showed

In a review of bug 63, in a test of the drives alone. Merges were answered `Interrupted` when their drive stalled. It came back, slow, and they landed after that. The holder was never told, so a surplus patch could stay, as in that bug.

## Cause

A returning drive reports the partitions that it has at that moment. Its store's queue may still hold merges that nobody waits for.

## Fix

If the store was busy at the return, its partitions are reported again when it is next seen idle.

## Cost

One more comparison of that drive's partitions.

## Tests

`an_interrupted_merge_that_lands_after_its_drive_has_returned_is_reported` fails without the fix.
