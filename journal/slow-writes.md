# Each step of a slow durable write

**The problem.** After [the last work on it](surges.md) the main number was 22 to 29 ms, for a goal of 10, and the plan was to stream large writes and spare them drive operations.
**The goal is still missed, at 23 to 27 ms in [the last build](last-timings.md), and 68 in [one run of an earlier one](#in-the-other-order).** No step has more than a fifth of the slowest waits, so no one change can halve them. [Logging journals' commits](#logging-a-journals-commits) [takes off about a fifth](#logging-them-again-over-both-protocols), but isn't in this release.

## Method

A scratch build, whose patch is in the commit "Keep the scratch build that traces each step of a write", joins the timestamps of the benchmark, the gateway, keepers and holders by a write's first eight bytes. `scripts/probe-run` there makes one run.
Unless they say otherwise, runs are `six-hosts:devices` with seed 1, disks of 32 MiB, no fault and 30 s of load, on one 32-core AMD EPYC VM. **Each is a single run.**

## Who waits

We had taken the slow bursts for the end of a surge. They are **ext4's journal.** An install writes its files, waits until they are answered, and then commits 0.3 to 1.25 MB where its last commit ended. Some 900 small writes wait for that commit's flush.
By the recordings, these are 14% of all durable writes, in about ten flushes for each host in 30 s. So a p99 of 10 ms needs all but three of the cluster's 50 to be quicker than that, and nothing else to be slow.

| Mean, ms | All 65 such commits | The slowest 2% of durable writes | Whose |
|---|--:|--:|---|
| The small write's own wait, earlier | | 4.5 | a commit, in a burst |
| Until the benchmark begins to send | 0.5 | 2.7 | the client's, or a full socket |
| Making the data, and the socket | 1.1 | 1.8 | both |
| Checksums, and the queue for bulk | 0.4 | 0.5 | |
| To the third holder | 2.5 | 2.3 | the link, and the cipher |
| Checksums there, and a turn | 0.3 | 0.7 | |
| Its blocks written and synced | 1.6 | 1.6 | the drive |
| The store's log: waiting for it; writing | 0.4; 0.8 | 0.8; 1.0 | the drive |
| The answer | 0.4 | 0.6 | |
| Edges, overlaps, and staging that wasn't traced | | 1.0 | |
| The commit, of a pointer or of data | 1.7 | 4.1 | half is the log device |
| The reply, and the flush | 0.1 | 1.4 | |

A small write's commit takes 1.9 ms at the median, of which the third keeper's frames are 1.0, and the two ways 0.5.

**The limit.** 1.25 MiB takes 2.6 ms on the link in 2.5 copies. Streamed, it would then need one durable write at a holder, of 0.4 ms on these devices, and a commit of 0.8. With the small write's own commit that is 4.6 ms.
The least for a holder is one operation. It makes three in a row: the blocks, their sync, and its log. So streaming and a single operation might save 3 ms of 20, and neither was built.

**The rig's share.** A synced write of a frame takes 0.3 ms, and 1.6 at p99. The kernel's unbound workers, which serve the loop devices, ran for 1.1 cores and **waited for 1.7,** while 16 cores were idle. A drive needs no core.
Operations on the devices are some 5 of the slowest 2%'s 23 ms, besides their part of the small write's own wait, and the client is at most 4.5. So a perfect drive and client wouldn't reach 10 ms either. The rig is pessimistic, but not wrong, and is unchanged.

## Tried

| | p95; p99, ms | Over 10 ms, % | A journal's commit: median; p90 | Drive bytes | Cores lost to the VM's host |
|---|--:|--:|--:|--:|--:|
| As it was | 13.5; 19.8 | 12.5 | 9.4; 14.1 | 4.70 | 0.0 |
| Bursts have their own batches in the store, surges have one and wait for them, and credit returns four times as fast | 14.7; 25.4 | 13.4 | 9.6; 16.2 | 4.71 | 0.2 |
| A disk's first 1.5 MiB of large writes go through the log, at up to 30 MB/s | 12.6; 26.1 | 9.2 | 6.4; 11.9 | 4.97 | 0.0 |
| Journals' commits go through the log; surges' sends are always offloaded, and no others are | 12.7; 26.6 | 9.5 | 7.4; 15.7 | 4.79 | 0.1 |

- **Our first guess was wrong:** that bursts queue behind surges in the holders' drives. They wait 0.2 ms for a turn. Giving them precedence only slowed the surges, which are the same guests' a moment earlier.
- Logging a quiet disk's large writes takes 3 ms off a commit. But files' data then goes through the log too, and small writes' commits went from 7.4 to 12.4 ms at p99.
- In the last row, surges waited longer in their sockets. We suspect the offloading, which wasn't timed alone.
- **Five runs say nothing,** since the VM lost 2 to 8 cores to its host, and their p99 was 40 to 5,800 ms. They had journals' commits logged, alone and with each of: a window of 1 MiB, space filled with zeros ahead, CUBIC, and eight small appends in flight.
- A loop of the idle class on every core, to keep the VM's cores from halting, gave 295 ms.
- Only thought about: a second frame in flight, which could save at most the 0.5 ms for which a record waits behind the frame before; and overlapping fills in a repair.

## Logging a journal's commits

The commit "Log a journal's commits in place of staging them", which the next reverts, remembers where the last write before each of a disk's flushes ended. A write that begins there goes through the log, up to 2 MiB between flushes and 24 MiB/s.
These are plain release builds, in turn on one such VM, with seeds 1 to 3 and the freeze. The VM lost 10 s in all to its host in `bd0ae2c0`'s second run on devices, 8 in its second under storms, and at most 4 in any other. No run was void.

| | `808a89dd` | `bd0ae2c0`, with bug 3680 fixed, and much else | … and journals logged |
|---|--:|--:|--:|
| **`six-hosts:devices`, full size:** p99 after the freeze, ms | 23.8, 20.2, 26.9 | 27.8, 27.1, 29.0 | **20.4, 18.0** |
| … before it | 21.3, 20.1, 30.4 | 21.7, 22.8, 25.1 | 17.0, 16.9 |
| … not surging, after it | 15.0, 18.5, 20.0 | 18.1, 22.6, 20.9 | 17.7, 17.0 |
| … p99.9 | 33, 30, 45 | 38, 60, 55 | 38, 32 |
| … longest of any kind | 177, 228, 187 | 206, 301, 175 | 192, 297 |
| … three copies, s | 26.5, 28.1, 27.8 | 26.2, 30.2, 28.4 | 26.8, 29.9 |
| … CPU for an I/O, µs | 505, 514, 513 | 516, 525, 528 | 523, 522 |
| … drive bytes | 4.72, 4.72, 4.72 | 4.69, 4.71, 4.73 | 4.78, 4.78 |
| **`six-hosts-storms --scale 0.5`:** p99 after the freeze | 862, 2,441, 1,781 | 1,695, 1,622, 1,481 | 400 |
| … before it | 579, 858, 680 | 194, 2,472, 930 | 222 |
| … longest, s | 7.4, 10.8, 10.4 | 9.1, 13.4, 12.0 | 10.0 |
| `misaligned-4k:tmpfs --scale 0.3 --solo-mib 512`, over aligned | 0.88, 0.90, 0.93 | 0.82, 0.86, 0.88 | |

- **It is the first thing to take up again.** It took a quarter to a third off the p99 in both of its runs, for 2% more bytes. There was no time for a third, and it was timed too late to be checked under faults on real nodes. The 300 simulated tests that were run with it pass.
  It does nothing over vhost-user, whose relay answers flushes by itself, and would have to mark the write that follows one. Its cost to one disk's large writes wasn't timed.
- **`bd0ae2c0` was slower than `808a89dd` after the freeze for all three seeds,** and took 2 to 3% more CPU. The ranges nearly meet, and it always ran second. No commit between them was timed by itself.

## Logging them again, over both protocols

`9e6b2efc` is the same change, and `e94dc974` has a relay mark the first write after a flush. The mark is NBD's FUA flag, which 0.3.0 accepts and ignores. `70c8f061` reverts both: bug 4080 still had a fix left to try, and no speed work lands before those. **Reverting that commit is the first speed work to do.**

Sending the flush itself to the node was only thought about, since it costs a round trip for a third as many requests again. So was finding journals with no flushes, as short writes that continue the last, which would also pick an install's files.

These are of `e24684d6` with and without them, in turn, after a run that wasn't counted. Each protocol had its own VM. Over vhost-user, "without" is the same binary with a scratch switch. No run was void.

| `six-hosts:devices` | NBD, seeds 21 to 23: with | Without | vhost-user, 31 to 33: with | Without |
|---|--:|--:|--:|--:|
| **p99 after the freeze, ms** | **26.8, 23.4, 18.7** | 30.2, 27.5, 23.4 | **25.8, 19.4, 23.3** | 40.1, 33.2, 31.5 |
| … before it | 26.4, 22.3, 18.7 | 30.2, 30.2, 22.1 | 32.0, 23.1, 24.8 | 31.7, 22.5, 26.7 |
| … not surging, after it | 25.3, 21.7, 16.9 | 24.2, 20.9, 17.9 | 23.1, 17.3, 20.4 | 32.0, 27.6, 21.1 |
| p99.9 | 46, 38, 40 | 46, 45, 37 | 49, 34, 48 | 56, 72, 50 |
| Longest of any kind | 214, 191, 215 | 203, 188, 194 | 216, 190, 224 | 209, 301, 218 |
| … before the freeze | 1,855, 197, 185 | 223, 177, 309 | 220, 234, 218 | 273, 226, 231 |
| Three copies, s | 30.4, 28.2, 28.5 | 28.0, 28.2, 28.1 | 30.6, 28.2, 30.3 | 32.6, 30.0, 30.8 |
| CPU for an I/O, µs | 552, 532, 528 | 557, 534, 518 | 586, 572, 581 | 581, 560, 562 |
| Drive bytes | 4.69, 4.76, 4.74 | 4.68, 4.68, 4.71 | 4.72, 4.75, 4.73 | 4.68, 4.71, 4.65 |
| The VM's wait for its host's cores, s | **227**, 6, 4 | 7, 3, 2 | 13, 5, 14 | 18, 7, 14 |

It won all six pairs after the freeze, by 11 to 20% over NBD and 26 to 42% over vhost-user. But over vhost-user it was level before the freeze, so some of that gain may be luck. Over NBD it did nothing for the p99.9, or for guests that weren't surging. Slow requests still spent 54 to 72% of their time staging.

One disk's writes in order, with a flush after every eight (`kelpie bench --mix seq-write --request-size SIZE --depth N`), for 3 s on tmpfs and 10 Gbit/s links:

| MiB/s | With | Without |
|---|--:|--:|
| 1 MiB at depth 16 | 442, 447, 447 | 451, 451, 447 |
| 128 KiB at depth 16 | 390, 402, 401 | 408, 411, 416 |
| 128 KiB at depth 1 | 109, 116, 104 | 97, 101, 99 |
| 64 KiB at depth 1 | 82, 84, 77 | 66, 72, 73 |

**The 400 ms under storms didn't repeat.** With seeds 31 and 32, the p99 after the freeze was 5,616 and 2,185 ms with it, against 640 and 3,381, and the longest wait 24.8 and 17.3 s, against 9.5 and 20.1. The VM waited 52 s for its host in the first of those, and 2 in the others. That row varies fivefold by itself, so two pairs settle nothing.

**Is it safe?** This is from reading. It only chooses the log, as any write under 32 KiB does, so a guest gains no new way to load the keepers. Both kinds of write are admitted against the same log space and dirty memory, and a disk that is out of space stages nothing anyway. It keeps four positions for each disk.
The budget is for each disk, so a host with many databases that commit over 64 KiB at a time would send its log devices more. That wasn't timed. 95 scripts of the write path and 37 tests of the relay passed with it. The sabotage tests, the sweep and the audit weren't run.

## In the other order

To see whether that was only the order, `04ec04bb` ran first in three more pairs, on another such VM. Both are plain release builds, measured by the newer, in `six-hosts:devices` at full size. The columns are in the order of the runs, and none was void.

| | New, seed 11 | `808a89dd` | New, 12 | `808a89dd` | New, 13 | `808a89dd` |
|---|--:|--:|--:|--:|--:|--:|
| p99 after the freeze, ms | **68.5** | 45.1 | 25.8 | 26.6 | 29.8 | 25,248 |
| … before it | 52.7 | 21.1 | 28.1 | 22.8 | 28.6 | 4,444 |
| … not surging, after it | 42.7 | 27.2 | 19.3 | 20.6 | 24.7 | 25,250 |
| … p99.9 | 115 | 65 | 48 | 37 | 47 | 25,660 |
| … median | 4.4 | 3.7 | 3.5 | 3.6 | 4.6 | 5,431 |
| Longest of any kind | 502 | 338 | 209 | 213 | 220 | 25,760 |
| Three copies, s | 35.8 | 31.2 | 28.7 | 29.3 | 30.4 | 48.2 |
| CPU for an I/O, µs | 537 | 523 | 517 | 530 | 547 | 619 |
| The VM's wait for its host's cores, s | 1.2 | 1.8 | 1.1 | 2.8 | 34 | **799** |

- **It isn't settled.** One pair is against the newer build, one is level, and the third says nothing, since the VM was starved. Of the five usable pairs in both orders, the newer was slower in four, so a small loss can't be ruled out. The 2 to 3% of CPU showed in one pair, and was reversed in the other.
- **The 68 wasn't for want of cores.** It was the VM's first run, straight after the builds, and took 142 s and 1,748 s of the host's CPU, where the next three took about 115 and 1,440. We suspect memory that the VM touched for the first time, but didn't test that. The older build was slow with that seed too, though only after the freeze.
- Next time, begin with a run that isn't counted, and change the order from pair to pair.

## Storms

The database's chain was [bug 3680](bugs/3680-a-log-off-the-grid-goes-one-commit-at-a-time.md). With one or two hosts' guests it no longer falls behind, and the slowest writes are the installs' commits, which are staged behind the storms.
With two hosts' guests on seven busy cores, the window for staged writes was 5 MiB at the median and 14 at p99, and a piece took 25 ms. Held to 2 MiB a piece took 17 ms, and the p99 went from 253 to 167 ms, but the storms' longest wait from 8 s to 11. At 1 MiB, with a deep queue no longer counting eightfold, it was 287. The window is unchanged.

With all six hosts' guests and the chain ended, on a VM that lost 1.6 cores, the database still fell 7 s behind. Its slowest writes waited 93 ms for edges, 27 for overlaps or memory, and 18 to commit, and 128 at a time is then too few.
In the table above, **the row as a whole gained nothing that shows.** Overlaps fell from 35 to 42% of slow requests' waits after the freeze to 27 to 33, and waits for dirty memory rose from 16 to 25% to 25 to 28. So the next bound is probably write-back.
We suspect its window, which narrows when others' storms slow a holder. The scratch build has switches for that, which weren't run.
