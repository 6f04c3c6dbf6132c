# Forgetting trouble that all hosts shared

## The problem

An outside script stalled every drive for 3 s, and then throttled one host: for 15 s writes didn't go round it. Another cut a switch, and in one outage of three some disks stayed out 3 to 6 s longer. [Bug 2662](bugs/2662-no-hedges-after-a-stall.md) was the same for reads.
The simulator showed that it was worse than reported. These are the longest waits in ms when any of five hosts freezes or its drive hangs, a second after the outage, with six nodes unless it says otherwise (`outages::`).

| Outage | Small write, before | Burst of 48 KiB | Staged write | Read | The four, after |
|---|--:|--:|--:|--:|--:|
| None | 5 | 41 | 6 | 4 | 5, 5, 8, 3 |
| All drives stalled for 2.5 s | 5,300 | 5,300 | 5,200 | 5,100 | 5, 5, 6, 4 |
| All drives slow for 3 s | 1,800 | 2,600 | 2,500 | 251 | 4, 13, 6, 3 |
| The gateway paused for 1 s | 2,000 | 2,200 | 2,200 | 161 | 4, 5, 8, 3 |
| A blip of 0.8 s | 1,700 | 4,500 | 4,600 | 1,800 | 5, 5, 6, 4 |
| … among twelve | 5,300 | 9,000 | 9,100 | 1,300 | 4, 12, 8, 5 |

The runs before had a cache of 4 MiB, so bursts also waited for write-back: that is the 41. With the same cache, the first version had up to 74 ms for bursts, and 8 for the rest.

## Five memories

| Estimate | What it did after an outage | Now |
|---|---|---|
| Each node's latency | Keepers that weren't in use kept theirs for 20 s. A frozen one stayed third best until it had been silent for longer than that, and the hedge waited three times the third best | forgotten |
| A lane's backlog | A log with over 30 KiB in flight waited twice the outage to hedge, and so did write-back and reads, for 10 s | forgotten after an outage; kept after a queue |
| Holders' usual times | Dragged up by each late answer | the same |
| The budget for hedges | Used up | forgotten |
| Slack | One late answer from each peer made 5 s of it. A gateway that only writes, or is pausing because of that slack, times no more round trips | measured again at once |

**The disks that waited in a takeover were in `back_off`,** with the outage's slack. That is from reading, and from the simulator, where they waited 2.2 to 4.1 s only if calls from the outage's last second were answered late, and not lost. Ten real outages under 0.3.0 with a debug log didn't show it.

## What was chosen

- **A spell** lasts while more nodes are late with one kind of guests' call than are prompt, and at least two. It is looked for only when a call has taken 100 ms or failed, so a calm day pays nothing. Half a second after its last sign, `timing/forgetting.rs` clears the estimates.
- **A straggler's own silence doesn't delay its hedge.** If two keepers have a record, the third gets three times what they take, or what it usually does. That needs no spell, and so covers outages of under 100 ms.
- **Slack is checked.** While there is any, a node pings its slow peers in turn: at once after a quick answer, and otherwise five a second. Pauses end when it has gone. It fades slowly only if the slowness outlasted its own longest round trip, and hedges ignore slack that is only fading.
- **A connection is tried every 250 ms,** and not only at the kernel's second. After the real switch's return the median disk waited 0.6 to 0.9 s under 0.3.0, and 0.2 to 0.5 s with all of this. We take that to be this change's gain, but didn't time it alone.

Only thought about: blaming a node for just the time in which others were quick, which fails because hosts never come back together; forgiving each first offence, which fails when the queue after an outage looks like a second; and sending trial appends to idle keepers.

## The first version made a storm

It took any 200 ms without a stored write for an outage. Under overload that happens all the time, while guests wait for write-back to free memory. The figure is the rate at depth 128 over that at depth 4, in `overload::`, seed 0. Complaints are of `status`, about copies that write-back had gone round.

| | Busy drives | Full links | Complaints |
|---|--:|--:|--:|
| No forgetting, and no rule for stragglers | 0.99 | 1.12 | 0 |
| The rule for stragglers alone | 1.01 | 1.08 | 0 |
| The first version, which also cut a straggler's wait during a spell | 0.79 | failed on complaints | |
| … without that | 0.85 | 1.01 | 222 |
| … and forgetting only after its "outages" | 0.79 | 1.01 | 179 |
| A spell goes on while write-back is slow; an outage is half of the longest wait | 1.04 | 1.07 | 19 |
| **… and holders' usual times are forgotten only after an outage** | **0.97** | **1.10** | **0** |

We had suspected the rule for stragglers, and that was wrong.

## On real TCP

Both outside scripts showed nothing in four runs, all from before this section's changes. In `freeze-after-blip:tmpfs --quick` on four busy cores, the longest wait that ended after the freeze was 3.2 to 3.3 s under 0.3.0 and 1.2 to 1.5 s after, in three runs each.
TCP's back-off draws a blip of 1 s out to 1.7, so the half second ended after the freeze. One run's timeline had waits of 570 ms that began then. `TCP_THIN_LINEAR_TIMEOUTS` changed nothing, in three runs.

So an outage is now forgotten 100 ms after its last sign, with the waits that are still under way. At first that failed both tests of overload, on complaints. It now takes a standstill of 700 ms, and write-back's answers count as progress.
The simulator's drawn-out blip then costs under 15 ms, where a read took 251. That short row wasn't run again.

`overload::busy_drives_cost_only_time` is marginal. With forgetting switched off and the rule for stragglers on, it failed on a complaint of three copies, so a change of schedule can flip it. Why write-back goes round a holder there wasn't traced.

## At full size

One run of `freeze-after-blip` at `04ec04bb`, with seed 11, **missed every goal for waits.** It was on the one drive of a 32-core VM, which waited only 1.6 s for its host's cores. No answer was wrong, and none was an error.

| | Before the freeze, with the blip | After it |
|---|--:|--:|
| Durable writes: median; p99; longest, ms | 181; 2,035; 4,338 | 3.9; 4,661; 5,140 |
| Reads: median; p99 | 17; 1,926 | 1.2; 4,489 |
| Disks that waited over 1 s, % | 100 | 25 |
| I/Os a second, of 3,300 offered | 2,800 | 3,678 |
| Another program's longest sync, ms | 767 | 135 |

Three copies were back in 24 s. **It wasn't traced,** and the run's timeline wasn't kept. A median of 181 ms is more than a blip of 1 s in 12 explains, so the drive was probably behind already, and some of the later waits are that backlog's.
But a quarter of the disks waited over 1 s, and up to 5, while the drive's longest sync was 135 ms. That is like the waits in the first table, so that run left the mend unproven.
At 3c280539 the two outside scripts showed nothing in three runs each, on a busy machine.

### Again, with the timeline

**The 5 s didn't recur.** These had quiet 32-core VMs, and no run was void. Waits are the longest of any kind, in ms.

| Row; seed | Build | Ended before the freeze | Ended after it | Began after it | Durable p99 after | Disks over 1 s after, % |
|---|---|--:|--:|--:|--:|--:|
| `freeze:tmpfs:10gbit --scale 0.35`; 1 | `e24684d6` | 13 | 12 | 12 | 5.3 | 0 |
| `freeze-after-blip:tmpfs`; 11 | the same | 1,759 | 1,317 | 30 | 9.0 | 5 |
| … 12 | the same | 1,797 | 1,841 | 98 | 851 | 10 |
| … 13 | the same | 1,630 | 521 | **482** | 6.3 | 0 |
| … `--scale 0.3`; 14 | a later one, with journals logged | 1,717 | 21 | 12 | 6.1 | 0 |
| … 14 | 0.3.0 | 1,805 | 3,062 | **3,059** | 2,451 | 30 |
| … 15 | `70c8f061` | 1,791 | 1,737 | 63 | 587 | 5 |
| `freeze-after-blip`, on the drive; 11 | `e24684d6` | 1,939 | 1,929 | 1,123 | 1,443 | 55 |

For each tenth of a second from the switch's failure, these are the requests answered, and the longest wait of those that fell due, with seed 13. The switch returns at 1.0, and the host freezes at 2.0.

| s | 0.0 | 0.5 | 1.0 | 1.3 | 1.4 | 1.5 | 1.6 | 1.7 | 1.8 | 1.9 | 2.0 | 2.2 | 2.4 | 2.5 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Answered | 15 | 0 | 0 | 0 | 381 | 2,014 | 332 | 1,223 | 2,035 | 704 | 343 | 299 | 258 | 392 |
| Longest wait | 1,563 | 1,314 | 842 | 573 | 487 | 393 | 306 | 212 | 124 | 521 | 482 | 318 | 66 | 11 |

- Nothing is answered until 1.4 s, which fits TCP's third retransmission, and the last disks return at 1.9 to 2.1. So most of what ends after the freeze is the blip's own wait. Why some take over 1.8 s wasn't traced.
- **The mend works on real nodes:** 0.3.0 then waited 3 s more for the frozen keeper, and no run of 0.4.0 did.
- With seed 13, waits that began around the freeze all ended half a second after it. That fits a spell that was ended by the longer quiet, of 500 ms, but wasn't traced. It misses the row's goal of 250 ms, and breaks no promise.
- On the drive, the backlog took 2.5 s more to clear, and there was a second wait of 1.1 s, 6 s after the freeze.

## What is left

- After a long queue, and not an outage, a burst's hedge takes 13 ms and not 5. Write-back still bears a silent holder for twice that queue, for 10 s. So do writes if two keepers fall silent together.
- The simulator's network can lose a call without a word. After such a cut of 2.5 s, appends wait out their 3 s, and a freeze meanwhile costs up to 2.3 s. Over TCP a call is delivered late, or fails with its connection, which is given up after 1.4 s. So this wasn't mended.
- A stall that only write-back meets begins no spell.
