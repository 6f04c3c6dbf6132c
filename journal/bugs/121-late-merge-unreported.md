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

## Attack

A tester stalled a drive on each of two real nodes under checked writes, while a third node was paused, and brought the drives back slow. With the writes stopped at the return, health was `ok` within 18 s in all of eight rounds, and every block read right.
With writes going on and the drives still slow, recovery was still copying after 70 s in four rounds of six. Health was `ok` once both had ended. It wasn't shown that a merge landed late in any round.

By reading, a store that is never idle puts the report off. That can only prolong `degraded`.
