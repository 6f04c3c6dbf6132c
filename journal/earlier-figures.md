# Figures from before the data path was rebuilt

[The present figures](../docs/performance.md) replace these. "Now" is the commit that each section names. The floor is nbdkit with one copy, synced on every write, and no fault.

**The same commit differs from one VM to the next.** `fa0616ac`'s main number was 122, 90 and 116 ms here, and 65, 57 and 89 with the same seeds when the rebuilt path was measured against it.
Only runs that took turns on one machine can be compared.

## Six hosts, and one freezes

[Each host](../docs/internals/bench.md#the-main-number) has five cores of one 32-core AMD EPYC VM, a capped link, and 67 guests on tmpfs. "Now" is `0e4256c8`. Waits are in ms, and misses are in bold. The three figures are seeds 1 to 3.

    scripts/compare --systems kelpie,baseline,limit --rows six-hosts:tmpfs --repeats 3

| 10 Gbit/s, NBD | Now | `fa0616ac` | [Limit](../docs/internals/bench.md#limits) | Goal |
|---|--:|--:|--:|--:|
| After the freeze: p99 | **112, 124, 90** | 122, 90, 116 | 2.3, 1.1, 1.7 | 10 |
| … p99.9 | **180, 213, 292** | 218, 218, 250 | 4.3, 3.8, 5.3 | 25 |
| … longest wait | 311, 550, 419 | 325, 354, 337 | | 2,000 |
| … median | 7.1, 7.0, 5.8 | 8.7, 8.7, 8.6 | | |
| … reads' p99 | 16, 19, 13 | 12, 31, 21 | | |
| Ahead of it: p99 | 84, 86, 113 | 77, 82, 198 | 2.0, 1.1, 1.7 | |
| … p99.9 | 235, 194, 185 | 178, 240, 342 | | |
| … longest wait | 409, 584, 380 | 323, 475, 459 | | |
| Back to three copies, s | 21.9, 22.7, 22.2 | 22.1, 22.5, 22.2 | 8.5 | no later |
| CPU for an I/O, µs | **576, 564, 564** | 579, 571, 593 | 91, 77, 76 | 0.4 times |

No disk waited a second in those. The next are single runs on the same VM, with seed 1. Those from `host-4x` down had `--scale 0.5`, and **the VM was short of CPU during those of "Now"**, so they can't show a change.

| Row, on tmpfs | Now | `fa0616ac` | Limit | Goal |
|---|--:|--:|--:|--:|
| `six-hosts:vhost`: p99 after the freeze | **10,559** | 343 | 2.3 | 10 |
| … disks that waited over 1 s | 1.5% | none | | |
| … CPU for an I/O; the relays' part, µs | 762; 69 | 598 | 100 | |
| `six-hosts:3gbit`: p99 after the freeze | **364** | 378 | 53 | 80 |
| … of guests that aren't surging | **165** | 137 | 14 | 20 |
| `host-4x`: p99 | **1,990** | 981 | | 40 |
| `write-4k`; `read-deep`, thousands a second | **40; 77** | 43; 85 | 3,630 | 2.5 times |
| `twenty`, thousands a second | **14** | 33 | 3,380 | 3 times |
| `twenty-cores`: eight over two | **1.15** | 1.03 | | growing |
| `write-1m`, MiB/s | **598** | 626 | 21,200 | 2.5 times |
| `write-flush`: median | **0.51** | 0.53 | 0.08 | half |
| `misaligned-4k`; `misaligned-64k`: over aligned | **0.18; 0.41** | 0.18; 0.42 | 1 | 0.8 |
| `neighbour`; `neighbour-1m:3gbit`: p99 over its own | **5.2; 4.2** | 3.3; 5.5 | 1 | 2 |

**Over vhost-user, one disk of each host fell 8 to 11 s behind,** from before the freeze. It didn't before there were relays. That run's CPU figure is a fifth too high, since the lost host's I/Os couldn't be counted.
[The journal](six-hosts.md) has what we suspect. Ceph and `six-hosts-aged` haven't been run at full size.

## Earlier commits, on one gateway

In the sections below, unless one says otherwise, six nodes with default settings ran on one otherwise idle 32-core AMD EPYC VM, so **all nodes shared one drive, and the network was loopback**. Each table is from one VM,
and VMs differ, so compare only within a table. A cell with three figures has all three runs. Waits are in ms, and misses are in bold. No run had an error or a wrong answer.

## A host freezes

At `cdb3aec`, on the drive, for 30 s before the freeze and 30 s after, with repair running. The systems took turns.

    scripts/compare --systems kelpie,baseline,floor --rows host,bursts --repeats 3

| | Now | `f926cf4` | Floor |
|---|--:|--:|--:|
| After the freeze: p99 | **35, 58, 61** | 527, 387, 554 | 12, 19, 16 |
| … p99.9 | **55, 72, 70** | 583, 455, 608 | 17, 32, 27 |
| … longest wait | 284, 133, 146 | 718, 549, 612 | 20, 39, 31 |
| Ahead of it: p99 | 35, 35, **256** | 713, 834, 993 | 12, 22, 13 |
| … p99.9 | 69, 55, **305** | 782, 977, 1,106 | 19, 37, 20 |
| … longest wait | 269, 99, 525 | 791, 992, 1,115 | 24, 42, 24 |
| Back to three copies, s | 23, 23, 24 | 31, 31, 30 | |
| I/Os per CPU-second | **1,262, 1,369, 1,412** | 2,039, 2,022, 2,014 | 6,022, 5,468, 5,499 |
| The second load, after the freeze: p99 | 89, 84, 92 | 704, 1,510, 576 | |
| … p99.9 | 109, 119, 115 | 865, 1,563, 657 | |

- **The targets of 10 and 50 ms are missed,** though the tail is a ninth of what it was. No disk waited a second.
- The goal of three times the floor is borderline: the p99 was 3.0, 3.0 and 3.8 times, and the p99.9 3.3, 2.3 and 2.6. On tmpfs the floor's p99 is 2 ms and Kelpie's 17 to 40, so the drive isn't the only limit.
- **An I/O costs half as much CPU again as it did.**

## One disk

At `bdbb6af`, on tmpfs, for 3 or 4 s each.

| | Now | `f926cf4` | Goal |
|---|--:|--:|---|
| 4 KiB writes at depth 128, thousands a second | **42, 41, 40** | 23, 27, 23 | 5 times |
| 32 KiB writes in order, MiB/s | **409, 420, 340** | 155, 162, 136 | 6 times |
| 32 KiB writes at random | **177, 207, 174** | 142, 156, 128 | 6 times |
| 1 MiB writes | **668, 688, 636** | 266, 320, 250 | 4 times |
| 4 KiB uncached reads at depth 128, thousands a second | **83, 85, 86** | 55, 66, 58 | 3 times |
| A 4 KiB write and flush at depth 1, median | **0.56, 0.51, 0.56** | 0.49, 0.37, 0.45 | no slower |
| An uncached read at depth 1 | **0.27, 0.27, 0.29** | 0.21, 0.17, 0.17 | no slower |
| A cached read at depth 1 | 0.18, 0.18, 0.19 | 0.05, 0.03, 0.05 | |

One disk's requests all pass through [one thread](threads.md#what-is-still-on-one-thread), which is the limit at depth. At depth 1 the loss is the price of [the safer rules](figures-by-commit.md#what-the-safer-rules-cost).

On the same VM's drive, beside fio on one file. Three copies go to that drive, so the goal for writes is 80% of a third of fio's figure.

| | Now | fio |
|---|--:|--:|
| 1 MiB writes, MiB/s | **366, 442, 431** | 1,748, 1,795, 1,747 |
| 32 KiB writes at random | **184, 216, 225** | 1,402, 1,530, 1,497 |
| 4 KiB writes, thousands a second | **17, 20, 20** | 91, 131, 138 |
| 4 KiB reads | **55, 68, 73** | 83, 125, 120 |

## Neighbours

At `bdbb6af`, on the drive.

| | Now | `f926cf4` | Goal |
|---|--:|--:|---|
| A quiet disk's p99 alone | 2.9, 3.2, 3.7 | 2.7, 2.8, 3.8 | |
| … beside a saturating one | **11.5, 11, 13** | 10.3, 8.3, 8.3 | twice that |
| … which loses, % | 5, 5, 7 | 49, 45, 40 | under 10 |

## What the bug fixes cost

The main number at `6fbfada`, which had [86 known bugs](bugs/README.md), and at `030b6ba`. They took turns on one quiet VM, with seeds 1 to 4. Nothing was tuned.

    scripts/compare --systems kelpie --rows host --repeats 1 --seed N

| | `6fbfada` | `030b6ba` |
|---|--:|--:|
| After the freeze: p99 | 28, 38, 28, 34 | 28, 39, 25, 26 |
| … p99.9 | 50, 49, 56, 66 | 46, 48, 59, 38 |
| … longest wait | 300, 175, 213, 194 | 191, 137, 228, 152 |
| Ahead of it: p99 | 113, 54, 210, 53 | 67, 32, 31, 41 |
| … p99.9 | 184, 68, 249, 121 | 109, 39, 50, 54 |
| … longest wait | 731, 126, 434, 507 | 544, 99, 170, 169 |
| Back to three copies, s | 23, 23, 24, 26 | 22, 24, 24, 24 |
| I/Os per CPU-second | 1,410, 1,494, 1,429, 1,379 | 1,313, 1,364, 1,369, 1,318 |

No disk waited a second. An I/O costs about 6% more CPU, and these runs show no cost in waits. But on another VM, three turns of `6fbfada` and `70bda19`, which has most of the fixes, went the other way:
the p99 after the freeze was 24, 41 and 29 against **41, 51 and 113**, and ahead of it 30, 65 and 43 against 99, 40 and 193. So the runs vary by more than any difference that they could show.

Three later turns of `6fbfada` and `5b63c12`, all with seed 1 and on a third VM, varied as much. The p99 after the freeze was 56, 36 and 46 against 46, 52 and 57, the p99.9 110, 57 and 79 against 117, 70 and 94, and the longest wait 508, 166 and 326 against 506, 427 and 431.
Ahead of it the p99 was 371, 193 and 306 against 32, 39 and 31. Three copies took 24, 25 and 27 s against 24, 26 and 28, and there were 1,403, 1,362 and 1,217 I/Os per CPU-second against 1,416, 1,253 and 1,264.

In three turns of `6fbfada` and `dd48a2c`, which has all the fixes, the later one was slower after the freeze each time. The p99 was 25, 29 and 33 against **42, 37 and 40**, the p99.9 41, 44 and 56 against **77, 60 and 70**, and the longest wait 151, 173 and 295 against 185, 319 and 298.
Ahead of it the p99 was 112, 408 and 30 against 80, 33 and 23. Three copies took 23, 24 and 24 s against 24, 23 and 24, and there were 1,399, 1,304 and 1,337 I/Os per CPU-second against 1,431, 1,330 and 1,414. So the fixes may cost some 10 ms at p99 with a host lost. The cause wasn't looked for.
