# Disks take turns by bytes, in one queue for the node

**The problem.** On [six hosts](six-hosts.md) with one frozen, a durable write's p99 was about 110 ms at 10 Gbit/s and 364 at 3, against goals of 10 and 80.

All figures here are single runs of `scripts/compare --rows six-hosts:tmpfs --seed 1`, with `--scale 0.4` at 10 Gbit/s and `0.3` at 3, on fresh 32-core AMD EPYC VMs. The builds logged every request, call and file operation,
which costs a little. Each table is from one VM, and only its rows can be compared. **Each VM's first run was the table's first at 3 Gbit/s, and first runs are worse,** probably since tmpfs then touches new memory.

## Where the slowest 1% waited

The number counts writes of up to 64 KiB, and half of those come from one database. A flush waits for every earlier write of its disk. So we charged each counted write to the earlier write that ended last.

| At 10 Gbit/s, before any change | Share of the slowest 1% |
|---|--:|
| A write of 64 to 300 KiB being staged | 40% |
| Its pointer being committed | 17% |
| A small write being committed | 21% |

The node's thread, which was gateway and keeper, was 88% busy on average, while 18 of the 32 cores were idle. A small write took 4.5 ms at the median, its append call 1.3, and the keeper's file write 0.2.
A 1 MiB staging call took 18 ms, of which about one was in the holder. At 3 Gbit/s, staging was 77% of the wait.

## What was chosen

The old window gave turns by request, and write-back had 24 MiB of its own beside it. [The new queue](../docs/internals/objects.md#turns) gives turns by bytes, sizes both windows by delay, puts write-back last, and gives surges a lane of their own.
It is one `Arc<Mutex>`, and not a task on one thread, since a hand-over costs a wake-up each way and the lock is taken only for bulk transfers.

| The queue by itself, in ms | p99 before the freeze | p99 after | p99.9 after | Calm guests' p99 after | Reads' p99 after | Three copies, s |
|---|--:|--:|--:|--:|--:|--:|
| 3 Gbit/s, without | 515 | 386 | 528 | 146 | 73 | 22.0 |
| … with | 224 | 171 | 228 | 96 | 34 | 19.9 |
| 10 Gbit/s, without | 108 | 85 | 152 | 83 | 10 | 21.5 |
| … with | 76 | 69 | 100 | 44 | 14 | 20.0 |
| … and `--stage-from 256K` | 43 | 58 | 78 | 36 | 10 | 20.0 |

In that version a disk passed the window while it had under 512 KiB in flight. The slowest writes were then those of guests that write a few MiB and flush, so that rule became 4 MiB of credit, which wasn't measured alone.
The next table has the credit, and also marked packets, [cheaper messages](message-cost.md), the keeper's own thread, and three gateway threads.

| All of those | p99 before | p99 after | p99.9 after | Calm | Reads | Three copies, s |
|---|--:|--:|--:|--:|--:|--:|
| 3 Gbit/s | 181 | 82 | 152 | 26 | 15 | 21.6 |
| **10 Gbit/s** | 14.6 | **14.3** | 29 | 12.4 | 6.7 | 20.1 |
| … with both windows held at their narrowest | 12.9 | 15.2 | 27 | 11.0 | 4.9 | 19.6 |
| … with `--stage-from 256K` | 16.7 | 15.6 | 26 | 12.6 | 5.5 | 20.0 |
| … with no polling | 17.8 | 13.2 | 29 | 11.0 | 5.4 | 19.8 |

**The goals are still missed.** Of the slowest 1%, 53% is now staging, 24% commits, and 19% overlaps and partial blocks. They belong mostly to guests that are installing or building, and a third fall in two moments.

The narrowest windows cut a surging write's time in flight from 12 ms to 7, and its whole wait stayed at 25. So the window is about twice as wide as this link needs. We left it, since the tail didn't move,
and a store on a slow drive needs a second batch waiting.

## Holders that pass a surge on: built, and not kept

Commit 457b4c7f, which 6d52160e undoes, sends a write to one holder, which sends it to the other two. The gateway asks each of those for a receipt, so a copy still counts only on its own holder's word,
and the model of staging, in which a message may come by any way, needed no change. That build also had 8 MiB of credit, a floor for surges, and a delay factor of 1.5. Both columns have those.

| | Forwarded | Direct |
|---|--:|--:|
| 3 Gbit/s: p99 after; median wait of a write over 300 KiB, ms | 97; 87 | 76; 79 |
| 10 Gbit/s: p99 after | 29 | 44 |
| … seconds that the VM's cores waited for their host | 41 | 224 |
| 1 MiB writes on loopback, twice, MiB/s | 549, 469 | 387, 536 |
| Simulated: 40 MiB over a link of 400 MiB/s, ms | 199 | 300 at least, by arithmetic |

**This race settles little:** the VM was starved, and the forwarded run at 3 Gbit/s was its first. The simulator shows the gain that we expected, and real processes didn't. It adds a hop, and with the holders cut off from each other
the same 40 MiB took 904 ms. So it stays out until a quiet race shows a gain. Two of its four simulated tests miss the times that we had guessed for them.

With that build, a quiet disk's p99 grew 1.5 times beside 4 KiB writes, and 2.1 times beside 1 MiB writes, or 2.4 without forwarding. Those phases were of 2 s, so each p99 rests on a few writes.

## Wrong guesses

- We expected the queue to bring the p99 to 15 or 25 ms. By itself it gained a fifth at 10 Gbit/s. The threads were the limit.
- Logging medium writes looked like a gain while the thread was full, and gained nothing after.
- On a machine that was also compiling, 79% of the slowest waits were commits, and we suspected the making of log segments. On a quiet one it was 43%, and a count showed that no append waited for a segment.

## Only thought about, or left

- **Data and pointer together** would save one append, which takes 0.35 ms at the median and 2.4 at p99, of a staged write's 4 and 38. That isn't worth a new case in takeovers yet.
- **Write-back passed on by holders** wasn't built. Keepers can't do it, since they don't know what their records mean.
- A disk without credit has no floor. Every other disk can be 4 MiB ahead of it, so 67 that burst together hold it up for half a second at 10 Gbit/s.
- On one simulated drive of 20 MB/s, a 5 s burst of writes averages 14 to 19 MB/s, from one build to the next. That time includes the wait for a last checkpoint, which may be why.
- Long reads are hedged without a budget, even when all drives are saturated. That is probably why eight simulated drives read anywhere from 172 to 249 MB/s, from one build to the next. A trial that hedged them later in a deep queue gave 277. Its code is in no commit of the main branch.
