# Spreading a node over threads

**The problem.** A node did everything on one thread. One disk filled it at 280 MiB/s, or 22,000 small writes a second, and a surge on any disk made all 67 wait.
A throttle hid that from a quiet neighbour by capping every busy disk's depth, which made surges last four times as long. On the [recorded host](recorded-guests.md), removing
the throttle alone took the durable-write p99 from 1,138 ms before a freeze and 1,915 after it to 218 and 427 (one run, on a crowded machine).

## The layouts that were raced

All four keep the gateway and the keeper on the node's thread, and small calls with them: handing a message over costs as much as encrypting and sending 64 KiB.

| Layout | What leaves the node's thread | Commit |
|---|---|---|
| workers | the sockets and TLS of the lanes that carry bulk, and long file writes | 7ced09b |
| roles | the holder and its store, with no workers | 2a48065, `KELPIE_THREADS=roles` |
| direct | both; the holder reads its own bulk connections | the same, `direct` |
| **both** | both; workers read the holder's bulk for it | the same, `both` |

0577e3d removes the losers. The figures are medians of three runs on a quiet 32-core AMD EPYC VM, with six nodes on tmpfs, from builds made just before those commits.

| | workers | roles | direct | **both** |
|---|--:|--:|--:|--:|
| One disk, 4 KiB writes a second | 29,066 | 33,523 | 42,586 | 38,674 |
| 32 KiB | 9,002 | 7,220 | 12,793 | 11,773 |
| 1 MiB | 566 | 291 | 569 | 643 |
| The recorded host's durable-write p99 before a freeze, ms | 15 (one run) | | 19 | 16 |
| After it | 51 (one run) | | 34 | 30 |

**Choice.** `both`, for the main number and for large writes. It gives up 9% of `direct`'s small writes, and it costs CPU: about 1,180 I/Os for each CPU-second on the recorded host, against 1,279 with workers alone.

**Only thought about:** sharding gateways by disk. It wouldn't help one hot disk, and a host's disks would no longer share [appends](where-logs-live.md).

## What is still on one thread

One disk's writes are still bounded by the node's thread, at about twice the old rate where the goal was four to six times. Its profile is flat. At 4 KiB, a fifth is waking other threads and processes, and no function of ours
has 4%. At 32 KiB waking is 30%, since each staged write is three calls to holders and then an append. At 1 MiB the kernel's copy from the client, the checksums and encoding come to about 30%.

## Sharing a thread

In place of the throttle, long work is cut into steps of about 150 µs, and only one step runs each time the sockets are looked at (`env/steps.rs`). That slows nobody while the thread has time to spare.
It isn't enough for a quiet disk beside a saturating one, whose p99 went from 2.7 to 10.3 ms in the race, where the goal is twice. The saturating one loses 5%, where it lost 45.

A thread that wakes on a busy core waits out the other task's time slice, so the node asks for short ones. Beside busy loops, 500 µs took about a third off the p99, and 100 µs did worse.
Delaying the allocator's return of memory to the kernel gained nothing.

## A wrong guess

On separate machines `top -H` showed the node's first thread at 100%, and we planned to move the keeper off it. That line is the whole process's. The thread was half idle, and
[the limits were elsewhere](separate-machines.md).
