# An outside check of the reworked data path

A model that wrote none of the code checked `284fe325`, and repeated its main checks on `38d0425a`. It found no lost write, wrong answer, panic, halt or hang.

## What was run

Clusters had five to nine real nodes, each with two to four gateway threads. All but three runs had `KELPIE_BALANCING=random`.
A new NBD guest sent overlapping reads, writes, trims and write-zeroes of 512 bytes to 32 MiB, up to 100 at once, half of them misaligned.
It judged every sector for age, origin, tearing and change without a write, and each snapshot for being one instant. With one write in 200 misdirected on purpose, all four guests failed.

| | `284fe325` | `38d0425a` |
|---|--:|--:|
| Runs with that guest, all passed | 21 | 7 |
| Its requests | 1,874,929 | 473,922 |
| Snapshots judged | 1,644 | 311 |
| Faults | 247 | 113 |
| … of which power cuts, on `kelpie-powerfs` | 108 | 43 |
| Keepers whose log files were damaged or rolled back | 46 | 8 |
| Moves between threads, at least | 62,623 | 3,745 |
| vhost-user requests of `kelpie-audit record`, in the same clusters | 209,338 | 79,294 |
| Trials of `scripts/power-cuts` passed | 3 of 3 | 2 of 2 |
| Trials of `kelpie-audit run` passed | 20 of 23 | 2 of 2 |

- **Faults** were kills, pauses, forced takeovers, full drives, and cuts in the middle of writes to segments, manifests and the store.
- **Damage** was to two keepers at once: older files or sectors, flipped stamps, last sectors zeroed or made to look blank, and files swapped, cut short or removed.
- **Upgrades** took 0.3.0 forward, back and forward again, host by host under load, three times. In 12 runs `cluster upgrade` or the conversion met kills or cuts, twice on full drives.
  In seven, 0.3.0 was started after each cut, and two hosts later went back to their format 11 folders or log files. 0.3.0 ran if the upgrade hadn't happened, and otherwise refused.
- **In two runs** guests stalled or hung up in mid-request, amid resizes, clones, limits and forced attaches.

## Verdicts

| Promises | Verdict |
|---|---|
| D1 to D12, D14 to D17, D23, C12 | Held. |
| S11, S12 | Held. Health returned, and `check` passed, at the end of every run. |
| S20 | Held. On `284fe325`, a disk capped at 100 a second with a burst of 300 took 2,307 writes in 20.07 s amid moves, which is its allowance. |
| S5, S6 | Checked in part. The guest's 136 errors were all `EIO`, and no more than one for each forced takeover of that disk. Its longest answered wait was 9.7 s, not counting time with no connection. |
| S18 | Checked in part. No node halted, and none failed to start, on a full drive. Reads and deletes weren't tried apart from writes. |

## Findings

1. **On `284fe325`, a log never followed its gateway while its disk kept moving between threads.** The audit's `moving` failed with `TooLittleWork`, and `disk locate` confirmed it.
   `20c8858d` had mended that independently. On `38d0425a` logs follow, and the same trial and seed pass.
2. **`check` reported up to 45 leaked copies** just after runs with faults or forced takeovers, and none after 49,797 moves with neither. Nobody waited to see them freed.
3. **A gateway with 40 disks grew from 191 to 237 MB** over 36,000 moves, and by 12 MB in the last 24,000. The run was too short to tell a leak from warming up.

The audit's other two failures were the tester's: `desertion` was run in modes that have no deserters. It passed in its own mode.

## Not tried

Real guests, NBD over TLS, btrfs, ZFS, unreadable sectors, network partitions of the new guest's clusters, separate machines, and more than two losses.
Only two runs used a real drive, and they had no power cuts. Nothing that landed after `38d0425a` was checked.
