# Reads without leases

**The problem.** Outside testing paused a gateway inside a VM, moved its disk, and resumed it. Its clock had stopped with it, so its lease
seemed to be running still, and it served a stale read. Our own tests paused nodes with SIGSTOP, under which the clock goes on, and
the promises listed running clocks as an assumption. Once the simulator could stop a clock, the first scripts showed the stale read, a
flush that succeeded on the replaced gateway, and `disk list` and `disk show` giving an old size. A clock at a hundredth of its rate gave the stale read too.

On real processes it took a trick. The node reads its clock from the vDSO without the C library, which libfaketime would miss, and a time namespace's offset is fixed once it has a process.
Neither was tried. The tests preload a shim that patches the vDSO, and with that the code that had leases served the stale read.

**What was built.** [Each read is confirmed by the keepers](../docs/internals/log.md#reads), and leases are gone. Keeping them as an option would have meant
two ways to read, to take over and to adopt, of which the quicker is unsafe.

## What the model changed

The model was written after the code, from the rule. Its five quick scenarios have 450,000 states, and the largest deep one, a move of five keepers with two losses, has 53 million.
All are safe, and each of seven rules is caught when it is broken. Two of those are about the size of the quorum:

- *A majority of each set*, as first planned, fails when an operator removes two keepers of three while they still run.
- *A majority of each set, and three hosts between them*, which commits used then, fails the same way during a move: the two removed keepers and one newcomer make the three.

So each set needs three. The price is that a cluster of three hosts with one down now stops reading, as well as writing.

## What it costs

**The machine was shared** with other builds and tests, at a load of 40 to 60 on 32 cores. So trust the counts, and take the times as rough.
Each build had six nodes on loopback with their data on tmpfs, and the builds took turns, five times 3 s each. These are medians. CPU is that of all six nodes.
"Before" is f926cf4. The later builds also have other changes of the same day.

| 4 KiB, one disk | A second: before | after | Median wait, µs: before | after | CPU for each, µs: before | after | Gateway's calls for each: before | after |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Cached read, depth 1 | 17,900 | 5,600 | 50 | 149 | 60 | 241 | 0.03 | 2.0 |
| Cached read, depth 64 | 215,000 | 83,900 | 245 | 661 | 4.5 | 11.8 | 0.002 | 0.07 |
| Uncached read, depth 1 | 4,440 | 3,500 | 179 | 207 | 315 | 409 | 0.49 | 2.6 |
| Uncached read, depth 64 | 35,700 | 30,600 | 1,570 | 2,030 | 49 | 57 | 0.46 | 0.52 |
| Write and flush, depth 1 | 2,160 | 1,510 | 286 | 381 | 462 | 573 | 2.2 | 4.3 |

The ranges are wide: cached reads at depth 1 ran at 13,500 to 31,500 a second before, and 4,500 to 8,000 after. The gateway was one of the keepers; otherwise a round takes three calls and not two.

With 67 idle disks attached, the whole cluster took 25 to 32 ms of CPU a second before and 27 to 42 after, and made 24 to 29 calls a second before and 16 to 36 after. The simulator shows that none of those is for an idle disk.
With each disk read once in 2 s it took 33 to 39 ms before and 50 after. That favours leases: among six nodes their renewals share messages, and among 600 they didn't.

Moving those 67 disks off a frozen gateway, all at once, took 3.7 to 4.3 s before and 2.8 s after, in three runs each.

## Rivals that were built

*Several rounds under way at once*, so that a read never waits for an earlier round to end. On loopback it was no better: 77,700 cached reads a second at depth 64 against 83,900,
and 30,400 uncached against 30,600. It wasn't tried over a slow network, where it would save up to a round trip, and send a round for nearly every read. One at a time stays.

*Answering a `writethrough` flush from memory while the last round is recent.* Such a flush has nothing to save, so no promise needs its round. This takes back all that a durable write lost:

| Write and flush, depth 1; another run | A second | CPU for each, µs | Calls for each |
|---|--:|--:|--:|
| Before | 3,050 | 255 | 2.1 |
| Every flush confirmed | 1,740 | 392 | 4.0 |
| Flush from memory | 2,830 | 259 | 2.0 |

It wasn't kept, because every request on a replaced gateway's connections is to fail, and with a stopped clock this flush would succeed. It is the first thing to weigh again when durable writes are made faster.

## Wrong guesses

- That a writer could check its keepers whenever it was asked whether it was alive. With a round trip of 1.4 s, keepers that couldn't have taken over anyway kept asking, and the writer's
  control traffic rose to between two and five times the healthy figure. Now only a node that could take over makes it check, and askers share one check.
- That an idle writer which still hears a majority is fine. In 3 seeds of 150 one had lost too many seats to mend its log, said that it was alive, and so kept everybody else away.
  Leases had ended such a writer by running out. It now starts a round, and gives up if that fails.
- That the waits for a gateway which is cut off from the keepers would overlap, as leases had. They added up to 7.9 s: for its shard of the catalog, for the disk, and for its chance to reclaim.
  The shard's owner now gives way after 1 s, and the later steps use what the first has found.
- That refusing a second attach needs a confirmation. On three hosts with one link cut, that made the refusal take 5 s. A refusal changes nothing, so it takes none.
- That hedging covers a lost message. Three keepers leave nobody to hedge to, and a read waited 2 s. The question is now asked again.
