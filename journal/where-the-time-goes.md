# Where the time goes

The main job is every host's guests at their peak, while one host freezes and is repaired. This is 0.3.0 (`c533d1cd`), before anything was tuned.

**It is not the full 600 hosts.** It is the most that one machine gives: six hosts at their full load, and 96 nodes of which four have guests. The machine is a 32-core AMD EPYC VM with 128 GiB, and the drives are [loop devices in memory](../docs/internals/bench.md#the-devices).
Each cell has the range of seeds 1 to 3. No run had a wrong answer or an error. To make it again:

    scripts/compare --rows six-hosts:devices,spread --systems kelpie,limit --repeats 3

| | `six-hosts:devices` | Limit | `spread` | Limit |
|---|--:|--:|--:|--:|
| **Requests before the fault, ms** | | | | |
| Durable write: typical | 4.3 to 4.4 | | 1.6 to 1.8 | 0.18 |
| … slowest 1% | 35 to 48 | | 4.3 to 4.6 | 0.18 |
| Read: typical; slowest 1% | 1.0; 7.3 to 8.0 | | 0.9 to 1.0; 2.7 to 2.9 | 0.04 |
| **Requests after it, ms** | | | | |
| Durable write: typical | 4.3 to 4.5 | 0.21 | 1.6 to 2.0 | 0.18 |
| … slowest 1% | **42 to 59** | 1.3 to 2.5 | **26 to 33** | 0.18 |
| Read: typical; slowest 1% | 1.0; 8.8 to 9.8 | 0.04 | 1.0 to 1.1; 13 to 16 | 0.04 |
| **The repair, s from the freeze** | | | | |
| The host is given up¹ | 11.4 to 11.9 | 8 | 10.8 to 11.3 | 8 |
| Half of the hosts have finished | 36.6 to 37.0 | | 12.5 to 13.9 | |
| 90% have | 36.7 to 37.7 | | 13.9 to 16.9 | |
| The last has | 36.7 to 37.7 | | 13.9 to 16.9 | |
| Health is `ok` | **38 to 40** | 9.5 | **15 to 17** | 8.0 |
| Copied, MiB | 7,630 to 7,800 | | 72 to 76 | |
| **Hosts before the fault; and while copying¹** | | | | |
| Computing: the nodes' share of their cores, % | 38 to 39; 43 to 45 | | 36 to 38; 52 to 58 | |
| … the busiest thread's share of one, % | 57 to 58; 63 to 64 | | 40 to 46; 42 to 44 | |
| … waiting for a core, as % of the time on one | 27 to 28; 27 | | 44 to 45; **436 to 506** | |
| … CPU for an I/O before the fault, µs | 587 to 597 | 70 | 683 to 737, less rest | 55 |
| Sending: share of the link, % | 16; 19 | | no link | |
| … in any host's busiest half second | 39 to 54; 37 to 49 | | | |
| Log device: requests in it; ms for each | 0.46 at 0.12; 0.47 at 0.13 | | 0.03 at 0.09; 0.03 at 0.14 | |
| Drive: the same | 1.3 at 0.31; 1.8 at 0.34 | | 0.08 at 0.19; 0.14 at 0.26 | |
| **A request's mean wait before; and while copying¹** | | | | |
| As its guest saw it, ms | 3.3 to 3.4; 3.6 to 4.0 | | 1.3 to 1.5; 7.8 to 8.6 | |
| Of that, inside the gateway, ms | 2.1 to 2.2; 2.2 to 2.4 | | 1.0 to 1.1; 7.3 to 8.1 | |
| … for keepers to commit, % | **73 to 74; 65 to 70** | | **80 to 81; 85** | |
| … for holders to stage a large write | 13; 13 to 16 | | 0 | |
| … for keepers to confirm a read | 6; 5 to 7 | | 4; 5 | |
| … for holders to serve a read | 4; 4 to 5 | | 14; 9 to 10 | |
| … for overlaps, partial blocks and memory | up to 2; 3 to 10 | | 0 | |
| … on the gateway's own work | up to 1 | | 1 to 2; under 1 | |
| **Requests of 10 ms or more, after the fault** | | | | |
| Their share of all, % | 2.0 to 2.2 | | 2.9 to 4.6 | |
| What they waited for, % | **staging 51 to 67,** commit 23 to 28, overlaps 3 to 12 | | **commit 89 to 90,** holders 8 | |

¹ For `spread`, seeds 2 and 3 only, since the first run took the copying to begin at another moment. Its nodes are sampled only every second or so.

**The limits** are [counted](../docs/internals/bench.md#limits) for a server whose own logic is free. A write waits in an ideal fair queue on its link, and then for six messages and a sync at what they cost on this machine.
The repair's is the 8 s of `--repair-after`, and the bytes that were copied at the caps of five links and drives.

## What it says

**The hosts mostly wait.** Cores, links and drives' caps are all under half used on average, while a typical write takes 20 times its limit and the slowest 1% over 20 times theirs.

- **A typical write waits for its commit, and little of that is the drive or the wire.** Writes are about half of all requests, so each spends some 3 ms there. A write and a flush of the log device take 0.25 ms.
  Keepers label nothing, so the rest isn't split. It has the wait behind earlier appends, both ends' work, and their wake-ups. A thread waits for a core for a quarter as long as it runs.
- **Over a third of a request's mean wait is outside the gateway's labels.** That is the socket, a flush held back for its own writes, and the benchmark's lateness. Over vhost-user it is a sixth.
- **The slowest writes are slow from surges, and not from the fault.** Of the slowest 1%, 70 to 87% were made by a guest that was surging itself, and they are nearly as slow before the freeze. Slow requests spend most of their time staging.
  The others suffer too: guests that weren't surging have a p99 of 34 to 36 ms, against a limit of 1.3.
- **The devices are over half of that tail, but their caps aren't.** On tmpfs with the same disks the p99 was 20 ms, against 51; with the caps off it was 68. Those are [single runs](rig.md#is-the-tail-the-rigs-own).
- **The repair has no long tail. It is slow everywhere, by its own pace.** The last host ends within 1.1 s of the median one, and had only 5 to 7% more to fetch than the median. Each fetched 40 to 44 MiB/s while the load lasted, on a link that was four fifths idle.
  The load ended 30 s after the freeze with about half copied, and the rest then took 7 s. **Under a load that went on, it would have taken about 48 s,** by arithmetic.
  Under storms the pace falls to 3.5 MiB/s. [Recovery takes a third of the speed that it measures](recovery-pacing.md), up to 60 MiB/s.
- **In `spread` the tail after the fault is a queue for cores.** 91 nodes compare and fetch at once on 16 cores, and threads then wait four to five times as long as they run. The gateways' keepers are among them.
  Hosts with cores of their own wouldn't see that, so it says little of a fleet. The last host had a third more to fetch than the median, which is about 1 MiB.
- **`spread` shows what an I/O costs:** 2.2 calls, 1.6 flushes, 10 context switches, and 14 bytes to drives for each written, of which the log has 10.5. Holders have a third of the CPU, and keepers a quarter.

So by these figures the order is: the path of a commit, staging in a surge, and the repair's pace. None of them needs more hardware.

## After the work on it

`dcd6ae87` took turns with 0.3.0 in `six-hosts:devices`, both as plain release builds. [Earlier figures](earlier-figures.md#beside-030) have the waits, and [another page](surges.md) the traces.

| Seed; build | The VM's wait for its host, s | p99 before; after, ms | Three copies, s | CPU before; after, µs | Busiest thread before; while copying, % | Requests of 10 ms or more, after the fault: staging; commit, % |
|---|--:|--:|--:|--:|--:|--:|
| 1; 0.3.0 | 200 | 987; 93 | 41.6 | 612; 657 | 53; 60 | 37; 53 |
| 1; new | 63 | 34; 45 | 30.6 | 531; 652 | 52; 75 | 41; 48 |
| 2; 0.3.0 | 31 | 53; 53 | 39.8 | 609; 646 | 59; 65 | 66; 25 |
| 2; new | 0.9 | 21; 22 | 27.9 | 510; 600 | 54; 79 | 71; 22 |
| 3; 0.3.0 | 3.3 | 60; 61 | 40.0 | 611; 648 | 60; 64 | 56; 31 |
| 3; new | 1.8 | 25; 29 | 28.9 | 526; 609 | 53; 77 | 65; 25 |

Only the third pair was quiet on both sides, and 0.3.0 had the longer wait for the host in all three. **The order of causes hasn't changed:** slow requests still mostly stage, and the typical write, at 3.5 ms, is still 17 times its limit.
The repair now ends within the load, and brings the busiest thread near to full.

[Short runs of the other rows](earlier-figures.md#other-rows-in-short-runs) leave two questions. Both first runs on a shared drive met stalls of it, and were far worse than 0.3.0's. Three more pairs went the other way, but the capped row's one bad run wasn't repeated. Nor was a quiet disk's p99 of 25 ms beside a busy one, in one run of two.
