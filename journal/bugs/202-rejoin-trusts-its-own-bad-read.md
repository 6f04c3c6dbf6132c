# Bug 202: a host that rejoins drops the last good copy of a block after a few seconds of bad reads

Status: fixed.

## How it showed

In a review of [bug 145](145-rejoin-drops-a-copy-before-it-is-used.md)'s fix. The hosts that rejoined were waiting for a full survivor to take a block that had rotted there. Each one's drive failed its reads for 5 s, and the block was an error for good.

## Cause

So as not to wait for a block that it lacks too, the node read its own, and took a failure for the answer. A failed read [proves nothing](../../docs/internals/objects.md#bad-reads), and a node that waits asked again each second.

## Fix

`Store::has_any_intact` says no only on the evidence that a start needs: the same wrong bytes twice, or a bad sector, while the witness reads well. Otherwise the node keeps its copy, and `status` names it.

## Cost

Speed: a block that is bad on the rejoining node too is read several times.

## Tests

`salvage::last_copy::hosts_that_rejoin_keep_a_block_that_their_own_drives_misread_for_a_while` failed without the fix. It tries reads that fail, are garbled and are blank.
The control, `hosts_that_rejoin_do_not_wait_for_a_block_that_they_lack_too`, now also has bad sectors.

## Attack

A review read `has_any_intact` for a *no* that rests on a failed read, or on a block that has moved, and found none. It ran nothing new.
