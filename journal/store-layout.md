# The local store's layout

**The problem.** A host has 5 million objects and 5 billion blocks, 200 MB of memory for each TB, and 10 s to restart. The first store (up to fdcaa80) wrote every block to a fresh page, and cached whole block maps:
those of about 800 objects. A cold read waited for the drive nearly three times, and random writes left a disk in pieces for good.

All figures are from `crates/storage/store/examples/measure`, on a lone store, unless they say otherwise. They are single runs, on a 32-core VM whose load was mostly 20 to 60, at times far more, and whose drive was shared.
So counts are exact, CPU times may be off by half, and speeds mean little. CPU is user + system, on all threads. "Reads" and "writes" are operations.

## The race

af1971c has three layouts behind `--layout`, and 53479eb removes the losers. They share [paged maps](../docs/internals/store.md), the allocator and a cleaner, and differ in where an overwrite goes:

- **Out of place:** always to a fresh page, as before.
- **In place,** unless a snapshot keeps the old block. Then to a fresh page.
- **Copy away:** always in place, after moving a block that a snapshot keeps.

Each store was filled to 85%, and overwritten by uniformly random 4 KiB blocks. A snapshot was taken for every 3% of its size, and three were kept. Memory was 64 KiB, and 200 MB for each TB; the first store kept its own cache.

**30,000 MiB, on ext4.** The winner was overwritten three times, and the others twice, for want of time. `measure DIR --drive 30000 --layout L age --snapshots 3 --times N`

| | First store | Out of place | **Copy away** |
|---|--:|--:|--:|
| Reads for each block of a sequential read: fresh | 0.006 | 0.008 | 0.008 |
| aged | 0.908 | 0.921 | **0.009** |
| MiB/s: fresh, and aged | 1,673, 249 | 1,521, 371 | 2,398, 1,446 |
| Waits for a cold 4 KiB read, aged: mean, and most | 2.74, 3 | 1.94, 2 | **1.00, 1** |
| Its CPU, µs | 108 | 26 | 28 |
| Each block overwritten: writes, and reads | 0.92, 2.80 | 1.81, 1.80 | 1.05, 2.61 |
| bytes written for each | 1.20 | 1.95 | 2.65 |
| CPU with the snapshots' deletion, µs | 100 | 63 | 66 |
| Space over live data | 1.05 | 1.11 | 1.01 |

The winner's fresh figure was taken before the drive got busy. Minutes after its aged one, a fresh store with the same operations read at 1,521 MiB/s. The first store ran at a load of about 100.

**2 GiB, on tmpfs,** overwritten three times. The first store's cache held all its maps. Each cell has the reads for each block of a sequential read, the waits of a cold read, and the bytes written for each.

| | First store | Out of place | In place | **Copy away** |
|---|--:|--:|--:|--:|
| No snapshots | 0.97; 1.00; 1.03 | 0.96; 1.96; 1.53 | 0.008; 1.00; 1.15 | 0.008; 1.00; 1.15 |
| Snapshots | 0.94; 1.00; 1.05 | 0.90; 1.91; 1.83 | 0.90; 1.89; 1.83 | 0.009; 1.00; 2.44 |
| Snapshots, and 70% of the bytes staged, 32 KiB to 1 MiB | 0.65; 1.00; 1.04 | 0.45; 1.74; 1.43 | 0.45; 1.73; 1.43 | 0.032; 1.01; 1.73 |

**Choice.** Copy away, the only one that stays in order under snapshots. It pays with a read and a second write for the first change after each snapshot. This load is its worst, since nearly every write is such a change.
Merges are no longer atomic, which needed [an argument of its own](../docs/internals/store.md#writes). Only thought about: checksums beside the data, where a torn sector harms blocks that no log holds, and a library's B-tree.

## The race on a cluster

Three real nodes served one 2 GiB disk over NBD, with `--cache-size 64M`. Store memory was 64 KiB and 200 MB for each TB, and the first store's cache was cut to the 512 KiB that this comes to.
The older commits have no switch for that or for the layout, so they were patched. `kelpie bench` filled the disk, and then overwrote it twice with uniformly random 4 KiB writes at depth 64. A snapshot was taken
for every 3% of its size, and three were kept. Random reads were at depth 64 too, and sequential ones were 1 MiB at depth 8. Every read was verified, and `kelpie check` passed after each run.

The nodes shared an ext4 on a loop device in memory, which was less than half full. Operations and bytes are that device's, so they include all three copies, the disk's log, the scrubber and ext4's journal.
CPU is that of the three nodes. Each layout was aged once, and each cell for a read is the mean of two passes.

| | First store, fdcaa80 | Out of place, af1971c | In place, af1971c | Copy away, af1971c | **Copy away, 3d350e9** |
|---|--:|--:|--:|--:|--:|
| The machine's load | 31 to 62 | 70 to 82 | 40 to 53 | 58 to 84 | 44 to 69 |
| Drive reads for a cold 4 KiB read, aged | 3.53 | 2.13 | 2.12 | 2.04 | 2.04 |
| Its CPU, µs | 208 | 70 | 56 | 65 | 60 |
| Drive reads for each MiB of a sequential read: fresh, and aged | 1.8, 187 | 2.6, 227 | 2.2, 225 | 2.8, 3.3 | 2.2, **3.8** |
| CPU for each MiB, ms | 0.8, 3.1 | 1.0, 3.1 | 0.8, 2.9 | 0.8, 1.0 | 1.1, 1.0 |
| MiB/s | 1,354, 445 | 420, 424 | 1,842, 495 | 743, 1,133 | 752, 1,016 |
| Each 4 KiB write while ageing: drive writes, and reads | 0.69, 1.77 | 4.75, 4.63 | 4.72, 4.43 | 3.64, 6.14 | 3.65, 6.30 |
| bytes written for each | 6.5 | 8.5 | 8.5 | 10.8 | 11.0 |
| CPU with the snapshots', µs | 186 | 252 | 225 | 228 | 234 |
| A store's space over the disk's size, 5 s after ageing | 2.10 | 1.27 | 1.27 | 1.13 | 1.12 |

The three snapshots account for about 0.09 of the last row. The speeds follow the machine's load, which is how an aged disk came to beat a fresh one, so go by the two rows above them.
A cold read's two operations are its leaf and its block. A device can't tell whether they went together, so waits were counted only in the lone store.

**The choice stands:** only copying away keeps a disk in order. **But small writes pay more for it than the lone race suggested.** The first store gathered many into each operation, and now each holder makes one for each block.
So a write costs the drives 10 operations where it cost 2.5, with 1.7 times the bytes and a quarter more CPU. Without snapshots it is 6 operations and about 7 bytes for each, on the 10 GiB disk [below](#on-a-cluster).

## What the winner still cut up

Staged writes stayed where they were staged, and first writes went anywhere. eb36ffc copies short promotions into place once a leaf has eight breaks for each MiB, and gives the cleaner three moves for each block that is put out of order.
Both share a rate of 16 MiB/s, so that a disk which is saturated with 32 KiB writes doesn't write everything twice. This benchmark writes ten times as fast as a drive's guests do, so some rows lift it. The cells are as above, on 1 or 2 GiB.

| | Before | After, with no rate | After, at 16 MiB/s |
|---|--:|--:|--:|
| Only 32 KiB staged writes, at any block; 85% full, snapshots | 0.29; 1.68; 1.41 | 0.041; 1.11; 3.27 | 0.28; 1.65; 1.57 |
| The same, 10% full, no snapshots, after 25 s of rest | | | 0.061; 1.14 |
| The mix of sizes above | 0.032; 1.01; 1.73 | 0.032; 1.00; 1.72 | |
| Filled by random 4 KiB writes to 85%, then aged | 0.64; 1.66; 3.27 | 0.50; 1.62; 2.95 | |
| The same, 7% full, no snapshots, after 25 s of rest | | | 0.082; 1.14 |

The two rows with a rest are 400 and 290 MiB, and the cleaner hadn't finished. They took 1.22 and 1.32 times their live data at that moment, since a busy store may keep 64 MiB spare.

**Still missed:** a store that is 85% full and in pieces all over. Its spare pages are scraps, and without a map from pages to objects the cleaner can't join them. Punching them and growing the file would only hide the pieces inside the file system.

**Fullness.** The mix of sizes took 1.16 times its live data on a drive half full, and 1.07 at 90%. A block cost 0.54 and 0.57 writes, and 1.04 reads in both.

**On ext4,** at 27bd904 and 3,000 MiB, that mix left 0.027 reads a block after two overwrites. They ran at 1,206 MiB/s, against 1,786 and 2,073 fresh. That is 0.6, where the goal is 0.8, so pieces of 150 KiB do cost something on this drive.

## Five million full objects

`measure DIR generate 5000000` writes the log as it is just before a pass, which is its longest but for the pass itself: a root for each object, and three overwrites of each. `serve` starts the real store on it, on tmpfs.

| | Serves after | Peak memory |
|---|--:|--:|
| af1971c, with the system's allocator | 42.8 s | 3.6 GB |
| With the node's allocator; states not held back, a copy's deltas applied as one, and the log read ahead | 20.5 s | 5.6 GB |
| 3439e83: edits have a sixth less memory, the image's roots differ in size as real ones do, and two smaller savings | 14.1 and 14.5 s | 3.2 GB |
| A real node of three on that image, until a guest had written and read through it, at a load of 60 | 25 and 28 s, of which 13 s were user CPU | 3.2 GB |
| One twelfth of it, as on one of twelve drives | 0.7 to 1.4 s | 0.28 GB |
| 27bd904, three more runs at a load of 35 | 13.6 to 17.7 s | 3.2 GB |
| The same on an otherwise idle 8-core VM, at 76214ad | 20.1 to 23.8 s | 3.2 GB |

**So 10 s is missed here.** What is left is spread thin: clearing fresh memory takes 16%, and nothing else over 9%. All of a node's stores start on one thread.

I had guessed that the node's allocator would only help. But every generated root had the same size, so all outgrew their size class together, and the room that they left was never used again.

## CPU at the largest size

Microseconds for each random 4 KiB block, on generated images, at 3439e83:

| | Read | Write |
|---|--:|--:|
| 1 GiB, with the usual 64 MiB, which caches every leaf | 3.1 | 8.5 |
| 1 GiB, with memory in proportion | 12.9 | 24.6 |
| 20 TB | 24.1 | 37.5 |

**The goal of 1.25 is missed** by the store alone: it is 1.9 and 1.5 with memory in proportion.
Finding an object's row, which misses the processor's caches at every level, was about an eighth of the time at 20 TB, and decoding leaves a twentieth.

Since 27bd904 a full cache takes only one in eight of the leaves that are missed for one block, and the others are decoded only as far as that block. In two interleaved pairs of runs, user CPU fell from 4.3 and 6.2 µs to 2.9 and 3.1
for a read at 1 GiB, and from 7.7 and 8.9 to 6.6 and 7.9 at 1.7 TB. For a write it went from 10.2 and 9.8 to 10.5 and 7.3, and from 13.2 and 15.3 to 10.5 and 13.1.

### On a cluster

Clusters of three nodes at 3d350e9 ran side by side, each with one full disk, on loop devices as in the race. They took turns at 100,000 random 4 KiB reads or writes at depth 64, four times for each, with no snapshots.
"In proportion" is `KELPIE_STORE_MEMORY=64K KELPIE_BLOCK_CACHE=64K`. A cell has the mean µs of CPU on all three nodes, write-back included, in each of two runs. The machine's load was 47 to 86.

| | Read | Its drive reads | Write | Its drive reads |
|---|--:|--:|--:|--:|
| 1 GiB, with the usual caches | 37, 44 | 1.0 | 132, 120 | 0.03 |
| 1 GiB, in proportion (second run only) | 56 | 2.0 | 140 | 0.8 |
| 10 GiB, in proportion | 55, 61 | 2.0 | 175, 168 | 2.5 |
| **10 GiB over the first row** | **1.49, 1.39** | | **1.32, 1.40** | |

**So a cluster misses 1.25 too,** though the first store had 2.0 to 2.4 at 18 GiB. For a read most of the difference comes with the smaller caches, which make it fetch its leaf. 10 GiB is what there was memory for,
and the lone store's figures say that 20 TB would cost more.

## The crash proof

Reading the overwrite path again found two gaps, both where a file system that copies on write refuses an overwrite. The batch's other overwrites were never synced, though a repeat of the merge was answered.
And for an instant a peer could see the copy's new coverage without its damage. `SkipStoreSync` had also stopped covering two of the five syncs before an answer. 645afc7 mends all three.

I suspected that a writer which inherits a staged write would take one holder's torn block for the block's loss. It doesn't, since holders leave damaged blocks out of that reply, but no test had covered it. One does now.

The fuzzer `store_files` hung twice, on leaves with a forged checksum and entries out of order. Such a leaf now counts as ruined (e00152d), and 120,858 more inputs found nothing.

## What is weak

- If both mirrors lose the same log page, the store goes back to the commit before it. Blocks that were overwritten since then fail their checksums, but only a read or the scrubber finds that out.
- If both lose a leaf, that copy is forgotten, and the pages that only the leaf named stay taken until the drive is emptied.
- A cold write reads its leaf first, and has a write operation to itself.
