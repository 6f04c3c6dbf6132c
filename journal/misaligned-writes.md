# Misaligned writes in order

**The problem.** A partition that begins at sector 63 makes each write share a block with the next. In order at depth 32, they ran at 0.18 of aligned ones' rate for 4 KiB, and 0.41 for 64 KiB.
Each waited until the one before had its position, and only then read its last block from a holder. So a run took a round trip for each write, and logged each shared block twice.

| Option | |
|---|---|
| Log only the sectors, and complete the block at write-back | No write would ever wait for a read. But a power cut may tear a block that write-back is overwriting, and only a whole block in the log mends that. It also changes a stored format, the fold and every reader of the tail. Only reasoned. |
| Read all the edges at once | That ends the chain, but each 4 KiB write still costs a read and two blocks in the log. It is kept for writes that don't meet. |
| Append whole batches of writes together | Every write of a batch would wait for the last one's read. Only reasoned. |
| **Each write logs its last block with the next write's bytes in it** | A run costs what an aligned one does, and only its last write waits for a read. |

Say that A covers sectors 7 to 14, and B 15 to 22. B offers A sector 15, and A logs the block of sectors 8 to 15. If A is staged, that block is staged with it. B then logs only its own last block.

## Why it is safe

- Only a block is atomic, and B's part of that block lands whole. B always has a record of its own after A's, and is answered when that commits.
- B offers only after the disk's limits and the guards against dead clients have let it go, and only to a write of its own connection.
- A checks, in the instant of its append, that B is still unanswered. Otherwise it reads the block after all, and logs what it had staged. On full drives, a read passes A's withheld record only while both are unanswered.
- B relies on A's record only in the same session.
- In a run, some write is nearly always in the log in part. That is within the promises, but no snapshot used to split a short write. So a snapshot stops the offers, and waits up to a second for those that were made.

The simulator's usual clients seldom draw writes that meet, so `kelpie-sim --runs` makes them.

## What each step gained

These are rates over those of aligned writes, each from one run of 2 s on a machine with a load average of 50 to 65. Rates there vary by a fifth, so the CPU for an I/O, over that of aligned ones, is in brackets.

| | 4 KiB, depth 32 | 64 KiB, depth 32 | 4 KiB, depth 1 |
|---|--:|--:|--:|
| Before, on a quiet machine | 0.18 | 0.41 | |
| Shared blocks, in three builds | 1.01, 0.94, 0.78 (1.06, 1.18, 1.28) | 0.74, 0.84, 0.80 (1.29, 1.14, 1.16) | 0.53 (1.57) |
| Fetching ahead | | | 0.84 (1.30) |
| Waiting for the sequel, three runs | 0.82, 0.83, 0.91 (1.19, 1.27, 1.27) | 0.80, 0.81, 0.74 (1.13, 1.13, 1.25) | |

**Fetching ahead** is for a guest that waits for each write, as one that appends to a log does. A write that follows a dirty block has the next 16 blocks brought into the clean cache, or the next write's last block if it is over 16 KiB.
No write waits for that, so a block that can't be read holds up only the writes that need it.

**Waiting for the sequel.** The last write of each batch read its block, and we guessed that it had often logged that by the time that the next batch came. It now waits until the writes before it are committed, if the guest has 8 under way and has been replacing them as they end.
A lone burst doesn't wait, since its flush would pay a round trip more. **Its gain is not shown:** the figures are within the noise of those before it, so our guess at where the other fifth goes may be wrong. Race it on a quiet machine, and take it out if it gains nothing there.
It has since been taken out, because it made [a chain of a database's log](bugs/3680-a-log-off-the-grid-goes-one-commit-at-a-time.md).

In those last runs the p99 of reads beside misaligned writes was 0.9 to 1.2 times that beside aligned ones.

## Writes that overlap

A small write still waits for the pointer of a staged one that it overlaps. That was 21% of slow requests' time at 3 Gbit/s, but the flush after it must wait for the staged write anyway, so no durable write would gain by passing.
Letting it pass would need pointers to parts of a staged object. We didn't build that.
