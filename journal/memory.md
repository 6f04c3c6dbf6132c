# A node's memory under load

**The problem.** The goal is the cache's size plus 128 MiB, so 384 by default. Saturated nodes peaked at 556.

**How we looked.** A counting allocator, never committed, gave the live bytes by size. Six nodes then ran the 4 KiB mix, mixed sizes
and sequential writes in turn, for 3 to 9 s each, on a machine that others kept busy. Each figure is one run's largest node, in MiB.

| | Live | Resident |
|---|--:|--:|
| mimalloc alone, once a store wrote only 2 MiB at a time | 315 | 526 |
| 16 KiB and more from glibc | 316 | 428 |
| 4 KiB and more from glibc; blocks no longer copied into each message | 302 | 507 |
| The same, with the clean cache in a slab | 301 | 467 |
| 64 KiB and more from glibc (no 4 KiB mix in this run, or the next) | 303 | 379 |
| As committed: a stream's staged writes are written back after 8 MiB too | | 347 |

**The wrong guess** was that the queues' limits added up to too much. None was lowered but the pool of aligned buffers, from 16 to 12 MiB.
What was live always fitted: 96 of clean cache, up to 114 dirty, 30 of block maps and about 60 in flight. The rest was the allocator's.

- mimalloc keeps room for each size apart, and gives back what has been free for a second. So it held far more than was live, and
  yet 12% of the CPU went on faulting pages in again. That is now 2%.
- glibc joins free neighbours, unless something long-lived lies between them. Cached blocks did, and then block maps. So the
  cache has its own slab, which then cost a copy for each hit (replies now share its blocks), and maps are small enough to stay with mimalloc.
- Two heaps could each keep their peak. `kelpie/src/allocator/` therefore trims both when 48 MiB has gone unused for a second, or the
  node falls quiet. A trim stops the event loop; for how long wasn't measured.
- Long reads held up to 51 MiB of aligned buffers. They now take turns, 4 MiB at a time, and a node that only streams reads
  peaked at 122 to 140 instead of 181 to 196.

A new, idle node is 31 to 33 MiB. One that has just replayed busy logs was 80 to 250 at first.

**Only thought about:** jemalloc, an arena of our own, and turning huge pages off. The drive is faster with them: fio read
2,030 MiB/s into huge pages and 1,435 into small ones, though minutes apart.

**Afterwards.** Two runs of `scripts/compare --scale 0.4` peaked at 357 and 359. The margin is thin: clusters that were restarted on
fragmented stores, and then given the 4 KiB mix at once, peaked at 348 to 383, and once at 415.
