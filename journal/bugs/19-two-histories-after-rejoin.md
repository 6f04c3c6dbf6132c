# Bug 19: after a salvage and `--rejoin`, one snapshot reads differently on different nodes

Status: fixed.

## How it showed

A gateway and one keeper were cut off with unanswered writes. The VM went on among three other hosts, which were then lost. After `accept-loss` a snapshot was taken, and the three rejoined. The snapshot
then read as either history or as a mix, with health `ok`.

## Cause

The salvage took up records that were never committed, and wrote them back at positions where the three had other blocks. Copies with equal coverage differed, and nothing compared them.

## Fix

That of [bug 18](18-returning-hosts-replace-blocks.md). A copy that returns is trusted only up to the mark that the salvage began from, and not up to the salvage's own record.

The same cause remained for a holder that was never given up. That was [bug 99](99-two-histories-on-surviving-holder.md).

## Cost

As for bug 18.

## Tests

`salvage::rejoining::a_snapshot_taken_after_a_salvage_is_not_changed_by_hosts_that_rejoin_with_another_history`, with two controls. It reads through every node, and again with each holder stopped in turn.

It failed without the fix, with two readings.

## Attack

A review fixed the cause itself, as [bug 99](99-two-histories-on-surviving-holder.md): a salvage no longer stores anything at the old positions.
