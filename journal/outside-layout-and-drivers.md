# Outside test: layout, drivers' commands, devices and CSI

A model that wrote none of this code tested 284fe325, and repeated its main checks on 38d0425a. It used real nodes on one overloaded machine, and its own libnbd clients and checkers. Both data checkers caught a planted fault.

## Findings

The first two restore five of six hosts beside their anchors, while the sixth, n5, runs on. That is bug 1728's case. The build from the start of the round shows both (one run each), so neither is new.
With n5 restarted too (one run), or every host restored (two), the backup came back whole.

1. **`accept-loss --keep` of the restored hosts can give the other side's data (D24).** The status names n5 as one side. After `--keep n0,n1,n2,n3,n4 --yes`, a disk that n5 wrote last reads its undone writes, with health `ok`. That was so in 3 of 5 runs, and in 1 of 1 on 38d0425a. In a run that waited 20 s before the cut, four such disks gave EIO for blocks that the backup had whole.
2. **If n5's disks had clients at the cut, emptying n5 doesn't end the fork (D24).** Restored hosts are then named on both sides (9 of 9 runs). After `--keep` of them all, disks read undone writes or gave EIO in 3 of 3 small runs that waited 20 s before the cut, and not in one that didn't wait. In 3 of 3 larger runs the status named 11 to 13 disks as lost. Not repeated on 38d0425a.
3. **Space stays in use after later folders have turned up (L3, one run).** Two were let in after a whole restore, as in bug 3221, and were then emptied, as it advises. Four minutes after every disk was deleted, the six nodes still held 1,461 copies. `check` exited 0 with "0 leaked", and said that they "could not be searched for leaks". `check --repair` and a longer wait weren't tried. Every read was right.

## What was run

| Test | Commit | Runs | Work | Faults | Result |
|---|---|--:|---|--:|---|
| Families of disks | 284fe325 | 3 | 13,099 commands, 174,659 writes, 2,746 images compared | 36 | pass |
| | 38d0425a | 1 | 3,901 commands, 45,612 writes, 923 images | 8 | pass |
| Drivers' commands | 284fe325 | 3 | 38,814 commands, of which 2,775 were killed or unknown; 2,904 clones and snapshots compared; 3,306 searches; 1,936 moves | 20 | pass |
| | 38d0425a | 1 | 10,015 commands; 772 compared; 930 searches; 422 moves | 5 | pass |
| Devices, in an emulated guest | 284fe325 | 1 | 36 verified rounds of fio; racing `map` and `unmap`; growth; swapped names | 14 | pass |
| CSI, in an emulated guest | both | 1 each | 109 calls each | 46 timed kills of the driver each | pass |

- **Families:** sparse disks of 1 GiB to 8 TiB, begun on 0.3.0 and upgraded amid a power cut. They were written, trimmed, cloned across both layouts, flattened, rolled back, grown and deleted. Hosts were added, drained, removed, emptied, rolled back, paused and cut. Each run ended with `check`, a read of everything with two hosts down, and a deletion that left no object.
- **Drivers:** clones of disks that were being written, racing for one name; `delete --keep-snapshots` racing snapshots, clones and renames; searches checked against each command's start and end; every flag of `attach --follow`.
- Two runs of families, and all of drivers but one with no faults, were on drives that drop unsynced writes.
- A further run of drivers failed by the test's own mistake: it opened a second connection to an export that it still had open, which R8 refuses. The test now closes the first. Nobody else has checked that change.

## Verdicts

| Promises | Verdict |
|---|---|
| D1 to D5, D7, D8, D11, D16 to D18, S12, O4, C16 to C19, R5, R6, R10 | held |
| D24 | broken by findings 1 and 2 |
| L3 | held, but for finding 3 |
| C1 to C3, C5, C12, O3, B2, B4 to B6, K1, K3 to K5 | held in the parts that were tried |
| B3, L7 | in part: only the size after `map`; only the sets of homes of two disks (21 and 24, from 90 slots each) |

## Not tried

Limits of time (S3, S5, S6), broken links, full drives, rot, racks, over 13 hosts, repair's speed, and audits of a full host. Billing of kept snapshots, and pages of a search. Proxmox, K2, B7, B8, a mapping host's reboot, and Linux 6.12. Any build after 38d0425a.
