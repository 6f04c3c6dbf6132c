# Going round a late holder

**The problem.** Appends went round a silent keeper in 2 ms, but a flush also waits for its disk's large writes. Staging waited 60 ms for a silent holder and then used the log,
which doubled the bytes during a fault. Write-back waited 250 ms to 3 s in each checkpoint. And 67 disks that each wait until they hold 40% of "twice what is free" leave
little free: by our arithmetic about 10 MiB of 128, for surges of 35.

**Chosen:** the rules in [docs/objects.md](../docs/internals/objects.md#late-holders). The model came first, and showed that a successor must ask the stand-ins.

All figures are single runs of six nodes on tmpfs, with phases of 12 or 15 s, on 32 cores with a load average of 50 to 120. The nodes ran at real-time priority, or they
measured only the scheduler. Cores were still about half as fast as when quiet, and the same build's p99 varies twofold. "Before" is 7717497 without its fairness throttle.
"After" is a few commits before 74c0b47, and also has the worker threads and the logs that follow their gateway, so the gain isn't all from this work.

| Durable writes, ms | Healthy: p99 | p99.9 | Host frozen: p99 | p99.9 |
|---|--:|--:|--:|--:|
| Main load, with a5e168a but no worker threads | 394 | 471 | 456 | 539 |
| … after | 45 | 102 | 63 | 125 |
| Second load, before | 393 | 502 | 209 | 291 |
| … after | 90 | 105 | 94 | 123 |

So the fault adds little, but **the aim of 10 ms wasn't met here**, even with no fault: surges saturate the gateway's thread. Three copies came back in 24 s, against 25.
With one node's loop device capped at 50 operations a second, before the window below existed, p99 went from 112 to 120 ms, and the status named the node, its folder and the device.

## What went wrong on the way

- **An overdue call counted as lateness.** On a lossy network every lost merge then made patches, and health never returned (a simulator seed found it). Now only failed probes count.
- **A probe was an empty write.** It waited behind the drive's work only until the store gave staged writes a task of their own, and an idle slow drive answered it at once. Writes waited seconds for memory.
  Now the holder times its drive when it is probed.
- **Busy looked like late.** Filling 67 disks kept health degraded for 11 s. A holder that stores anything while a probe waits is now only busy. Under saturation health still leaves `ok` for a second now and then; we didn't trace that.
- **Late looked like busy.** A host that froze during a surge held a write for 135 ms, as the usual write time had grown. Pings don't slow down in a surge, so three unanswered ones now suffice.
- **Hedging after 2 ms with no budget** hedged 6 to 14% of 32 KiB writes at saturation. With the budget it is about 3 to 4%.
- **Going round a holder at leisure,** after 0.5 s or 2 s, made patches for short stalls and for drives that were slow but kept up. Existing tests caught both.

## Surges

With the fault dealt with, the slowest requests were other disks' writes of 64 to 400 KiB, queued in connections behind a surge. The window keeps the surge at the gateway.
One run of each, with no fault: the p99 of durable writes over 64 KiB was 111 and 538 ms in the two halves without it, and 89 and 143 with it. The worst disk's p99 hardly moved.

The brake used to pace writers by the last checkpoint's speed, which a stalled one ruined. It now has no rate. A plain stop at the bound was only thought about.

## One disk

| MiB/s, through fio's NBD engine | 1 MiB, depth 16 | 32 KiB in order, depth 64 | 32 KiB random | 4 KiB random, depth 128 |
|---|--:|--:|--:|--:|
| Before | 265 | 136 | 119 | 102 |
| After | 479 | 271 | 146 to 252 | 129 |
| Goal | 1,120 | 770 | 770 | 430 |

In that run only 25 writes waited for memory, so write-back isn't the limit. At 32 KiB the gateway's thread is fully busy: about 30% in system calls, 9% copying, and the rest spread thin.
Sharing one message among a turn's staged writes gave 280, 246, 178 and 232 MiB/s against 209, 243, 189 and 221, which is within the noise.
A checkpoint's steps are cut by counts that were estimated to take 150 µs; their real length wasn't measured.

**Only thought about.** Dropping staged bytes from memory, and overlapping checkpoints: writes seldom wait for memory unless many disks saturate together. Staging a `writeback` disk's unflushed writes, which still go through the log.
