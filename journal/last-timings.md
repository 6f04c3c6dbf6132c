# The last timings of 0.4.0

**The problem.** The manual's figures came from several builds, and 0.4.0 had never been timed over vhost-user. This page has what [the manual](../docs/performance.md) leaves out of the runs that replaced them. All were on 32-core AMD EPYC VMs, and none was void.

## `70c8f061` beside 0.3.0

One VM ran all of these in turn, after 109 GiB of its memory had been touched. Its first run, at `--scale 0.2`, wasn't counted, and had a p99 after the freeze of 32.5 ms.

| Seed; build, in the order of the runs | The VM's wait for its host, s | p99 before; after, ms | Three copies, s | CPU before; after, µs | Drive bytes before; after |
|---|--:|--:|--:|--:|--:|
| NBD 51; new | 1 | 22.3; 23.1 | 30.3 | 526; 615 | 4.69; 5.84 |
| 51; 0.3.0 | 1 | 33.3; 49.2 | 39.5 | 565; 618 | 6.53; 7.06 |
| 52; 0.3.0 | 2 | 34.1; 44.7 | 37.7 | 569; 618 | 6.48; 7.16 |
| 52; new | 4 | 27.1; 27.1 | 28.9 | 539; 616 | 4.66; 5.82 |
| 53; new | 1 | 23.1; 26.3 | 28.1 | 515; 606 | 4.69; 5.83 |
| 53; 0.3.0 | 2 | 34.2; 45.5 | 39.5 | 563; 614 | 6.51; 7.12 |
| vhost-user 54; 0.3.0 | 17 | 53.3; 59.5 | 40.0 | 639; 704 | 6.43; 6.90 |
| 54; new | 9 | 29.8; 43.7 | 30.5 | 592; 688 | 4.69; 5.77 |
| 55; new | 2 | 27.0; 23.4 | 29.0 | 558; 652 | 4.68; 5.82 |
| 55; 0.3.0 | 1 | 28.5; 51.2 | 39.6 | 603; 660 | 6.53; 7.16 |
| 56; 0.3.0 | 1 | 47.9; 42.8 | 37.6 | 610; 672 | 6.49; 7.07 |
| 56; new | 33 | 34.9; 46.4 | 32.7 | 601; 707 | 4.64; 5.76 |
| Storms at half length, 51; new | 31 | 862; 8,978 | 31.6 | 797; 844 | 4.42; 4.34 |

- **The CPU gained less than we had said:** 0.93 of 0.3.0's, where [an earlier build](earlier-figures.md#beside-030) had 0.85. The new build's figure is as it was. It is 0.3.0 that took 565 µs here, and 610 on that VM.
- **Three rows of one disk are worse than 0.3.0's.** Uncached reads lost two pairs of three, and a lone write and flush and the quiet neighbour lost all three. The bound on polling should explain the lone write. The others weren't profiled.
- The run under storms is that row's worst at half length, and repaired 8.5 MiB/s a host. `e24684d6` had [640 and 3,381 ms](slow-writes.md#logging-them-again-over-both-protocols) with other seeds on a quiet VM, and a variant of it 5,616 on a starved one.

## On the VM's drive

These are of `775364b8`, with seeds 41 to 43. An uncounted `cost --scale 0.2` came first, with 735 µs and 6.4 bytes.

| | New | 0.3.0 |
|---|--:|--:|
| `cost`: the VM's wait for its host, s | 18, 26, 3 | 94, 30, 7 |
| `six-hosts:drive`: the same | 202, 144, 126 | 199, 196, 137 |
| … p99 before the freeze, ms | 180, 150, 56 | 383, 171, 53 |
| … p99 after it | 96, 107, 50 | 95, 96, 75 |
| … small reads' p99, not surging | 49, 33, 8.5 | 12, 13, 8.8 |
| … three copies, s | 18, 18, 18 | 19, 19, 20 |
| … drive bytes before the freeze | 5.9, 5.9, 5.5 | 6.8, 6.7, 6.4 |

The VM was starved, so the waits say little. Small reads were three to four times slower in two pairs, which a repair that is 1.4 to 2 times as quick might explain. The capped row wasn't run.

## What users wait for

Takeovers, boots, snapshots and listings are of `775364b8`, in single runs. The VM waited 29 s for its host during the first two, and 117 s while the 40,000 disks were made and listed. The rest are of a build from shortly before, with journals logged, on a quiet VM.

| Seconds, in three rounds | Kelpie | `qemu-img` |
|---|--:|--:|
| A backup of 243 MiB | 0.70, 0.62, 0.66 | 2.8, 2.5, 2.5 |
| … encrypted | 0.62, 0.63, 0.65 | |
| … after 5 MiB of change | 0.22, 0.25, 0.25 | |
| Its restore | 0.61, 0.65, 0.70 | 1.5, 1.3, 1.6 |
| … encrypted | 0.71, 0.70, 0.71 | |
| A snapshot of an idle disk of 2 GiB | 0.027, 0.021, 0.019 | |
| Its clone | 0.018, 0.019, 0.017 | |
| Deleting that disk | 0.023, 0.024, 0.024 | |

The first writes were timed with `qemu-img bench -w -d 1 -c 512 -s 4k -S 4M`, and the trim with `qemu-io`. A snapshot adds nothing that shows to a first write.

**The two worst are import and export,** at 3.3 and 2.1 times `qemu-img`'s time on the same cluster. An import reads its file twice and is copied once more, which may be all of that. Neither was profiled or changed. Mirrors weren't timed, and nor was anything through the drivers.

## Storms, before and after the last fixes

`six-hosts-storms --scale 0.5` with seed 51, in turn on a quiet VM of 32 cores, which waited 2 to 5 s for its host in each run. No run was void.

| | `f037016f` | `70c8f061` |
|---|--:|--:|
| Durable p99 before the freeze, ms | 106, 108, 242 | 184, 121, 673 |
| … after it | 4,260, 2,988, 3,801 | 4,809, 2,304, 6,279 |
| Longest wait, s | 20.4, 18.4, 19.5 | 18.9, 15.9, 21.0 |
| Three copies, s | 30, 30, 30 | 30, 28, 30 |

**Waits near the limit of 25 s aren't new, and don't take a starved VM.** The newer build had the best run and the worst after the freeze, and was slower before it in all three pairs. So a regression is neither shown nor ruled out.
