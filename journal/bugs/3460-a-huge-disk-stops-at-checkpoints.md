# Bug 3460: a huge disk's writes stop for 200 ms whenever its inode is stored

Status: fixed.

## How it showed

A disk of 16 TiB that was written at random, at 3,300 I/Os a second on 12 nodes, had a write p99 of 227 ms. One of 100 GiB had 5.5. The writes waited for `dirty_memory`.

## Cause

The first guess was that no holder answers while pages are read and rewritten, so the throttle hands nothing out. A trace of each checkpoint's phases showed otherwise: folding took only 40 to 140 ms.
But every third checkpoint began with the disk's allowance 91% full, and not 40%. The record that stores the inode is charged at once for all the pages that earlier checkpoints had patched, which is some 32 MiB. That counted towards the 64 MiB that bound a tail, and writes are throttled from 85%.

## Fix

That charge still counts against the node's memory, but not against the tail's bound. The bound is there to keep takeovers short, and a takeover doesn't rewrite those pages before it serves.

| One run each, on a crowded machine | 100 GiB: write p99, ms | 16 TiB | Writes throttled |
|---|--:|--:|--:|
| Before | 5.5; 10 | 227; 294 | 2 to 3% |
| After | 5.2 | 10.9 | none |

So the ratio is 2.1, against a target of 2. Reads rise alike, from 5.2 to 11.9 ms, so the rest is probably the work of 2.4 KB of inode for each I/O. That wasn't traced.
Storing the inode at every checkpoint was only thought about. It would shrink the lump, but triple the rewriting on disks of a few TiB.

A node whose memory is nearly full can still be throttled by the lump. Several such disks on one gateway turned out to be [bug 4246](4246-group-takes-the-guests-memory.md), whose fix replaces this one.

## Tests

`storing_a_huge_disks_inode_holds_up_no_write`.
