# Bug 420: after `accept-loss`, write-back waits without end for a large write whose last copy has rotted

Status: fixed.

## How it showed

In an attack on the fix for [bug 330](330-salvage-trusts-bad-reads.md), in the simulator. It is that bug's case of rot, with the hosts destroyed before any write-back. Two minutes after `accept-loss` the write was still unwritten.
It takes more than two losses. By the code, the write's intact blocks are kept waiting with the bad one, and the disk's writes must stop once its log is full. Neither was run.

## Cause

`load_staged` read a piece of a staged object whole, and wrote blocks off only if no member had any copy of that object (`is_gone_for_good`). A copy with one bad block can't be read, and isn't gone. That was so before bug 330's fix too.

## Fix

A writer that finds the blocks neither in a whole staged copy nor in their real object takes them one by one from what is left of the staged copies. It writes the rest off once every member is sure that it has
none of *those blocks* intact (`LacksBlocks`, as in bug 330), first in the staged object and then in the real one.

That alone left health `degraded` for good. The damaged staged copy is kept, for a host that may rejoin ([bug 231](231-staged-write-stays-lost.md)), until three copies of the real object say that they need nothing of it.
Once that object had been overwritten and freed, none could. So an audit now frees a listed staged object when a checkpoint proves the real one dead (`gateway/audit.rs`).

## Cost

A writer whose inherited blocks can't be found makes more calls at each try. No format changes.

## Tests

`a_salvage_does_not_wait_for_a_staged_block_that_has_rotted` was the expected failure. It now also checks that the write's other blocks are read, and that health is ok once it has been overwritten, which failed without the change to the audit.

## Attack

A review lost three of five real hosts under large writes, five times. In four it also spoilt a block of each of several late writes in the survivors' files. No block that it sampled was wrong, or of another moment than the rest,
and overwriting the disk brought health back to ok. Blocks beside a spoilt one were read, with two exceptions that weren't traced: the very last write of one run, and one slot of another, whose homes may all have been lost.

The changed test asks for more than before.
