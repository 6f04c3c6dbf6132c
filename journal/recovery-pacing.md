# Recovery measures the way before it uses it

**Problem.** Recovery went at 60 MiB/s in 128 KiB chunks, whatever the link. With 600 simulated nodes on links of 2 MiB/s, losing
a rack took durable-write p99 from 15 to 398 ms, and a disk waited 1.1 s. At 1 Gbit/s (ten nodes) p99 still grew 2.1 to 2.5 times.
`docs/scale.md` describes the scenario, and [the figures of the time](#the-first-simulated-storms) are below.

**Choice.** Every eighth chunk is a single block. What larger chunks take beyond those is the price of their bytes, on the source's
drive and both links. Beside guests, recovery takes a third of that speed, up to 60 MiB/s, in chunks that take 1 ms (8 to 128 KiB).
The target tells the source its measure, and the source goes by the lower of that and its own. A node that sends or keeps log
records now counts as having guests. A rate that the operator sets is still fixed.

| Tried | Write p99 in repair ÷ healthy |
|---|---|
| Fixed rate | 100 nodes: host 14, rack 75. 600 nodes: 8.7, 27. |
| Measured speed, eight fetches from the start | 100 nodes: host 3.5, rack 1.9. 600 nodes: 3.4, 1.8 (a rack twice as full). |
| The same, but a node begins with one fetch and adds one every six chunks | 100 nodes: host 1.1 and 1.9, rack 1.4 and 1.7 (two seeds). |
| That, with chunks of 1 ms in place of 2 (kept) | 600 and 1,000 nodes: 1.6 for both. 1 Gbit/s: 1.4. 10 Gbit/s: 1.0, at 54 MiB/s. |

The wrong guess was that the start wouldn't matter. Eight first fetches go unpaced, and they set the single block's time while
queueing behind each other, so the link looks faster than it is. In a large cluster the start is most of a host's repair.

**Only thought about:** backing off whenever round trips, or guests' appends, rise over their floor. That can't tell recovery's
own queue from anybody else's, so a busy cluster would stop repairing. A difference between two sizes of chunk cancels other
people's delays. Where their noise drowns it, the gauge errs towards fast, which is the old fixed rate.

**What it costs.** On slow links repair takes about three times as long as flat out. On six real processes, sharing a machine with
heavy other work, it copied 35 MiB/s a node against 49 at the fixed rate, and p99 was no better (47 against 21 ms, one run each).
Letting quick ways use more than a third showed no gain in one still noisier run, and was dropped. This wants measuring on quiet machines.

**What it doesn't see.** The target's own drive, which came [later](#a-drive-with-nothing-to-spare). And a repair
made only of single blocks gives no measure, so it goes at the fixed rate, with eight blocks in flight.

## Links that look fast

**Problem.** On 24 machines with links capped at 200 Mbit/s, a rack's repair took p99 from 39 to 178 ms, against 224 with no pacing at
all. Eight network namespaces behind token buckets did the same (9 to 76 ms). We infer that such a link passes a lone chunk at once,
and when full delays all sizes alike, so the difference that the gauge measures is never there.

**Choice.** A node watches its own fetches in half seconds. The way is full if, twice running, they fell short of their allowed rate,
most took 5 ms more than the quickest, and at least 64 KiB of them were under way. It then takes half of the most that it has ever
received, for about 15 s. If the next test agrees, that becomes a minute, and then four. Other people's queues can't lower that most,
so a busy cluster goes on repairing.

| Tried | Write p99, ms: healthy, in repair | MiB/s a host |
|---|---|---|
| One half second is enough; sources obey their own ceiling too (8 namespaces) | 8, 20 | 2.5 |
| Two in a row, only the finder is slowed, tests are spread out; a third of the ceiling (24 machines, rack) | 43, 52 | 3.5, unfinished |
| The same with half (kept) | 40, 54 | 4.2 |

The first found ceilings under 1 MB/s while the disks were being filled on a starved machine, and kept them.

**What it costs.** The rack took 269 s instead of 106, though twice the healthy p99 would have allowed more speed. Hosts got well under
the 9 MB/s or so that they allowed themselves, and some began 20 s late. The likely reason, not traced, is that a source finishes each batch
with all its targets before it begins the next.

## A measure that outlived its use

**Problem.** On a busy machine the audit saw a repair crawl at 64 KB/s, the lowest rate, for over two minutes, while guests moved 90 MB/s.
Other repairs of the same size, at the same moment, took seconds.

**Cause.** Our first guess was the ceiling, since two slow repairs lasted 70 s, which is about its first two holds. A log of every chunk in six
trials showed no ceiling at all. Targets allowed themselves the full rate, and one source held back every chunk. That source had once fetched a single
chunk of two blocks, at a bad moment. It went by that measure as a source too, and only fetching corrects a measure, which it had no more reason to do.
Those six trials showed the mechanism at a few MB/s; none fell as far as the first.

**Choice.** A source goes by its own measure only while that rests on 32 chunks from the last 10 s. Otherwise it goes by the target's. In the simulator, a node
that once fetched over a slow link kept a later repair from finishing in 15 s, and now doesn't (`a_slow_moment_long_ago_does_not_make_a_slow_source`).

## A drive with nothing to spare

**Problem.** On one benchmark VM, writes waited 756 ms at p99.9 after a host froze, and on others 20 to 30. We had put that down to stalls of its drive. But its sequential
rate showed that the drive could write only about 520 MiB/s, and the load alone writes 350 to 400 to the one drive that six nodes share. So we capped the drives of 8-core VMs, and ran the
`freeze` row with half its data. The long waits came at once, and lasted exactly as long as the repair. `scripts/drive-stalls` saw next to nothing: no single sync was slow,
but guests got less than they offered, and their queue grew.

**Choice.** A target times how long each batch of fetched blocks takes to store. Over 20 ms cuts its rate by an eighth, and under that adds 1 MiB/s, between 10 and 60.
With room to spare, batches took 2 to 3 ms at the median and 9 to 17 at p99.

Each run's durable-write p99.9 after the freeze in ms, and in brackets the seconds until three copies. Two VMs had each cap, and took the builds in turn.

| Drive | `baseline` | Before | 20 ms (kept) | 8 ms |
|---|---|---|---|---|
| 450 MiB/s | 1,197, 1,620 (20-22) | 1,302, 1,504, 1,550, 1,926, 2,136, 2,378 (18-21) | 192, 258, 268, 344 (22-25) | 186, 280, 305, 569 (23-26) |
| 550 MiB/s | 107, 427 (18-19) | 69, 242, 318, 397, 528, 532 (18-21) | 55, 77, 120, 218 (21) | 87, 91, 162, 216 (21-22) |
| Not capped | 42 (18) | 15, 17, 19, 20 (17-18) | 21, 23 (18-19) | 23, 176 (18) |

So a full drive's tail is about a sixth of what it was, for 3 or 4 s more of repair. The two runs on a free drive were a few ms worse, though they hardly left the full rate.
The measured builds added twice the quickest batch to the limit, for drives that are always slow. That batch took under 0.1 ms in every run, so the term was removed.

**What it costs.** The limit is absolute, so a drive that always takes 20 ms over 1 MiB, or a starved node, repairs at 10 MiB/s while it has guests: 55 minutes instead of 9 for a
fleet of such hosts. And a source counts bytes for a slowed target as up to six times as many, against the one rate that all its targets share. Neither was measured.

**Left alone.** At 450 MiB/s the p99.9 *before* the freeze was 250 to 840 ms, against the baseline's 95. It comes in the load's first ten seconds, when the nodes write about 150 MiB/s more than later.
We infer that those are the zeros with which keepers' files grow, but didn't trace it.

## Ten gigabits

**Problem.** Beside guests at their peak on [six hosts](six-hosts.md), repair got 30 to 40 MB/s a host, where 20 TB in five minutes takes 120. A log of every chunk showed the limit of 60 MiB/s binding only part of the time. The mean rate allowed was 38:
a third of what the gauge measured. The gauge prices a chunk's whole way, which is a dozen steps one after another, so it took these links for about one gigabit.

**Choice.** The limit is 160 MiB/s. What the gauge measures beyond 140 MB/s, which no gigabit link can, counts four times, so slow links are paced as before. A target's drive starts at 60 MiB/s and earns the rest.
One stall of that drive cuts the rate once, by a quarter, where each of the eight fetches that waited used to cut it by an eighth. Sources are no longer told of it, which ends the second cost named above.
And a chunk waits up to 50 ms while its source has guests' staged writes queued for the link.

| One run each | Machine | Mean rate allowed, MiB/s | MB/s a host, in a second of repair | Three copies after, s | Write p99 before; after, ms |
|---|---|--:|--:|--:|--:|
| Before | busy | 39 | 14 to 48 | 24 | |
| Only the higher limit, and fewer wake-ups | busy | 82 | 21 to 110 | 22 | |
| Before, disks of 32 MiB | quiet | 38 | 17 to 56 | 34 | 36; 48 |
| All of it, the same | quiet | 106 | 69 to 145 for 5 s, then 19 to 80 | 26 | 14; 25 |
| **All of it, the usual row** | quiet | 135 | **106 to 148** | 18 | 13; 21 |
| Before, 3 Gbit/s | quiet | 51 | 21 to 60 | 25 | 79; 94 |
| All of it, 3 Gbit/s | quiet | 114 | 19 to 102 | 26 | 91; 74 |

The times include some 12 s before repair begins. The later builds also have [fewer stalls in the store](staged-stalls.md). The other three changes weren't measured one by one.

[Later work](surges.md#repair) found the rule, and changed it.

**What is missed.** These repairs lasted 4 to 12 s, since a minute's worth doesn't fit in memory. In the longer one the rate fell by half or more after 5 s, and we didn't trace which rule did that. We suspect the drive's, since tmpfs was slow to grow.
Five hosts shared the work evenly. Among 600 the busiest still gets four times the mean, which is a matter of placement.

## The first simulated storms

These were written down in d6c56c0, just after the first pacing (b48ab72) and before the second. The commit that ran wasn't noted,
nor were the options for 10, 30 and 100 nodes, so those sizes can't be compared closely with the runs that `docs/scale.md` has now.
The first table is the rack's loss, and the second the lone host's.

| Nodes (dead) | Recovery | Healthy nodes down | Copied ÷ lost | Longest wait | Write p99, ms: healthy, in repair | 90% copied | Health ok |
|---|---|---|---|---|---|---|---|
| 1,000 (25) | adaptive | 0 | 1.00 | 0.12 s | 15, 24 | 7.8 s | 20 s |
| 600 (20) | adaptive | 0 | 1.00 | 0.15 s | 15, 24 | 7.8 s | 37 s |
| 600 (20) | fixed | 0 | 1.00 | **1.1 s** | 15, **398** | 2.8 s | 7 s |
| 600 (20) | control | 0 | 1.00 | **1.7 s** | 17, **913** | 2.9 s | 8 s |
| 600 (20), 512 KiB/s | adaptive | 0 | 1.01 | 0.29 s | 96, 141 | 27 s | 124 s |
| 600 (20), 512 KiB/s | control | **3** | 1.02 | **12 s** | 106, **4,900** | 11 s | 32 s |

| Nodes | 30 | 100 | 600 | 1,000 |
|---|---|---|---|---|
| 90% copied, s | 33.5 | 11.8 | 3.5 | 3.2 |
| Health ok, s | 51 | 22 | 8.5 | 8.5 |
| Write p99 in repair ÷ healthy | **2.2** | **2.1** | 1.6 | 1.6 |

At 30 and 100 nodes, p99 was 2.0 to 2.2 times the healthy figure in three of four losses, and already 1.5 to 2.2 times before any
repair began. The node that joined made the bytes copied 1.18 times the loss at 30 nodes, and up to 1.55 at 10.

On 6cd0336 the slow control no longer has healthy nodes marked down. We haven't traced which change did that.
