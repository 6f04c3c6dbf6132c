# The real drive, LTO, the allocator, and write-back's window

Each was raced by itself on a quiet 32-core VM, by [the usual method](earlier-figures.md#the-method-for-020), in one or two short runs. One binary's runs differ by 10 to 30%, so only a large effect could show. Nothing was changed as a result.

## The real drive

Noisy runs had suggested that writes to a drive had fallen to 0.74 to 0.84 of their old rate. A quiet pair had 0.99 for 32 KiB, 0.91 for 1 MiB and 0.78 for 4 KiB. The next two pairs were starved.
We then switched off three suspects in turn, for 4 KiB writes to a 512 MiB disk:

| | Thousands a second | Bytes to the drive for each |
|---|--:|--:|
| `fa0616ac` | 23.4, 19.8 | 7.5, 8.0 |
| `51e61d1f` | 22.1, 20.7 | 6.4, 6.3 |
| … with the windows' old floors, 4 and 24 MiB | 23.3, 19.6 | 6.3, 6.4 |
| … without zeroing the store's log | 20.3, 23.0 | 6.3, 6.3 |
| … without `RWF_DSYNC` | 22.5, 22.6 | 6.3, 6.3 |

The loss didn't recur, and no suspect mattered. But the first pair's disk was twice as large, so a loss on larger disks isn't ruled out.

## LTO and the allocator

On tmpfs. Small allocations already go to mimalloc, so the rival gives it the buffers too.

| | As shipped | Thin LTO | Fat LTO, one codegen unit | Only mimalloc |
|---|--:|--:|--:|--:|
| Uncached reads, thousands a second | 64, 86 | 86, 79 | 77, 82 | 71, 90 |
| 4 KiB writes, likewise | 53, 54 | 46, 52 | 52, 57 | 57, 48 |
| 1 MiB writes, MiB/s | 622, 696 | 648, 636 | 708, 670 | 729, 699 |
| Six hosts: CPU for an I/O, µs | 478 | 458 | 444 | |
| … p99 after the freeze, ms | 18.4 | 15.1 | 13.1 | |
| A clean build, with four begun at once, s | 289 | 292 | 784 | |

One disk gains nothing that shows. LTO may save 4 to 7% of the CPU, on the evidence of one run each. The shipped profile's p99 has been 13 to 18 in other runs, so that row proves nothing.
Fat LTO would add minutes to CI. Thin LTO deserves a longer race, which should time the simulator too. One codegen unit wasn't tried alone. Mimalloc's buffers [cost memory](memory.md).

## Waiting for a misaligned write's sequel

With `expect_next_write`, misaligned 4 KiB writes had 0.88 of the aligned rate, and without it 0.83. That is one pair, and within the noise.

## Write-back's window

`349d4a49` keeps a near holder from narrowing the window, which matters on separate machines. Here is what it costs on one:

| | With | Without |
|---|--:|--:|
| Six hosts, 10 Gbit/s: p99 after the freeze, ms | 15.2, 13.1 | 16.7, 13.3 |
| 3 Gbit/s: p99 before; after | 78; 354 | 111; 256 |
| … of guests that aren't surging | 24; 27 | 19; 21 |
| 4 KiB writes to a drive, thousands a second | 22.2, 21.6 | 19.1, 24.1 |
| 1 MiB writes to a drive, MiB/s | 509, 476 | 472, 535 |

It may cost a third on slow links. One pair can't tell.

## What went wrong

The fat build took 13 minutes, which left no time for aged stores or a third pair of the main number. `neighbour-1m:3gbit` was cut off by our time limit in all six runs, old and new, and `host` on the drive in five.
