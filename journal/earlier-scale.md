# Scale, at earlier commits

Each figure names its commit. [The manual](../docs/scale.md) has the present ones. The scripts `crowd`, `many-objects`, `storm` and `storm-report` have since been deleted, and c533d1cd has them.

## Losing a host and a rack, simulated

These are from commit 6cd0336, with seed 1. The same commit and seed always give the same figures.

    storm() { cargo run --release -p kelpie-sim --example storm -- "$@"; }
    storm --nodes 1000 --racks 40 --rack-mib 1536    # 4 minutes of one core, and 27 GB of memory
    storm --nodes 600 --racks 30 --rack-mib 1024     # 2 or 3 minutes, and 19 GB
    storm --nodes 100 --racks 20 --rack-mib 512
    storm --nodes 30 --racks 10 --rack-mib 256

Real nodes run in the seeded world, on links of 2 MiB/s. Nearly every node has a disk attached, which gets five 4 KiB
requests a second on a timetable: half durable writes, half checked reads. One host holding about 260 MiB falls silent for good,
and is out 5 s after it is down. Once health is ok, a rack follows. In the middle of that repair a node joins, another
restarts and a third enters maintenance, which makes three more epochs. `scripts/test` runs a smaller one, of 100 nodes, with its control.

The first table is the rack's loss. "Adaptive" is how Kelpie paces recovery. "Fixed" adds `--fixed-kib-s 61440`, the most that it
takes beside guests. "Control" has no pacing, and lets heartbeats queue behind data: it is built with `--features sabotage` and run
with `KELPIE_SABOTAGE=UnpacedRecovery,SharedHeartbeatPath`. The last two rows add `--link-kib-s 512 --iops 2`.

| Nodes (dead) | Recovery | Copied ÷ lost | Longest wait | Write p99, ms: healthy, in repair | 90% copied | Health ok |
|---|---|---|---|---|---|---|
| 30 (3) | adaptive | 1.13 | 0.08 s | 20, 27 | 49 s | 219 s |
| 100 (5) | adaptive | 1.04 | 0.08 s | 16, 28 | 19 s | 95 s |
| 1,000 (25) | adaptive | 1.00 | 0.14 s | 15, 23 | 6.8 s | 21 s |
| 600 (20) | adaptive | 1.00 | 0.13 s | 16, 26 | 7.3 s | 35 s |
| 600 (20) | fixed | 1.00 | 0.51 s | 16, **292** | 2.3 s | 8 s |
| 600 (20) | control | 1.00 | **1.7 s** | 17, **881** | 2.9 s | 10 s |
| 600 (20), 512 KiB/s | adaptive | 1.01 | 0.29 s | 92, 134 | 27 s | 121 s |
| 600 (20), 512 KiB/s | control | 1.01 | **10 s** | 109, **4,500** | 10 s | 35 s |

In every run no healthy node was marked down, no request failed, and no read was wrong. The whole rack went down in one epoch, except
in the last row, where it took two. "In repair" ends when 90% is copied, so that the quiet end doesn't flatter it. Times count from
when the dead were out.

The lone host's loss, in clusters of different sizes:

| Nodes | 30 | 100 | 600 | 1,000 |
|---|---|---|---|---|
| 90% copied, s | 42.2 | 11.5 | 3.5 | 3.0 |
| Health ok, s | 72 | 20 | 8.3 | 8.5 |
| Write p99 in repair ÷ healthy | 1.1 | 1.5 | 1.5 | 1.7 |

The host has about 1,000 objects, so from 600 nodes on each node fetches only one or two, and more nodes can't help.

**20 TB, an extrapolation.**

    storm --nodes 10 --racks 10 --host-mib 1024 --rack-mib 1024 --iops 200 --link-kib-s 1220000    # 10 Gbit/s
    storm --nodes 10 --racks 10 --host-mib 1024 --rack-mib 1024 --iops 200 --link-kib-s 122000     # 1 Gbit/s

After the first loss, the nine that were left copied 57 MiB/s each on the faster links, and 20 on the slower. Over 599 hosts, 20 TB would
take 9 minutes, or 26. After the second, with nodes joining and restarting, they copied 40 and 14. Real processes
[copied less](recovery-pacing.md) than simulated ones, the one time that this was tried.

**Misses and limits.**

- The goal is a p99 in repair of at most twice the healthy one. Small clusters, where every link is busy with repair throughout, are
  at the edge of it. Of seeds 1 to 4 at 30 and 100 nodes, **one missed it**: seed 4 at 30 nodes, with just over 2.0 for the rack.
  [Earlier runs](recovery-pacing.md#the-first-simulated-storms) missed it more often.
- Health is slow to return after the rack's loss: it takes three to five times as long as copying 90%.
- The bytes copied include the share of the node that joins. That is small in a large cluster, but at 10 nodes it makes **1.28**, and the goal is 1.2.
- The control shows harm in the waits only. It no longer gets healthy nodes marked down, as it once did, so these runs don't show that
  heartbeats need a path of their own.
- Repair takes seconds to four minutes, not many minutes: memory limits the data. For the same reason only objects with a copy on a
  doomed host are filled, and only to 256 KiB, so comparing partitions costs less than it would. The scrubber is off.
- Links are limited at each host, not between racks. Drives are fast, and processor time is free.

## What an I/O costs, simulated

    cargo nextest run -p kelpie-sim costs:: --no-capture

One host's 67 guests make 1,340 I/Os a second: 70% writes, and a tenth of 64 KiB. These are the whole cluster's totals for each I/O, with the nodes of commit bf75f25.

| Nodes | 10 | 100 | 600 |
|---|--:|--:|--:|
| Appends and confirmations | 1.94 | 1.94 | 1.95 |
| Staged writes and reads | 0.20 | 0.22 | 0.22 |
| Merges, briefs and frees | 0.09 | 0.29 | 0.33 |
| Messages | 4.5 | 5.4 | 5.7 |
| Bytes sent | 24,700 | 26,200 | 26,400 |
| Syncs | 2.7 | 3.4 | 5.3 |

The last three rows include the audits and drive timings of every node that holds one of this host's objects, which all hosts' guests would share.
[Lightly used disks](write-back-by-host.md) and [sockets](connections.md) are in the journal.

## On one machine

    scripts/crowd --nodes 600 --disks 40000 --rate 1000    # commit 8993a57
    scripts/crowd --nodes 1000 --disks 0                   # commit d43331b, and the same with 60
    scripts/many-objects                                   # commit cb99bfe
    cargo run --release -p kelpie-epoch --example placement    # commit b76716c

These were single runs on 15 or 16 cores of a machine whose others were busy, with the nodes' folders in memory.

| Nodes | 60 | 600 | 1,000 | Goal |
|---|--:|--:|--:|---|
| `kelpie up`, until `ok`, s | 6.7 | 8.8 | 23.9 | 120 |
| An epoch has reached everybody, s, at most | 0.08 | 0.55 | 0.98 | 2 |
| An idle node: % of a core, mean (most) | 0.19 (0.35) | 0.22 (0.62) | 0.15 (0.50) | 1 |
| … MiB | 31 (34) | 38 (**53**) | 32 (44) | 50 |
| … threads | 5 | 5 | 5 | flat |
| … open files and sockets | 38 (82) | 37 (109) | 37 (113) | flat |
| … packets sent a second | 27 | 24 | 24 | flat |

The 600 ran before [the work on memory](memory.md).

| | Goal | Seen |
|---|---|---|
| Fullest of 600 hosts in 30 racks | within 10% of the mean | +7.3% ([placement](placement.md) has the rest) |
| Creating 40,000 disks, one command each | | 671 a second, much of it spent starting the commands |
| Attaching all 40,000 | | 1,166 a second |
| `disk list` and `status` with all attached | 2 s | 0.25 and 0.07 s |
| A node with its 67 disks attached and idle | | 0.22% of a core, 54 MiB, 108 files |
| 40,000 attached, under 1,000 skewed I/Os a second | holds | durable-write p99 9 ms, no error |
| A whole node with 5,039,120 objects serves after SIGKILL, three times | 10 s | 6.3, 4.1 and 4.7 s; health is ok after 65, 31 and 31 |
| … its peak memory beyond an empty node's | 100 bytes an object | **105 to 109**; about 86 for each further object, going by a run with 252,000 |
| … its CPU in the 10 s after a new epoch | no scan | 1.09 s, against 1.03 without |

Those were objects of one block, in an earlier layout; [the journal](store-layout.md) has the store alone with full ones. None of these restarts had to wait for a drive.

**Overload ended in errors at that commit.** It [no longer does](overload.md) among six nodes, and hasn't been tried again among 600. Before [idle disks gave up their leases](resting-leases.md), this cluster collapsed under the load above,
on twice the cores. It now holds that. But [eight times as much](scale.md#figures-from-one-off-tools), spread evenly over all the disks, was more than its cores could do, since nearly every
request then needs new connections and a checkpoint of its own. Requests failed after 25 s. How soon the cluster recovers from that wasn't measured.

## 150 machines, at 50118369

These are single runs, with the scripts of that commit, on virtual machines of 8 cores. Each had four nodes and their load generators. A node had 67 full disks of 8 MiB, under the skewed mix `4k`: 70% writes, with flushes.

    scripts/fleet start DIR ADDRESS 7400 4 JOIN --rack RACK --repair-after 15s --gateway-threads 1    # on every machine
    scripts/fleet disks DIR 67 8M
    scripts/fleet load DIR --prefill --rate 10 --duration 1s
    scripts/fleet loads DIR REPORT --prefilled --rate RATE --threads 1 --duration 12s --start-at T
    PEER=ADDRESS scripts/worst-day run DIR OUT START 1750 [FAULT]
    scripts/worst-day merge FOLDER

The network was a tunnel that used the machines' own cores, with a round trip of 2 ms when idle. Hypervisors withheld 8 to 17% of the median machine's CPU, and up to 70% of the worst's.
So the machines' own round trip under the load stands beside each wait. Waits are in ms.

### Rates

![The p99 against the rate, on 10 and on 150 machines](../docs/scale.svg)

Each rate ran for 12 s, with no fault. The two higher rates on 150 machines were on another set of machines than the two lower. The ten ran commit 6fad4a4a, and nine of them are counted.

| Offered to each node, a second | Machines | Done in all, a second | Per CPU-second | Durable write: median | p99 | Round trip: median | p99 |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 875 | 10 | 31,000 | 2,039 | 5.4 | 38 | 2.3 | 10 |
| | 150 | 530,000 | 1,664 | 20 | 1,370 | 7.5 | 135 |
| 1,750 | 10 | 63,000 | 3,307 | 7.1 | 38 | 2.9 | 16 |
| | 150 | 1,039,000 | 2,913 | 19 | 178 | 8.7 | 112 |
| 2,625 | 10 | 94,000 | 4,433 | 13 | 52 | 5.0 | 20 |
| | 150, with 375 nodes loaded | 917,000 | 3,401 | 357 | 10,060 | 59 | 486 |
| 3,500 | 10 | 126,000 | 5,363 | 11 | 84 | 4.7 | 31 |
| | 150 | 1,758,000 | 4,309 | 380 | 22,446 | 63 | 3,661 |

- **Offered 2.1 million, the cluster fell behind.** A ping's p99 was 3.7 s, guests of 11 nodes got I/O errors, and 18 running nodes were marked down. It became healthy by itself afterwards.
- At 1,750, 150 machines take 1.14 times the CPU for an I/O that ten do (goal: 1.15). Their p99 is **4.6 times** as long (goal: 1.5), and their ping's is 7 times.
- The first row of 150 began 24 s after the disks had been filled.

### The worst day

The faults came 80 s apart, at 1,750 I/Os a second for each node, in 30 racks. The figures leave each fault's victims out. The frozen machine and the rack returned after 32 s.

| Fault | 30 s | I/Os a second | Durable write: p99 | p99.9 | longest | Disks over 1 s | Round trip: median | p99 |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| A machine freezes (**void**) | before | 812,000 | 20,464 | 24,871 | 29,721 | 98.5% | 105 | 2,012 |
| | after | 1,219,000 | 41,255 | 52,527 | 57,672 | 35.7% | | |
| One is destroyed | before | 1,043,000 | 100 | 294 | 1,469 | 0.005% | 10 | 63 |
| | after | 1,043,000 | 121 | 556 | 3,514 | 0.3% | | |
| A rack of five is cut off | before | 1,008,000 | 113 | 2,406 | 5,915 | 1.4% | 9.9 | 59 |
| | after | 1,008,000 | 80 | 185 | 1,602 | 0.03% | | |

- **The first minute is void.** The whole cluster [fell behind as the load began](bugs/1582-a-fleet-falls-behind.md), before the fault. Guests of five nodes got I/O errors, and ten running nodes were marked down for 3 to 7 s.
- Health was `ok` 46 s after the machine was destroyed, and 39 s after the rack returned.
- **Last, every node was killed,** lost its run directory, and started 3 s later. The kernels kept their caches. On 147 of the 149 machines no write waited 30 s, and the median machine's longest wait was 15 s.
  On the other two, guests of eight nodes got I/O errors, a write waited 125 s, and two nodes were marked down. Health wasn't yet `ok` five minutes later, when the run ended.
- The audit recorded 277,052 requests through seven gateways, and found no violation in them. It was stopped before its final reads and `kelpie check`, so its verdict is a failure, for too little work.

## On separate machines

    scripts/fleet start DIR ADDRESS 7400 NODES JOIN --rack RACK --cache-size 32M --repair-after 15s    # on every machine
    scripts/fleet disks DIR 69 1M
    scripts/fleet load DIR --prefill --rate R --threads 1 --duration 60s --start-at T --mark-at M --out mine.json
    kelpie bench merge */mine.json

These are single runs on small virtual machines of uneven speed. Their network was a tunnel that used their own cores, and the
load generator ran there too. The node processes got less than a third of a loaded machine, so **the waits mostly measure busy
processors**. The mix is `4k`, on writethrough disks.

**d43331b+** below is commit d43331b with three changes added: 96156dc, e95784a (recovery slows down when it fills a link) and cdcb5e8.
They reached the main branch after other work, so no single commit there is the code that ran.

### A worst day on 15 machines

    scripts/worst-day run DIR OUT START 20000    # on every machine, after `fleet start`, `disks` and a load with --prefill
    scripts/worst-day merge FOLDER

One run of version 0.2.0, with 60 nodes and 4,020 reserved disks on machines of 8 cores. No read was wrong, no request failed, no healthy node was marked down, and the audit passed.
**The rate was more than the busiest disks could hold,** even before a fault, so the tails are their backlog ([journal](worst-day.md)).

| Fault | 30 s | I/Os a second | Durable write, ms: median | p99 | p99.9 | longest | Disks over 1 s |
|---|---|--:|--:|--:|--:|--:|--:|
| A host freezes | before | 260,000 | 25 | 5,546 | 8,765 | 8,913 | 2.2% |
| | after | 260,000 | 21 | 5,677 | 7,700 | 8,335 | 0.2% |
| A host is destroyed | before | 280,000 | 22 | 1,650 | 2,521 | 2,959 | 0.1% |
| | after | 278,000 | 25 | 1,970 | 3,095 | 3,400 | 0.2% |
| A rack of two is cut off | before | 239,000 | 21 | 522 | 2,537 | 2,886 | 0.03% |
| | after | 236,000 | 32 | 9,527 | 13,402 | 13,722 | 0.4% |

Health was `ok` about 45 s after the host was destroyed, with `--repair-after 15s`. Last, every node was killed, lost its run directory, and started 3 s later. No request waited over 10.2 s, and health was `ok` after 102 s.

### Losing a host and a rack on capped links

    scripts/storm prepare DIR INDEX 24 6 ADDRESS JOIN    # on 25 machines; then cap the links
    scripts/storm run DIR START 200 7
    scripts/storm-report */results

24 machines of 2 cores stand in 6 racks, with 4.6 GiB each and links capped at 200 Mbit/s. Eighteen carry 200 verified I/Os a second
each, and the machines are about 70% idle. One freezes for good, and later a rack of four. In that repair a small node joins, another is
killed and restarted, and a third enters maintenance. Times count from when the dead were out. "In repair" is the worst half minute.

| Commit | Hosts | Lost | Copied ÷ lost | Longest wait | Write p99, ms: healthy, in repair | 90% copied | MiB/s a host | Health ok |
|---|---|---|---|---|---|---|---|---|
| d43331b+ | 24 | rack | 0.99 | 0.31 s | 40, 54 | 214 s | 4.2 | 269 s |
| | 24 | host | 0.98 | 0.25 s | 40, 46 | 67 s | 2.7 | **not in 116 s** |
| | 10, a rack each | host | 0.99 | 0.20 s | 32, 59 | 99 s | 4.5 | 119 s |
| 8993a57 | 24 | rack | 1.00 | 0.43 s | 39, **178** | 83 s | 10.7 | 106 s |
| | 24 | host | 0.99 | 0.29 s | 39, **97** | 24 s | 7.8 | 33 s |
| | 10, in 5 racks | host | 0.99 | 0.32 s | 27, **120** | 58 s | 7.7 | 78 s |
| 8993a57, control | 24 | rack | 1.00 | 0.54 s | 43, **224** | 72 s | 12.5 | 89 s |
| | 24 | host | 0.99 | 0.47 s | 43, **141** | 18 s | 10.4 | 27 s |

In every run no healthy node was marked down, the rack went down in one epoch and out in one more, and there was no error and no wrong
answer. The pacing of 8993a57 was hardly better than none, because it took these links for fast ones ([journal](recovery-pacing.md)).

- **The control shows harm only in p99.** It is built as for the simulator, but `SharedHeartbeatPath` does nothing outside it, so
  only the pacing was off. Heartbeats are datagrams, and already share the link's queue with data.
- **Repair speeds up with hosts less than it should.** The lost host's three rack-mates received a third of its data, and two of them
  went on alone long after the rest had finished. That repair was 98% done when the rack was lost. Placement has [since been changed](balance.md#spreading-a-repair).
- The load was detached for 5 s in every 65, between reports. No attach took over 0.2 s.
- **20 TB, an extrapolation:** 2.1 hours over 599 hosts at 4.2 MiB/s each, which is 18% of these links. Faster links weren't measured;
  the limit of 160 MiB/s a host would make it under 4 minutes. Both assume that the work is spread evenly, but among 600 hosts the busiest gets four times the mean.

### The same load on 10, 33 and 100 machines

The same 100 machines ran as ten clusters, then one, then three, on d43331b+. Each has 2 cores, one node, a 64 MiB cache and 67 full
disks of 4 MiB. Runs last 15 s. None had an error or a wrong answer. An [open load](../docs/internals/bench.md#the-made-up-loads) is `--rate`, and the closed one `--depth 2`.

| Load on each host | Machines | I/Os a second, each | Per CPU-second of the nodes | Durable write, ms: p50 | p99 | p99.9 | longest |
|---|---|---|---|---|---|---|---|
| open, 1,000 | 10 | 1,002 | 3,080 | 3.3 | 11 | 17 | 81 |
| | 33 | 996 | 2,965 | 3.9 | 17 | 31 | 76 |
| | 100 | 1,001 | 2,919 | 4.2 | 20 | 31 | 65 |
| open, 3,300 (a host's peak) | 10 | 3,300 | 7,343 | 20 | 78 | 204 | 603 |
| | 33 | 3,303 | 7,748 | 44 | 163 | 310 | 570 |
| | 100 | 3,293 | 7,927 | 83 | 488 | 849 | 1,378 |
| closed, depth 2 on every disk | 10 | 4,983 | 9,069 | 34 | 137 | 225 | 393 |
| | 33 | 3,313 | 7,062 | 50 | 189 | 283 | 526 |
| | 100 | 2,682 | 6,306 | 61 | 231 | 350 | 603 |

The goal was 0.8 of the throughput per core at 100 machines as at 10. The open loops meet it, at 0.95 and 1.08. **The closed loop
misses it:** 0.70 by the nodes' CPU, and 0.54 by whole machines. **The tail grows with size:** p99 by 1.7 times at the light load,
and 6.3 times at 3,300, which is close to all that these machines can do. Among 10, messages share packets. Among 100 they hardly
do, and these machines pay dearly for a packet. That is not fixed; [the journal](scale.md) has the figures.

Three nodes to a machine, 300 in all with 20,100 disks of 1 MiB, were then run on the same code, to look for the stalls of 85886b3 that
are described below. At 134 I/Os a second each, the longest wait in 45 s was 0.44 s. At 283, with the machines nearly saturated, it was
1.4 s in 50 s, and 17 disks waited over 1 s. So the stalls didn't recur, but their cause is still unproven.

### 600 nodes and 40,296 disks

This is commit e2bbd24, on 150 machines of 4 cores in 25 racks, with a node on each core. 146 of them run the commands above, and
measure 276 full disks each. The other four are there to be lost. One more machine runs `kelpie status` every second, and runs

    kelpie-audit record HISTORY --duration 620 --rate 100 --settle 600 --secret-file FILE --node ...    # 7 gateways

The nodes served within 4 s of starting. Creating the disks took 15 s (30 s on one machine), and attaching them all 2 to 9 s.
Every read was verified: there was no wrong answer and no error. No healthy node was marked down, and each lost machine went
down in one epoch and out in one more. The largest node took 165 MiB.

**One machine was starved throughout:** its hypervisor withheld half its processor time. It was left in, and
the figures include it. Those in brackets leave its report out of the merge. First came 20 s at each of three rates, with no fault:

| I/Os a second | Nodes' cores | Durable write, ms: p50 | p99 | p99.9 | longest | Disks over 1 s |
|---|---|---|---|---|---|---|
| 88,000 | 129 | 19 | 145 (114) | 724 (248) | 1,737 (529) | 80 (0) |
| 175,000 | 139 | 28 | 245 (200) | 771 (339) | 2,296 (743) | 45 (0) |
| 262,000 | 145 | 43 | 345 (308) | 1,926 (455) | 8,749 (813) | 161 (0) |

At 262,000 the starved machine fell behind, so the faults were run at 175,000. Over a minute it didn't quite hold that either.
The last fault is at a rate that left the machines about half idle. Each fault came within 1 s of the mark that divides before from after.

| I/Os a second | Fault | 30 s | Durable write, ms: p99 | p99.9 | longest | Disks over 1 s | Health ok after |
|---|---|---|---|---|---|---|---|
| 175,000 | frozen | before | 286 (226) | 3,154 (430) | 18,776 (1,092) | 273, 0.7% (1) | |
| | | after | 235 (155) | 22,643 (292) | 27,754 (864) | 271, 0.7% (0) | 35 s |
| 175,000 | cut off | before | 209 (164) | 1,670 (303) | 7,369 (669) | 268, 0.7% (0) | |
| | | after | 255 (166) | 13,173 (313) | 20,660 (616) | 269, 0.7% (0) | 36 s |
| 175,000 | destroyed | before | 232 (167) | 1,493 (334) | 6,767 (1,076) | 237, 0.6% (2) | |
| | | after | 230 (151) | 8,585 (312) | 13,754 (742) | 231, 0.6% (0) | 55 s |
| 29,000 | destroyed | before | 52 (37) | 469 (76) | 1,302 (287) | 2, 0.005% (0) | |
| | | after | 55 (40) | 500 (76) | 1,300 (213) | 11, 0.03% (0) | 35 s |

The runs follow one another on one cluster, so the last began with 596 nodes. The frozen and the cut-off machine came back after 47 s.
Times to health include the 15 s of `--repair-after`. Each loss had only about 800 MiB to copy, and 98% of it was copied 22 s after the fault.

- **The goals are missed, with or without a fault.** They are a p99 of 10 ms, a p99.9 of 50 ms, and no wait over 2 s. On the other 145 machines, losing a host hardly moved the tail.
- **On the starved machine, disks waited up to 28 s,** and longer after each fault at 175,000 than before it. Its gateways never stopped, but they
  often served less than was offered, and a backlog grew. We can't tell how much of that growth the faults caused.
- **Health was never ok under load,** in any of 175 polls with no fault in force: some hundreds of keeper seats were always said to be waiting.
  Each time above therefore ends in a pause of the load, which stopped 30 s after the fault. The cause was [found in the simulator](scale.md#the-second-run-of-600-nodes) and fixed in d89185e, but this run hasn't been repeated.
- **The audit's verdict was PASS.** It recorded through every run, on gateways that included the frozen and the cut-off machine: 404,740 requests,
  371 snapshots and 624 moves. But its closing `kelpie check` took **555 s**, four disks at a time, so the default `--settle` of 120 s would have failed it. Since f07dcd9 it takes up to 64 at a time, which hasn't been timed.

**Compared with commit 85886b3,** on 199 machines of 2 or 4 cores. At 175,000 that run had a *better* p99, of 70 to 189 ms, and its nodes used
118 cores against 135 to 143 here. The machines differ, so we don't know whether the code is to blame. Single gateways on several machines
then stalled for 5 to 10 s with no fault; here no disk outside the starved machine waited over 1.1 s. Its audit failed, because a few links stayed
cut and blocked repair. No cut lasted this time, so [going round one](../docs/internals/epochs.md#broken-links) was hardly tried, and nearly always to or from the starved
machine. Six nodes to a 2-core machine collapsed then, under 50 I/Os a second each, and that wasn't tried again.

### Extrapolations

**Cores for 2 million I/Os a second.** On e2bbd24, the nodes of the large cluster used 94 cores at 29,000 a second, 129 at 88,000, 139 at 175,000 and 145
at 262,000. The line through the first and last reaches **about 530 cores**, or 0.9 a host; the run of 85886b3 gave 550. But the points aren't on
a line, so that is rough: the last three lead to 310, and the first and third to 700. At the efficiency of 100 hosts at 3,300 I/Os a second each it
would be 250. None of these counts the tunnel, kernel threads or the load generator. With those, whole machines come to
[well over twice as much](scale.md#figures-from-one-off-tools).
These are 4 KiB requests on tiny disks.

**The first thing to break at 10,000 hosts** is probably the mesh of connections (reasoned, not run). A 100 GB disk has objects on nearly every host, so
a node keeps [two sockets for each of the others](connections.md), which would be 20,000.
