# Bug 2603: a block that is read from a cache after `accept-loss` later becomes an error

Status: fixed.

## How it showed

In an outside test of `accept-loss`. A guest stayed connected while three hosts of eight were lost. All 200 blocks read back after the command, and three were errors once its node had restarted (2 runs of 2). That breaks D25.

## Cause

A disk whose log needs no salvage keeps its gateway's cache, which had the last copies. Nothing stores them again.

## Fix

Every node empties its caches when it is asked to salvage, which `accept-loss` waits for. That covers inodes' pages too, since a lost page hides all its blocks. So what reads once the command has returned is on a drive.
A node of 0.3.0 doesn't do so, and must be restarted for the same effect.

That destroys the last copies, and gives a running guest its errors sooner. So the preview and the runbook say to copy from within the guests first.

A busy disk could also have saved a lost page by chance, by rewriting it from the cache. That chance now ends with the command. Pages never change, so storing the cached ones again should be possible. That became [bug 4244](4244-accept-loss-drops-a-block-map.md).

Thought about only: storing the cached blocks again. As new writes they would change the disk's last writer, make its saved guest stale, and miss the snapshots. At their old versions they need a holder that takes a gateway's word for old data, and a cache has only a few of an object's blocks.

## Cost

Every guest's reads are cold for a while after `accept-loss`.

## Tests

`salvage::last_copy::a_block_whose_last_copy_is_in_a_cache_reads_the_same_after_its_gateway_restarts` was the expected failure. No test loses a cached page.
