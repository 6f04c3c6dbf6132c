# Checks of the promises

Each of [the 92 promises](../docs/promise-list.md) is checked from outside, without reading the source. Every node is its own process, in its own network namespace, on one machine.

## Commit 8cfc595

A shorter repeat of the check below, with new seeds. No run lost a saved write, or gave a wrong read or a wrong snapshot. Three runs broke C8.

| Checker | Runs | Passed | Requests | Faults | Violations |
|---|--:|--:|--:|--:|---|
| The recorder, on 3 to 7 hosts (seeds 813700 to 813710) | 11 | 8 | 3,635,722 | 258 | C8, five times in three runs |
| `kelpie-audit`: 6 scenarios (seed 813700) | 6 | 6 | 706,769 | 15 | none |
| Probes of commands, sizes and secrets | 34 | 34 | | | none |
| The cases that first showed bugs 1 to 3, 5, 6, 8 to 14, 18, 43 and 69 | 17 | 17 | | | none |

Each violation was a false warning of last copies from `member remove`, after a power cut from which one host never returned. After `--yes`, every byte was right. That is the symptom of [bug 143](bugs/143-false-last-copies-after-a-power-cut.md),
but **it is wider than that page says**: it showed on four, five and seven hosts, and once (seed 813708) with no second host rolled back or emptied. The cause wasn't traced, so that one may be another bug.

Two more open bugs showed, and the recorder counts them apart, without failing a run: `confirm-voter` was needed 12 times (bug 135), and `status` advised removing a running, emptied host 3 times (bug 140).

The cases of bugs 2, 6, 9 and 14 have [the same changes as before](#the-cases-that-first-showed-the-bugs), and each case ran once. The other bugs' cases, the audit's other scenarios and the run of power cuts that tear sectors weren't repeated.

## Commit 60769ff

No run lost a saved write, or gave a wrong read or a wrong snapshot. Two promises were broken in ways that no listed bug covered, and neither lost data. They are now bugs 143 and 140.

| Checker | Runs | Passed | Requests | Faults | Violations |
|---|--:|--:|--:|--:|---|
| An independent recorder, on 3 to 7 hosts | 21 | 15 | 4,956,254 | 575 | bug 143 in two runs, bug 140 in four |
| `kelpie-audit`: 20 scenarios, new seeds | 23 | 23 | 3,467,626 | 84 | none |
| Power cuts that tear sectors, on five hosts | 1 | 1 | 17,488 flushed writes | 43 | none |
| Probes of commands, sizes and secrets | 34 | 34 | | | none |
| The cases that first showed the bugs | 68 | 57 | | | ten open bugs; one case couldn't run |

The recorder's NBD guests use bare names and reservations, `writethrough` and `writeback`, with overlapping, unaligned and staged writes, trims and flushes. They made 4,059 snapshots, 63 clones, 264 rollbacks and
755 migrations. Nodes were killed, stopped, rebooted, paused, cut off, emptied (while running, too), restored from old backups, rotted, drained, replaced, removed, and switched on again after their removal. The operator did what `status`
advised, and removed hosts that were gone. `confirm-voter` was needed 31 times, always with three or four voters (bug 135).

The checker bites. On 6fbfada, two short runs caught a replaced node answering a write, and a cluster that never became healthy after a folder was emptied under its node. Of eight kinds of forgery in a history, it caught all in one, and seven in
another, where a forged error fell just after a fault and a rival's attach. It is lenient there: errors near faults are often excused. Two of its rules accused wrongly, and were corrected before the count above: errors after a `writeback` VM's node had died
more than 15 s before, and a replacement's exit when the old node came back first.

Six shorter runs of the recorder at the later commit 7007db4 all passed, with 847,339 requests and 91 faults. Bug 140's advice showed in one, whose operator then removed the dead host alone. Nothing else was repeated there.

### Findings

1. **`member remove` falsely warns of last copies** (C8, S13; now [bug 143](bugs/143-false-last-copies-after-a-power-cut.md)). Four hosts lose power under load. One is gone for good, and another comes back emptied or rolled back. The removal of the dead one exits 1, and lists a disk under `last_copies`;
   in one run it did so at every try for 35 s. After `--yes`, health is `ok` within seconds, every byte is right, and `check` passes. This check didn't trace the cause.
2. **`status` advises giving up a host that is running** (O6; now [bug 140](bugs/140-advice-to-remove-a-running-node.md)). One host is gone for good, and another is emptied and waits to be admitted. `status` calls both "not answering", and says to bring them back or run `member remove` on both.
   An operator who takes that at its word waits for ever for a host that is back already, as the recorder's did in four runs. That command, or the removal of the dead host alone, brings back every byte. It shows every time, on three, four and five hosts, and 6fbfada says the same.

### The cases that first showed the bugs

Each was run once, which proves little about a race.

| Verdict | Bugs |
|---|---|
| Not seen | 1, 3, 5, 8, 9 (one case), 10 to 13, 18, 25 (node back in time), 26, 27, 31, 32, 34 to 39, 43, 49, 50, 53, 56 to 65, 67, 69, 73, 74, 79, 82, 83 |
| Not seen, once the case runs `confirm-voter` as `status` advises | 2, 6, 9 (the other case), 51 |
| Not seen, once the guest that the destination holds back is resumed at the source | 23, 24, 25 (node away) |
| Not seen, with another change | 14 (the restart comes sooner), 28 and 29 (the node is killed under load, since no write is answered without keepers; 29's driver also seals and clears its log), 40 (pointed at `--vm-nbd`) |
| Passes, but shows nothing | 46, which is open: its guest uses a bare name, and so now writes through |
| Still there, and listed as open | 52, 54, 55, 71, 72, 75, 76, 77, 78, 80 |
| Couldn't run, for lack of libvirt | 85 |

## Verdicts

33 held, 26 were checked in part, **24 are broken**, and 9 weren't checked. **"Held" means only that these runs didn't break it.**

"Held", "in part" and the notes rest on the fuller check of 60769ff, and only what the section on 8cfc595 lists was repeated there. A promise also counts as broken if [a bug](bugs/README.md) that is open or partly fixed at 8cfc595 breaks it.
"Shown" bugs were seen in one of the two checks. "Open" ones weren't, and are taken from their own pages. Bugs 113 and 114 break what the guide offered, and have no id here.

| Id | Verdict | Notes |
|---|---|---|
| D1 | held | |
| D2 | **broken** | Open: 2, 90, 127, 130, 131, 136. These runs lost no saved write. |
| D3 | held | Reboots, and 43 cuts that tore sectors. |
| D4 | **broken** | Open: 2, 30, 90, 127, 130, 131, 136. These runs had no wrong read. |
| D5 | **broken** | Open: 127, 130. Not met in these runs. |
| D6 | held | |
| D7 | held | |
| D8 | held | |
| D9 | held | A forced attach was taken to excuse the loss of cached writes. See also bug 141. |
| D10 | **broken** | Open: 141. These runs sent SIGTERM only while the keepers were up. |
| D11 | **broken** | Open: 2, 90, 127, 130, 136. Not met in these runs. |
| D12 | **broken** | Open: 30. Not met in these runs. |
| D13 | held | |
| D14 | held | |
| D15 | in part | 512 bytes to 32 MiB. Only the audit checks that a block is atomic. |
| D16 | held | |
| D17 | held | |
| D18 | held | |
| D19 | held | |
| D20 | in part | Pauses of up to 33 s. No clock was stopped. |
| D21 | in part | Only the scripts of bugs 14, 18, 57 and 64 went beyond two losses. Bug 99 is fixed, but wasn't tried here. |
| D22 | in part | Placement, and clusters of three hosts. |
| D23 | **broken** | Open: 112. The script of bug 28 passes. |
| S1 | held | |
| S2 | held | Timed only without faults. |
| S3 | in part | Few takeovers were timed, here and in the audit. |
| S4 | in part | No clock was stopped. |
| S5 | **broken** | Shown: 71, 72, 77. Open: 142. |
| S6 | **broken** | Shown: 76, 78. |
| S7 | **broken** | Open: 44, 48. Not met in these runs. |
| S8 | held | |
| S9 | held | Structured replies and virtio only by the audit. |
| S10 | **broken** | Shown: 54, 55. Open: 111. |
| S11 | **broken** | Open: 108. No node crashed in these runs. |
| S12 | in part | Held whenever the dead host was removed; see bug 140. |
| S13 | **broken** | Shown: 135, 143. Open: 65. |
| S14 | not checked | |
| S15 | in part | Busy cores and the audit's hogs; no aimed overload. |
| S16 | not checked | Partitions were two-sided. |
| S17 | **broken** | Shown: 52. |
| S18 | **broken** | Open: 44, 46, 47, 146. |
| R1 | held | |
| R2 | **broken** | Shown: 80. |
| R3 | held | |
| R4 | held | |
| R5 | held | |
| R6 | **broken** | Open: 85, 112. Not met in these runs. |
| R7 | held | |
| R8 | held | |
| R9 | **broken** | Open: 25, 111. Held over NBD. |
| R10 | held | Errors are excused after any death of the VM's node. |
| R11 | held | |
| R12 | held | With the script of bug 27. |
| R13 | in part | Clones only. |
| C1 | held | |
| C2 | in part | Snapshots and rollbacks were repeated after exit 3; nothing aimed at the first attempt. |
| C3 | held | |
| C4 | **broken** | Open: 115. Held while the gateway answers. |
| C5 | in part | It passed on healthy clusters, and the script of bug 67 does. |
| C6 | held | Two more nodes were lost after `ok`, again and again. |
| C7 | held | |
| C8 | **broken** | Shown: 143, at both commits. Open: 130. |
| C9 | in part | Drains finished and lost nothing; copies weren't counted meanwhile. |
| C10 | in part | Only the scripts of bugs 40 and 61. |
| C11 | **broken** | Shown: 75. |
| X1 | **broken** | Open: 41, which can give away the dashboard's key. Only the API was probed, and it held. |
| X2 | in part | The API, not heartbeats. |
| X3 | not checked | |
| X4 | held | |
| X5 | in part | Not the randomness. |
| X6 | in part | One path outside the folder. |
| X7 | not checked | |
| X8 | in part | The scripts of bugs 34 to 37. See also bug 108. |
| X9 | not checked | |
| X10 | held | |
| L1 | in part | Only the scripts of bugs 34 and 37. |
| L2 | in part | 64 TiB only. |
| L3 | in part | After deletes only. |
| L4 | not checked | |
| L5 | not checked | Seven hosts at most, and nine in a script. |
| O1 | held | |
| O2 | in part | The scripts of bugs 11, 12 and 50. |
| O3 | in part | Not maintenance. |
| O4 | held | |
| O5 | in part | The audit's `drives`, once. |
| O6 | **broken** | Shown: 135, 140. Open: 48. |
| O7 | in part | Only the script of bug 49. |
| O8 | not checked | Rot was mended, but by `check --repair` too. |
| O9 | in part | A folder in use, a name in use, and another cluster's folder. |
| O10 | **broken** | Open: 131, 145, 146. The scripts of bugs 14, 18, 57 and 64 pass. |
| O11 | in part | The loss, not the warning. |
| O12 | not checked | |
