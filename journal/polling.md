# Polling, within half a core

**The problem.** For a guest that makes one request at a time, its gateway [polls](small-writes.md), and [so do its keepers](message-cost.md#polling-at-the-keepers). That kept four threads spinning for one guest, on hosts that share their cores with other guests.

A node's threads now share 10 ms of polling in every 20 (`event-loop/spin_budget.rs`). Cutting each wait short would have been simpler, but pays for the polling and for the sleep too, so it wasn't tried.

Six nodes on tmpfs, on six cores of a busy Xeon VM, in turn and in the real-time class. Three runs of 4 s each.

| A 4 KiB write and flush at depth 1 | Unbounded | **Half a core** | … charging only idle turns | Off |
|---|--:|--:|--:|--:|
| Writes a second | 7,300, 6,610, 6,910 | 4,800, 4,460, 4,250 | 4,570, 5,220, 4,490 | 3,420, 3,350, 3,340 |
| Median, ms | 0.12, 0.13, 0.12 | 0.21, 0.21, 0.16 | 0.21, 0.15, 0.21 | 0.27, 0.27, 0.27 |
| Cores, of all six nodes | 3.9, 3.7, 3.8 | 2.4, 2.5, 2.7 | 2.5, 2.8, 2.5 | 1.7, 1.7, 1.7 |

**So the bound costs such a guest a third of its rate,** and saves 1.3 cores. The gateway's thread and its own node's keeper share one allowance, so they poll for only a quarter of the time.
Charging only idle turns gained too little to show, and its bound rests on how long such a turn takes. The commit "Charge the polling budget only for idle turns" has it.

**At a host's peak polling does nothing either way.** Recorded guests took 511 and 529 µs for an I/O with it, and 530 and 502 without, with medians of 0.73 and 0.78 ms against 0.76 and 0.71.
