# Bug 1886: many disks, and listings of them, take a node past its bound on memory

Status: partly fixed.

Harm: stop.

Known issue: **Memory.** With over 100,000 disks on a handful of hosts, a node can exceed its memory bound, by about 2.6 KB for each log that it keeps. Allow for that in any limit on its memory.

## How it showed

An outside test of stress: 250 listings of 40,000 disks took a node to 1,687 MiB, against 768.

## Cause

By reading: each caller's whole list is built at once, under no budget. Each log that a node keeps costs about 2.6 KB too.

## Fix

Four long listings are built at once, and tenants take turns. Turns aren't enough, since a reply stays in memory until its client has read it. So replies also take room, by their size, which the operator and tenants have apart. [The bounds](../../docs/internals/bounds.md) have the figures.

A page or a selection of up to 128 disks needs no turn, so that libvirt's hook waits for nobody. A selection with no limit costs one more query, to find out whether it is that short.

The outside test's script now peaks at 342 MiB, in one run. Two of its 250 callers were refused as busy. Nothing has been tried for the logs.

## Tests

`listings_that_are_not_read_hold_only_a_share_of_the_nodes_memory` fails without the fix.
`the_logs_of_a_hundred_thousand_idle_disks_fit_in_the_memory_of_one_of_three_nodes` is expected to fail. It counts what a simulated node allocates for 2,000 more logs, which is 2,615 bytes each, and scales that up.
