# Bug 430: after `accept-loss`, a lost write shows although an earlier one doesn't

Status: fixed.

## How it showed

In a review of [bug 325](325-promoted-write-on-a-draining-node.md), in the simulator. A gateway died with staged writes whose pointers only two keepers had, and those went down. The next gateway saved one block, and then overwrote the blocks of those writes. All its keepers were destroyed, and the two returned.
After the salvage, the first block was as it had been before, and the blocks of one pointer had the last write's data. [Blocks of lost records should never show](../../docs/internals/objects.md).

## Cause

An audit had freed the staged objects, so the salvage looked for their blocks in the real object, as it must if they were written back (`promoted` in `holder/client/inherited.rs`).
It knew a block there only by its index and position. The pointers had never committed, so the next writer had used the same positions for other writes.

## Fix

A pointer has a **fingerprint** of each of its blocks: 32 bits of XXH3. A block in the real object is taken only if it matches. One for each block allows for a write of which only some are left.
It isn't the block's CRC, which costs nothing more, because all versions of a block that ends with its own CRC have the same one.

Only committed writes reach an object. So another block at the pointer's position proves that the pointer never committed, and that no guest was told that its write was saved.
That block is stored as damaged. A write that did commit matches, and is found as before.

## Cost

Format: a pointer is longer by up to 5 bytes for each block of 4 KiB, on the wire, in the keepers' files and in their memory. Speed: the gateway hashes every staged byte once more. That wasn't measured.
The blocks of such a pointer are errors until they are overwritten.

## Tests

`salvage::uncommitted::a_salvage_takes_no_lost_write_for_that_of_an_uncommitted_pointer` is the original case, and failed without the fix. It now also checks that the disk takes writes again. Its control has no writes under way.
Bug 325's tests, in `copies::promoted_writes`, pass unchanged.

## Attack

A review ran the case on twelve real processes, three times, with four large writes unanswered. No lost write showed: their blocks were errors, and could be overwritten. It didn't show that the old program fails those runs, which takes two writes at one position.
Eighty seconds of checked use with kills, snapshots and clones, and 20 freezes of a gateway under large writes, lost nothing. With the comparison of fingerprints taken out, the simulator's test fails.

The fix halved that test's seeds, and a later commit has put them back. By reading, a staged object needs no such comparison, since two writers never use one birth. Nothing was found.
