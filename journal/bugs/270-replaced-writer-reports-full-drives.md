# Bug 270: `status` says for ever that writes are held up by full drives, when there is room

Status: fixed.

## How it showed

In 5 of 878 swarm seeds with `--fill`, `status` said that writes through one node were held up, two minutes after the disks were deleted or the drives had room.

## Cause

That node had adopted a disk, and its write-back had found no room. Another node then took the log without its noticing, and the disk was deleted. A writer with no client appends nothing, so it was never refused.
Its write-back went on trying to fetch a staged write that had been freed, and its last word stayed that it had no room.

## Fix

Each time that write-back can't load what it needs, it asks the keepers whether this is still the writer, as a read does. That ends a session that has been replaced.

## Cost

A round of confirmation four times a second, while a disk's write-back waits for something that it can't read.

## Tests

`a_writer_that_missed_its_disks_deletion_stops_reporting_full_drives` fails without the fix. It needs a writer that has inherited a staged write, and that is cut off: one that is only paused hears of its successor.
Seed 35 of `--fill` failed in a build whose only difference was this fix, with the session in the state described, and passed with it. So did the 1,160 seeds from zero.

## Attack

A review wrote that test. Without the fix, all nine runs that cut the writer off showed the bug (three seeds, back after 0, 5 or 60 s), and none of nine that paused it.
