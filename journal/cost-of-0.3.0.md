# What the fixes of 0.3.0 cost

## The main job

Six hosts on one otherwise idle 32-core AMD EPYC VM, over NBD at 10 Gbit/s, with one host frozen. The two commits took turns, with two seeds in each. No run had an error or a wrong answer.

    scripts/compare --kelpie OLD_OR_NEW --bench NEW --systems kelpie --rows six-hosts:tmpfs \
        --scale 0.4 --small-span-mib 4 --seed 1 --repeats 2

| Three runs of seeds 1 and 2 | bc661c56 | 63010a43 |
|---|---|---|
| Durable write's p99 before the freeze, ms | 30.0, 25.8, 15.8, 15.3, 16.0, 18.0 | 14.2, 17.0, 13.8, 12.1, 16.1, 13.6 |
| p99 after it | 22.7, 16.9, 11.9, 12.0, 11.7, 12.9 | 14.1, 19.7, 13.6, 13.0, 16.8, 16.7 |
| p99.9 after it | 25 to 44 | 22 to 31 |
| Back to three copies, s | 14.0 to 16.6 | 13.8 to 16.4 |
| CPU for an I/O, µs | 439 to 490 | 446 to 468 |
| A node's memory beyond its cache, MiB | 111 to 141 | 171 to 191 |

The VM was short of CPU in bc661c56's first run. Without that run, every new p99 after the freeze and every new figure for CPU is above every old one. So about 3 ms and 3% are likely costs. Six seeds at 9bbde4dd also had a higher p99 in five.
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
- A host that goes back to 0.2.0 reads its stores once.

## Tests that became looser

A reader who wrote none of the changes compared every changed test with bc661c56's. These remain, besides [those of a later review](changed-tests-0.3.0.md):

| Test | What it no longer shows |
|---|---|
| `scripts/starve power-cut --trust-drives`, with two or more hosts missing | That no operator is needed. Its limit is 120 s, where it was 60. |
| The simulator's resume of ten hosts, and the real processes' `resuming::` | That `--trust-drives` alone, or a plain resume, goes on with three of five. No real process is tested with a plain resume of four. |
| The first test of `backups::mirrors` | That the old copy goes at the very next transfer. It now repeats the transfer. |
| `checking::what_clones_share_is_read_once_and_where_it_lies` | Its bound now allows for reading the stores' logs. |
