# Bug 325: a large write can't be read, or is written off by a salvage, although a draining node has it

Status: fixed.

## How it showed

In a review, and then in the simulator. A staged write had been written back, and its checkpoint was waiting for another slot. One holder was drained, and the writer and another holder were destroyed.
Reads of the write failed until recovery had moved the object. If the log needed `accept-loss` too, they failed for good: the salvage stored the blocks as damaged, in a new object.

## Cause

Write-back empties the staged object, so a successor looks in the real one. It asked only the first eight nodes that are up, which leaves out those that are draining or marked down.
And it took silence from those eight for proof, since every member had said that the *staged* object was gone.

## Fix

If those nodes lack a block, every other member is asked whether it has the object, and then for the block. A block is written off only if all of them answered (`holder/client/inherited.rs`).

## Cost

A takeover that can't find a staged write asks every node, within the existing limit on such broadcasts.

## Tests

`copies::promoted_writes` in the simulator. Both cases fail in four seeds of four without the fix, and the control passes. A node that is marked down while it runs takes the same path, and has no test of its own.

## Attack

A review read the search against nodes that are out, silent or rejoining, and found only what is [bug 330](330-salvage-trusts-bad-reads.md). It ran nothing new.

A later review showed that the search can take the wrong write, which is [bug 430](430-salvage-shows-a-lost-write.md).
