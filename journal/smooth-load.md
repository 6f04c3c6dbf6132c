# The first comparison, on a smooth load

This was the page of results until real guests were [recorded](recorded-guests.md). Its load flatters the tail, so [the present figures](../docs/performance.md) replace it.
It stays for its rows against Ceph, which haven't all been measured again.

Kelpie, its first complete version (`a3c1076`, the baseline) and Ceph 16.2, under the same loads over NBD. Each had six nodes and
three copies on one otherwise idle 32-core VM, so **all nodes shared one drive, and the network was loopback**. Kelpie ran with
encryption, checksums, real syncs and `writethrough`. [Measuring](../docs/internals/bench.md) describes the loads and Ceph's tuning.

The VMs differ a good deal, so compare figures only within one. All are medians of three runs unless stated, with the worst run in brackets.

| VM | Cores | What ran | |
|---|---|---|---|
| **F** | AMD EPYC | the freeze: Kelpie `6bce5f9`, the baseline and Ceph, in turn | quiet |
| **H** | Intel Xeon | the healthy rows: Kelpie `6bce5f9` and Ceph in turn, then the baseline | a quick sync |
| **A** | AMD EPYC | Kelpie `3d0779b`, the baseline and Ceph, in turn | its host was busy, and its drive slow |
| **B** | Intel Xeon | Kelpie `6611231`, and Ceph once | a quick sync |

**These figures are from before reads were confirmed by the keepers,** which [has a cost](figures-by-commit.md#what-the-safer-rules-cost). They are also from a smooth load. On bursty
traffic, outside testing measured a durable-write p99.9 of 300 to 570 ms with a host frozen, and found the node's one thread to be a limit well before the drive.

**In short:** when a host froze, no request to Kelpie waited 50 ms, while Ceph's waited 40 s. Saturated with small I/O, Kelpie needs a twentieth of Ceph's CPU.
It misses its goals for one hot disk and, narrowly, for the p99 of a write. On a slow drive it has done much worse, and been slower than Ceph at large sequential I/O.

## A host freezes

Twenty disks share 3,300 mixed-size I/Os a second, for 30 s before and 30 s after one host is stopped. Times are in ms.

![Kelpie's waits and rate of answers as a host freezes](../docs/host-lost-kelpie.svg)
![Ceph's waits and rate of answers as a host freezes](../docs/host-lost-ceph.svg)

The plots are from B, and show the worst of Kelpie's three runs.

| On F | Kelpie | Baseline | Ceph |
|---|--:|--:|--:|
| **After: longest wait** | 43 (45) | 82 (114) | 41,450 (44,760) |
| **After: durable-write p99.9** | 23.5 (35.8) | 60 (71) | 41,420 (44,760) |
| After: durable-write p99 | 11.9 (14.8) | 39 (39) | 41,350 (44,660) |
| After: disks that waited over 1 s | none | none | all |
| Back to three copies, s | 24.5 (26.6) | 24.4 (24.6) | 50 (51) |
| Before: durable-write p99.9 | 18.1 (18.7) | 67 (155) | 819 (3,594) |
| Before: durable-write p99 | 10.6 (12.0) | 41 (86) | 686 (3,254) |
| Before: longest wait | 24 (29) | 97 (188) | 838 (3,648) |
| Before: disks that waited over 1 s | none | none | none (5%) |
| Before: I/Os per CPU-second | 1,621 (1,549) | 1,436 (1,434) | 463 (452) |

- **The longest wait** is to be a hundredth of Ceph's: met, at about a thousandth.
- **The p99.9 after** is to be at most three times that before: met, at 1.3 (2.2).
- It is also to be a fifth of Ceph's healthy figure: met on F, where Ceph was hardly healthy. On B it was **missed**, at 16.8 ms against 16.6.
- **The fleet's targets** are 10 ms at p99, which is **missed**, and 50 at p99.9, which is met.
- **A drive with little to spare does far worse.** This load writes 350 to 400 MiB/s to the one drive. On A the p99.9 after was 756 ms. Repair has since learnt to
  [give way](recovery-pacing.md#a-drive-with-nothing-to-spare), which cut such tails to a sixth, but at 450 MiB/s they are still 190 to 340 ms.
  That is from a trial build of ef53e53, on drives capped from outside and with half the data, so no command here repeats it.
- Both systems give up on a silent host 8 s after noticing it, and the time back to three copies includes that. The host that
  fails serves no guest of its own, so takeover is not in these figures.

## Other faults

Kelpie alone, at `6611231` on B, under the same load: 10 s before, and 16 s after (30 s for the last row).

| | Longest wait, ms | Durable-write p99.9 after, ms | Over that before; goal at most 3 | Back to three copies, s |
|---|--:|--:|--:|--:|
| A host runs at a tenth of its speed | 20 (60) | 11 (28) | 0.7 (1.8) | never left |
| A host freezes for 5 s | 29 (47) | 15 (26) | 0.8 (0.9) | 6.3 (6.3) |
| A host is killed, and restarted after 2 s | 51 (55) | 26 (39) | 1.3 (2.6) | 4.4 (4.7) |
| A second host freezes as repair begins | 80 (83) | 54 (65) | 2.7 (**4.6**) | 41 (42), from the first |

The last repair outlasted the load by 11 s. No request in any of Kelpie's runs failed or read wrong data.

## A healthy cluster

| On H | Kelpie | Baseline | Ceph | Against Ceph | Goal | | On A, at `3d0779b` |
|---|--:|--:|--:|--:|---|---|--:|
| I/Os per CPU-second, 4 KiB mix | 17,820 (17,660) | 13,130 (12,250) | 806 (796) | 22× | 15× | met | 21× |
| I/Os per CPU-second, mixed sizes | 4,710 (4,171) | 3,398 (3,317) | 860 (829) | 5.5× | 5× | met | 5.4× |
| Saturated I/Os a second, 4 KiB mix | 89,360 (88,420) | 65,350 (61,280) | 16,150 (15,980) | 5.5× | 5× | met | 6.2× |
| Saturated I/Os a second, mixed sizes | 20,960 (18,980) | 14,820 (14,330) | 13,600 (13,320) | 1.54× | 1.5× | met by the median | **1.3×** |
| 4 KiB write and flush at depth 1, median, ms | 0.345 (0.350) | 0.65 (0.66) | 2.33 (2.45) | 6.7× | 5× | met | **3.6×** |
| 4 KiB uncached read at depth 1, median, ms | 0.123 (0.127) | 0.196 (0.214) | 0.61 (0.65) | 4.9× | 3× | met | 3.3× |
| 1 MiB sequential write, MiB/s | 334 (310) | 236 (135) | 195 (192) | 1.7× | 1× | met | **0.74×** |
| 1 MiB sequential read, MiB/s | 3,345 (3,238) | 1,288 (1,269) | 1,717 (1,701) | 1.9× | 1× | met | **0.88×** |
| Peak memory of the largest node, MiB | 367 (368) | 504 (515) | 1,370 (1,414) | 3.7× | 384 MiB | met | 372 MiB |
| One disk at depth 16, durable writes a second | 14,350 (13,930) | 11,060 (9,797) | | | 16,000 | **MISSED** | **9,782** |

Nothing between those commits aimed at these rows, so take the last column's four further misses as the machine's doing, and as what another machine may show.
A trial on another VM gave Ceph 930 mixed I/Os per CPU-second, and against that Kelpie would miss. The memory goal is the cache (256 MiB), 128 MiB, and 100 bytes an object.

On B, at `6611231`, with one run of Ceph:

| | Kelpie | Ceph | Goal | |
|---|--:|--:|---|---|
| 4 KiB write and flush at depth 1, median, ms | 0.45 (0.51) | 2.2 | 5×; it is 4.9× | **MISSED** |
| 4 KiB uncached read at depth 1, median, ms | 0.144 (0.144) | 0.66 | 3×; it is 4.6× | met |
| One disk at depth 16, durable writes a second | 15,610 (14,250) | | 16,000 | **MISSED** |
| A quiet disk's durable-write p99 beside a saturating one, over its p99 alone | 2.5 (2.8) | | at most 3 | met |
| Snapshot under load, longest of 20, ms (e2bbd24) | 25 (33) | | under 100 | met |
| Clone under load, longest of 20, ms (e2bbd24) | 16 (17) | | under 100 | met |
| Durable-write p99 after snapshots of every disk, over that before (e2bbd24) | 0.9 (**4.7**) | | at most 1.5 | met by the median |

The clones are made 6 s or more after their snapshots; one made at once waits for its parent's write-back. The worst snapshot run shared the machine
with a simulation. A first 4 KiB write after a snapshot, or in a clone, sends about 18 KiB and stores 12.5 (910fe02, one run).

## Where Kelpie loses

- **Large sequential I/O** is limited by the one drive. Kelpie writes [3.1 bytes for each](large-writes.md), and reads from the drive what Ceph may have in its caches.
- **A write at depth 1, and one hot disk,** wait for three syncs that the one drive takes in turn, and for [the waking of threads](small-writes.md).
- **CPU at ordinary load.** At 3,300 mixed I/Os a second Kelpie uses a quarter of Ceph's CPU, not a fifth. The larger ratios need saturation.
  Polling makes a read at depth 1 cost half as much CPU again. A little of the work of syncing is done by kernel threads, which aren't counted for either system.
- **A saturating disk gives up** about 40% of its rate while a quiet one shares its gateway.
- **Against its own baseline** on A, Kelpie was slower at a write at depth 1, and no faster at the 4 KiB mix or sequential writes. [The journal](comparisons.md) has those figures.
- **Its tail is no better than its machine.** Six nodes on one drive all wait when that does.

## How it was measured

On F and H, each run had a new cluster, beside `scripts/drive-stalls /var/tmp`:

    scripts/compare --systems ceph,baseline,kelpie --baseline a3c1076 --repeats 3 --rows freeze
    scripts/compare --systems ceph,baseline,kelpie --baseline a3c1076 --repeats 3 \
        --rows read,seq-read,write-flush,4k,mixed,seq-write,hot-disk

It measures for 20 s in the saturated rows, 12 s in the sequential ones and 8 s at depth 1, over 6 GiB of full disks: four times what the gateways can cache.

On F we called it for one system at a time, always Ceph, the baseline and then Kelpie. The baseline met more stalls of the drive than Kelpie, nearly all outside the measured minute.
On H the baseline's turns failed to start, through a fault in the script that is now mended, so its three runs came after the others. A sync then took 0.12 ms, against 0.08 before,
so **the baseline's column isn't a fair turn**. H's drive was late by 100 ms or more 475 times in those 25 minutes, set-up included.

A ran all those rows together. Its cores waited for their host for 66, 85 and 393 s in the rounds of Ceph and the baseline, and for 4 to 33 s in Kelpie's, which favours Kelpie.

On B, commit `6611231`, and then Ceph:

    scripts/compare --systems kelpie --repeats 3 --rows read,write-flush,freeze,hot-disk,neighbour,slow,pause,restart,second-failure
    scripts/compare --systems ceph --rows read,write-flush,freeze

Three earlier rounds on B, of `e2bbd24`, are what showed the stalls: 11,058 (9,573) on the hot disk, a neighbour ratio of 2.3 (25), and a p99.9 of 127 (147) ms
with a slow host. Their snapshot rows are the ones above.

**The machines' floors.** Overwriting 4 KiB and syncing it took 0.08 to 0.12 ms on H, 0.12 to 0.22 ms on A (but once 5.1), and 0.09 to 0.11 on B.
[The journal](comparisons.md) has the other comparisons, bad ones included.
