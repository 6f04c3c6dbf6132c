# Threads and the page cache, or io_uring and direct I/O

Both are built, and `KELPIE_IO_ENGINE=threads|uring` chooses. **io_uring is the default.** It gives way to
threads where the kernel forbids it, and file by file where direct I/O is refused.

The figures are from `crates/host/os/examples/files.rs`: ext4 on a virtio drive with a write cache and no FUA, in a
32-core VM that was busy with builds (load about 20). Repeats differed by 30% or more. CPU is the process's;
it misses the kernel's own threads. `fio` put the drive's ceilings at 155,000 reads or 114,000 writes of
4 KiB a second, and 1,600 MiB/s read or 1,800 written.

| | io_uring: median | CPU | Threads: median | CPU |
|---|---|---|---|---|
| 4 KiB write and sync | 217 µs | 92 µs | 280 µs | 111 µs |
| 8 KiB write and sync | 206 µs | 85 µs | 245 µs | 88 µs |
| 4 KiB, into space reserved but never written | 372 µs | 139 µs | 574 µs | 173 µs |
| 64 scattered 4 KiB writes, then a sync | 1,019 µs | 477 µs | 2,856 µs | 2,298 µs |
| 1 MiB write and sync | 845 µs | 295 µs | 3,833 µs | 3,053 µs |
| 4 KiB cold read | 58 µs | 28 µs | 120 µs | 79 µs |
| 8 KiB cold read | 59 µs | 28 µs | 129 µs | 104 µs |
| 4 KiB cold reads at depth 64 | 104,000/s | 3.3 µs | 67,000/s | 25 µs |
| 4 KiB read of a hot block | 89 µs | 35 µs | 1 µs | 0.7 µs |

A lone synced write is nearly a tie. Write-back, large writes and cold reads cost io_uring a third to a tenth
of the CPU, and those are what a holder does. Threads win only on hot blocks, which the gateway caches anyway.
With either, a log should overwrite space that has been written before, not merely reserved.

## The wrong guess: `RWF_DSYNC`

A write with `RWF_DSYNC` needs no second operation, and at first looked best by far. Then some runs showed a p99
of 4 ms, which is one scheduler tick. We put a busy loop on the core that takes the drive's interrupts:

| 4 KiB write and sync, median (p99) | That core idle | That core busy |
|---|---|---|
| `RWF_DSYNC` | 117 (208) µs, 26 of CPU | **3,991 (4,163) µs** |
| Write, then fdatasync | 166 (262) µs, 79 of CPU | 371 (799) µs |

Our reading is that the kernel finishes such a write on a worker tied to that core, while an fdatasync runs on
a thread that can move. Kelpie shares its cores with guests, so it pays the 50 µs. The other ways aren't
immune: in one later run with that core busy, all of them, threads too, had a p99 of 4 to 7 ms, but their
medians stayed under 300 µs. The flag was later [taken up again](small-writes.md), for as long as it is seen to work.

## Also tried

- **Linking the fdatasync to the write.** Medians of 146, 260, 271 and 241 µs against 191, 269, 296 and 201
  without. Too little to pay for the cases of short writes and of links split by a partial submission.
- **`DEFER_TASKRUN`.** 98 and 157 µs against 178 and 154, both with `RWF_DSYNC`. The quick trial hung at
  depth 16, and it wasn't pursued.

## Two traps

- Writes given to io_uring can outlive a killed process. So each file is locked as well as the folder: a write in
  flight keeps its file open, and the successor waits for that lock. This is reasoned, not observed.
- A power-cut test that only drops the page cache can't see a missing sync under direct I/O. Run such tests with
  the thread engine as well.
