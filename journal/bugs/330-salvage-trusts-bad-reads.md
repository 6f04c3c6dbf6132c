# Bug 330: `accept-loss` writes off a large write whose last holder has bad reads at that moment

Status: fixed.

## How it showed

In an attack on the fix for [bug 325](325-promoted-write-on-a-draining-node.md), in the simulator. It is that case, with a holder whose reads fail during `accept-loss` in place of one that is draining. It takes three losses, and gives errors but no wrong data.

## Cause

A holder answers `Resend` without the blocks that it can't read, whatever the reason, and `load_staged` takes that for proof. The salvage then stores them as damaged in a new object, so the old object's are never read again.

## Fix

Before it writes a block off, the writer asks every node that may have it whether it is sure that it hasn't (`LacksBlocks`). A node is sure if all its drives serve and none has a copy, if its drive can be believed and the block is bad,
as for a rejoin ([bug 202](202-rejoin-trusts-its-own-bad-read.md)), or if the copy's map is on bad sectors. Until then the block stays a pointer, and write-back tries again.

## Cost

One new call. After `accept-loss`, such a disk's write-back waits for as long as one of those nodes has a drive that is stalled or can't be read.

## Tests

`a_salvage_does_not_write_off_a_promoted_write_after_bad_reads` was the expected failure, in four seeds of four. `a_salvage_does_not_wait_for_a_promoted_block_that_has_rotted` checks that a real loss doesn't stop write-back, and fails if a holder never says that it is sure.

## Attack

A review ran the case with garbled reads and blank reads, which lose nothing, and with a bad sector, which isn't waited for. Rot in a write that is still staged was waited for without end: [bug 420](420-salvage-waits-for-a-rotten-staged-block.md).

It read, and didn't run, two narrow gaps. A node beyond the first five whose drive stalls between `is_gone_for_good` and `promoted` shows no copy, and so isn't asked `LacksBlocks`.
And a node answers that from its best copy, though a patch on another of its drives may have the block.
