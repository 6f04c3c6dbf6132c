# Writing each byte of the log once

A keeper [blanked](last-frames.md) each segment before it wrote there, so that a lost last frame can't pass for an unwritten one. Counted at the block layer, that was 53 of the 137 KiB that a recorded guest's I/O cost the drives, and 22 of 40 under the `4k` mix. Segments were also made, cut and discarded all the time.

## What was chosen

**Each sector ends in its lap's salt, and the last lap's salt is what a blank sector has.** A recycled segment is then blank already, but for the end that its lap skipped. The index, the cleaner, the claims and recovery's verdicts are all as they were. The model `laps` came first, and each of its five rules has a counterexample.

| Only thought through | Why not |
|---|---|
| One file, as a ring | It needs its own ways to grow, shrink and be converted to, and new accounts for a full drive, where this crate's bugs have been. Segments in rotation write the same bytes. |
| Keeping each sector's 8 displaced bytes in the frame's table, as XFS's log does | A body would stay in one piece, but reading it would need its frame's table, and the table is stored twice. Shifting the payload costs 1.6%, and a copy for each read. |
| A new salt for each start too | A start already makes all beyond the last frame blank again before it writes, once its doubts are durable. The model needs no more. |
| Frames of whole sectors, not pages | Padding is 35% of the mix's frames, so this is the largest gain left. But a drive with 4 KiB sectors would rewrite answered frames, and a power cut could then spoil them. |

- **The stamp is at a sector's end,** so that a frame's header stays at the start of its page.
- **Converting is recycling.** A blanked segment proves the same, so both kinds may be listed at once, and frames keep their numbers. Stamps take 1.6% of a segment, so nothing is converted while the drive is short. Spares are converted at once, and not when their turn comes: otherwise most simulations, which write little, would never meet a stamp.
- **A start checks the stamps of old frames too.** One with a flipped bit, or a torn frame whose missing sector was only padding, harms nothing in this lap, but wouldn't be blank in the next. Such a segment is filled whole.
- **Files keep some slack.** With blanking gone, a steady load on the fake drive still had segments deleted and made again. The first cure held half again as much as the peak need, and failed two tests of shrinking: that need includes the cleaner's reserve for large segments, which kept itself alive. The slack now follows the writer's rate and backlog.

## Measured

The machine was a shared 32-core VM with a load average of 35 to 165, so trust the counts more than the times.

KiB that the drives took for each guest I/O, with six nodes and 67 disks of 8 MiB, on ext4 on a loop device in memory. The mix writes 2.82 KiB for each I/O, and the guests about 21.

| | Blanking | Stamps | For each byte written |
|---|--:|--:|--:|
| Recorded guests, seconds 10 to 20, no journal | 126, 124, 129 | 86.5 | 6.0 → 4.1 |
| `4k` mix at 3,300 a second, from second 25 or 30, with a journal | 34.1, 34.9, 33.2 | 18.1 | 12.1 → 6.4 |
| … with no journal: from second 25; seconds 10 to 18 | 36.8, 33.7, 34.4; not run | not run; 24.7, 23.0 | 12.4 → 8.5 |

The stamps have too few runs. Of the mix's 23.0 KiB, 15.2 were frames, 3.8 the store's, 2.3 new segments, since the files were still growing, and 1.7 inodes: with no journal, ext4 writes one at each sync after its time has changed. The cleaner's copies were 3 to 4% of the frames.

One keeper's files on the virtual drive, by `examples/commits.rs` at `opt-level` 1, three runs each in turn:

| | Blanking | Stamps, in a buffer of the keeper's | Stamps, in the drive's pool (kept) |
|---|--:|--:|--:|
| 4 KiB, depth 1: p50, µs | 357, 208, 232 | 202, 193, 215 | 209, 196, 210 |
| … p99 | 4,932, 881, 953 | 854, 717, 756 | 624, 774, 669 |
| 4 KiB, depth 256: thousands a second | 83, 104, 105 | 130, 159, 144 | 136, 148, 138 |
| 256 KiB, depth 64: MB/s | 727, 645, 715 | 1,077, 1,146, 1,171 | 1,213, 1,242, 1,213 |
| … with 32 MB pinned | 630, 543, 575 | 891, 964, 970 | 841, 892, 896 |

The pool has huge pages, which this drive takes faster. It gains in one row and loses in another, and was kept because it is less code and holds no 4 MiB for ever. "Write each byte of a keeper's log once" has the other.

## The lone write: a miss

The aim was 0.65 of its 0.55 ms. Its median was 0.57, 0.48 and 0.67 ms before, and 0.65, 0.55 and 0.53 after, in turn. Blanking was in the background, so that is no surprise.

A C program timed 8 KiB synced writes on the same drive, until the last of its logs had one. Medians of 600, in µs:

| | One log | Three |
|---|--:|--:|
| No sync | 78 | 123 |
| io_uring with `RWF_DSYNC`, as Kelpie does | 146 | 251 |
| … and polling for the result | 113 | 210 |
| … handed to a kernel worker | 175 | 272 |
| A blocking `pwritev2` with that flag; or `fdatasync` | 156; 153 | 288; 274 |
| io_uring, then a separate sync, as Kelpie does after a stall; or a linked one | 219; 211 | 464; 429 |

So no other call is quicker. Polling would gain 40 µs for three busy cores, and its ninth decile was 12 ms, against 4, on this loaded machine.
In a trace of the cluster, a write took 160 to 200 µs from the guest to the keepers' drive, about 250 there, 30 to 45 from the drive to the answer, 60 to 100 back to the guest, and 60 for its flush request. A frame is one submission, one flush, a `statx` and the marker's `pwrite`.
Three keepers on one drive wait for each other's flushes, which a fleet's don't. In that trace 58% of the frames had a separate sync, since the load had made the flag stall.

Left to try: a second frame in flight. Under the recorded guests an append waits 0.64 ms for the frame before it. But recovery rests on a later frame proving that the one before was synced, so that needs its model first.
