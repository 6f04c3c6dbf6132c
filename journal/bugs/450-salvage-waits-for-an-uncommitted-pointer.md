# Bug 450: after `accept-loss`, a disk takes no writes because of a large write that was never saved

Status: fixed.

## How it showed

The developer of [bug 430](430-salvage-shows-a-lost-write.md)'s fix found it by reading, and then showed it in the simulator. It is that bug's case, with the later write going to other blocks of the same slot.
`accept-loss` succeeded, and the next write timed out.

## Cause

The salvage took up pointers that had never committed, and whose staged objects had been freed. It gives such a block up only when every holder of the real object says that it lacks it (`LacksBlocks`).
A holder answered for whatever a read at the pointer's position would get. Its copy covered that position, and had an earlier write of the block, so it always said that it had one, and never sent it.

## Fix

A holder answers for the write at exactly that position (`Store::has_any_write_intact`), which is all that the writer would take. It still can't say that it lacks a block which its drive fails to read just now.

## Cost

The pointer's blocks are errors until they are overwritten.

## Tests

`salvage::uncommitted::a_salvage_does_not_wait_for_a_pointer_whose_position_went_to_other_blocks` failed without the fix.

## Attack

A tester only read this fix, and didn't make the case on real processes. Two real salvages with committed pointers ended, and their disks took writes.
A node with several drives answers from its best copy alone, as it did before. The test that was changed has twice the seeds, and the same assertions.

Another tester made the case twice on twelve real nodes, with eight large writes unanswered. After `accept-loss` their blocks were errors, and a write over them took 0.03 s and read back right. The old program wasn't run.
