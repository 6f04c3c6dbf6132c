# An outside check before 0.4.0

A model that wrote none of the code checked a debug build of `e24684d6`, and wrote this page. It found two bugs, [4080](bugs/4080-resent-write-lands-on-a-later-one.md) and [4081](bugs/4081-failed-write-lands-after-a-snapshot.md).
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

A release build, torn or lost direct writes, a reboot of a device's host, a real file system on a device, and more than two losses. Nothing that landed after `e24684d6` was checked.
