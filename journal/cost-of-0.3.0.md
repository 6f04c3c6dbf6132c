# What the fixes of 0.3.0 cost

## The main job

Six hosts on one otherwise idle 32-core AMD EPYC VM, over NBD at 10 Gbit/s, with one host frozen. The two commits took turns, with two seeds in each. No run had an error or a wrong answer.

    scripts/compare --kelpie OLD_OR_NEW --bench NEW --systems kelpie --rows six-hosts:tmpfs \
        --scale 0.4 --small-span-mib 4 --seed 1 --repeats 2

| Three runs of seeds 1 and 2 | bc661c56 | ab71b5c0 |
|---|---|---|
| Durable write's p99 before the freeze, ms | 20.6, 12.8, 15.3, 14.0, 14.5, 11.8 | 13.7, 18.2, 14.3, 14.7, 17.3, 12.9 |
| p99 after it | 21.1, 15.6, 10.7, 14.2, 10.7, 12.1 | 12.2, 16.9, 12.9, 13.4, 19.3, 18.0 |
| p99.9 after it | 23 to 29 | 23 to 29 |
| Back to three copies, s | 13.8 to 15.6 | 13.5 to 16.5 |
| CPU for an I/O, µs | 435 to 458 | 449 to 490 |
| A node's memory beyond its cache, MiB | 125 to 158 | 173 to 196 |

The median p99 after the freeze is 13.1 ms against 15.2, and the median repair 14.4 s against 15.8. The same race gave 12.5 against 15.4 ms at 63010a43. At d4c73244 it gave 15.8 against 14.5, or 13.0 against 14.2 without each commit's first run, in which the VM was short of CPU. So a cost of 1 to 3 ms is likely, though the ranges overlap.
The memory is a real cost, whose cause wasn't found. 9bbde4dd had it too.

## Keepers' drives

[Blanking](last-frames.md) writes each byte of a log twice. That page has its cost on a real drive, which the main job above, on tmpfs, hardly shows.

## Availability

- [The margin](bugs/1722-resume-after-a-rollback.md): after a power cut, a disk that lacks two keepers waits for `resume --yes`, even with `--trust-drives`.
- [Three hosts](bugs/135-power-cut-needs-an-operator.md) have no margin, so they need an operator after a reboot even with `--trust-drives`. Any cluster waits for more than half its hosts after a power cut, or for `cluster resume`.
- [Two emptied voters](bugs/2237-ghosts-with-one-rollback.md) beside a rebooted one need `confirm-voter`.
- [Each backup reads its ancestors](bugs/1960-backup-built-on-a-rotten-pack.md), which takes about a restore's traffic.
- The first takeover from a silent host that is already down takes about a second longer. A node that is both busy and blocked is marked down after about 90 s, where it was 15.
- [Reading before a drop](dropping-copies.md): drains and rebalancing read each byte on three hosts first, and drop nothing while recovery is paused.
- [Removing a host](bugs/2663-removal-counts-on-an-unread-store.md) after a power cut first reads a copy of its objects. If that takes over a minute, it needs `--yes` until they are repaired or the others have read their stores.
- A host that goes back to 0.2.0 reads its stores once.

## Tests that became looser

A reader who wrote none of the changes compared every changed test with bc661c56's. These remain, besides [those of a later review](changed-tests-0.3.0.md):

| Test | What it no longer shows |
|---|---|
| `scripts/starve power-cut --trust-drives`, with two or more hosts missing | That no operator is needed. Its limit is 120 s, where it was 60. |
| The simulator's resume of ten hosts, and the real processes' `resuming::` | That `--trust-drives` alone, or a plain resume, goes on with three of five. No real process is tested with a plain resume of four. |
| The first test of `backups::mirrors` | That the old copy goes at the very next transfer. It now repeats the transfer. |
| `checking::what_clones_share_is_read_once_and_where_it_lies` | Its bound now allows for reading the stores' logs. |
