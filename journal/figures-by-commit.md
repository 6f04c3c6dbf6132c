# Figures at bd3ce9ab, and some from before

[The present figures](../docs/performance.md) replace these.

## Method

"Now" is `bd3ce9ab`, and `fa0616ac` is the last release. They took turns, three times each, on a 32-core AMD EPYC VM with 128 GiB and Linux 6.18 that ran nothing else. Both had six nodes, and the scripts and load generator of `bd3ce9ab`:

    scripts/compare --kelpie OLD_OR_NEW --bench NEW --systems kelpie --seed N --rows ROWS

- A cell has every run, for seeds 1 to 3. Waits are in ms, and misses are in bold. [Limits](../docs/internals/bench.md#limits) come from `--systems limit`.
- 60 GiB of tmpfs was written and deleted first, since a fresh VM is slow to touch its memory.
- The VM's host has other tenants, and tails follow how long the VM's cores waited for the host's. That wait is summed over the cores and over a whole turn of about five minutes. **Figures from starved turns are in brackets,** and ratios leave them out.

| Cores' wait for the host, s | Now | `fa0616ac` |
|---|--:|--:|
| Six hosts over NBD; one disk and twenty on tmpfs | 5, 3, (1,884) | 3, 8, (115) |

## Six hosts, and one freezes

[Each host](../docs/internals/bench.md#the-main-number) has five cores, a capped link, and 67 guests on tmpfs. The load runs for 30 s before the freeze and 30 s after, with repair running.

| `six-hosts:tmpfs`: 10 Gbit/s, NBD | Now | `fa0616ac` | Limit | Goal |
|---|--:|--:|--:|--:|
| After the freeze: p99 | **15.7, 15.1, (68)** | 65, 57, (89) | 2.3, 1.1, 1.7 | 10 |
| … p99.9 | **31, 33, (125)** | 102, 91, (190) | 4.3, 3.8, 5.3 | 25 |
| … longest wait | 157, 173, (399) | 285, 398, (364) | | 2,000 |
| … median | 1.8, 1.9, (5.0) | 7.6, 7.8, (7.0) | | |
| … reads' p99 | 5.0, 4.4, (43) | 8.3, 11, (11) | | |
| … reads' p99.9 | 11, 7.7, (83) | 25, 34, (35) | | |
| Ahead of it: p99 | 15, 17, (88) | 92, 75, (85) | 2.0, 1.1, 1.7 | |
| … p99.9 | 27, 35, (564) | 216, 189, (181) | 4.2, 3.7, 4.8 | |
| … longest wait | 180, 175, (658) | 306, 592, (359) | | |
| Back to three copies, s | 16.2, 18.3, (20.6) | 22.4, 22.7, (21.6) | 8.5 | no later |
| CPU for an I/O, µs | **483, 475, (539)** | 552, 562, (543) | 75, 76, 98 | 0.4 times |
| Largest node's memory beyond its cache, MiB | 185, 198, (188) | 187, 158, (190) | | 512 |

| `six-hosts:tmpfs:3gbit` | Now | `fa0616ac` | Limit | Goal |
|---|--:|--:|--:|--:|
| After the freeze: p99 | 73, 93, (**void**) | 362, 415, (675) | 53, 98, 106 | 1.5 times the limit |
| … of guests that aren't surging | **22, 30** | 163, 154, (166) | 14, 13, 12 | 20 |
| … p99.9 | 202, 179 | 639, 533, (933) | 111, 252, 174 | |
| … longest wait | 1,002, 1,078 | 998, 1,062, (1,136) | | 2,000 |
| … disks that waited over 1 s, % | 0.2, 0.7 | 0.2, 0.5, (0.7) | | |
| … reads' p99 | 6.1, 5.3 | 52, 39, (72) | | |
| Ahead of it: p99 | 78, 71 | 379, 388, (540) | 54, 70, 104 | |
| Back to three copies, s | 20.0, 22.4 | 22.1, 25.6, (26.0) | 9.8 | no later |
| CPU for an I/O, µs | **531, 519** | 553, 552, (552) | 75, 76, 98 | 0.4 times |

The limit of a wait is that of an ideal fair queue. Another order of service can beat it at one percentile, as with seed 2.

**In the void run a guest got an I/O error,** on a host that wasn't the frozen one, while the VM was starved. No wrong data was reported. The nodes' logs weren't kept, and the cause isn't known.

## One disk, and twenty

These are `--rows speeds:tmpfs,twenty-cores:tmpfs --scale 0.5`, over loopback, so each load lasts 1.5 to 4 s. Only cores bound these limits, and they take a server's logic to be free. The third turn of "Now" ran out of time before the twenty disks.

| | Now | `fa0616ac` | Times | Limit | Goal |
|---|--:|--:|--:|--:|--:|
| 4 KiB writes at depth 128, thousands a second | 58, 56, (44) | 43, 45, (24) | **1.3** | 4,680 | 2.5 times |
| 4 KiB uncached reads at depth 128, thousands a second | 94, 88, (42) | 87, 89, (82) | **1.0** | 4,680 | 2.5 times |
| 1 MiB writes, MiB/s | 772, 764, (349) | 663, 664, (379) | **1.2** | 25,400 | 2.5 times |
| A 4 KiB write and flush at depth 1, median | 0.30, 0.31, (0.48) | 0.52, 0.56, (0.54) | **0.57** | 0.06 | half |
| Misaligned 4 KiB writes in order, over aligned | 0.87, 0.90, (0.95) | 0.19, 0.18, (0.19) | | 1 | 0.8 |
| … their reads' p99, over aligned | 0.9, 0.6, (1.0) | 0.9, 0.6, (0.8) | | 1 | 1.5 |
| Misaligned 64 KiB writes | 1.00, 0.90, (**0.72**) | 0.40, 0.41, (0.34) | | 1 | 0.8 |
| … their reads' p99, over aligned | 0.7, 0.9, (1.2) | 0.6, 1.6, (1.9) | | 1 | 1.5 |
| Twenty disks, the mix `4k`, thousands a second | 150, 154 | 38, 39, (24) | 3.9 | 4,090 | 3 times |
| … with two cores for the gateway | 37, 41 | 36, 39, (26) | 1.0 | | |
| … with eight | 137, 144 | 39, 32, (29) | 4.0 | | growing |

One disk's requests all pass through [one thread](hot-disk.md), so one disk gains far less than twenty.

## Measured only at earlier commits

Everything from here on predates the present data path, and names its commit. [The journal](earlier-figures.md) has the figures that those above replace.

In the sections below, unless one says otherwise, six nodes with default settings ran on one otherwise idle 32-core AMD EPYC VM, so **all nodes shared one drive, and the network was loopback**. Each table is from one VM,
and VMs differ, so compare only within a table. A cell with three figures has all three runs. Waits are in ms, and misses are in bold. No run had an error or a wrong answer.

### Ceph, and aged stores

One gateway has recorded guests, on the drive, while another host freezes. These are single runs at `8930856`. Most have disks cut to 64 MiB.

| | p99 before | p99 after | p99.9 after | Longest | Three copies, s | I/Os per CPU-second |
|---|--:|--:|--:|--:|--:|--:|
| Kelpie | 46 | 25 | 38 | 199 | 18 | 1,455 |
| Ceph 16.2, tuned to notice in 2 s | 766 | 3,213 | 3,336 | 4,301 | 21 | 528 |
| Kelpie over vhost-user | **554** | 29 | 40 | 1,152 | 22 | 1,367 |
| Kelpie, `writeback`, [before each write was confirmed](bugs/33-replaced-gateway-answers-writes.md#cost) | 25 | 44 | 71 | 94 | 19 | 1,523 |
| Kelpie at full size, fresh | 31 | 34 | 44 | 96 | 22 | 1,420 |
| The same [aged, and beyond its caches](../docs/internals/bench.md#the-comparison) | 35 | **103** | **235** | 417 | 44 | 1,344 |

- **I/Os per CPU-second** are to be six times Ceph's, and are **2.8 times**. The threads and the safer rules have both cost some.
- **Aged** is to be within 1.5 times fresh. It is that before the fault, and **three times fresh after it**. We didn't find out why.
- **Bytes** for each one written were **5.3** to drives and 3.5 over the network, against goals of 4.5 and 4. Over half an hour they were 4.7 and 3.7, and on [separate machines](#on-a-dozen-small-machines) 4.3 and 3.4.
- **Some runs on a drive stall before their fault,** as the one over vhost-user did. None of five on tmpfs has. Where we looked, [the virtual drive was three times slower](six-hosts.md#the-stall-before-the-fault) for some seconds.

### On a dozen small machines

Twelve 4-core VMs, each a node and the gateway of its own 67 guests, with disks cut to 8 MiB. Their network is a tunnel that takes a core, with round trips of 3 ms when idle and 5 to 20 under this load.
One host freezes half-way through 60 s. These are single runs of `scripts/fleet-host`, at the code of `7fc597e` less a few commits to the store.

| Share of a host's peak | p99 before | p99 after | p99.9 after | Longest | Three copies, s | Bytes to drives; sent | I/Os per CPU-second |
|---|--:|--:|--:|--:|--:|--:|--:|
| All | 4,016 | **10,863** | 12,198 | **12,329** | 37 | 4.3; 3.4 | 2,710 |
| Half, twice | 181, 187 | 152, 152 | 416, 234 | 581, 367 | 17, 18 | 4.5; 3.4 | 1,733, 1,712 |
| An eighth | 58 | 60 | 81 | 149 | 16 | 5.4; 3.4 | 903 |

**The goal was to hold the whole peak with a p99 under 50 ms, and it is missed.** Every host's longest wait was over a second: for seven of them under 2 s, and for one 12. On another such dozen, `f926cf4` had a p99 of 899 ms before the freeze and 773 after at half the peak.
[The journal](separate-machines.md) says where the time goes.

### Boots and other faults

At `bdbb6af`, on the drive.

| | `bdbb6af` | `f926cf4` | Goal |
|---|--:|--:|---|
| 67 clones boot at once, s | 9.2, 8.6, 10.9 | 15.6, 15.9, 18.1 | |
| … their reads' p99 | 18, 17, 23 | 89, 92, 94 | |
| … the longest wait | 577, 407, 942 | 333, 409, 457 | |
| 67 busy disks of a frozen host are served elsewhere after, s | 4.7, 4.6, 4.8 | | 5 |
| Another host's drive slows to 50 operations a second: p99 before | 250, 28, 193 | | |
| … after | 78, 40, 89 | | 1.5 times that |
| … `status` names the drive after, s | 2, 2, 1 | | |

Two of the slow drive's runs stalled before their fault, so only the second says much. A later run had 40 before and 25 after.

On an 8-core VM, in single runs: offered twice its best rate for a minute, a cluster did 87% of that rate, with no error and with health `ok` throughout. A host held to a twentieth of a core was named in 3.5 s, and
the others' p99 went from 30 to 27 ms.

### Half an hour

The main load with no fault, once, on an 8-core VM with its disks cut to 32 MiB, at the same code as the dozen machines. The p99 was **66** ms and the p99.9 **153**; the worst minute had 142 and 262, and the longest wait was 570.
The first two minutes had a p99 of 37 and 31, so **a minute's run flatters the tail by about half**. The largest node stayed between 343 and 396 MiB.
Space grew steadily from 5.8 to 11.2 GiB as the disks got their snapshots; a snapshot of each that shared nothing would make it 12.6.

### What the safer rules cost

A read or a flush now waits for [a round to three keepers](../docs/internals/log.md#reads), where it used to trust a lease. Here is `f926cf4` against `9293a0e`, in turn, three times each, on one
quiet 32-core AMD EPYC VM, with six nodes from `kelpie up` and the same `kelpie bench` for both. Figures are medians, with the range in brackets.

| | `f926cf4` | `9293a0e` |
|---|--:|--:|
| Cached 4 KiB reads a second, depth 1 | 18,500 (17,700-20,000) | 5,090 (4,230-5,100) |
| The same, depth 64 | 180,000 (165,000-253,000) | 109,000 (103,000-113,000) |
| Uncached 4 KiB reads a second, depth 1 | 3,670 (3,460-4,840) | 3,360 (2,750-3,940) |
| The same, depth 64 | 39,400 (35,900-48,000) | 43,900 (37,800-45,600) |
| 4 KiB writes a second, each flushed, depth 1 | 1,310 (1,310-1,600) | 1,150 (1,030-1,250) |
| `--mix mixed --rate 3300` on 20 disks, no fault: durable-write p50, ms | 2.1 (1.7-2.3) | 2.3 (2.2-2.7) |
| p99 | 10.0 (9.5-10.4) | 11.2 (10.2-11.7) |
| p99.9 | 14.6 (13.2-17.5) | 18.7 (15.6-21.9) |
| Longest | 18 (16-25) | 26 (19-126) |
| I/Os per CPU-second | 1,750 (1,680-1,970) | 1,610 (1,510-1,690) |

That was loopback. On a real network a cached read takes a whole round trip where it took none, and **a flush adds one, which nearly doubles a lone durable write**. An uncached read
overlaps it with the fetch. These are median waits in ms at depth 1, on seven two-core VMs about 2 ms apart, again in turn and three times each:

| | `f926cf4` | `5bb678e` |
|---|--:|--:|
| Cached read | 0.03 (0.03-0.04) | 2.1 (1.9-2.1) |
| Uncached read | 2.6 (2.4-2.8) | 2.5 (2.5-2.6) |
| A write and its flush | 3.4 (3.1-3.5) | 6.4 (6.1-6.7) |

[The journal](reads-without-leases.md#rivals-that-were-built) has a way to spare a `writethrough` flush its round, and why it wasn't kept.
The one wait of 126 ms is unexplained.

### What encryption costs

It can't be turned off, so there is no end-to-end figure. [Measured alone](runtime.md), on a busy machine, the cipher
takes 0.8 µs of the 3.8 µs of CPU that a 4 KiB call between nodes costs at depth, and 171 of 776 µs for 1 MiB. In profiles of whole nodes it was 3 to 4%,
and TLS's copies up to 4% more, before records were [encrypted in place](message-cost.md). Ceph ran with neither encryption nor authentication.
