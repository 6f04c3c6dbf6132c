# Bug 1703: one guest stops the scrubber on three hosts, so rot isn't mended

Status: fixed.

## How it showed

In an outside test of recovery. A guest made 200 writes of 64 KiB a second within one slot. That slot's homes ended no round in five periods.

## Cause

The scrubber asked for the next id after each copy. Each staged write is a new object with a higher id in the same slot, and they came faster than it visited them.

## Fix

A round is of the disks that there were when it began, and lists each slot once. A copy that has gone meanwhile costs it nothing.

Spot checks, which wait 20 s for each sampled copy that a home lacks, could hold a round up too. They now run beside it, and samples are skipped while four wait.

## Tests

`scrubbing::a_guest_that_keeps_writing_to_one_slot_does_not_keep_the_scrubber_there`. The outside test no longer shows the bug.
