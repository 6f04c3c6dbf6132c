# Bug 430: after `accept-loss`, a lost write shows although an earlier one doesn't

Status: open.

Known issue: if `accept-loss` has to salvage a disk's log from keepers that had been away since a gateway died in the middle of large writes, a few blocks may have data from a later write that was otherwise lost. The disk is then in a state that it never had. Check its filesystem, or restore it from a backup.

## How it showed

In a review of [bug 325](325-promoted-write-on-a-draining-node.md), in the simulator. A gateway died with staged writes whose pointers only two keepers had, and those went down. The next gateway saved one block, and then overwrote the blocks of those writes. All its keepers were destroyed, and the two returned.
After the salvage, the first block was as it had been before, and the blocks of one pointer had the last write's data. [Blocks of lost records should never show](../../docs/objects.md).

## Cause

An audit had freed the staged objects, so the salvage looked for their blocks in the real object, as it must if they were written back (`promoted` in `holder/client/inherited.rs`).
It knows a block there only by its index and position. The pointers had never committed, so the next writer had used the same positions for other writes.

## What was tried

Nothing was built. The keepers that are left can't tell whether a pointer committed, and not to look would lose saved writes, as in bug 325.
One fix is left to try: put a checksum of its blocks in each pointer, and take only blocks that match it. That changes the log's format, and must allow for a write of which only some blocks are left.

## Cost

None.

## Tests

`salvage::uncommitted::a_salvage_takes_no_lost_write_for_that_of_an_uncommitted_pointer` is expected to fail. Its control has no writes under way.
