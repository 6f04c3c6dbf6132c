# One gateway thread until it is full

**The problem.** Disks were [dealt out](gateway-shards.md) to up to eight threads, and stayed there. At a host's usual peak each thread was then 3 to 25% busy, so nearly every request woke a thread whose caches had gone cold, and
threads shared no messages ([bug 1383](bugs/1383-gateway-threads-send-more-messages.md)). One thread is cheaper, but twenty busy disks need all eight.

All figures are from six nodes on tmpfs, on six cores of a 32-core Xeon VM that other jobs kept at a load of 30 to 200. Runs lasted 6 to 10 s. *Side by side* means two clusters at once on those cores.
*With priority* means in turn, in the real-time class, which keeps other jobs off the cores. Only those runs say anything about waits.

| Before any change, side by side: µs for an I/O, of the gateway; of all | 8 threads | 1 thread |
|---|--:|--:|
| Recorded guests | 197; 500 and 178; 463 | 147; 430 and 136; 416 |
| The `4k` mix, one pair | 154; 334 | 109; 274 |

## The options

| Option | |
|---|---|
| Fewer threads by default | Twenty busy disks [lose up to three quarters of their rate](gateway-shards.md#what-it-gains-by-itself). |
| Choose by load when a disk is opened | VMs are idle when they connect, and stay for months. |
| Move a disk by a takeover | It needs no new state in the log's writer. But it takes five round trips and the whole tail, can wait for a frozen keeper, empties the disk's cache, and leaves a moment in which a rival can have the disk. Load rises just after a fault, so moves would come at the worst time. |
| Leave the socket, and pass requests across | Two more wake-ups for each request, and the first thread still bounds the sum. |
| **Move the writer, the attachment and the connection, in the same generation** | Nothing is sent, so nothing can hold it up. |

Only the last was built. `gateway/relocation.rs` has its steps. The new thread replays the writer's own records as it would after a takeover, so no new way to make a `DiskState` had to be trusted.

**What a takeover had been providing unseen.** These were found by reading, before the first run.

- A takeover's START gives each session its own births for staged objects. Without one, two sessions could have named two objects alike. The next birth now moves with the disk.
- A checkpoint that is dropped halfway leaves pages that a later one at the same position might make differently, and garbage for the audits. So a disk moves only between checkpoints, once the sweep is done.
- Each thread counted its own generations. The count is now the node's.
- A new ledger would have given a disk with limits a new burst at each move.
- Calls, commands and reports assumed that a disk's thread never changes. They now pin it.

**Disks are still dealt in turn at first,** and only guests' NBD and vhost-user connections follow them. So imports, exports, boot storms and takeovers spread as they did, and a disk that can't move is no worse off than before.

## When they move

A thread counts as busy while it is awake, and not only while it runs. By CPU time, a thread that is short of a core would look calm, and would never get help.
It gives disks away at three quarters, which takes half a second from a usual load. It gives all of them to an earlier thread once the two have been under a half together for 2 s. That time doubles, up to four minutes, whenever disks have to spread again within a minute.
These thresholds were chosen once, and not tuned.

## What it gains

| With priority, two runs each | Before, 8 threads | After, 8 allowed | After, held to 1 |
|---|--:|--:|--:|
| Recorded guests: threads in use | 8 | 1 | 1 |
| … the gateway's µs for an I/O | 245, 242 | **184, 192** | 182, 180 |
| … all nodes' | 600, 586 | 511, 529 | 506, 499 |
| … durable write: median, ms | 0.73, 0.70 | 0.73, 0.78 | 0.82, 0.78 |
| … p99 | 6.9, 4.4 | 4.3, 5.0 | 4.1, 4.6 |

The later binary also has the keepers' short path and ring, which are worth about 20 µs of the total, and [the dispatcher](guest-to-writer.md). The first table has the threads' part alone.

| What it costs: with priority, two runs each, three threads | Before | After, starting on one thread, with no warm-up |
|---|--:|--:|
| Twenty busy disks for 6 s: I/Os a second | 91,900, 89,200 | 90,200, 88,600 |
| … durable write's p99, ms | 15, 15 | 16, 21 |
| A quiet disk's p99 in the first 6 s beside one that saturates, ms | 2.9, 3.0 | 3.1, 3.8 |

- **The main number gains nothing.** A host of `six-hosts:devices` has five cores and so two threads. In one run each with gathering and without, the CPU was the same, the median 3.9 against 3.7 ms, and the p99 23.4 against 21.6. That row's p99 varies by more, but a cost isn't ruled out.
  A thread that is between a half and three quarters busy keeps its disks, so a second threshold for a lasting load is the next thing to try.
- **Two threads gain little.** With the machine's cores all taken, the `4k` mix stayed on two, and took 277 µs against 273 on eight.
- Twenty busy disks on eight threads weren't timed, for lack of cores.

## Checks

Half of the simulator's random seeds move every disk at random, up to four times a second. `shards::` has scripts for staged writes, limits, rivals and a frozen keeper.
With `KELPIE_BALANCING=random`, recorded guests over vhost-user had no wrong answer in 4,500 moves, and the audit passed all 14 trials that were run to their end, of `succession`, `boomerang`, `ambush`, `reservations`, `split` and `gateway`. Its scenario `commotion` keeps that in CI.
