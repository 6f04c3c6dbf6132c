# The cost of a message and of a file operation

**The problem.** An I/O of the recorded guests cost over twice the CPU of a prototype of the same protocol. In a profile of fa0616ac, 30% of all CPU was the kernel waking a thread or
switching to it, and the cipher was 2%. An I/O made 8 switches. A large append went through a send worker, a receive worker, the keeper, a write worker and one of io_uring's threads, and back through each.

## What was chosen

- **Run to completion.** Each thread has its own dedicated connections, for bulk too. Only the shared connections are still on workers, so that more threads don't mean more sockets to each of 600 peers.
- **Offload only when saturated** (`event-loop/offload.rs`). A thread that hasn't slept for 300 µs lends a connection's sending half, with up to 1.25 MiB, to one pool for the whole process. Order is kept, and a busy thread needs no waking for the result.
- **tmpfs without io_uring,** which wakes a thread of its own for every call there. The event loop makes the call itself, unless another thread may hold the file's lock. **This gains nothing on a real drive.**
- **TLS records in place** (`os/peer/record.rs`). Rustls makes the handshake and derives every key, through the interface that it has for the kernel's TLS. The wire is still TLS 1.3, and the tests talk to rustls's own record layer.
  Larger records of our own were only thought about: they would give that check up, for the cipher's set-up of each 16 KiB.
- **A small cluster's lanes get their connections after 48 calls,** and not 768, since only those carry their class's mark.

## Each by itself

From commit 0d3522fd, where each is behind a variable. Six nodes on tmpfs and loopback, with one gateway: 6 s of the recorded guests on 8 cores, and 2 s of each other load, on 16 for the deep ones.
Several clusters ran side by side on a 32-core VM that was itself short of CPU, so every cost is high; compare only down a column. These are medians of three runs, which differed by up to 10%, and by 30% in the first.

| | Guests: CPU for an I/O, µs | Switches | Durable p99, ms | Write and flush, ms | 1 MiB writes a second | CPU for each, ms | 4 KiB writes a second | CPU for each, µs |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Before | 950 | 7.4 | 114 | 0.54 | 426 | 14.5 | 31,800 | 144 |
| **All of it** | **646** | **2.9** | **23** | **0.37** | **556** | **9.8** | **40,000** | **91** |
| Only TLS in place, and the pool for the write workers | 842 | 7.4 | 37 | 0.54 | | | | |
| All, but with send workers | 674 | 3.3 | 18 | 0.38 | 567 | 10.2 | 41,200 | 94 |
| … with receive workers | 692 | 3.7 | 22 | 0.35 | 552 | 11.1 | 38,400 | 109 |
| … with tmpfs through io_uring | 816 | 6.4 | 26 | 0.54 | 473 | 11.7 | 39,300 | 124 |
| … never offloading | 613 | 2.5 | **238** | 0.35 | **238** | 10.0 | 26,900 | 89 |
| … with one remote wake-up in 31 tasks, not in 2 | 647 | 2.9 | 18 | 0.37 | | | | |
| … with connections after 768 calls | 627 | 2.8 | 19 | 0.37 | | | | |
| … with BBR, not CUBIC | 639 | 2.7 | 21 | 0.36 | 578 | 10.3 | 40,900 | 89 |
| All, and a look at the sockets every 31 tasks, not 7 | 614 | 2.8 | 19 | 0.34 | 542 | 10.0 | 38,200 | 88 |
| … and huge pages for buffers | 649 | 2.8 | 17 | 0.35 | 571 | 9.5 | 40,900 | 99 |
| … and huge pages for the program's code | 639 | 2.9 | 17 | 0.36 | | | | |

Running to completion with no offloading is the cheapest, and falls behind in every surge. The look every 31 tasks was adopted. Send workers are as quick as lending, and lost for their threads: up to four for each gateway thread.

## Polling at the keepers

While a gateway polls for a guest that makes one quick request after another, its appends ask their keepers to poll for 400 µs (`os/polling.rs`). A keeper can't decide that alone, since a busy host's appends come as often.
These are single runs of 2 s, but for the first row, which is from `scripts/compare`. The busy machine had a load average of 50 to 80 on 32 cores.

| A 4 KiB write and flush at depth 1 | Keepers sleep | They poll when asked | **And pause when preempted** |
|---|--:|--:|--:|
| With idle cores: ms | 0.33, 0.48 | 0.26 | not measured |
| On a busy machine: median, ms | 0.29, 0.34, 0.23 | 0.50, 0.23, 0.19 | 0.26, 0.25 |
| … writes a second | 2,176, 2,076, 3,175 | 1,470, 2,050, 2,654 | 2,797, 3,156 |
| … CPU for each, µs | 800, 829, 554 | 1,526, 1,147, 1,005 | 587, 573 |

The middle column is commit 786d0c77. It polled for reads too, and made them no quicker in any of three runs.
Now a thread that is preempted twice in 200 calls stops polling for a second. The last column's runs followed the third of the others.

**Also tried:** ordinary time slices and `SCHED_BATCH` for the threads that offload bulk, so that gateways go before them. The p99 of six hosts was 40 ms against 44, in one pair of runs on a starved machine, which shows nothing.
Commit 5f360a81 has the slices. **Not measured:** link-time optimisation, and the marks by themselves.

## Wrong guesses

- The profile is flat, and trivial functions show in it, so we blamed the TLB. Huge pages changed nothing.
- An earlier experiment found that tokio starved wake-ups from other threads. With the workers gone there are too few to matter here. The setting stays for the keeper's and holder's replies to their own gateway.
- We expected BBR, this kernel's default, to pace a surge at the rate of the calm before it, and for a while chose CUBIC. On a loopback capped at 10 Gbit/s, 2 MiB after thirty small messages
  took 2.1 and 2.4 ms with BBR, and 2.3 and 1.8 with CUBIC, as medians of 25. So the host's own choice stands.
- We set out to give dedicated connections `TCP_NOTSENT_LOWAT`. Each has one lane, in order, so nothing could overtake. It wasn't tried.
