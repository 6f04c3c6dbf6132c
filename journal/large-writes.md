# Large writes: through the log, or staged

The thresholds, and what happens when a holder is late, have since changed: see [fewer-bytes](fewer-bytes.md) and [late-holders](late-holders.md).

**Problem.** Through the log every byte is stored six times. With six nodes on one drive that manages about 1.5 GB/s, sequential
writes stopped at 240 MiB/s with the drive flat out and the cores mostly idle.

**Options.**

1. *Everything through the log.* This is the commit tagged `baseline` (a3c1076), and still the path of every write below the thresholds.
2. *Stage, then promote* (ed2a1bb). The write goes to its holders as an object of its own, the log gets a pointer, and write-back
   moves the pages by reference. [docs/objects.md](../docs/internals/objects.md) has the rules.
3. *Keep the staged object for good, as a layer in the inode.* Only thought about. It needs no change to the store, but a disk filled
   in 1 MiB writes would have four times the objects.

**Measured,** one 4 s run each, on six nodes sharing a machine that was also compiling. The quiet figures are in
[smooth-load.md](smooth-load.md).

| Staged from | 1 MiB sequential, MiB/s | Its I/Os per CPU-second | Saturated mixed sizes, I/Os a second |
|---|---|---|---|
| never | 240 | 67 | 15,200 |
| 256 KiB | 453 | 117 | 17,000 |
| 64 KiB | 453 | 124 | 19,200 |

Staging costs latency: two syncs in the store, behind whatever write-back is there, and then the append. At 3,300 mixed I/Os a
second, durable-write p99.9 before a fault was 256 ms when disks counted as busy from 12 MiB/s, and 75 ms from 48 MiB/s (one noisy run
each). With a host frozen and repair running, the longest waits were 1,673 and 148 ms.

**Choice.** Both. The log takes everything at ordinary load. A write of 64 KiB or more is staged once its disk's large writes pass
24 MiB/s, and one of 1 MiB always is. The 24 lies between the two figures tried, and wasn't tuned further.
A deep queue reaches it sooner; see below.

**Wrong guesses.**

- The first threshold was never reached: the log path saturated the drive at 22 MiB/s a disk, just under it. That is why 1 MiB is
  always staged.
- We gave up on a holder that took three times as long as the other two. Saturated drives differ by more than that, and each such
  write was then stored nine times. Now only silence, or a lag of eight times, sends a write back to the log.
- A call that was merely waiting for a busy drive counted as silence. Only pings and lease renewals do now.
- Even then 3.8 bytes were sent for each one written, where 2.5 were expected. We suspected the fallback again, and counters showed
  that it never fired. An inode page has the position of the last write that changed it, so it was sent "by reference" too; the holder
  refused the whole message, and it was all sent again as bytes. Every test passed, because the slow path is correct.

## Getting to the drive's ceiling

**The ceiling.** With 12 GiB of files fio wrote 1,160 MiB/s into new space and 1,500 to 1,700 over old, and read 2,200 to 2,300. With
2 GiB it wrote up to 2,600. So three copies allow about 390 MiB/s while a store grows, and 500 to 570 after. The same build gave 344 and
563 within a minute. All figures below are single runs of 3 to 9 s, on a drive and cores that others were using.

**Where the bytes go.** A sequential write costs 3.1 bytes at the drive, so nothing is left to save. Mixed sizes cost 5.4, because no
one disk of the twenty passed 24 MiB/s and nothing was staged.

| Change | Before | After |
|---|--:|--:|
| A write counts 8 times towards the threshold when 8 are under way: bytes stored for each written, mixed sizes | 5.4 | 3.6 |
| … I/Os a second, with the next change | 13,300 to 15,400 | 18,300 to 21,800 |
| A store has 2 MiB in the drive, not 32: requests queued there, mixed sizes | 24 to 47 | 21 to 24 |
| Write-back fills at most 4 MiB of a batch, and staged writes pass it: durable-write p99, mixed sizes | 154 ms | 143 ms |
| Long reads take turns, 4 MiB at a time: sequential MiB/s, two runs each | 1,640, 1,680 | 1,740, 1,770 |
| All of it, with [the allocator](memory.md): I/Os per CPU-second, mixed sizes | 3,780 | 4,200 |

At 3,300 mixed I/Os a second, 14 MiB/s is now staged, and durable-write p99.9 was 17 ms. Messages borrow their blocks instead of copying
them, and copying fell from 22% of the CPU to 16%. A third of that is into aligned buffers.

**Tried, and not kept.**

- 1, 4, 8 or 32 MiB in the drive: no difference that the noise didn't hide.
- Staging from 32 KiB: 16,500 a second against 18,300.
- Taking new space unless a spare run has 512 KiB. We expected longer requests to win, but new space is what this drive is slow at. So data
  that is written over scraps stays in pieces, and is read back in requests of 100 to 180 KiB.

**Only thought about.** Our own TLS records, to save rustls's copies: they are under 4% of the CPU. Two batches in flight: the drive
is already busy 86 to 99% of the time.

**Stalls.** Punching 5,500 scraps a second, which the file system discards as it goes, held the 4 KiB mix to 32,000 a second; with the
punches paced it made 63,000. The drive also stalls by itself: with no node running, a probe's 4 KiB write and sync waited up to 70 ms.
We didn't catch one of the 80 to 320 ms stalls in the act, and one of 96 ms was seen after these changes.

## A saturating neighbour

A quiet disk's durable-write p99 is about 2.2 ms alone. Beside a disk at depth 64 it was 11 to 12, and the gateway's thread was fully busy.

- Looking at the sockets after every 7 tasks, not 61, gave 7.9, 8.3, 8.5 and 12.1, at no cost in throughput that we could see. Kept.
- Letting a connection start only 16 or 64 KiB in a turn gave 10 to 15, and steps of 64 KiB on the wire gave 10 and 15. Not kept.
- With the neighbour at depth 16 it was 5.4, and the neighbour lost a quarter of its rate. So a cap on a busy disk's depth would meet the
  goal. It should apply only while the thread is saturated, or it would slow every disk on a longer network: see [small-writes](small-writes.md).

## Write-back that choked itself

**Problem.** Four clients wrote 32 MiB at a time while three of five nodes were paused again and again. In about one round in fifteen the disk's writes stopped, and stayed stopped after the pauses had.
We first blamed that day's changes to the front end, since an older build passed 40 rounds. Prints showed the writes waiting for room, behind a checkpoint that never ended.

**Cause.** With a holder paused, large writes aren't staged, so write-back had to send whole objects. It allows itself 24 MiB under way, but one link queues only 16. The fifth object was refused, which cancelled
the first four and counted against the node, and every later round did just the same. The flaw was as old as those limits. The simulator couldn't find it: its links queued 32 MiB, and its gateways cache 8.

**Choice.** A message that finds the queue full waits 20 ms and tries again. Six of 22 clusters hung before, and none of 22 after. The simulated network now has the real limits, and one test has the real cache.
Only thought about: a smaller allowance, which several disks together could still overfill once a silent node's share was given back; and longer queues, which every frozen peer would hold.

**Left, from a review by reading.** A relay reports its own full queue as no way through, which isn't waited out, so the same could happen across a broken link if no other host can stand in. And
simulated links have queues only when given a bandwidth, which the random seeds never do.

A directed test later filled a relay's queue, with two disks and the relay's link capped at 30 or 100 MiB/s. In 22 runs the relay refused 4 to 161 messages, but write-back never choked and no write failed,
so the relay was left as it is. One of those runs is `write_back_does_not_choke_on_a_relays_queue`.
