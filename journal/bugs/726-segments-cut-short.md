# Bug 726: segments that are cut short under running keepers add up under `ok`

Status: fixed.

## How it showed

An attack on [bug 720](720-rot-in-keepers-files.md)'s fix truncated the spare `wal-*` files of three idle nodes in turn. Health stayed `ok`. After a restart of all, 22 logs needed `accept-loss`.

## Cause

A reread judged only frames, and what lies past a file's end reads as zeros, but a start takes a short segment for damage. And a damaged segment that had been emptied was recycled, as short as it was.

## Fix

A reread asks the file system for each segment's length, and counts a short one as damaged. An emptied segment that was damaged is deleted rather than recycled.

## Cost

One `fstat` for each segment in a reread. On a drive with less free space than 16 such segments, a damaged one is still recycled, since the cleaner counts on its space. A later reread finds it again.

## Tests

`segments_that_are_cut_short_are_replaced` and `a_damaged_segment_is_not_recycled`. Each fails without its half of the fix.

## Attack

A tester ran the first case again: each cut was found and mended, and the restart of all found no damage. Segments were then cut 16 times beside two busy disks, with pauses and kills, and 6 times on a drive with 15 MiB free.
No read was wrong, and no start that followed a mending found a short segment. Nothing new was found.
