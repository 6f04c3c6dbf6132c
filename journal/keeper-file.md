# The keeper's files

A durable guest write waits for one sync on each of three keepers, so that sync has to be as cheap as
the drive allows. The files must also stay small when idle, stay bounded when one log is slow, work on a
full drive, and never pass damage off as a torn tail. The code is `crates/storage/wal`.

## What was chosen, and why

- **Written-through, recycled segments.** A sync that grows a file, or first touches reserved space, has
  metadata to commit too. When the writer is about to run dry, new segments skip the zeros.
  Later they came to [skip them under large frames too](keeper-thread.md#zeros-in-new-segments).
- **A frame is whole pages.** A 4 KiB put costs 8 KiB, and no synced sector is written again. The padding
  carries a second copy of the table, so one flipped bit never hides which keys a frame changed.
- **Segments retire oldest first**, so a removal needs no bookkeeping of its own. The price is that pinned
  entries are copied on every lap. Cleaning waits until closed segments exceed twice what is live plus four
  seconds of writes (512 MiB at most), and its copies ride in the appends' frames.
- **Bodies are cut into 64 KiB parts.** Otherwise an idle node would need an 8 MiB segment ready, and as
  much again in reserve. It starts with three of 1 MiB.
- **A manifest** in two copies lists the segments and their salts. It shows up a missing file, and recycling
  is just a new salt. It also *seals* the last frame once writes pause.

Only thought about, not built: cleaning the emptiest segment first (less copying, but removals must then be
tracked); one ring file (can't shrink); a stamp in every sector (tells torn from damaged exactly, but every
body has to be copied to make room for the stamps). Those stamps [came later](ring.md).

## Measured

`examples/commits.rs`, twice, on ext4 on a virtual drive shared with compilers (load average 8 to 9).
The two runs disagree a good deal, so trust only the large differences.

| Waits in µs | p50 | p99 | Rate |
|---|---|---|---|
| bare 8 KiB synced write, growing the file | 857, 255 | 3,087, 466 | |
| the same, into reserved space | 538, 168 | 4,129, 268 | |
| the same, into written space | 295, 160 | 630, 463 | |
| 4 KiB put, depth 1 | 181, 256 | 4,011, 3,972 | 3,008, 2,839 a second |
| 4 KiB puts, depth 256 | 1,786, 1,469 | 8,308, 8,669 | 109,000, 113,000 a second |
| 256 KiB puts, depth 64 | 16,867, 13,654 | 24,202, 35,700 | 1,001, 1,117 MB/s |
| the same, with 32 MB pinned | 14,911, 15,893 | 29,222, 39,089 | 1,060, 956 MB/s |

Written space beat a growing file both times, but beat reserved space only in the first run. The p99 of
4 ms at depth 1 is unexplained: bare writes showed it at times too, but recycling's syncs may play a part.
After the 1 GB/s runs the folder held 1.1 to 1.2 GB, for about 150 MB live.

On the fake drive, with 1.6 MB/s of 16 KiB puts and one in fifty never removed: 326 MB put, 564 MB written,
8 MB live at the end, and at most 32 MB of files.

## What went wrong

All were found by the full-drive test, and all were in the accounting of space.

- Garbage in the open segment was out of reach, so an emptied map still refused guests. That segment can now
  be closed early.
- Small puts were refused in the midst of cleaning. The first guess was that the cleaner's reserve was
  still being demanded while it was being spent. Allowing for that did not cure it: a frame under way was also
  charged both as space used and as space still needed.

## Known limits

These are as first built. [Blanking](last-frames.md) has since ended the first, and bug [1731](bugs/1731-bad-sector-under-the-cleaner.md) is the last.

- A bad body in the very last frame passes for a torn tail if the node stopped before the seal: within
  0.1 s of its last write, or 1 s of the seal before.
- If both tables of a frame are lost, what it replaced or removed may come back. `damaged` is then set, which wasn't enough: bug [2200](bugs/2200-damage-brings-an-undone-checkpoint-back.md).
- On a full drive, garbage behind live segments is won back only by rewriting all of them.
- A read that the drive refuses stops the node if the cleaner made it, and fails `open`.

**An entry that can't be decoded is taken for damage.** That was suspected of losing a later release's data, and by reading it can't. A new layout is written only once the folder has its format, and `Node::open` refuses a newer folder before it opens these files.
Every head has passed a checksum, so only a bug is left. The keeper then counts as lost, which is the safe side.

**A bound that didn't always hold.** With the code of 6bce5f9, `writing_ten_times_the_cache_keeps_memory_and_log_bounded` failed once in a full run: a keeper had 161 MiB of files, and the test allows 160.
It didn't in 48 runs made to measure how often. We infer that the space prepared ahead is the cause, since that follows the rate of writing and not the cache's size. That was half of it.

Space prepared ahead and the cleaner's patience both followed the rate, and nothing stopped the writer from outrunning the cleaner. A test on the fake drive, which
takes 1 GB a second, showed that plainly: one log is trimmed whenever it reaches a set size, and a slow one leaves a live record in every segment.

| Most MiB of files | 4 MiB live | 12 live | 32 live | The real test, six runs |
|---|--:|--:|--:|--:|
| Before | 420 | 399 | 395 | 76 to 112 |
| Lead and patience capped by the peak of live data | 216 | 223 | 251 | 35 to 37 |
| And records wait for a cleaner that is far behind | 30 | 55 | 123 | 34 to 38 |

The caps alone would have made the real test pass, and left the bound to depend on the drive. The last row also reuses a segment that was waiting to be cut down before it makes a new one.
The first version of it held appends up while the drive was refusing the cleaner's reads, which an existing test caught. What the wait costs in latency under a real load hasn't been measured.
