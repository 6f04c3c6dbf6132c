# Bug 420: after `accept-loss`, write-back waits without end for a large write whose last copy has rotted

Status: open.

Known issue: if three hosts are destroyed before a large write is written back, and a block of it has rotted on the one holder that is left, the disk's write-back stays stuck even after `accept-loss`.

## How it showed

In an attack on the fix for [bug 330](330-salvage-trusts-bad-reads.md), in the simulator. It is that bug's case of rot, with the hosts destroyed before any write-back. Two minutes after `accept-loss` the write was still unwritten.
It takes more than two losses. By the code, the write's intact blocks are kept waiting with the bad one, and the disk's writes must stop once its log is full. Neither was run.

## Cause

`load_staged` reads a piece of a staged object whole, and writes blocks off only if no member has any copy of that object (`is_gone_for_good`). A copy with one bad block can't be read, and isn't gone. That was so before bug 330's fix too.

## What was tried

No fix has been tried. The writer could fetch the blocks that can be read, and ask every member `LacksBlocks` about the rest of the staged object. `promote_late` must then let go of a staged copy that is itself damaged.

## Cost

None.

## Tests

`a_salvage_does_not_wait_for_a_staged_block_that_has_rotted` is expected to fail. `control_with_a_staged_write_that_is_intact` passes.
