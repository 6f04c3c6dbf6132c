# Cold reads of large disks, and of disks with many snapshots

## Inode pages that don't fit

**Problem.** By arithmetic, a host's 67 full disks of 100 GB have 26 MB of inode pages, and the cache had 28 for them. But a slot in scattered pieces needs a bitmap, as do the slots in which a clone has
overwritten some of its image. If all do, the pages take 230 MB. Most cold reads then waited twice: for a page, and for the block.

Two ways were only thought through. Letting pages borrow from the cache of blocks would break the memory bound, since that cache's slab never shrinks, and would still fit only half. Leaving masks out of the inode
would have holders answer for zeros, which they must never do.

**Choice.** Keep a guess for each large page, and read the block beside the page, as the store does with its leaves. A guess takes what a full page does, so a host's all fit. Small pages and guesses come first, and large pages have what is left.
To leave some, inodes now have 3/8 of the clean cache instead of a quarter: 48 MiB by default, and blocks 80 instead of 96.

| A cold read's median wait: with many pages of bitmaps, over that with a few | Before | Now |
|---|--:|--:|
| Six nodes on a busy machine, with an eighth of a host's cache and pages (`scripts/inode-costs scattered`, two runs each) | 1.9, 1.9 | 1.4, 1.5 |

What is left wasn't profiled. The page is still fetched and checked, and is five times the size of the block. A guess names a slot's largest layer, so a clone's read of the other still waits twice when its page has gone.
Random seeds have no page large enough for an outline; `inodes.rs` has a script, which fails if guesses are never made, or are believed.

## Reads with 1,000 snapshots

`scripts/inode-costs reads`: two disks of 1 GiB get the same writes, and one has a snapshot after each 800. Half of the writes go to two slots, which end with about 180 versions of each block. Six nodes on tmpfs, on a busy machine;
each figure is the median of eleven pairs of one second. The second column has `KELPIE_STORE_MEMORY=512K` and `KELPIE_BLOCK_CACHE=64K`.

| Speed, over that with no snapshots | Maps cached | Hardly anything cached |
|---|--:|--:|
| 4 KiB anywhere: depth 1; 32 | 1.00; 0.96 | 0.97; 0.99 |
| 1 MiB in order | 0.95 | 0.92 |
| 4 KiB of a hot slot: depth 1; 32 | 1.06; 0.93 | 1.02; 0.54 |
| 128 KiB of the hot slots | 1.40 | 0.68 |

The old store's half speed is gone, since a read needs one leaf however many there are. The two low figures are for slots whose maps are 180 times as large as the other disk's, which still fit in the tiny cache.
So they compare a read that loads a leaf with one that doesn't. In a profile, decoding leaves took 8% of the nodes' time, and walking the root's long list of leaves about 12%. Neither has been mended, and the goal of 0.9 is missed there.

## Takeovers

A successor reads one list for each 64 snapshots, 32 at a time, so we expected nothing, and found nothing. After SIGKILL of the gateway, opening the disk elsewhere and writing took 3.6 s with no snapshots,
2.0 with 1,000 and 2.1 with 10,000 (`scripts/inode-costs takeover`, one run each). The simulator holds 10,000 to 5 s with the gateway frozen.
