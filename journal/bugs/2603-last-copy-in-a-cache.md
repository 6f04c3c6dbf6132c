# Bug 2603: a block that is read from a cache after `accept-loss` later becomes an error

Status: open.

Harm: error.

Known issue: After `accept-loss`, a guest that has stayed connected can read lost blocks from its node's cache, until they leave it. Go by `kelpie check`, and not by what reads.

## How it showed

In an outside test of `accept-loss`. A guest stayed connected while three hosts of eight were lost. All 200 blocks read back after the command, and three were errors once its node had restarted (2 runs of 2). That breaks D25.

## Cause

A disk whose log needs no salvage keeps its gateway's cache, which had the last copies. Nothing stores them again.

## Why it stays

Nothing was built. Emptying the cache would keep D25, but only by destroying the last copies, and giving a running guest its errors sooner. Storing them again needs a writer that can put a block back at an old version, for snapshots too, and there is none.
No answer is wrong, and `check` names the blocks all along.

## Tests

`salvage::last_copy::a_block_whose_last_copy_is_in_a_cache_outlasts_its_gateway` is expected to fail.
