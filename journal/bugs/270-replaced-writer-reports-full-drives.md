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

CI's sweep with `--fill` is the test. Seed 35 failed in a build whose only difference was this fix, with the session in the state described, and passed with it. So did the 1,160 seeds from zero.
Seeds shift, and there is no script for it: one that cut the writer off while the disk was deleted passed without the fix too, so it wasn't kept.
