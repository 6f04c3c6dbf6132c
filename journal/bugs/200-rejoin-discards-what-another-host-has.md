# Bug 200: a host that rejoins writes off a block that the next one has intact

Status: fixed.

## How it showed

In a review of [bug 145](145-rejoin-drops-a-copy-before-it-is-used.md)'s fix. The survivors had a patch. On two of the three hosts that were given up, a lost record had overwritten one of the older blocks, and the third had missed that.
If the two rejoined first, the block was an error for good, although the third brought it back.

## Cause

The first to rejoin filled the hole, with a *discarded* block for the write that it no longer had. That counts as neither a hole nor damage, so the third dropped its copy. Nor could its block have been merged, since *discarded* beats *data*.

## Fix

The block that stands in is *damaged* instead (`Part::cut`). Any later rejoin mends it, and keeps its copy until it has.

Most such blocks stand for no write at all. So a holder's audit now also discards the damaged blocks that no inode needs, which it used to do only along with leaked data (`node/src/leaks.rs`).

## Cost

After a rejoin, `status` may report damaged copies, and name their disk, until the audit has run, which it does every 5 s. By reading, a disk whose salvage lost a clone's hold frees nothing, so there that lasts until the clone is flattened or deleted.

## Tests

In `salvage::rejoining`, `a_block_that_only_one_of_the_hosts_that_rejoin_has_intact_returns_in_whatever_order_they_come` fails without the fix. `health_returns_when_a_block_that_no_rejoin_brought_back_is_overwritten` checks the way out
if nobody has the block. Without the audit's part, health never returned in four tests of that module. [Bug 201](201-rejoin-keeps-a-lost-records-block.md) is what is left.
