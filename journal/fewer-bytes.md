# Fewer bytes: stage more, or write back later

**The problem.** On the main load a byte was written to drives 7 times and sent 5.1 times. The goals are 4.5 and 4.

**What the recordings allow.** Writes of 64 KiB or more carry 49% of the bytes, those of 32 KiB 59%, and those of 16 KiB 84%. A script replayed the traces and counted three copies of the payload alone:

| Staged from | Written back after 15 s or 26 MiB | After 30 s or 128 MiB |
|---|--:|--:|
| never | 5.56 | 5.11 |
| 128 KiB | 4.28 | 4.25 |
| 64 KiB | 4.16 | 4.14 |
| 32 KiB | 3.89 | 3.87 |
| 16 KiB | 3.38 | 3.37 |

Nearly all overwrites come at once, as a log's last block does, so waiting absorbs little. Joining adjacent writes that come within 1 ms would move only 3% of the bytes over 64 KiB, so that wasn't built.
Nor was having holders pass copies on, which moves the sending and saves none.

**Built and measured.** Bytes are from `scripts/compare --rows cost --scale .5`, with six nodes on ext4 in memory, and include reads, headers and hedges. Waits are durable writes' p99, on tmpfs. Each is one run
on a [crowded machine](late-holders.md), shortly before 74c0b47.

| Always staged from (half of that on a busy disk) | To drives | Sent | I/Os per CPU-second, on tmpfs | p99 healthy | Host frozen |
|---|--:|--:|--:|--:|--:|
| 1 MiB, and written back after up to 60 s or 512 MiB, with `--cache-size 1G` (42c1d19) | 7.59 | 4.82 | | | |
| 128 KiB | 5.92 | 4.27 | | | |
| **64 KiB** | 5.52 | 4.35 | 831 | 45 ms | 63 ms |
| 32 KiB | 4.74 | 3.68 | 762 | 107 | 174 |
| 16 KiB | 4.11 | 3.51 | 660 | 133 | 261 |

**Choice.** Staging from 64 KiB. Later write-back lost on every count, and the commit after 42c1d19 removes it. Lower thresholds reach the goals, but a staged write takes two rounds and an object of its own,
and that showed in the main number, which comes first. **So on one machine the default misses both goals.** `--stage-from 8K` meets them, for whoever would rather spare their drives.

**A wrong guess.** We expected the measured figure to be within 0.4 of the payload's. It is 0.7 above at 16 KiB and 1.4 at 64 KiB, so the excess goes with the logged bytes. Padded frames, hedged appends and
smaller checkpoints are the suspects; we didn't separate them.
