# Large writes: through the log, or staged

**Problem.** Through the log every byte is stored six times. With six nodes on one drive that manages about 1.5 GB/s, sequential
writes stopped at 240 MiB/s with the drive flat out and the cores mostly idle.

**Options.**

1. *Everything through the log.* This is the commit tagged `baseline` (a3c1076), and still the path of every write below the thresholds.
2. *Stage, then promote* (ed2a1bb). The write goes to its holders as an object of its own, the log gets a pointer, and write-back
   moves the pages by reference. [docs/objects.md](../docs/objects.md) has the rules.
3. *Keep the staged object for good, as a layer in the inode.* Only thought about. It needs no change to the store, but a disk filled
   in 1 MiB writes would have four times the objects.

**Measured,** one 4 s run each, on six nodes sharing a machine that was also compiling. The quiet figures are in
[docs/performance.md](../docs/performance.md).

| Staged from | 1 MiB sequential, MiB/s | Its I/Os per CPU-second | Saturated mixed sizes, I/Os a second |
|---|---|---|---|
| never | 240 | 67 | 15,200 |
| 256 KiB | 453 | 117 | 17,000 |
| 64 KiB | 453 | 124 | 19,200 |

Staging costs latency: two syncs in the store, behind whatever write-back is there, and then the append. At 3,300 mixed I/Os a
second, durable-write p99.9 before a fault was 256 ms when disks counted as busy from 12 MiB/s, and 75 ms from 48 MiB/s (one noisy run
each). With a host frozen and repair running, the longest waits were 1,673 and 148 ms.

**Choice.** Both. The log takes everything at ordinary load. A write of 64 KiB or more is staged once its disk's large writes pass
24 MiB/s, and one of 1 MiB always is. The 24 lies between the two figures tried, and wasn't tuned further.

**Wrong guesses.**

- The first threshold was never reached: the log path saturated the drive at 22 MiB/s a disk, just under it. That is why 1 MiB is
  always staged.
- We gave up on a holder that took three times as long as the other two. Saturated drives differ by more than that, and each such
  write was then stored nine times. Now only silence, or a lag of eight times, sends a write back to the log.
- A call that was merely waiting for a busy drive counted as silence. Only pings and lease renewals do now.
- Even then 3.8 bytes were sent for each one written, where 2.5 were expected. We suspected the fallback again, and counters showed
  that it never fired. An inode page has the position of the last write that changed it, so it was sent "by reference" too; the holder
  refused the whole message, and it was all sent again as bytes. Every test passed, because the slow path is correct.
