# Bug 330: `accept-loss` writes off a large write whose last holder has bad reads at that moment

Status: open.

Known issue: If a disk's gateway and most of its log's keepers are destroyed just as a large write is being written back, and the one host left with that write has failing reads while `accept-loss` runs, the write stays an error after the drive has recovered.

## How it showed

In an attack on the fix for [bug 325](325-promoted-write-on-a-draining-node.md), in the simulator. It is that case, with a holder whose reads fail during `accept-loss` in place of one that is draining. It takes three losses, and gives errors but no wrong data.

## Cause

A holder answers `Resend` without the blocks that it can't read, whatever the reason, and `load_staged` takes that for proof. The salvage then stores them as damaged in a new object, so the old object's are never read again.

## What was tried

No fix has been tried. Waiting for every copy that covers the block wouldn't do, since a block that has really rotted would then stop the disk's writes for good.
Before writing a block off, `promoted` could ask each holder for `Store::has_any_intact`, which fails unless the drive can be believed, as a rejoin does ([bug 202](202-rejoin-trusts-its-own-bad-read.md)). That needs a new call.

## Cost

None.

## Tests

`a_salvage_does_not_write_off_a_promoted_write_after_bad_reads` is expected to fail, and does in four seeds of four. Its control passes.
