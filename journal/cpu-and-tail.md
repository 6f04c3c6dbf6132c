# Following the bottleneck after the baseline

The first version that did the whole job is tagged `baseline` (a3c1076). Nothing was tuned before it. These steps were each looked at
once, on a busy machine, so they say where the time went and not how much each gained; [smooth-load.md](smooth-load.md)
compares the sum with the baseline.

1. **The allocator.** Under the 4 KiB mix, glibc's `malloc` and `free` were about 17% of all samples, mostly for a buffer for each block
   decoded. Blocks are now slices of their message, and the allocator is mimalloc. I/Os per CPU-second went from 10,200 to 13,300.
2. **Pauses that weren't.** Long computations yielded by waking themselves, and the executor runs a ready task 61 times before it looks at
   a socket. They now yield to the event loop. Found by reading, not by a profile.
3. **Write-back in bursts.** A checkpoint sent 25 MiB three times over as fast as it could, into the drives and threads that appends use.
   It is now spread over half the time that it took to gather, unless somebody waits for it.
4. **Large writes:** [large-writes.md](large-writes.md).

5. **Copies, and the allocator again:** [large-writes.md](large-writes.md#getting-to-the-drives-ceiling) and [memory.md](memory.md).
6. **Wake-ups, syncs and hole punching:** [small-writes.md](small-writes.md).
7. **Hedging and the write-back delay** stayed as they were: [hedging-and-delay.md](hedging-and-delay.md).

**What is on top now.** The profile of the 4 KiB mix is flat: copying is 12% and waking other threads about 10%. With six nodes on one
drive, the throughput of large requests is the drive's, and so is most of a small write's wait.
