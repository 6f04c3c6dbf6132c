# Bug 200: a host that rejoins writes off a block that the next one has intact

Status: open.

Known issue: After `accept-loss`, a block that a lost write overwrote on some of the hosts which were given up stays an error if one of those rejoins before a host that has it intact, or together with it.

## How it showed

In a review of [bug 145](145-rejoin-drops-a-copy-before-it-is-used.md)'s fix. The survivors had a patch. On two of the three hosts that were given up, a lost record had overwritten one of the older blocks, and the third had missed that.
If the two rejoined first, the block was an error for good, although the third brought it back.

## Cause

The first to rejoin filled the hole, with a *discarded* block for the write that it no longer had. That counts as neither a hole nor damage, so the third dropped its copy. Nor could its block have been merged, since *discarded* beats *data*.

## What was tried

The block that stands in was made *damaged*, so that a later rejoin mended it. That passed this bug's test, but an older write could mend it too, and was then read ([bug 251](251-rejoin-brings-back-an-overwritten-block.md)). So it was undone.

A fix must take a block only from a host whose copy covers the hole from that block to its end. So the stand-in would have to record that end, and the block be stored under a position that isn't its own, or the hole would have to stay open for one block.
Both were only thought about.

## Tests

In `salvage::rejoining`, `a_block_that_only_one_of_the_hosts_that_rejoin_has_intact_returns_in_whatever_order_they_come` is expected to fail, and `..._returns_if_that_one_comes_first` is its control.
`health_returns_when_a_block_that_no_rejoin_brought_back_is_overwritten` checks the way out. [Bug 201](201-rejoin-keeps-a-lost-records-block.md) is the same with no surviving copy.
