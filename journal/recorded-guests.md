# The main load is made of recorded guests

**The problem.** With a host frozen, `kelpie bench` gave a durable-write p99.9 of 24 ms, while burstier traffic at the same mean rate gave
300 to 570 ms, and traces of real VMs gave seconds. A Poisson load with bursts of 32 can't guide work on the tail. This load was fixed
before that work began, and a test holds its digest.

## Recording

Each recording is the kernel's own log of the requests that it issued (`block_rq_issue`), for 120 s after 35 s of settling. A logging
NBD server (only thought about) would have seen QEMU's version of them, after it had merged some and turned FUA into flushes.

**First, everything ran in QEMU without KVM**, which hangs here. That gives a real guest: Debian's 6.1 kernel, 512 MiB, Linux's usual
write-back timers, virtio-blk, and virtio-scsi for FUA. We guessed that emulation would cost 5 to 10 times and still leave the surges.
It was much worse, on a machine that also had twice as many runnable threads as cores. So we ran the same programs on a loop device too:

| Each second | Writes | Flushes | Peak I/Os: 10 ms | 100 ms | 1 s |
|---|--:|--:|--:|--:|--:|
| dpkg without a pause, ext4: emulated | 80 | 7 | 2,000 | 700 | 207 |
| … native | 3,474 | 223 | 20,600 | 15,820 | 5,396 |
| pgbench asked for 100 a second, XFS: emulated | 105 | 38 | 3,300 | 720 | 334 |
| … native | 215 | 103 | 6,400 | 3,630 | 3,168 |
| pgbench asked for 40, ext4 at sector 63: emulated | 103 | 38 | 3,600 | 610 | 326 |
| … native | 111 | 42 | 7,100 | 3,550 | 3,005 |

**Emulation flattens a surge 5 to 26 times** over 100 ms and 1 s, even where the mean rate is kept. (The native databases also had more
memory, which saves writes up for the checkpoint, so the pair of dpkg runs is the cleaner one.) With three emulated CPUs, pgbench flat
out made only 53 flushes a second. We threw away the emulated recordings that ran flat out or fell behind, apart from one nearly idle build.

**What is in the host.** Both of the busiest disks, the installs and most builds are native. The log writers, the backups that arrive from
elsewhere and five small databases are emulated; they kept their pace, but their surges are flatter than real ones. The native recordings
have faults of their own:

- Their page cache isn't bounded. The backup evicts its files after each pass, and the databases stand for ones that fit in memory: their reads are
  the cache still warming.
- That kernel keeps dirty pages for 600 s, which doesn't matter to programs that sync. The builds don't, so they get a `syncfs` every 30 s.
- A loop device has no FUA, and this one was on tmpfs, so a surge is as steep as the program could make it.

PostgreSQL's checkpoints come every 30 s, its minimum, so that each lap has one. They are smaller and ten times as frequent as the default's.

**A failure.** Two of the first guests met a corrupt file system. We suspect that another program's new mount namespace had kept the loop mount
alive, so that `umount` wrote nothing. We didn't prove it, but made the mounts private, recorded everything again, and never saw it again.

## Making a host of them

**The rates come from choosing, not scaling.** Speeding a recording up inflates its surges and shortens its timers, thinning it breaks its
flushes, and piling several on one disk smooths them (all three only thought about). Instead we recorded programs at many intensities, and
simulated annealing picks 30 s of one for each disk. It sees only totals, so surges are neither sought nor avoided.

**The skew** is from Wu et al. (EuroSys 2025), known to us at second hand: 1% of VMs make 42.6% of writes and 75.4% of reads. One point doesn't
make a distribution, so we assumed a log-normal one, cut it into 67 equal slices, and applied it to requests, not bytes.

| Share made by the busiest | 1 disk | 2 | 3 | 7 | 33 |
|---|--:|--:|--:|--:|--:|
| Writes: aim | 48.7% | 60.1 | 67.1 | 81.1 | 98.3 |
| … load | 48.1 | 58.8 | 65.1 | 80.2 | 98.2 |
| Reads: aim | 80.0 | 87.1 | 90.6 | 96.1 | 99.9 |
| … load | 77.3 | 87.4 | 91.4 | 95.9 | 100 |

| Share of up to | 4 KiB | 8 | 16 | 64 | 256 |
|---|--:|--:|--:|--:|--:|
| Writes | 17.9% | 56.2 | 79.6 | 97.4 | 99.0 |
| Reads | 39.9 | 55.4 | 72.4 | 89.4 | 100 |

The sizes weren't aimed at, and agree with Alibaba's and Tencent's third quartiles of 12 to 32 KiB. Each second has 3,292 I/Os, 83.2 MB, 1,158
flushes, 9 writes with FUA and 1.8 trims: a flush for every two writes, where the made-up loads have one for eight.

| Peak over mean, for seeds 1, 2 and 3 | 10 ms | 100 ms | 1 s |
|---|--:|--:|--:|
| I/Os | 6.6, 6.8, 7.7 | 2.9, 3.3, 3.8 | 1.6, 1.9, 2.2 |
| Bytes | 21, 21, 21 | 7.1, 5.6, 6.6 | 2.5, 1.9, 1.7 |

Earlier choices that we didn't keep had 29% of writes unaligned, or no busy old guest at all, or settled on a busiest writer with 34%. They led to the limits in
`scripts/recording/host.py`. None was dropped for its waits. Two had steeper surges of I/Os: 5.1 and 6.6 times the mean over 100 ms.

**A lap is 30 s**, as long as each phase of the main number. With longer recordings, the 30 s after a fault would differ from the 30 s before
by whichever checkpoint fell in them, and their ratio would be noise. The price is that half an hour shows what the *server* accumulates, and no
new surge. Seeds give other coincidences.

**A flush waits for every earlier write**, since the recording doesn't say which of them the program cared about. Nothing waits for a flush or a
read, as a real program would, so a slow server is offered more at once than a real guest would offer it. That is the point of an open loop.

## What the benchmark adds

Against the NBD crate's `null` example over loopback, on a shared virtual machine of 32 cores with a load average of 3 to 21, eight runs of 30 s
gave durable writes a median of 0.3 to 0.4 ms and a **p99 of 1.1 to 2.4 ms**, using 0.3 of a core. The **p99.9 was 3 to 9 ms in six runs, and 57 ms
in two**. Waits of 6 to 14 ms recur where a guest writes 20 to 35 MB in a tenth of a second, so they are the cost of making and copying that data, in the benchmark or
the one-threaded server. One wait of 17 ms coincided with a 17 ms stall of an idle process, so it was the machine's. The 57s didn't recur with the same seed, and we
didn't trace them. So run `--null-server` first on any new machine, repeat every run, and believe no p99.9 under about 10 ms from this one.

With a load average over 100, `nbdkit null` gave a p99 of 4 to 5 ms. The first such run also showed a fault of ours: threads decoded their recordings
after the load's clock had started, which we took to be the cause of one 370 ms wait. They now get a second's lead.

Half an hour's requests, played at four times the speed to nbdkit on tmpfs (13,168 I/Os a second), were all answered and verified, with 0.8 of a
core. The benchmark's memory levelled off at about 510 MiB. A real half hour hasn't been run.

## First figures

Rough: one run of each, seed 1, on that shared machine. Durable writes, in ms. The floor is nbdkit with one copy synced on every write, and meets no fault.

| | Load average | Before: p99 | p99.9 | Host frozen: p99 | p99.9 | Worst disk's p99 | Three copies |
|---|--:|--:|--:|--:|--:|--:|--:|
| f926cf4, on tmpfs | 6 to 13 | 363 | 488 | 870 | 952 | 958 | 31 s |
| The floor, on tmpfs | | 2.6 | 6.4 | 2.7 | 27 | 28 | |
| f926cf4, on the drive, disks capped at 8 MiB | about 20 | 964 | 1,044 | 552 | 701 | 627 | 16 s |
| The floor, the same | | 15 | 29 | 10 | 19 | 19 | |
| f926cf4, on tmpfs, at a raised priority | 50 to 126 | 5,120 | 5,329 | 15,442 | 15,524 | 15,532 | 59 s |
| The floor, the same | | 4.2 | 10 | 5.0 | 14 | 28 | |

With a load average over 100 and no raised priority, f926cf4 fell 56 s behind and failed a request, which voided the run. So this load finds
what the smooth one hid, and the tail is bad before any fault.

Ceph with quick failure detection has run only at an eighth of the rate, to see that the row works. Its longest wait after the freeze was 4.6 s,
against over 20 s with its defaults in [earlier runs](smooth-load.md).
