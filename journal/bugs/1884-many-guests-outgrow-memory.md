# Bug 1884: a node with thousands of guests outgrows its bound on memory

Status: partly fixed.

Harm: stop.

Known issue: **Memory.** With thousands of guests writing at once, a node can exceed its memory bound by up to 128 KiB for each. Allow for that in any limit on its memory.

## How it showed

An outside test of stress: 4,000 guests took a node to 993 MiB, against 768.

## Cause

By reading: each connection may hold 64 KiB whatever the budget says, as much again for reading ahead, and has a buffer of that size. The bound allows for none of these.

## Fix

Beyond 512 connections the floors shrink, down to 8 KiB, and what a connection reads ahead or keeps in its buffer shrinks with them. A write's piece is still 64 KiB, and the gateway holds one more for each disk.

Smaller pieces were tried, and undone. While the cache is full each piece waits for a write-back of its own, and an I/O error is worse than the memory. All these runs were on a busy machine, so they show a risk and prove nothing:

| Pieces | Guests | Peak, MiB | Runs with an I/O error |
|---|--:|--:|---|
| 64 KiB, before the fix | 4,000 | 1,035 | 1 of 2 |
| 8 KiB | 4,000 | | 1 of 1 |
| 32 KiB | 4,000 | | 1 of 1 |
| 64 KiB, before the fix | 3,000 | 755 | 0 of 3 |
| 32 KiB | 3,000 | 575 | 2 of 5 |

The runs with 3,000 are an outside test's, with its own load. With the present form, 4,000 guests took a node on 14 busy cores to 1,312 MiB, and to 869 with [bug 2700](2700-spool-threads-outgrow-memory.md)'s fix, in one run each and with no I/O error.
That was a copy of the first case which reserves 1,000 of the disks, since URLs now get only three quarters of a node's connections.

## Tests

`the_floors_shrink_once_thousands_are_connected`. `the_most_connections_that_a_node_takes_stay_near_its_budget` is still expected to fail: the first connections keep what they took before the others came.
