# Bug 666: a node denies having a write that is in a patch on its second drive

Status: fixed.

## How it showed

A developer tested a lead from a tester's reading, on one node's drives. Two drives each had one write of an object. The node said that it had no intact copy of one of them, and didn't export it.

The rest is by reading. An object stays split like that while there is no room to unite it. A new writer then couldn't find an inherited staged write that had been moved into such a patch, and after an accepted loss would write it back as damaged if no other node had it.

## Cause

`Resend` and `LacksBlocks` were answered from the node's best copy alone.

## Fix

Both look at every copy on a drive that serves (`drives/copies.rs`).

`kelpie check` still judges a node by its best copy. By reading, that can only count too few copies, and it names bytes as lost only if no node has any copy.

## Cost

One more map is read for each further copy. No format or protocol changed.

## Tests

`a_write_is_found_in_a_patch_that_has_yet_to_be_united_with_the_best_copy` fails without the fix. No whole cluster was taken through the case.

## Attack

A tester read the fix, and found nothing. The case was not run on real processes.
