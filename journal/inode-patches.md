# What a checkpoint writes

**Problem.** Every checkpoint rewrote each inode page that a write had touched, a root that listed all pages, and the list of all snapshots. One 4 KiB write sent
1.2 MB on a 16 TiB disk, and 2.5 MB on a disk with 10,000 snapshots. The fold copied whole pages, and could hold the thread for 28 ms. And a decoded page took up to 184 bytes a slot, so
a host's inodes didn't fit in its cache.

## The race

Both rivals have a level of directories under the root, which a snapshot needs anyway.

1. *Small pages, stored at every checkpoint* (5730bce, taken out by 53046b4). A page has 16 slots, so it always fits in a block.
2. *Patches in the checkpoint* (95c4918). Pages of 128 slots are rewritten only at a snapshot, or when the writer logs `StoreInode`.

`scripts/inode-costs`, on six nodes of one busy machine, on tmpfs, one run each. The disks were partly written at random beforehand.

| One copy of checkpoints and inode | Small pages | Patches |
|---|--:|--:|
| For each byte, at 35 random writes a second to 12.5 GiB | 0.43 | 0.04 |
| The same, to 100 GiB | 0.92 | 0.08 |
| One write to 16 TiB, bytes | 25,002 | 111 |
| A snapshot after that, bytes | 141 | 12,695 |
| All bytes sent to other nodes for each written: 12.5 GiB; 100 GiB | 5.5; 7.4 | 4.6; 5.4 |

Before either, the last row was 5.2; 6.0. So small pages were worse than what they replaced: scattered writes share large pages, but each gets a small one to itself, and that is still a whole block.

**Choice.** Patches. They are sent again with each checkpoint, so they are kept only while they are under an eighth of its data. Waiting until resending has cost as much as a rewrite is
cheaper on paper, but would have a lone write resend a megabyte, hundreds of times over. It wasn't built. The decision is a record, so the fold stays a function of the log.

A page is born at the last write that it includes, and not at the record that stores it. A salvaged log uses positions again until it leaps, and could otherwise give two different pages one id.

## The list of snapshots

All but the newest went into objects of 64 (f7f1530), and a command's ticket no longer fetches the list. With 10,000, a write's checkpoint takes 7.5 KB and a deletion's 11.7 KB. Before, each sent over 2 MB.
No rival was built. Having keepers store the differences between checkpoints would spare a takeover from reading objects, but the log would have to track which keeper has which base.

## The fold's CPU

`cargo run --release -p kelpie-inode --example fold` gives the first two columns, less checksums, with the inode stored at every third checkpoint of 48 MiB. The old fold was measured with the system's allocator,
and the new with the node's. The last column is the `inode` crate's own functions in a profile of a node under fio, which leaves out allocation and reference counts.

| µs a block | Before | Now | Now, in a node |
|---|--:|--:|--:|
| Random 4 KiB, 1 GiB | 0.30 | 0.12 | 0.5 |
| Random 4 KiB, 100 GiB, full | 1.7 | 0.5 | |
| Random 4 KiB, 100 GiB, partly written | 4.3 | 0.8 | 1.0 to 1.1 |
| 1 MiB | 0.15 | 0.04 | 0.05 |

The first rewrite edited slots in log order, and took 1.6 in a node on the large disk. The profile was flat, and heaviest at each first touch of memory. Applying edits a page at a time (f9de2b3) brought
that to 1.0, and raised the small disk from 0.3 to 0.5. Sorting each page's edits first was tried and dropped: it made the small disk's steps longer.
99 steps in 100 now take under 100 µs. One in a thousand takes 160 to 320, and we didn't find out why: splitting the first scan of the records changed nothing.

## The cache

Pages stay encoded in memory. With 4 MiB for inodes, which is an eighth of the default, and one block written in every slot:

| Reads from holders, for a guest's cold read | Before | Now |
|---|--:|--:|
| 7 disks of 100 GB | 1.9 | 1.0 |
| 28 disks | | 1.6 |

Slots that random writes have left half filled need 128 bytes of bitmap whatever we do, so 67 such disks don't fit, and most of their cold reads are two. [Those are now made together](inode-outlines.md).
Reads with 1,000 snapshots ran at 1.03 of those with none, and 0.96 before: on a 512 MiB disk at depth 1, the gateway never was the cost.

## What it costs

- A small disk's inode is only in its log, so tests that destroy an inode must take a snapshot first.
- If a page loses all three copies while it has a patch, the next snapshot or `StoreInode` stops the disk's write-back. Before, that took a further write to that page's part of the disk.
- A disk with over 127 snapshots can't be taken over until its lists are read.
- Audits fetch pages and checkpoints all the time, which makes a cluster's traffic uncertain by a few MB. So we added `kelpie_checkpoint_bytes_total` to measure this.
