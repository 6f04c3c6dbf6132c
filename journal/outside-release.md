# Outside checks before 0.4.0

There were two, and [the second](#the-final-build) was of the final build.

A model that wrote none of the code checked a debug build of `e24684d6`, and wrote the sections before that one. It found two bugs, [4080](bugs/4080-resent-write-lands-on-a-later-one.md) and [4081](bugs/4081-failed-write-lands-after-a-snapshot.md).
The machine had a load of 40 to 200 on eight cores, so no wait was judged, and **devices got very little load.**

## The rig

Its clients and checker are new, and aren't in the repository. Six storage nodes and two gateway-only ones each had a network namespace and an ext4 drive. A third gateway-only node and the device service ran in an emulated guest, with Debian's Linux 6.1 or 6.12.

Disks were used over NBD, over vhost-user and as devices. Each got a journal (sequential writes of 0.1 to 2 MiB, each run followed by a flush), bursts of up to 48 overlapping requests, and small ones. Groups of up to six snapshots were taken all along, and many faults were timed to fall in one.

The checker requires each sector to be linearizable, each 4 KiB block to be whole, and each snapshot or group to be of one instant. It named a stale read that was planted in each of the five records below. It also named a false group, made of two real snapshots, in each of the four where that was tried.

| Faults | |
|---|---|
| Slow hosts | a link of 2 or 10 Mbit/s, a process or a drive that mostly stands still, a pause, silence, and no large packets |
| Losses | two hosts emptied beside a slow one, as the gateways die; two rolled back; one away until it is repaired |
| Power | every node, or only the storage nodes. A cut dropped the page cache and the journal, and kept direct writes |
| Others | full drives, an outage of 38 s, killed VMs, killed and emptied gateways, a killed device service, forced moves, migrations and rollbacks |

## What was run

| Seed | Guest | Faults | Requests: NBD | vhost-user | Device | Groups | Single snapshots | Result |
|--:|---|--:|--:|--:|--:|--:|--:|---|
| 20 | | 13 | 42,638 | 33,417 | | 107 | 33 | passed |
| 80 | | 4 | 6,204 | 4,161 | | 18 | 7 | passed |
| 101 | 6.12 | 5 | 6,987 | 6,140 | 393 | 10 | 3 | passed |
| 110 | | 2 | 15,284 | 18,565 | | 35 | 4 | **failed:** health wasn't `ok` in 300 s. Its data was right |
| 120 | 6.1 | 3 | 7,625 | 7,422 | 187 | 22 | 10 | passed |

In seed 110, two hosts had been emptied, the guests ran on, and each node got about 3% of a core. Repair had 51 objects left after about 150 s, and 3 partitions to compare at the end. Whether that is only starvation isn't known. It wasn't run again.

Four more runs with a guest were stopped by hand. The guest got a tenth to a quarter of a core, `disk map` or `unmap` kept timing out, and in one of them three requests of a device had waited for over 200 s. Starvation is the likely cause, and wasn't proved. Their records were judged as far as they went: three were clean, and the fourth showed bug 4081.
Devices' load was then made lighter, and most `map` and `unmap` commands were sent to the device's own node. Seeds 101 and 120 ran so.

| Directed test | Result |
|---|---|
| A killed process's write is open as the device's node restarts | Bug 4080, 6 times in 6 |
| A write fails, a snapshot lacks it, and its gateway returns | Bug 4081, over NBD and vhost-user |
| A device of 3 TiB and one sector, a trim of 10 GiB, and a direct write of 5 MiB with the driver's limit raised | Right, on 6.1 |
| `--outage wait` is given by a second `map`, and an outage of 40 s follows | No error |
| A device's writers get 20 signals a second while its node is stopped and continued | 468 requests were right, on 6.1 |

## The promises

The brief has four: a flushed write survives two losses (P1), reads are fresh (P2), a snapshot is one instant (P3), and harm is bounded in time and never wrong data (P4). A node that returns catches up first (P5). [The list](../docs/promise-list.md) has the rest.

| Promises | Verdict |
|---|---|
| B2 | **Broken** by bug 4080, and with it D4 and D14 on a device. No request of a device that waits out outages failed |
| D12 | **Broken** by bug 4081, for a snapshot's read. It held for reads of the disk itself |
| S12 | **Failed once,** in seed 110. Otherwise health returned, and `check` passed |
| P1 to P3, P5, D1 to D11, D13 to D17, D20, D23, D30, R6, R7, R10, S10, S11 | Held, but for bug 4080. Most kinds of fault came only once or twice |
| P4, S5 | No wrong data otherwise, and no hang-up. The limits of 25 and 30 s weren't judged |
| B1, B3 to B5, C1, D18, O3, O6, O14, R3, R5, R9, S4, S13, S18 | Held in the parts that the faults above reach. B3 and B4 were tried once, B5 with seven requests, D18 only for rollbacks, and C1 only for snapshots |
| D19, D21, D22, D24 to D29, B6 to B8, all of K, E, X and L, and the other S, R, C and O | Not checked |

## Not tried

A release build, torn or lost direct writes, a reboot of a device's host, a real file system on a device, and more than two losses. That check saw nothing that landed after `e24684d6`.

## The final build

Another model that wrote none of the code checked a release build of `70c8f061` with the same rig, and wrote the rest of this page. Four clusters at a time shared 20 cores of a VM, beside other tests, at loads of 35 to 80.
**No saved write was lost, and no read or snapshot was wrong, but for what is left of bug 4080.** It found one new stop, [bug 4160](bugs/4160-probation-puts-a-well-host-out.md). [The audit's page](../docs/internals/audit.md#results) has each promise's verdict.

| Trial | Seeds | Faults | Requests: NBD | vhost-user | Device | Result |
|---|---|--:|--:|--:|--:|---|
| The main one, twice on each kernel | 2000 to 2003 | 69 | 412,259 | 335,735 | 57,479 | passed, with bug 4080 once in 2003 |
| Upgrades from 0.3.0 | 2201, 2202 | 18 | 137,855 | 227,849 | | passed |
| Gateways cut off for 6 to 36 s, while snapshots take their logs | 2300, 2301 | 11 | 37,649 | 37,179 | | passed |
| 13 hosts: three keepers lag, and the other two are emptied as the gateway dies | 2400, 2402 | 12 | 96,525 | 98,928 | | passed |
| Five hosts: one keeps falling, and two others die | 2401, 2700, 2701 | 5 | 88,070 | 86,216 | | **bug 4160** |
| R15, O15, E4 and E5, beside the usual load | 2500, 2501 | | 64,183 | 66,686 | | passed |

Those 15 clusters also had 1,285 groups and 833 single snapshots. The checker named a planted stale read and a false group in each record, and each ended with health `ok` and a `check` that passed.
Health took 14 s at most, counted from 4 s after each fault. Some clusters had `kelpie-powerfs` for their drives, two of the main trials among them, so their power cuts tore and dropped direct writes too.

With `--outage fail`, no answer took over 30 s, but for 53 in seed 2202, where a vhost-user guest's node was dead for 35 s. Whether an error came too early wasn't judged.

| `kelpie-audit run`, seed 2600 | Requests | Faults | Result |
|---|--:|--:|---|
| `upgrade` from 0.3.0, in the mode `vhost` | 864,956 | 18 | passed |
| The ten other scenarios that are run by name | 2,571,153 | 48 | nine passed. In `old-voter` the removed host didn't exit, which is [bug 1202](bugs/1202-removed-voter-runs-on.md) |

### Upgrades

Each of two clusters of six began on 0.3.0, with two NBD and two vhost-user guests. `cluster restart` took it to 0.4.0, and back. Then two to four hosts went forward, and met faults that included a power cut of all. Last came the other hosts, `cluster upgrade`, and another power cut. In one, the power was also cut as that command began.

In the six rolling restarts no request failed, the longest wait was 0.6 s, and every relay kept its process. The guests and their relays ran on through the power cuts.
A node of 0.3.0 refuses `disk attach --machine` for an unknown field. [The manual](../docs/guests.md) says to upgrade a node before starting a VM there.

### The latest changes

| Change | What was seen |
|---|---|
| Failed writes are left out (bug 4081) | The first check's steps now pass, over NBD and vhost-user. In seeds 2300 and 2301, 1,277 requests failed, and none came back wrongly. The first sent only whole blocks, so that no known remainder could excuse a finding. The second didn't meet a remainder either |
| A device's queue is frozen (bug 4080) | The directed test, which races with the freeze, still read the older write in 1 try of 6. In seed 2003, two overlapping writes were open as the device's node died. A snapshot had the newer on top, and a later read the older |
| Growth waits for open requests (bug 4140) | Five growths under load had no error. The tests of huge devices and of signals passed on both kernels |
| A log leaves three lagging keepers (bug 3702) | Hosts that stood still for half a second at a time moved no log (seed 2400). With a standing queue on their links, logs did move (2402), and no write was lost or failed |
| Probation (bug 3701) | Bug 4160 |
| Spooled pages (2620), the new secret's sync (4100), late targets' batches (3700), and clients in containers (1727) | Read in whole or in part, and not aimed at |

### The new promises

| Promise | What was tried | Verdict |
|---|---|---|
| R15 | `--if-down` at a node that was up, had just been paused, was down for its log device while it served, and was silent. `--owner` with another name | Held |
| O15 | Starts with the data directory unmounted, and with a drive unmounted beside the old data directory and an empty one. No locked volume | Held |
| E4 | A runner was killed for over two periods, its store was made read-only, and the power was cut | Held |
| E5 | The key was in none of the store's 79 files. A search of the nodes' memory didn't find it in the runner's either, and so proves nothing | Held for the store |

The newest backup of each of two disks restored as its snapshot, and was refused without its key.

### Runs that don't count

An earlier round, on a build from a few minutes before the last fixes, shared a VM whose load passed 350. Its logs were lost with that VM, so its failures weren't traced.

| Run | What became of it |
|---|---|
| Seed 1000 | Health wasn't `ok` in 300 s, as in seed 110. That is now [bug 4180](bugs/4180-repair-crawls-when-every-host-is-starved.md). Its data was right |
| Seeds 1001, 1002, 1102 and 1103 | Several of their processes got SIGKILL at one moment, from outside the rig. Only 1102's record was judged, and its data was right |
| The audit's `upgrade`, twice | One passed. The other was running at that moment, and broke `Crash` and `Recovery` |
| Bug 4081's steps | Passed |
| Nine more | Stopped to free cores, ended with the VM, or undone by mistakes in new scripts |

In the final round the rig had two faults of its own, and nobody else has checked their mending:

- In seed 2202 a snapshot's command exited 3, and its repeats rightly said that the name was taken. The rig didn't know those words, and repeated it for six minutes while the guests ran on. We deleted that snapshot by hand, and the run went to its end. The rig now knows them.
- The first run with signals was given no time, and sent four requests. The two that count sent 244 each.

### Not tried

A real file system on a device, a reboot of a device's host, kernels after 6.12, real QEMU guests in an upgrade, restores of a cluster, the drivers, and more than 13 hosts.
