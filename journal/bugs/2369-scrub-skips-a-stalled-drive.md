# Bug 2369: the scrubber leaves out a drive that stalls for some seconds

Status: fixed.

## How it showed

An outside check of recorded requests hung one drive for 5 s as the scrubber listed a disk's objects. The round was called finished, and rot outlasted its period.

## Cause

Listings show only the drives that serve, and the scrubber took the rest for absent.

## Fix

It waits while a drive is left aside, until that serves or is given up. So the node's other drives can go unscrubbed for `repair-after`. A copy whose reading meets three stalls is left to the next round, since it may be their cause.

## Tests

`a_round_of_scrubbing_leaves_out_no_drive_that_stalls_for_a_while` fails without the fix. The outside test's script now ends early, since it waits for a round to end while the drive hangs.
