# How many keepers to ask, and how long to put off write-back

Both were built as settings in af13ccf, with `scripts/trials` to run them, and removed in 3c595f9. The figures are of cb99bfe: six nodes
on an otherwise idle 32-core VM, twenty disks of 128 MiB, three rounds with the sides taking turns. They are medians, with the worst
round in brackets. In one round the VM's drive was slow throughout the last runs of "three", and that is its worst.

## Three keepers and a hedge, or always four or five

Asking more keepers at once hides a slow one without the hedge's 2 ms, but stores every byte up to two more times.
Each run had 3,300 I/Os a second for 6 s, then a host frozen for 3 s.

| Keepers asked at once | Three | Four | Five |
|---|--:|--:|--:|
| 4 KiB mix: I/Os per CPU-second | 2,281 (2,178) | 1,801 (1,683) | 1,658 (1,637) |
| … durable-write p99.9 before the fault, ms | 6.2 (9.3) | 5.5 (21.6) | 5.0 (6.4) |
| … and after | 7.5 (7.7) | 4.4 (15.7) | 4.3 (5.7) |
| Mixed sizes: I/Os per CPU-second | 1,527 (1,498) | 1,363 (1,357) | 1,282 (1,247) |
| … p99.9 before | 18 (29) | 25 (27) | 26 (36) |
| … and after | 18 (92) | 21 (23) | 24 (24) |
| Saturated 4 KiB I/Os a second | 50,900 (23,700) | 47,600 (40,800) | 42,100 (38,900) |

**Three stays.** With small writes, asking more takes 1 to 3 ms off a p99.9 that is already a sixth of the target, for 27 to 38% more CPU.
With mixed sizes the extra bytes cost more than the hedge does. We expected a frozen host to show the difference most, and it hardly
did: only the first few appends on a node wait for the hedge, and then the host ranks last for every disk there.

All six nodes shared one drive, which counts against more keepers. With a drive for each, four might win on the tail.

## The delay before write-back

A checkpoint comes when a disk has been quiet for 2 s, holds 40% of its share of memory, or has had dirty data for this long.
Each run was 18 s at 3,300 I/Os a second, just after a restart.

| Longest delay | 0.25 s | 2 s | 15 s |
|---|--:|--:|--:|
| 4 KiB mix: I/Os per CPU-second | 1,672 (1,651) | 2,333 (2,170) | 2,373 (2,172) |
| … MiB written to the drive | 1,677 (1,703) | 1,378 (1,433) | 1,737 (1,834) |
| … durable-write p99.9, ms | 9.4 (10.2) | 8.6 (12.7) | 7.2 (32.9) |
| Mixed sizes: I/Os per CPU-second | 1,164 (1,138) | 1,477 (1,404) | 1,524 (1,444) |
| … MiB written | 7,287 (7,309) | 6,889 (7,194) | 8,122 (8,290) |
| … p99.9 | 21 (22) | 16 (25) | 21 (32) |

A quarter of a second is clearly too short. **The wrong guess** was that waiting longer would write less, as more overwrites merged.
It wrote a fifth more than 2 s did. A slow disk's records pin the keepers' oldest segments, so their files grow, and new segments are
written through with zeros; a trace of one run showed 448 MiB of that in 10 s. It should stop once the files have grown, but no run
was long enough to show so.

**15 s stays,** for a reason that these runs can't show. A checkpoint costs some 25 calls however little it holds, and a host of the
target fleet has 67 disks, not four. At 2 s that would be about 800 calls a second, and at 15 s about 110.
