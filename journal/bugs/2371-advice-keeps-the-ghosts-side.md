# Bug 2371: `status` advises a choice of history that undoes saved writes

Status: fixed.

## How it showed

A reader of the fixes for forks suspected it, and the simulator showed it. Two hosts went back to snapshots, resumed with two stale ones, and met the real cluster. `status` said to name both sides in `accept-loss --keep`. The disk then read as of the snapshots. No release had this.

## Cause

That advice was written for [folders that were only moved](2279-moved-folders-fork-busy-disks.md), but covered restored hosts too. With both sides named, the newer branch wins, and that is the ghosts'.

## Fix

`status` and the runbook say to name the side that has no restored host, and both only if none was restored. The command still accepts both sides here. Refusing that when the winning roster is known to be old hasn't been tried.

## Tests

`ghosts_that_have_begun_no_era_replace_none_of_the_real_clusters_logs` now requires that advice, and follows it. With the old advice followed instead, it read the older block.
