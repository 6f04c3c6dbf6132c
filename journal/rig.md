# A rig with devices, storms and many nodes

**The problem.** Nearly all figures came from tmpfs, with disks of 16 MiB or less. That has no file system, block layer or rate, and no way to count drives' bytes or flushes. Short trials on a real drive had much longer tails.
The new rows bear that out: the main number is 42 to 59 ms, where tmpfs had 12 to 19, and a repair takes 39 s, where it took 15. [The method](../docs/internals/bench.md#the-main-number) is in the manual.

## Choices

| Question | Chosen | Why |
|---|---|---|
| A drive for each host, on a machine with one | two loop devices in memory, with ext4 | The real drive carries only a quarter of six hosts' load, so it is a second row. `null_blk` and `dm-delay` were only thought about |
| The disks' size | 64 MiB on devices, 32 on the drive | Three copies of the recordings' full sizes would take 75 GB before any snapshot, by arithmetic. These take 42 |
| When the caps begin | after the fill | The fill isn't measured |
| Large disks | `kelpie bench --scatter` | One generator checks every answer and defines every wait. A second, in C, would have had its own of both |
| Where the time goes | samples of counters that nodes and the kernel already have | It works for 0.3.0 as it was released. The price is that a keeper's part of a commit isn't split |
| Cleaning up | a mount namespace, images with no name, nodes that die with their parent, and a shell that waits on a pipe | `finally` doesn't run after SIGKILL. With six nodes under load, SIGKILL and SIGTERM each left no process, mount, loop device, control group or folder |

## What was wrong at first

- **Reads never reached the drive.** One guest makes 80% of the reads, and its 32 MiB fit the gateway's cache. Holders were 2% of the wait at most, and the capped row's calm reads had a p99 of 8 ms after the fault.
  The `:drive` rows now cut that cache to 8 MiB, and have 22 to 44 ms. `:devices` keeps the default, and three quarters of its look-ups hit, so **its reads are flattered**.
  An earlier trial with these caps had reads' p99 at 230 ms and more. This row doesn't reproduce that, and we don't know why.
- **The first storms didn't fill a link.** Two guests wrote in order off the grid, so each write shared a block with the last. The busiest half second used 48 to 52% of a link, as without storms, and the longest wait was 27 s. The p99 after the freeze was 998 ms.
  We guessed that only the shared blocks held them back, and changed to three guests, two of which leave gaps. **The guess was wrong, or not the whole cause:** the peak is still 44 to 53%. 0.3.0 can't take off-grid writes at a link's rate, and falls behind for the whole run. The row offers that rate, and was left so.
- **Copying seemed to begin 3 s after the freeze,** since a little is fetched as soon as a host is down. It now begins when the host is out.
- **The limit for a repair wasn't one.** It counted clones in full, and gave 33.7 s for the capped drive, whose bytes need 22.5. It now counts only the disks that are filled.

## Is the tail the rig's own?

One run each, over vhost-user, with seed 2 and disks of 64 MiB, on one VM. In the uncapped run its cores waited 31 s in all for their host, against 2 s in the others.

| | p99 before; after, ms | Median | CPU for an I/O, µs | Copying, MiB/s a host | Three copies, s |
|---|--:|--:|--:|--:|--:|
| Devices | 44; 51 | 4.4 | 620 | 40 | 39.5 |
| Devices with no caps | 77; 68 | 5.2 | 662 | 32 | 39.6 |
| tmpfs | 18; 20 | 2.4 | 574 | 85 | 32.9 |

So the caps' time slices don't make the tail. The file system and the loop devices make over half of it, and we haven't separated those. A loop device copies one request at a time on a thread that must find a core, which an NVMe drive doesn't.
**The limit leaves that out,** so before taking 10 ms to be within reach on this row, measure a surge on such a device with fio.

## Every run of 0.3.0

Waits are of durable writes, in ms, before and after the freeze. A letter is a VM; each had 32 AMD EPYC cores and 128 GiB. No run was void.

| Row | Seed, VM | p50 | p99 | p99.9 | Not surging: p99 | Reads' p99 | Longest of any kind | Three copies, s | CPU, µs |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `six-hosts:devices` | 1, A | 3.8; 3.8 | 30; 45 | 45; 64 | 25; 29 | 6.4; 6.5 | 274; 306 | 37.7 | 560 |
| | 1, C | 4.3; 4.5 | 35; 52 | 52; 76 | 26; 34 | 8.0; 8.8 | 350; 338 | 38.1 | 591 |
| | 2, C | 4.4; 4.3 | 41; 42 | 139; 79 | 30; 34 | 7.9; 9.1 | 447; 425 | 39.6 | 597 |
| | 3, C | 4.3; 4.3 | 48; 59 | 70; 167 | 36; 36 | 7.3; 9.8 | 357; 822 | 38.1 | 587 |
| … `:vhost` | 1, A | 4.3; 4.0 | 43; 43 | 62; 59 | 29; 41 | 8.1; 7.4 | 360; 300 | 40.0 | 612 |
| | 2, B | 4.5; 4.4 | 44; 51 | 60; 121 | 28; 32 | 12; 11 | 486; 419 | 39.5 | 620 |
| | 3, B | 4.9; 4.8 | 58; 79 | 112; 163 | 36; 38 | 11; 13 | 459; 476 | 39.6 | 639 |
| `six-hosts:drive` | 1, B | 3.1; 3.5 | 14; 38 | 19; 47 | 14; 38 | 4.2; 4.5 | 100; 157 | 26.3 | 853 |
| | 2, B | 3.1; 3.5 | 15; 23 | 21; 35 | 15; 22 | 3.9; 5.1 | 157; 271 | 28.5 | 872 |
| | 3, B | 3.0; 4.0 | 20; 45 | 37; 54 | 23; 45 | 4.4; 5.0 | 77; 366 | 31.4 | 825 |
| … with the usual cache | 1, A | 5.5; 6.5 | **312; 142** | 388; 393 | 312; 140 | 8.0; 7.6 | 1,608; 1,957 | 36.0 | 767 |
| … `:capped` | 1, B | 7.9; 7.0 | 157; 119 | 213; 180 | 156; 118 | 5.3; 22 | 612; 524 | 42.1 | 849 |
| | 2, B | 7.2; 6.1 | 141; 92 | 199; 130 | 140; 89 | 4.6; 44 | 1,027; 1,292 | 42.1 | 853 |
| | 3, B | 10; 6.7 | 181; 117 | 227; 248 | 182; 116 | 5.8; 37 | 1,116; 1,008 | 41.7 | 850 |
| … with the usual cache | 1, A | 12; 16 | 116; 201 | 157; 272 | 113; 198 | 7.1; 9.9 | 1,345; 1,527 | 46.3 | 739 |
| `six-hosts-storms` | 1, B | 19; 20 | 2,316; 3,449 | 3,441; 4,342 | 2,281; 3,443 | 34; 227 | 32,000; 66,700 | 76.2 | 841 |
| | 2, B | 16; 16 | 1,628; 1,635 | 2,078; 2,070 | 1,611; 1,614 | 22; 26 | 34,300; 62,900 | 71.8 | 844 |
| | 3, B | 14; 14 | 1,561; 1,451 | 2,004; 2,427 | 1,547; 1,427 | 15; 15 | 28,100; 53,200 | 61.8 | 847 |
| … the first storms | 1, A | 10; 11 | 848; 998 | 1,464; 1,264 | 840; 959 | 16; 18 | 14,300; 26,600 | 45.5 | 800 |
| `spread` | 1, A | 1.6; 1.6 | 4.3; 26 | 6.5; 49 | the same | 2.7; 13 | 15; 86 | 17.2 | 859 |
| | 2, B | 1.7; 1.7 | 4.5; 28 | 7.5; 54 | | 2.9; 14 | 24; 78 | 15.1 | 904 |
| | 3, B | 1.8; 2.0 | 4.6; 33 | 6.9; 65 | | 2.9; 16 | 11; 90 | 15.2 | 927 |

- **The real drive differs between VMs far more than the seeds do.** On A another program's sync took up to 259 ms, and on B 13. Compare the `:drive` rows only in turns on one VM.
- **The capped drive is at its limit all the time,** and not only in bursts: 0.3.0 writes about 620 MiB/s there uncapped, against a cap of 600. Fewer bytes will help that row out of proportion.
- **Under storms, repair all but stops:** 3.5 MiB/s for each host, so the 7.6 GB would take seven minutes. It ended sooner only because the load did. The longest waits include the benchmark's own queue beyond 128 requests.
  The lost host's guests were still behind at the freeze in every run, so five hosts are counted.
- `spread` costs twice the CPU of an earlier trial, which had 358 µs with one gateway thread, no polling, no scrubbing, and tmpfs. We haven't found which of those matters.

## What the fixes for lost data cost

`19014d4b` has the anchor, the relay's checks of memory, the one way to call, and the gateway's turns. It took turns with 0.3.0 on VM C, in `six-hosts:devices` over NBD, with seeds 1 to 3. It is from before a disk's state had one owner.
Neither had a wrong answer or an error, and no disk waited over 1 s. **No cost shows,** but for 5 to 12 MiB of memory. Three runs can't show a change of under a fifth in the p99.

| | 0.3.0 | `19014d4b` |
|---|--:|--:|
| After the freeze: p99, ms | 52, 42, 59 | 56, 43, 50 |
| … p99.9 | 76, 79, 167 | 68, 86, 90 |
| … median | 4.5, 4.3, 4.3 | 4.5, 4.1, 4.1 |
| … longest wait of any kind | 338, 425, 822 | 441, 389, 366 |
| … reads' p99 | 8.8, 9.1, 9.8 | 10.1, 6.6, 7.0 |
| Before it: p99 | 35, 41, 48 | 44, 47, 38 |
| Back to three copies, s | 38.1, 39.6, 38.1 | 37.6, 39.6, 39.6 |
| CPU for an I/O, µs | 591, 597, 587 | 608, 593, 586 |
| Drive bytes for each written | 6.5, 6.5, 6.5 | 6.5, 6.5, 6.6 |
| A node's memory beyond its cache, MiB | 253, 255, 257 | 262, 260, 269 |

The anchors were on the VM's own drive, so their writes aren't among the drive bytes.

### With the restructurings

`62b5b63c` also has one owner of a disk's state, and the node's parts. It took turns with 0.3.0 in the same row, with seed 4. No run had a wrong answer or an error.

| | 0.3.0 | `62b5b63c` |
|---|--:|--:|
| After the freeze: p99, ms | 60, 59, 50 | 65, 64, 49 |
| … p99.9 | 99, 75, 75 | 113, 136, 68 |
| … longest wait of any kind | 362, 454, 444 | 516, 607, 395 |
| Before it: p99 | 38 to 47 | 49 to 60 |
| Back to three copies, s | 39.6, 39.6, 39.6 | 40.1, 40.1, 38.1 |
| CPU for an I/O before the freeze, µs | 565, 592, 564 | 615, 607, 586 |
| A node's memory beyond its cache, MiB | 252, 260, 264 | 264, 274, 257 |
| The VM's wait for its host's cores, s | 2.2, 6.1, 2.3 | 10.2, 35.7, 4.6 |

**This may be a cost:** the median CPU is 7% higher, and the p99 before the freeze was higher in every run. But the two slower runs also waited longest for the host's cores, so these runs can't tell. No change was timed by itself.
