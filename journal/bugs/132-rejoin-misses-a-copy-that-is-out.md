# Bug 132: hosts that rejoin destroy surviving blocks whose only copy is on a node that is out

Status: fixed.

## How it showed

In a review of [bug 18](18-returning-hosts-replace-blocks.md)'s fix. Recovery was paused after a salvage, and the one survivor with some slots went out. The lost hosts rejoined, and then it returned. Three slots that had been readable were errors for good.

## Cause

Screening asked only the first eight nodes that were up, and the homes. Finding no copy, a rejoining node kept its own, whose blocks from lost records then replaced the survivor's.

## Fix

It asks every member (`Holder::copies_elsewhere`).

## Cost

Availability: a node that rejoins with old objects of a salvaged disk serves none until every member has answered or been removed. `status` says so. Speed: a call to every member for each such object.

## Tests

`salvage::rejoining::hosts_that_rejoin_replace_no_block_whose_only_copy_is_on_a_node_that_is_out` failed without the fix.

## Attack

A review ran rejoins while the only surviving copy had rotted. The good copies were dropped if nothing had read it, which is [bug 144](144-rejoin-trusts-an-unread-copy.md), or if its drive was full, which is [bug 145](145-rejoin-drops-a-copy-before-it-is-used.md).
