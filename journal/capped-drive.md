# The capped drive, and a quiet disk's neighbour

**The problem.** In one run `six-hosts:drive:capped` had a durable p99 of 511 ms after the freeze, against 0.3.0's 69. The goal is a fifth of 0.3.0's p99 for small reads of guests that aren't surging.
**The regression didn't repeat, and the goal is missed.**

## What was tried

- **A budget for hedges of long reads,** which is kept. Early ones may add a byte for every 32 read, and save up 8 MiB, as those of staged writes do. With no credit a read waits four times as long, and at most 250 ms more.
- **A bound on a drive's reads for repairs,** which bypass its scheduler. Beside guests it went down to one chunk at a time while they took over 2 ms. It is the commit "Try bounding a drive's reads for other nodes' repairs", which the next reverts.
- **Background work always shallow beside guests,** as a stand-in for a scheduler that knows of a log on its drive. It ignored both of the exceptions in `precedence.rs`, and wasn't kept.

The builds took turns on one 32-core VM, with `--scale 0.4 --small-span-mib 4` and seeds 1 to 3. **Its cores waited 43 to 1,166 s for their host in each turn, so only large differences mean anything.** Waits are in ms, after the freeze. No run that ended was void.

| | Durable p99 | Small reads' p99, not surging | Three copies, s |
|---|--:|--:|--:|
| 0.3.0 | 211, 142, 92 | 44, 29, 8.4 | 26, 22, 22 |
| 0.4.0 with none of them | 99, 113, 81 | 20, 21, 13 | 20, 32, 20 |
| The budget and the bound | 87, 62, 21 | 14, 22, 16 | 24, 20, 18 |
| All three; the first run was cut off | 18, 49 | 30, 14 | 20, 18 |

The 511 came with a stall of 208 ms in another program's sync, so it was probably the drive's own.
Slow requests wait for `commit` 73 to 85% of the time in nine runs of eleven, so the log's frames queue behind bulk. A shallower queue may help writes, and deserves a race on a quiet machine. It could also starve write-back on a drive that needs depth, which is why it wasn't kept on two runs.

**Two wrong guesses.** We expected repair's reads, and unbudgeted hedges, to make the small reads' tail. Neither showed here, nor in the simulator with drives of 50 MiB/s: there the p99 during a repair was 5.6 ms without the bound and 5.5 with it, and drives read 3% more than four readers of 256 KiB asked for, with or without the budget.
So **the budget has no measured gain.** It bounds what hedges can add.

## The neighbour

It wasn't measured: the turns ran out of time before 0.4.0's runs. From reading, two disks that are calm [gather on one thread](one-thread.md), and part only half a second after one saturates it. That is far more than 1% of the row, so its p99 would be that of a shared thread, where 0.3.0 kept them apart.
To test that, run the row with gathering turned off.
