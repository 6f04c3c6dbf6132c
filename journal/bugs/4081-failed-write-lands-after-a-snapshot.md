# Bug 4081: a write that has failed takes effect after a snapshot has shown it lost

Status: partly fixed.

Harm: data.

Known issue: A write that has failed can still take effect, even though a snapshot that was taken after the error lacks it. That takes a later write which is still waiting, and either covers part of one of its 4 KiB blocks while their gateway is cut off, or waits with it for room on full drives. It never lands on a later write, and the snapshot doesn't change. After an I/O error, read the disk itself to learn what it holds, or use `--outage wait`.

## How it showed

In [an outside test](../outside-release.md), a mapped disk's gateway was starved of CPU, and writes failed. Two snapshots that were taken after two of those errors lacked both writes, and later ones had them. It then showed at the first try over both NBD and vhost-user:

1. Attach a disk at a gateway-only node, with `--outage fail`, and write `A` to block 0.
2. Cut that node off, and write `B` to block 0. That fails after 25 s.
3. Take a snapshot through another node. Its block 0 has `A`.
4. Mend the link, and write to some other block. The guest's block 0 now has `B`.

That breaks D12, if a snapshot's read counts as one that shows a write to be lost. Nothing in that promise says otherwise. D13 holds. With a migration's destination as the reader in step 3, the block stayed `A`.

## Cause

`DiskState::resume` appended again every change of the attachment that the new session lacked, whether or not anybody still waited for it. Only writes that were withheld for lack of room were given up, once none was awaited. Another node's takeover for a snapshot leaves the attachment in force.

## Fix

`resume` leaves a lost record out, unless one of these holds:

| The record | Why it stays |
|---|---|
| is an awaited write's | That write is about to be answered. |
| changes a block that an awaited write covers only in part | It may be the only record with that write's bytes for the block. |
| was ever committed | It may have been answered or read. The attachment remembers the highest such serial, since the next session may end before it has saved the record again. |

A write that has filled an edge, and has no record yet, fills it again if any record was left out meanwhile. That has a counter of its own, since the mark that an abandonment leaves would turn timeouts into `ENOSPC`.

The scripts are in `failed_writes.rs`. Six of them fail without the fix. A seventh guards the second row, and a unit test of the state guards the third. On real nodes, [an outside test](../outside-release.md#the-final-build) found that the steps above now leave `A`.

A wrong guess: the first scripts sent the later write 24 s into the cut. By then the writer had deposed itself, so that write had no record, and the expected failure passed. They now send it after 10 ms, and give the first write up after 1 s.

## What is left

Each has an expected failure. Neither fix was tried, since a mistake in either could lose an answered write, and the release was about to be frozen.

| Case | Why it is left | A possible fix |
|---|---|---|
| An awaited write has a record with an edge in a block of the failed one (`failed_writes.rs`). | That record has the failed write's bytes, so leaving the earlier record out wouldn't remove them. Filling the edge again needs a read, and `resume` can't wait. | Make the awaited write again from its own bytes, ahead of every later write to its blocks. |
| The keepers are full, and the failed write is withheld together with an awaited one (`full_vms.rs`). | A snapshot passes withheld writes, and they are given up only when none is awaited. No takeover need lie between the error and the snapshot. | Apply the same three rules to the withheld records whenever a write ends, and in `resume`. |
