# Telling an unwritten last frame from a lost one

After a reboot a keeper couldn't tell three things apart: space that was never written, a frame that the power cut tore, and a frame that was acknowledged and then destroyed.
Each guess had its bug: [1603](bugs/1603-resume-misses-an-erased-commit.md) lost a write, and [1422](bugs/1422-a-torn-frame-stops-a-resume.md) and [1713](bugs/1713-cut-leaves-unreadable-sectors.md) stopped disks.
[The manual](../docs/internals/log.md#a-keepers-last-write) has today's rule. From format 12 on, [stamps](ring.md) do the pattern's job.

## Two ways

| | Blanking | A tally |
|---|---|---|
| How | Fill each segment with a pattern before it is listed | Write each frame's serial to a second file at the same time, and answer when both are durable |
| An erased frame | is noticed | is noticed |
| A torn frame | is known to be unfinished | is in doubt whenever the tally landed, as is one that never began |
| The drive does | one more write of each byte, in the background | one more synced write for each commit |

Both were raced against the old files with `cargo run --release -p kelpie-wal --example commits -- DIR`, in turn, four times each. The machine was an idle 32-core AMD EPYC VM, with ext4 on a virtual drive, where a bare synced write took 133 to 196 µs.
Each cell has the median, and the worst run.

| One keeper's files | Before | A tally | Blanking |
|---|--:|--:|--:|
| 4 KiB, depth 1: p50, µs | 170, 184 | 263, 285 | 187, 203 |
| p99 | 312, 324 | 457, 487 | 475, 491 |
| p99.9 | 399, 438 | 603, 720 | 1,041, 1,140 |
| 4 KiB, depth 256: thousands a second | 228, 209 | 175, 161 | 122, 106 |
| p99, µs | 2,152, 2,373 | 2,782, 2,999 | 4,791, 5,178 |
| 256 KiB, depth 64: MB/s | 2,123, 1,946 | 1,657, 1,270 | 780, 755 |
| the same, with 32 MB pinned | 1,724, 1,630 | 1,168, 883 | 682, 634 |

Blanking is the cheaper for a lone write's median, and the dearer under load: a keeper's peak falls by 46% for small writes and 63% for large ones. That is more than the second write explains for large ones, and wasn't profiled.
It was chosen before the race and kept, since a tally would make bug 1422 more common. The tally was built only far enough to time: its check at a start was never tested. The blanking build was a later commit, with other fixes in it. No whole cluster was timed.

## What it took

- **No fallback.** New segments used to skip their zeros when the writer was about to run dry. Skipping the pattern would put every log in doubt just when a keeper is busiest, so the writer waits instead.
- **The salt says that a segment is blanked,** by a checksum in its lower half. No layout changed, and 0.2.0 drops the mark by itself when it recycles a segment.
- **The pattern has the salt, but not the position.** A segment is filled before its first frame is written, so no misdirected write of the pattern can land on a frame. One shared page then serves for all of it.
- **A segment isn't listed while it is filled.** A start used to delete such files. On a full drive it now fills them again, since they are the keeper's reserve.
- **The simulator's bit flips skip blank pages,** as they skip zeros. Otherwise most would have hit nothing.

The first version wrote 8 MiB of pattern at once whenever the writer ran low. On a simulated drive of 256 MiB/s, a small append beside another log's bulk then waited 33 ms at the ninth decile, where a test allows 8.
It now writes no more at once than is queued. That leaves 14 ms, which is bug [2202](bugs/2202-appends-wait-behind-blanking.md).

One wrong guess cost a build: the keeper took the format from its view, which is empty until the node has joined. It takes the folder's.
