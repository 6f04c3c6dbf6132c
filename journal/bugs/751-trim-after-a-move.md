# Bug 751: after a restore or a move of all folders, a full cluster refuses trims

Status: fixed.

## How it showed

An attack on [bug 750](750-backups-made-in-turn.md#attack)'s fix found it, on real processes, and it is new with that fix. Five full hosts' folders were moved. The disk read well, but a trim failed after 25 s, in two runs of two. Before the fix it succeeded at once.

## Cause

A disk took no change until it had skipped the positions that may have been used. That took a checkpoint, for which there was no room.

## Fix

No positions are skipped any more. A [branch](../branches.md) is one record, and keeps the trim and everything else from a later backup's blocks. The trim then frees its blocks ahead of its checkpoint, as in any full cluster.

## Tests

`a_full_cluster_takes_a_trim_after_its_folders_have_been_moved` passes unchanged. `a_full_cluster_takes_overwrites_after_a_power_cut` is for what branches would otherwise cost there.
