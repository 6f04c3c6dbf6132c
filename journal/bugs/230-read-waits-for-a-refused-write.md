# Bug 230: on full drives, a read waits for a write that finds no room, and can fail with it

Status: open.

Known issue: While drives are full, a read of a block that a waiting write covers waits with that write, for up to 25 s, and fails with ENOSPC if both were sent together. Other blocks are read at once. Nothing is lost.

## How it showed

In [the check of the promises](../promise-checks.md), another program filled the drives of all four hosts. An NBD client of a bare name sent three writes and five reads of the same blocks together. The first write was saved.
The other two, and all five reads, got ENOSPC after 25.0 s. S18 says that full drives refuse writes and nothing else.

A probe aimed at it filled four drives, and wrote one block until a write had waited 3 s. On other connections, a read of that block then took 21.8 s, and a read of another took none.

## Cause

It wasn't traced. Reads seem to wait for unanswered writes that overlap them, even those that are [withheld](46-full-writeback-disk.md) for lack of room.

## What was tried

Nothing.

## Tests

`a_block_can_be_read_while_a_write_to_it_waits_for_room` is expected to fail. Its control, which reads another block, passes.
