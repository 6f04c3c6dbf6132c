# Overload

All real runs are six nodes on tmpfs, on one 32-core machine with a load average of 20 to 65. Each node was held to 0.5 or 0.6 of a core by its cgroup, in periods of 10 ms.
Each figure is one run.

## The collapse

**The problem.** Every node was the gateway of a recorded host, which is twice what it could do. Within 25 s, guests' writes failed. The slow-request lines put it on `commit`, there were 266 hedges for
every 1,000 I/Os, and the lane of large appends was always full. Made-up loads at twice their best rate didn't show it: their longest wait was 5 s.

A keeper lets in 1.25 MiB of bulk at a time while small appends come, and a busy event loop made that a trickle. The queue outgrew the 3 s timeout, so each append was given up
near its head, sent again, and hedged to all five keepers. The simulator showed the same with slow links or slow drives alone.

**Chosen:** the rules in [docs/bounds.md](../docs/internals/bounds.md#overload).

| Six recorded hosts | I/Os a second | Errors | Hedged appends, of 1,000 I/Os | Statuses not `ok` |
|---|--:|--:|--:|--:|
| Before | 5,744 | on 3 hosts | 266 | 71 of 78 |
| With the first version of the rules | 9,019 | none | 10 | 5 of 52 |
| At 7124c37, for a minute | 9,545 | none | 4 | 0 of 96 |

The later runs also had the new store and `--drop-excess`, so the gain in rate isn't all from the rules.

Hedging took three tries. The figure is the simulator's rate at depth 128 over that at depth 2, on full links:

| A log hedges only after twice | |
|---|--:|
| the latest wait at its third-best keeper | 71% |
| the latest wait at the keepers that have the record, if two have queues | 76% |
| the longest of the last 10 s, likewise | 86% |

The first failed since the gateway's own keeper and the two unused ones have no queue. The second failed since queues fill in bursts, as checkpoints free memory, and each burst was hedged
before its first slow answer. Logs with little in flight are exempt, so that a small write's hedge round a frozen host is as quick as before.

**Only thought about:** a window for each keeper, which would have needed a queue that can be withdrawn from; and a budget for hedges, which a surge could use up just before a host froze.

## Twice the best rate

`scripts/compare --rows overload:tmpfs,overload-4k:tmpfs --disk-mib 48`, at a commit just before a51e372. Neither run had an error, a new epoch, or a status that wasn't `ok`.

| For a minute | Best rate, a second | Share of it | Longest wait, ms | A light load's p99 10 s after, over that before |
|---|--:|--:|--:|--:|
| Mixed sizes | 11,554 | 88% | 1,388 | 1.11 |
| 4 KiB | 45,123 | 89% | 435 | 0.58 |

The best rate is the highest of closed loops at depths 4, 16 and 128. In the simulator, with full links, eight seeds kept 88 to 99% of the rate at depth 2. That test took 6 GB, so its links and drives
were then halved. With half the disks too, it passed without `peers/backlog.rs`, so they stayed.

## Health

[It left `ok`](late-holders.md#what-went-wrong-on-the-way) under saturation. We guessed that busy holders were taken for late. That was one cause of four:

- A staged copy that write-back had just emptied counted as a patch for a moment. This was all of the 5 above.
- A keeper with a full queue gave the same refusal as one with a full drive, and the status said "out of space".
- The scrubber's spot check gave write-back 6 s to reach a home.
- Write-back gave a holder 2 s for each message, however many it had merged meanwhile. Our first remedy still failed on three seeds of eight, where one long message took that by itself.

"Slower at depth 16 than at 4" didn't recur: 30,100 against 21,100 a second at 4 KiB, and 8,000 against 5,700 in mixed sizes, before any of this.

## Memory

**The problem.** The runbook said the cache plus 256 MB, and overloaded nodes on separate machines peaked at 573 MiB with a cache of 256. The six hosts above peaked at 537.
A harsher load gave 669: forty disks on each gateway, with deep queues of long reads, mixed sizes, 1 MiB writes, 4 KiB writes, long reads and commits in turn.

A counting allocator, never committed, showed that only about 370 MiB was ever live. The rest was [the two heaps](memory.md) each keeping its own peak. After the 1 MiB writes glibc held 243 MiB, of which about 70 was
in use, while the 4 KiB writes took mimalloc from about 25 MiB live to 185. Memory went back only after a minute unused. It wasn't arenas for each thread, since glibc has one.

**Chosen:** a soft limit. Beyond the cache plus 160 MiB, both heaps give back all that is free after each 32 MiB of growth. Smaller nodes never pay for that.
The six hosts then peaked at 457 and the harsher load at 496, with the changes below too. Its 4 KiB writes ran at 33,100 a second, against 32,400.

Adding the bounds up showed that the stated figure had never followed from them. The lanes alone allowed over 700 MiB, each vhost-user guest had 8 MiB of its own, and nothing but their number limited a holder's replies.
Those are now bounded for the whole node. The sum is [512 MiB](../docs/internals/bounds.md#memory), and the runbook says so, though no run came near it. Three of its lines are allowances, and not enforced.

That load's 1 MiB writes failed both before and after. 240 disks kept 7.5 GiB outstanding on a cluster that wrote 220 MiB/s, so requests had waited 25 s, and may then fail.

## A host that is short of CPU

A node reports the least of its event loop's mean delays in the last four seconds, so one pause counts for nothing. The status compares that with the median, as it does for drives.
We didn't subtract the node's own CPU time: one that its own guests saturate is short of CPU too.

Six gateways had 660 I/Os a second each in mixed sizes, and then one got 5 ms of CPU in every 100. It was named after 5.4 s, and never marked down. Nothing had to be added to go round it.

| Durable writes, ms | Before: p99 | p99.9 | After: p99 | p99.9 |
|---|--:|--:|--:|--:|
| The other five hosts' guests | 17.3 | 28.6 | 17.7 | 28.5 |
| Its own | 20.2 | 25.5 | 5,915 | 6,386 |

The machine's own noise made the first column high, and would hide a few milliseconds. Health was degraded meanwhile, rightly, since the host was behind with its copies. It was `ok` 3.7 s after the limit was lifted.
