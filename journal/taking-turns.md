# Taking turns on an overloaded gateway

**The problem.** A gateway that was short of CPU [starved its busiest disks](bugs/3140-busiest-disks-starve.md) until they got errors. The goal: at three times what it can carry, for a minute, with at most 64 requests in flight
on each disk, no error, no wait over ten times the mean, and a p99 under 50 ms for quiet disks.

**The rig.** Twelve nodes on six cores, with drives in memory, and one core for the whole of the gateway's node. Its 67 sparse disks of 100 GiB were offered 60,000 requests of 4 KiB a second, 70% of them durable writes, skewed between disks.
Ten quiet disks shared 200 a second. Every read was checked. The 32-core VM had a load average of 15 to 90 from builds, most of them at idle priority, so all figures are noisy.

## Finding the cause

Two earlier patches had been guesses. Letting a step last half as long as the look before it left a wait of 19 s, and tails of at most 6 MiB left 635 errors.
The suspicion was that long checkpoints crawl while short ones take the memory. A profile of the gateway was flat, and said nothing. Timing each phase of each checkpoint did:

| Records | Commit, ms | Fold | Store | The rest |
|--:|--:|--:|--:|--:|
| 583 | 71 | **18,660** | 93 | 10 |
| 9 | 27 | **4,919** | 18 | 18 |
| 236 | 0 | 42 | 8 | 4 |

So length wasn't it: nine records took a hundred times as long as 236. The queue of steps had 550 places and served 300 a second. With yields that wait for their own turn it had 59, and one yield in five was polled early.
We didn't trace what wakes those tasks. One dead place is enough to go on with, since its turn wakes the task early at its next yield, which leaves another.

## Trials

Single runs of 20 s, but 30 s for the first two. Waits are in ms.

| Rule | A second | Mean | Longest | Quiet p99 | Errors |
|---|--:|--:|--:|--:|--:|
| 0.3.0 | 14,800 | 133 | 20,600 | 160 | 0 |
| 0.3.0, with the timers | 13,000 | 173 | 25,000 | 100 | 128 |
| A yield waits for its own turn | 15,100 | 115 | 15,700 | 109 | 0 |
| That, and another step for each 500 µs that the look took, up to 8 | **20,100** | 113 | 3,200 | 227 | 0 |
| Own turns, and deep disks start 16 a turn, with 1 step of long work for each | 12,900 | 169 | 1,180 | 38 | 0 |
| **The same, with 4** | 13,800 | 142 | 910 | 35 | 0 |
| 32 a turn, with 4 | 14,300 | 117 | 1,130 | 46 | 0 |
| 32 a turn, with 8 | 14,500 | 116 | 1,030 | 59 | 0 |
| 16 a turn, with 4, and a yield that may end early but gives its place up | 13,300 | 156 | 1,030 | 35 | 0 |

- **An honest queue alone is no cure.** Every fold then crawls, and memory is still full.
- **More steps carry the most,** since with 4,000 requests started every message is full. But quiet disks wait behind them all, and the longest wait is 28 times the mean.
- **Turns meet the goal by themselves.** They keep looks about 1.3 ms apart, so write-back keeps up, and under half of the memory is in use. The honest queue stays, since loads that turns don't pace would meet the dead places again.

**A mistake.** At first a write took its turn after waiting for earlier writes to its blocks. That passed here, but `scripts/starve busy-gateway` has hot blocks, and its longest wait was 3.6 s, or 25 means.
Taking the turn first made it 1.1 s. We think that each write of a chain had gone to the back of its disk's line.

**Only thought about:** a window of requests in flight for the thread. Disks whose keepers are silent would fill it, and hold up the rest. A turn comes with a look at the sockets, whatever is in flight.

## The result

Runs of 60 s.

| Load | Release | A second | Mean | Longest | Quiet p99 | Errors |
|---|---|--:|--:|--:|--:|--:|
| The rig | 0.3.0 | 14,500 | 151 | 27,000 | 104 | 128 |
| | with that mistake, three runs | 13,600; 12,400; 12,800 | 155; 188; 176 | 910; 1,460; 1,590 | 34; 40; 42 | 0 |
| | now | 13,800 | 148 | 1,130 | 34 | 0 |
| `busy-gateway` | 0.3.0 | 19,800 | 99 | 4,020 | 209 | 0 |
| | now | 15,600 | 132 | 1,060 | 33 | 0 |

**A miss.** A debug build of a later commit was offered 30,000 a second for 40 s, and carried 10,700. It had no error, and a quiet p99 of 49.8 ms. But its longest wait, 1,340 ms, was 13 times the mean.
Nearer the limit, more disks are served at once, which lowers the mean, while a full queue still waits its four turns. So "ten times the mean" has little margin, and doesn't hold at every load.

**The price** is 5% of the overloaded rate on the rig, and 21% in `busy-gateway`. Short turns make small messages, which is the likely reason.

Nobody takes turns until the other disks have 256 requests under way, so ordinary load pays two counters. Three runs each, alternately, show no difference beyond the noise:

| | 0.3.0 | Now |
|---|---|---|
| The rig at 3,300 a second: write p50, ms | 0.71; 0.85; 0.89 | 0.74; 0.74; 1.05 |
| write p99, ms | 8.1; 10.0; 13.0 | 11.9; 10.9; 11.4 |
| all nodes' CPU for a request, µs | 390; 429; 414 | 393; 414; 432 |
| One disk at depth 64, on six nodes: CPU for a request, µs | 94; 88; 88 | 96; 83; 95 |
| requests a second | 19,600; 19,800; 25,700 | 16,200; 21,900; 20,400 |
| only reads, a second | 37,400; 37,800; 42,200 | 33,600; 44,400; 36,900 |

**Not covered, by the code:** many disks that each keep few requests under way, or that wait for a whole batch to end before they send the next, seldom take turns. A quiet disk then waits as long as they do.
Nor does one hot disk by itself, however deep its queue.
