# Earlier figures

[The present figures](../docs/performance.md) replace these. The first sections are from before the data path was rebuilt. Those of 0.2.0, 0.3.0 and the making of 0.4.0 [follow](#builds-of-040-before-the-last), newest first.

"Now" is the commit that each section names. The floor is nbdkit with one copy, synced on every write, and no fault.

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

## Builds of 0.4.0 before the last

These are of `bd0ae2c0`, a plain release build, over NBD with seeds 1 to 3, on a quiet 32-core AMD EPYC VM with 128 GiB. Waits are in ms after the freeze, costs are from before it, and misses are in bold. No run had a wrong answer or an error.

    scripts/compare --once ROW --kelpie BINARY --seed N

| | `six-hosts:devices` | `six-hosts-storms --scale 0.5` | Goal |
|---|--:|--:|--:|
| Durable writes: median | 3.5, 4.1, 3.4 | 9.8, 11, 8.8 | |
| … p99 | **28, 27, 29** | 1,695, 1,622, 1,481 | 10, without storms |
| … p99.9 | **38, 60, 55** | 2,738, 1,887, 1,677 | 25, likewise |
| … p99 of guests that aren't surging | **18, 23, 21** | **1,629, 1,594, 1,473** | 5 |
| Longest wait of any kind | 206, **301**, 175 | 9,118, 13,400, 12,000 | 250, without storms |
| Back to three copies, s | 26, 30, 28 | 26, 30, 26 | |
| Repair while the load lasts, MiB/s a host | 120, 94, 113 | 9.1, 9.7, 11 | |
| CPU for an I/O, µs | 516, 525, 528 | 714, 767, 835 | |

The later `04ec04bb` ran `six-hosts:devices` on another such VM, likewise without a wrong answer or an error. The slow run was that VM's first, and [its cause isn't known](slow-writes.md#in-the-other-order).

| | Seed 11 | 12 | 13 |
|---|--:|--:|--:|
| Durable writes: median | 4.4 | 3.5 | 4.6 |
| … p99 | **68** | **26** | **30** |
| … p99.9 | **115** | **48** | **47** |
| … p99 of guests that aren't surging | **43** | **19** | **25** |
| Longest wait of any kind | **502** | 209 | 220 |
| Back to three copies, s | 36 | 29 | 30 |
| CPU for an I/O, µs | 537 | 517 | 547 |
| The VM's wait for its host's cores, s | 1 | 1 | 34 |

### Beside 0.3.0

`six-hosts:devices` at full length over NBD, with seeds 1 to 3. The two releases took turns on one 32-core AMD EPYC VM with 128 GiB. Both are plain release builds, and 0.4.0 is the earlier `dcd6ae87`.

    scripts/compare --once six-hosts:devices --kelpie OLD_OR_NEW --bench NEW --seed N

A cell has every run. Those in brackets had the VM's cores waiting over 30 s in all for its host. Waits are in ms after the freeze, costs are from before it, and misses are in bold. No run had a wrong answer or an error.

| | 0.4.0 | 0.3.0 | [Limit](../docs/internals/bench.md#limits) | Goal |
|---|--:|--:|--:|--:|
| Durable writes: median | (5.3), 3.5, 3.5 | (6.9), (4.6), 4.5 | 0.21 | |
| … p99 | **(45), 22, 29** | (93), (53), 61 | 1.3-2.5 | 10 |
| … p99.9 | **(72), 33, 61** | (351), (74), 115 | 4.0-5.5 | 25 |
| … p99 of guests that aren't surging | **(31), 17, 20** | (66), (32), 33 | 1.3 | 5 |
| … p99 before the freeze | (34), 21, 25 | (987), (53), 60 | | |
| Reads: p99 | (9.9), 5.6, 7.0 | (13), (7.4), 9.8 | | |
| Longest wait of any kind | **(364)**, 210, 209 | (1,116), (439), 464 | | 250 |
| Back to three copies, s | (31), 28, 29 | (42), (40), 40 | 9.5 | no later |
| Repair while the load lasts, MiB/s a host | (94), 112, 108 | (28), (36), 45 | | |
| CPU for an I/O, µs | **(531), 510, 526** | (612), (609), 611 | 70 | 0.6 times |
| Drive bytes for each written | **(4.7), 4.7, 4.7** | (6.4), (6.5), 6.5 | 3 | 4.6 |
| A node's memory beyond its cache, MiB | (281), **275, 280** | (299), (263), 272 | | no more |

## A dead log device, a blip and a neighbour

One full-length run each of `04ec04bb`, on such a VM, with `scripts/compare --once ROW --seed 11`. The last two rows have all six nodes on the VM's one drive. Waits are in ms, and no run had a wrong answer or an error.

| | Before | After | Goal |
|---|--:|--:|--:|
| `dead-log-device`: durable p99 of that host's guests | 25 | 29 | |
| … their longest wait | | 259 | 2,000 |
| … other hosts' guests: durable p99 | 30 | 38 | 1.5 times |
| … their longest wait | 253 | **292** | 250 |
| `freeze-after-blip`: durable p99 | 2,035 | **4,661** | 10, after |
| … p99.9 | 2,187 | **5,075** | 25, after |
| … longest wait | **4,338** | **5,140** | 2,000; 250 |
| … another program's longest sync | 767 | 135 | |
| `neighbour`: a quiet disk's durable p99, alone and beside one that saturates | 4.2 | **10.9** | 2 times |

The VM waited 21 s in all for its host's cores in the first row, and under 2 in the others. In `freeze-after-blip` the blip is part of "before". The drive stalled too, so [this run can't say](shared-trouble.md#at-full-size) how much of the wait is Kelpie's.

## Other rows, in short runs

`dcd6ae87` and 0.3.0 took turns on another such VM, with seed 2. **These are one or two runs each, so only large differences mean anything.** No run had a wrong answer or an error.

With `--scale 0.5 --small-span-mib 8`, before and after the freeze:

| | 0.4.0 | 0.3.0 | Goal |
|---|--:|--:|--:|
| `six-hosts-storms`: durable p99 | 2,040; 2,320 | 2,554; 2,529 | |
| … of guests that aren't surging | **2,032; 2,294** | 2,554; 2,509 | 5 |
| … longest wait, s | 10; 12 | 16; 34 | |
| … repair, MiB/s a host; three copies, s | 12; 26 | 4.7; 38 | |
| `six-hosts:drive`: durable p99 | **101; 117** | 11; 19 | 0.7 times |
| … another program's longest sync | 30; 79 | 5.5; 5.9 | |
| … three copies, s | 19 | 18 | |
| `six-hosts:drive:capped`: durable p99 | 31; **511** | 96; 69 | |
| … small reads' p99, not surging | 3.6; **105** | 3.9; 32 | a fifth |
| … another program's longest sync | 5.4; 208 | 6.6; 9.5 | |
| … three copies, s | 26 | 26 | |

The drive itself stalled in both of 0.4.0's runs there. On a third VM, with `--scale 0.4 --small-span-mib 4` and seeds 1 to 3, it stalled more under 0.3.0, so the stalls are probably its own. In [three more runs](capped-drive.md) of the capped row, on a VM that was short of CPU, the durable p99 was 81 to 113 against 0.3.0's 92 to 211, and small reads' 13 to 21 against 8 to 44.

| `six-hosts:drive`, after the freeze | 0.4.0 | 0.3.0 | Goal |
|---|--:|--:|--:|
| Durable p99 | 15, 18, **12** | 38, 57, 14 | 0.7 times |
| Another program's longest sync | 5.3, 17, 6.6 | 20, 27, 12 | |
| Three copies, s | 16, 16, 16 | 20, 21, 16 | no later |

One gateway on the drive, with `cost --span-mib 16 --scale 0.7`, and one disk on tmpfs, with `--scale 0.4 --solo-mib 1024`:

| | 0.4.0 | 0.3.0 | Goal |
|---|--:|--:|--:|
| `cost`: CPU for an I/O, µs | **666** | 747 | 0.6 times |
| … drive bytes for each written | **5.3** | 7.5 | 4.6 |
| 4 KiB writes at depth 128, thousands a second | **56, 52** | 57, 50 | 1.8 times |
| Uncached reads, likewise | **71, 71** | 85, 73 | 1.6 times |
| 1 MiB writes, MiB/s | **796, 802** | 701, 642 | 1.5 times |
| A 4 KiB write and flush, median | 0.40, 0.40 | 0.36, 0.36 | |
| A quiet disk's p99 beside one that saturates | 25, 6.0 | 5.6, 5.6 | |
| … over its p99 alone | **15, 3.4** | 3.1, 2.3 | 2 |

## 0.3.0 on devices and drives

These are full-length runs, on 32-core AMD EPYC VMs with 128 GiB. [The rows](../docs/internals/bench.md#the-main-number) are run by:

    scripts/compare --rows real --systems baseline,limit --repeats 3

A cell has the range of three seeds, with [the limit](../docs/internals/bench.md#limits) in brackets. Waits are in ms, after the freeze unless it says otherwise. Costs are from before it. No run had a wrong answer or an error, and [the journal](rig.md#every-run-of-030) has each.

| | `six-hosts:devices` | … `:vhost` | `six-hosts:drive` | … `:capped` | `six-hosts-storms` | `spread` |
|---|--:|--:|--:|--:|--:|--:|
| Durable writes: median | 4.3-4.5 (0.21) | 4.0-4.8 | 3.5-4.0 (0.22) | 6.1-7.0 (0.27) | 14-20 (0.24) | 1.6-2.0 (0.18) |
| … p99 | **42-59** (1.3-2.5) | **43-79** | 23-45 (0.5) | 92-119 (1.9-2.2) | 1,450-3,450 (2.1-3.1) | 26-33 (0.18) |
| … p99.9 | 76-167 (4.0-5.5) | 59-163 | 35-54 (1.0) | 130-248 (3.9-4.2) | 2,070-4,340 (5.5-15) | 49-65 |
| … p99 of guests that aren't surging | 34-36 (1.3) | 32-41 | 22-45 (0.44) | 89-118 (1.8-2.1) | 1,430-3,440 (1.6-2.7) | 26-33 |
| … p99 before the freeze | 35-48 | 43-58 | 14-20 | 141-181 | 1,560-2,320 | 4.3-4.6 |
| Reads: median | 1.0 (0.04) | 1.1-1.2 | 1.0-1.1 (0.08) | 1.0-1.1 (0.08) | 2.1-2.8 (0.04) | 1.0-1.1 (0.04) |
| … p99 | 8.8-9.8 | 7.4-13 | 4.5-5.1 | 22-44 | 15-227 | 13-16 |
| … p99.9 | 20-27 | 17-40 | 7.4-8.5 | 47-70 | 159-752 | 30-36 |
| … small ones' p99, not surging | 4.8-6.5 | 6.0-7.1 | 4.4-5.0 | 22-44 | 12-50 | 13-16 |
| Longest wait of any kind | 338-822 | 300-476 | 157-366 | 524-1,290 | 53,000-67,000 | 78-90 |
| Disks that waited over 1 s, % | 0 | 0 | 0 | 0-0.5 | 13-15 | 0 |
| Back to three copies, s | 38-40 (9.5) | 40 | 26-31 (8.6) | 42 (22.5) | 62-76 (9.5) | 15-17 (8) |
| CPU for an I/O, µs | 587-597 (70) | 612-639 | 825-872 (70) | 849-853 (70) | 841-847 | 859-927 (55) |
| Drive bytes for each written | 6.5 (3) | 6.5 | 6.9-7.4 (3) | 6.5-6.8 (3) | 5.7-5.8 (3) | 13.8-13.9 (3) |
| Flushes for an I/O | 0.74-0.76 | 0.71-0.76 | 0.95-0.97 | 0.49-0.61 | 0.56-0.61 | 1.6-1.7 |
| Calls for an I/O | 1.3-1.4 | 1.3-1.4 | 2.0 | 1.9-2.1 | 1.5-1.6 | 2.2-2.3 |
| A node's memory beyond its cache, MiB | 253-257 | | 152-189 | 151-170 | 351-357 | 57-89 |

- The load ends 30 s after the freeze, so a longer repair finished on an idle cluster. Under storms it hardly moves until then.
- Kelpie falls behind under storms, so those waits are mostly backlog.
- On another VM, whose drive stalled, `six-hosts:drive` had a p99 of 142, and 312 before the freeze.
- In `spread`, 92 nodes share 16 cores, which makes its tail during the repair. Less what the nodes use at rest, an I/O takes 683 to 737 µs.

## On tmpfs

The rest of this page has small disks on tmpfs, unless it says otherwise, which hides over half of the tail.

![Waits by percentile for 0.2.0, 0.1.0 and Ceph, a line for each run](../docs/main-number.svg)

## 0.3.0 against 0.2.0

0.3.0 was timed only on [six hosts, of which one freezes](#020-on-six-hosts), by the method below, with `--rows six-hosts:tmpfs --scale 0.4 --small-span-mib 4 --repeats 2`. Each release had six runs, and none had an error.

| | 0.3.0, at `ab71b5c0` | 0.2.0 |
|---|--:|--:|
| After the freeze: p99 | **12 to 19** | 11 to 21 |
| … p99.9 | **23 to 29** | 23 to 29 |
| Back to three copies, s | 13.5 to 16.5 | 13.8 to 15.6 |
| CPU for an I/O, µs | 449 to 490 | 435 to 458 |
| A node's memory beyond its cache, MiB | 173 to 196 | 125 to 158 |

A cost of 1 to 3 ms is likely, but isn't shown; [the journal](cost-of-0.3.0.md) has every run.
Until `cluster upgrade`, keepers also blank their files. That hardly shows on tmpfs, but on a drive it [takes 46 to 63% off a keeper's peak](last-frames.md#two-ways).

## The method for 0.2.0

All the figures below are of 0.2.0, or of a commit shortly before it. Relative goals are against 0.1.0, which is `fa0616ac`.

Two releases took turns on a 32-core AMD EPYC VM with 128 GiB. Both had six nodes, and the present scripts and load generator:

    scripts/compare --kelpie OLD_OR_NEW --bench NEW --systems kelpie --seed N --rows ROWS

- A cell has every run. Waits are in ms, and misses are in bold. Compare only within a table, since VMs differ.
- **The runs are short and the disks small,** which flatters tails and caches.
- Figures in brackets are from turns in which the VM's cores waited over a minute in all for its host.
- 60 GB of tmpfs was written and deleted first, since a fresh VM is slow to touch its memory.
- [Limits](../docs/internals/bench.md#limits) come from `--systems limit`, for seeds 1 to 3 at full length.

## 0.2.0 on six hosts

[Each host](../docs/internals/bench.md#the-main-number) has five cores, a 10 Gbit/s link and 67 guests. With `--scale 0.4 --small-span-mib 4`, the load runs for 12 s before the freeze and 16 s after, with repair running. [Full-length runs](figures-by-commit.md) of this data path agree.

| `six-hosts:tmpfs` at `99833b1a` | 0.2.0 | 0.1.0 | Ceph | Limit | Goal |
|---|--:|--:|--:|--:|--:|
| After the freeze: p99 | **15.2, 13.1** | 79, 47 | 23,600 | 1.7 | 10 |
| … p99.9 | 24.6, **29** | 108, 71 | 23,700 | 4.3 | 25 |
| … longest wait | 113, 137 | 217, 249 | 23,700 | | 2,000 |
| … median | 1.7, 1.8 | 7.4, 6.8 | 12,100 | | |
| … reads' p99 | 5.1, 5.0 | 8.9, 7.4 | 2,238 | | |
| Before it: p99 | 18, 16 | 46, 51 | 10,500 | 1.7 | |
| Back to three copies, s | 14.1, 15.8 | 16.3, 16.4 | 25.7 | 8.5 | no later |
| CPU for an I/O, µs | **500, 417** | 595, 460 | 1,338 | 76 | 0.4 times |
| A node's memory beyond its cache, MiB | 146, 144 | 81, 94 | | | 512 |

Ceph 16.2 ran once, unencrypted and tuned to notice a failure in 2 s, in a turn with 51 s of waiting for the host. Before the freeze it did 10,700 of the 17,200 I/Os offered each second, so **its waits are mostly backlog**.

| `six-hosts:tmpfs:vhost` at `51e61d1f` | 0.2.0 | 0.1.0 | Goal |
|---|--:|--:|--:|
| After the freeze: p99 | **18, 18, 14** | 58, 43, 55 | 10 |
| … p99.9 | **41, 31, 41** | 112, 79, 95 | 25 |
| Back to three copies, s | 14.5, 14.1, 14.6 | 16.2, 16.3, 16.8 | no later |
| CPU for an I/O, µs | **501, 506, 467** | 547, 513, 492 | 0.4 times |
| … of which the relays' | 43, 44, 39 | | |

While one host backs up its disks at 70 MiB/s (`six-hosts-backups:tmpfs`, NBD, one run), the p99 after the freeze is 17.6. That is 1.3 times the third run above, which had its seed. The goal is 1.5.

| `six-hosts:tmpfs:3gbit` at `bd3ce9ab`, full length | 0.2.0 | 0.1.0 | Limit | Goal |
|---|--:|--:|--:|--:|
| After the freeze: p99 | 73, 93, (**void**) | 362, 415, (675) | 53, 98, 106 | 1.5 times the limit |
| … of guests that aren't surging | **22, 30** | 163, 154, (166) | 14, 13, 12 | 20 |

In the void run a guest got an I/O error while the VM was starved. One short run at `99833b1a` had **354**, and **27** for guests that weren't surging. Its seed's limit wasn't worked out, and [this row may have got worse](last-races.md#write-backs-window).

## One gateway

At `51e61d1f`. `host-4x:tmpfs` and `neighbour:tmpfs` ran at `--scale 0.5` on 24 cores, while `cost --span-mib 64` had the other eight and the drive.

| | 0.2.0 | 0.1.0 | Goal |
|---|--:|--:|--:|
| Four times a host's peak: p99 | 28, 17, 17 | 1,095, 721, 2,136 | 40 |
| … I/Os done in time, % | 100, 99.5, 100 | 94, 95, 90 | keeps up |
| A quiet disk's p99 beside one that saturates | 7.8, 7.1, 5.3 | 10, 9.8, 14 | |
| … over its p99 alone | **3.8, 3.5, 2.5** | 3.5, 3.3, 6.2 | 2 |
| Bytes to drives for each one written | **4.8, 4.8, 4.7** | 5.4, 5.3, 5.2 | 4 |

## One disk, and twenty

`speeds:tmpfs,twenty-cores:tmpfs --scale 0.5` at `bd3ce9ab`, over loopback. One disk's requests all pass through [one thread](hot-disk.md).

| | 0.2.0 | 0.1.0 | Times | Limit | Goal |
|---|--:|--:|--:|--:|--:|
| 4 KiB writes at depth 128, thousands a second | 58, 56, (44) | 43, 45, (24) | **1.3** | 4,680 | 2.5 times |
| Uncached reads, likewise | 94, 88, (42) | 87, 89, (82) | **1.0** | 4,680 | 2.5 times |
| 1 MiB writes, MiB/s | 772, 764, (349) | 663, 664, (379) | **1.2** | 25,400 | 2.5 times |
| A 4 KiB write and flush, median | 0.30, 0.31, (0.48) | 0.52, 0.56, (0.54) | **0.57** | 0.06 | half |
| Misaligned 4 KiB writes, over aligned | 0.87, 0.90, (0.95) | 0.19, 0.18, (0.19) | | 1 | 0.8 |
| … 64 KiB | 1.00, 0.90, (**0.72**) | 0.40, 0.41, (0.34) | | 1 | 0.8 |
| Twenty disks, thousands of I/Os a second | 150, 154 | 38, 39, (24) | 3.9 | 4,090 | 3 times |
| … with two cores for the gateway | 37, 41 | 36, 39, (26) | 1.0 | | |
| … with eight | 137, 144 | 39, 32, (29) | 4.0 | | growing |

## On a drive

At `6fad4a4a`, `--scale 0.35 --solo-mib 1024 --disk-mib 64`. All six nodes share one virtual drive. The goal is that no row gets worse.

| | 0.2.0 | 0.1.0 |
|---|--:|--:|
| 4 KiB writes at depth 128, thousands a second | **14.2**, (7.9), (10.9) | 18.3, 15.2, (11.6) |
| … on another VM, with a 512 MiB disk | 22.1, 20.7 | 23.4, 19.8 |
| Uncached reads, likewise | 68, (68), (52) | 74, 63, (13) |
| 32 KiB writes, MiB/s | 254, (211), (212) | 257, 225, (96) |
| 1 MiB writes, MiB/s | 465, (437), (411) | 511, 440, (156) |
| A 4 KiB write and flush, median | 0.76, (0.70), (0.94) | 0.89, 0.89, (1.41) |
| Misaligned 4 KiB writes, MiB/s | 74, (50), (58) | 11, 11, (3.6) |
| Twenty disks, thousands of I/Os a second | 45, (40) | 29, 29, (30) |
| … CPU for each, µs | **149**, (164) | 118, 113, (122) |
| Six hosts as above: p99 after the freeze | (2,501) | (11,600) |

One disk's deep queues gain nothing, and [its small writes may be slower](last-races.md#the-real-drive). Neither version carries six hosts' peaks on one drive.

## Not measured for 0.2.0

- A drive for each node on a quiet network, which is how Kelpie is meant to run. [Scale](../docs/scale.md) has runs on separate machines.
- `six-hosts-aged`, whose goal is 1.5 times the fresh figures. [An earlier commit](figures-by-commit.md#ceph-and-aged-stores) had three times, on one gateway.
- `neighbour-1m:3gbit` against 0.1.0, and Ceph on a drive.

## Backups and listings

`scripts/backup-times /usr/bin` under 0.2.0, with about 400 MiB of programs in memory, took 0.93 s for a backup of 143 MiB, 0.88 s for a restore, and 0.19 s after 5 MiB of change. `qemu-img` took 2.7 s for 163 MiB, and 1.6 s.
With the tests' build on a busy machine, `scripts/many-disks` took 0.34 s for a page, 0.25 for a label, 1.1 for the first listing, 1.7 for `df`, 0.45 to 0.76 for later ones as JSON, and 0.78 to 1.15 as a table.
