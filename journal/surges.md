# The slowest writes wait for a short burst of large ones

**The problem.** The main number was 42 to 59 ms, for a goal of 10. [Samples](where-the-time-goes.md) said that slow requests were staging, but not whose, or where.
**The goal is missed.** These changes took the p99 with no fault from about 31 ms to about 22, and a repair from 40 s to 29. Every figure here is a single run, and [the final build has three](where-the-time-goes.md#after-the-work-on-it).

## Method

A scratch build wrote a timestamp to a mapped file at each step: in the benchmark, the gateway, the holder, the store's commit, and each operation on a drive. For each of the slowest 1% of durable writes, a script found the write that its flush waited for, and split that one's time.
The same build had a switch for each idea. All runs are `six-hosts:devices` with seed 1, on 32-core AMD EPYC VMs. Unless they say otherwise they have disks of 32 MiB and no fault. **Compare only within a table,** since each is one VM. Runs that should be alike differ by a fifth.

## Who is slow

Two thirds or more of the slowest 1% belong to the guests that install packages, and most of the rest to builds. An install writes about 800 small blocks, then 1.25 MB in three requests, and flushes 4 ms later. All 800 then wait for those three.
Such bursts are some 7% of all durable writes. **So the p99 is about the 90th percentile of staging 1.25 MB, plus one small write.** Most of those writes count as calm, which is why guests that aren't surging looked no better.

An ideal queue for each disk, at 20 µs for a request, gives a p99 of 31 ms at 100 MB/s, 4.3 at 200 and 2.5 at 300. The figure falls off a cliff, and Kelpie was near its top.

| 20 s, before any change | p99, ms | Of the slowest 1%: staging; socket; commit | A write of over 64 KiB at its holder: median; p90 |
|---|--:|--:|--:|
| As it was | 39 | 28; 6.7; 5.6 | 2.6; 12.7 |
| ext4 with no journal | 50 | 38; 8.7; 6.3 | 2.8; 12.7 |
| tmpfs | 20 | 11; 6.7; 5.1 | 0.4; 3.0 |
| Staging only from 256 KiB | 42 | 18; 4.7; 12 | 4.1; 15 |
| No staging | 46 to 53 | | |
| Pieces of 256 KiB, and 512 KiB in the drive | 41 | 35; 6.5; 2.5 | 4.0; 17.5 |
| A window of at most 2 MiB | 34 | 30; 4.9; 3.3 | 2.2; 7.6 |
| CUBIC in place of BBR | 28 | 28; 8.0; 2.3 | 2.5; 11.8 |

We had suspected the file system's journal, and that was wrong. A staged batch took 1.0 ms at the median and 2.9 at p90, and batches went one at a time with the store's log held. So a holder stored perhaps 250 MB/s, with its thread and its drive idle in turn.
[An earlier look](staged-stalls.md#only-thought-about) found no queue there, because it was on tmpfs.

## Three batches at once

Long staged writes now have three tasks. Each plans a MiB, makes its blocks durable, and only then takes the log. Short ones keep their one round. Every other turn goes to the disk with least waiting, and the file grows by up to 8 MiB at a time, since each step drains the drive.
Two things kept that safe. Pages that a batch has taken and not logged are restated as spare, or a crash would leak them. And the writer waits if a copy that is being staged has been removed, or has a job.

| 30 s; each row adds to the one above, down to the bold one | p99, ms | A surge's piece at its holder: p90; p99 |
|---|--:|--:|
| One long batch at a time | 30 | 15.3; 29.5 |
| CUBIC | 33 | 15.3; 29.1 |
| Three batches, turns by disk, larger growth | 26 | 9.1; 18.2 |
| **Background work gives way in the drive** | **23** | 8.3; 16.7 |
| … and a disk whose transfers have all ended gets its credit back | 21 | 7.8; 17.1 |
| … that, with surges held to 2 MiB and never hedged early | 22 | 6.3; 11.3 |
| … that, always with `RWF_DSYNC` | 24 | 8.8; 17.9 |
| … that, with no offloading | 20 | 8.4; 16.9 |

The three parts of the third row weren't timed apart. The first row already has short writes beside long ones.
CUBIC's gain didn't repeat, and the credit's is within the noise, so both were dropped. Their code is the commit "Try CUBIC in place of BBR, and credit for a disk that has gone quiet", which the next reverts.

**The drive's scheduler** is `store/precedence.rs`. For 20 ms after a guest's read or staged write, write-back and cleaning have at most 256 KiB or 8 operations in the drive. That ends when a transfer has taken 20 ms, or its batch has a MiB.
It has a price: before the second exception, the p99 of a write-back batch went from 11 to 17 ms, and a quick repair had 49 MiB/s against 107. It knows nothing of a log on the same drive, or of scrubbing.

| 30 s, with the keeper's ring; disks stay on their threads unless it says otherwise | p99, ms | p99 of calm guests |
|---|--:|--:|
| Disks gather on one thread | 23 | 20 |
| They don't | 22 | 18 |
| No offloading | 27 | 18 |
| … and surges held to 2 MiB | 31 | 20 |
| … and a disk that flushes logs up to three large writes at once | 31 | 19 |
| … and pieces of 256 KiB | 34 | 20 |
| … and surges held to 1 MiB, in pieces of 512 KiB, with CUBIC | 20 | 16 |

Without offloading, builds wait 30 ms in their sockets, so its good run above was luck. Logging such writes had the best p95, 12.5 ms against 14.6, but some disks then waited 100 ms to append. The last row is worth another look, though it must cost one disk's rate.

## What bounds it now

Of the slowest 1%, 13 ms is staging, 5 the socket and 3 the commit. With one host's guests, on a shared machine and before these changes, a lone 512 KiB write took 9 ms: 1.5 in its socket, 2.5 to reach three holders, 2.5 there, and the rest to commit. Each step has the whole request before the next begins.
An operation on these drives takes 0.3 to 0.5 ms at the median and 2 to 4 at p99, and a burst needs dozens. A gateway's or holder's thread is awake for over 8 ms on end about three times a second.
So 10 ms needs a large write to stream through those steps, and surges kept off the threads that other disks use. Neither was built. Nothing showed the rig to be wrong, and it is unchanged.

## Repair

A log of each chunk showed that only one rule bound it. The gauge and the ceiling allowed all that was asked. But a target cut its rate whenever a batch took 20 ms to store, and they took 8 ms at the median and 48 at p90, behind write-back, on drives with room to spare.
Chunks shrank with the rate, and each could wait 50 ms for a surge, which by arithmetic explains the 3.5 MiB/s under storms.

Now a target goes by single operations on its drive, and cuts its rate when one takes 15 ms or a batch 250. Chunks keep their size. Both ends wait up to about 25 ms while they have staged writes, the limit is 320 MiB/s, and from 200 there are 16 fetches.

**The first version was a bad mistake.** Repair filled the writer's queue, and the busiest disks waited seconds to append. We infer that write-back's window took that for a queue of its own and narrowed, so that they ran out of memory. The simulator's tests passed.
So write-back now goes before fills, which get every fourth batch. And write-back that guests are about to wait for takes up to 100 ms for no queue.

| Full size, with the freeze | VM | p99 before; after, ms | MiB/s a host | Three copies, s |
|---|---|--:|--:|--:|
| The old pace, with the scheduler | B | 21; 33, and 20; 25 | 30, 29 | 39.6, 39.8 |
| The first version | C | 23; **10,700** | 83 | 33.9 |
| … held to 64 MiB/s | C | 29; 154 | 55 | 39.6 |
| Write-back first; a cut at 20 ms | D | 67; 48 | 28 | 39.9 |
| … at 100 ms | D | 53; 65 | 75 | 32.4 |
| … no cut | D | 39; 63 | 49 | 34.0 |
| … no cut, and no scheduler | D | 35; 42 | 107 | 28.2 |

**D's cores waited 150 to 270 s for their host in each run,** against 1 to 6 on the others, so its waits show only that nothing stalls. What was kept is nearest to the last row: a cut at 250 ms, and no holding back of a batch of a MiB. That mix then had 94 to 112 MiB/s in three runs.
A host reached 125 MB/s, and the unluckiest of 600 needs 240. The writer bounds it, since it stores one batch at a time. Fills could overlap as staged writes do.

## Storms are hardly better

| Disks of 32 MiB | p99 before; after, s | Longest, s | Repair, MiB/s a host |
|---|--:|--:|--:|
| The first version | 10.5; 30 | 50 | 38 |
| Write-back first, on a starved VM | 17; 27 | 40 | 8.3 |
| … with no scheduler, on a quiet one | 4.2; 10.4 | 27 | 8.5 |
| [0.3.0](rig.md#every-run-of-030), on another VM, with disks of 64 MiB | 1.6 to 2.3; 1.5 to 3.4 | 53 to 67 | 3.5 |

Nearly all of the slowest 1% are the busiest database's, which falls seconds behind. Off the grid its writes share blocks, so they go in a chain, and in the last run each waited 65 ms for its edges.
We suspect that its deep queue has its 32 KiB writes staged, at 25 ms each beside a storm, which keeps the queue deep. That was wrong: see [bug 3680](bugs/3680-a-log-off-the-grid-goes-one-commit-at-a-time.md).
The final build then ran once beside 0.3.0, at half length: a p99 after the freeze of 2.3 s against 2.5, a longest wait of 12 s against 34, and 12 MiB/s of repair against 4.7. A backlog grows with the run, so the table may still show a cost at full length.

## Not done

Nothing here was tuned on `six-hosts:drive` or its capped form, and [their runs](earlier-figures.md#other-rows-in-short-runs) mostly show the drive's own stalls. If the capped row's is real, suspect three long batches and a quicker repair in the queue that the logs share. Hedges of long reads have since got [a budget](capped-drive.md).
