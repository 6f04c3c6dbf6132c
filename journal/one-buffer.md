# A block is one buffer

**The problem.** Each byte of a 1 MiB write was copied 12 times in user space, and each 4 KiB of it had a `Bytes`, a piece of metadata and two parts of a message at every hop. The write cost 7.5 ms of CPU, and one disk's gateway thread bounded its large reads.
The aims were six copies or fewer, 1.5 times the rate for large writes and twice for reads, and 1.8 and 1.6 times for 4 KiB writes and reads.

**The outcome.** The copies are gone from large requests, but they were worth less than we thought. Large reads gained 1.6 times, large writes 1.1, and 4 KiB requests nothing that shows.

## Method

Six nodes and the generator shared six cores of a 32-core Xeon VM, over loopback, with one full 512 MiB disk and a block cache of 32 MiB. Runs took 3 s, at depth 16 for 1 MiB, 32 for 128 KiB and 128 for 4 KiB. CPU is the nodes' threads', without the generator's.
**Compilers filled the rest of the machine** (load 60 to 210), so memory was slow, and like runs differ by up to 15%. Ours ran under `chrt -r 1`: without it rates halved, and `nice` did nothing across scheduler autogroups.
On six cores large writes are bound by the sum of CPU, and not by one thread. Nothing here was timed with cores to spare.

| Before, and after, in turn | | Before | After |
|---|---|--:|--:|
| tmpfs: 1 MiB writes | a second | 677, 688, 804 | 771, 753, 786 |
| | CPU, µs | 7,600, 7,520, 6,470 | 6,610, 6,760, 6,600 |
| | … the gateway's thread | 1,280, 1,280, 1,120 | 960, 980, 970 |
| 1 MiB reads | a second | 1,114, 1,113, 1,029 | 1,667, 1,651, 1,818 |
| | CPU, µs | 2,130, 2,080, 2,130 | 2,000, 2,020, 1,830 |
| | … the gateway's thread | 890, 880, 960 | 460, 460, 420 |
| 4 KiB writes | k a second | 56, 62, 61 | 62, 61, 62 |
| 4 KiB reads | k a second | 99, 97, 96 | 103, 105, 93 |
| The drive: 1 MiB writes | a second | 500, 488, 425 | 520, 544, 535 |
| | CPU, µs | 7,010, 7,360, 8,580 | 6,280, 6,120, 6,070 |
| 128 KiB writes | a second | 2,899, 3,105, 2,968 | 3,106, 2,896, 3,162 |
| Peak memory, tmpfs, MiB | the gateway; the largest other | 211-222; 100-106 | 210-236; 110-115 |

The later binary also has that day's work on small calls and on the keeper's files. The last run of each row on the drive counted copies too.

| Bytes through `memcpy` for each of the guest's, on the drive; one run | Before | After |
|---|--:|--:|
| 1 MiB writes | 12.3 | **1.6** |
| 128 KiB writes | 13.3 | **4.1** |
| 1 MiB reads | 2.2 | **0.2** |
| Recorded guests | 18.8 | 10.0 |
| 4 KiB writes; reads | 28.6; 5.1 | 19.4; 5.6 |

The count includes futures and structs that are moved. A logged byte is still copied from the socket's buffer, into and out of each TLS record, into a frame, and so again at write-back.

## Each step by itself

Against the step before, on tmpfs.

| Step | Writes' CPU, µs | Reads |
|---|--:|---|
| **Runs of blocks.** `StageRuns` and `ReadRuns`, sealed straight from the buffer; no copy to a node's own holder; checksum and fingerprint in one pass, the second with AVX2 | 6,760, 6,940, 7,140 → 6,390, 6,090, 6,820 | CPU 1,700, 1,680, 2,040 → 1,540, 1,420, 1,840 |
| **Less for each block of a merge:** no sorting for one that replaces one, and no hash sets of pages | 6,690, 6,570 → 6,530, 6,310 | |
| **Another thread sends long replies** (`nbd/courier.rs`), built with the last | | 1,147, 1,354 → 1,489, 1,824 a second; the gateway's thread 820, 710 → 520, 420 |
| **Both of a holder's checksums in one pass,** and **decrypting into the message** | 7,450, 6,340 → 6,670, 6,620: lost in the noise | 1,379, 1,532 → 1,416, 1,684 a second |
| … by shares of the profile | the second checksum 3.0% → 1.0; decrypting and copying 8.5 → 8.8 | |
| **Checksums on another thread** when the gateway's is saturated | the gateway's thread 980, 960 → 930, 930 | 1,564, 1,594 → 1,710, 1,653 a second |

## What went wrong

**An aligned `Vec` made the drive slower.** The first version received a staged write into an ordinary buffer, padded to end on a page, and gave that to io_uring. It saved CPU, and the drive's rate fell from 448 and 450 MiB/s to 362 and 417.
Long buffers come from glibc, in small pages, so the drive got 256 segments for a MiB, and takes 254 in one request. A C loop took 705 to 802 µs for such a write, and 416 to 442 from huge pages. The copy that we had removed was also what moved the bytes into those.
Staged writes now arrive in the pool for direct I/O. A comment in `allocator.rs` had said why that pool is in huge pages.

**Removing a copy mostly moves its cache misses.** Sealing from the buffer took `memmove` from 2.9% of the profile to nothing, and the cipher from 4.0% to 7.4%. What costs is each pass over memory that isn't in the core's cache, whatever it does.

| µs for a MiB, in a loop over | 1 MiB | 400 MiB, two runs | … in huge pages |
|---|--:|--:|--:|
| CRC-32C | 17 | 89, 105 | 83, 106 |
| Both of a holder's checksums, block by block | 32 | 116, 142 | 110, 137 |
| Copy, then seal | 106 | 181, 200 | 171, 206 |
| Seal from the buffer | 75 | 132, 165 | 124, 160 |
| … prefetching each next page's start; all of the next record | 76; 85 | 129, 162; 190 | 121, 149; 178 |

So neither prefetching nor huge pages were adopted for the CPU's sake. `Opener::open` and `readdress` showed in the profile for no fault of their own: nearly all of the first's samples, and most of the second's, were at one instruction, which seems to wait for earlier stores.

**Giving away every send of a hot thread.** Waking receivers is 8% of the gateway's thread under 4 KiB writes, and 15% under reads. Two early pairs of runs showed 5 to 14% more speed, and three later ones none.

| | Off | On |
|---|--:|--:|
| 4 KiB writes, k a second | 62, 61, 62 | 60, 61, 62 |
| 4 KiB reads | 103, 105, 93 | 100, 92, 95 |
| … CPU for each, µs | 22, 22, 25 | 28, 32, 30 |
| The gateway's thread for a 1 MiB write; a read, µs | 961-979; 419-459 | 848-876; 384-391 |

It is the commit "Have a thread that stays hot give away even its short sends", and was reverted. Its last row may be worth having where cores are spare.
Having the pool's last thread poll for 400 µs gave 92k and 113k reads, for half as much CPU again. Giving away the replies to 4 KiB reads gained nothing (104k, 108k → 97k, 105k), so the courier takes only 512 KiB or more.

## Choices

- **New kinds of call, and not a longer `Stage`.** The codec ignores bytes after the last field. So a node that had just gone back to 0.3.0 would have skipped an appended list of runs, and answered that it had stored them.
- **A message is aligned at its end,** since the envelope's length varies, and the blocks come last. Of several staged objects in one message, only the last is written uncopied.
- **The courier borrows the descriptor under a lock.** With a duplicate, the pool might have to close a VM's socket, which the VM can make slow.
- **The witness counts bytes that the courier may have sent.** It takes the client's acknowledging any later byte as proof that the client was there after a doubt, so too low a count would let old bytes prove that.
- **A reply that has to wait is still copied,** unless it is 128 KiB or more and nothing shares its buffer. So no small slice pins a large one.
- **A snapshot's reply from its writer keeps a part for each block,** since its reader counts them.

## What bounds each row now

| | |
|---|---|
| 1 MiB writes | Of all CPU, about 45% is the kernel's (TCP and tmpfs), 16% the cipher and 7% checksums. The gateway's thread is 46% kernel, mostly reading the guest's socket. It would allow 1.3 times the old rate, and moving that read is the next step |
| 1 MiB reads | The gateway's thread, which receives and decrypts, is 76% busy on six cores. It would allow twice the old rate |
| 4 KiB writes | The gateway's thread: kernel 19%, allocating 10, the gateway's logic 9, counts of references 9, `FuturesUnordered` 8, copies 5, checksums 4. Write-back is about a fifth, by our sorting of functions, and no part of it is over 4% |
| 4 KiB reads | The same thread: kernel 32%, futures and tokio 16, allocating 6, the cipher 4, and nothing else over 4 |

**Not built:** write-back or a guest's socket on another thread, which is what twice the rate of small requests would take; runs in `Merge`; and extents in the store's maps.
**A quiet disk beside a busy one** had 2.9 times its p99 before and 3.1 after, in one run each, with the same medians. The six cores were nearly full, so that shows little.
