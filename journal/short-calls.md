# A short path for appends and confirmations

**The problem.** At a host's usual 3,300 I/Os a second, a small call cost about 195 µs, both ends together. It went through two tasks, a timer and several boxed futures, and all of that runs cold. The plan expected a plain state machine at each end to take an I/O from 570 µs to 380.

**It gained 3%.** The cost of a cold path is in how many different functions, pages and threads it touches, and the tasks were few of those.

## What was built

- **`peers/caller.rs`** sends a request at once, and hands its reply to a recipient from the socket's read. One timer watches all calls. A call that is 200 ms old, fails, takes a detour or is answered from an unknown era gets a task, and goes on in the code of its policy. So no rule is written twice.
- **`Network::post` and `Service::take`** are the two ends in `env`. The simulator calls both, so it runs the same caller and keeper.
- **`log/keeper/appends.rs`** decides an append as it is read. Answers wait in one line, in the order of the file's queue, and one task sends those that each frame makes true. Only an append that must wait for room, or behind its own log's bulk, gets a task.
- The bytes on the wire are as they were. A request passes the same checks of era and sender, and is charged to its lane in the same way.

Calls still allocate: the message, its lists and its reply. A call to the node's own keeper still crosses threads by a channel, and one on a shared connection still has its tasks.

## Method

Six nodes on tmpfs and loopback, on six cores of a Xeon VM, with one gateway and the `4k` mix on 67 disks at 3,300 a second, for 8 s. The VM was busy with builds.
Runs in turn differed by 20%. **So the clusters that are compared ran at the same time, on the same cores,** and then mostly repeated within 2%. Compare only within a row.

## Each by itself

| Change | CPU for an I/O, µs: without → with | Gain | Verdict |
|---|---|--:|---|
| The short path | 355 → 352, 325 → 315, 295 → 289, 268 → 255, 281 → 273 | 3% | Kept |
| Each thread takes its last freed blocks first (`allocator/recent.rs`) | 270 → 265, 272 → 267, 286 → 281, 286 → 281, 277 → 279, 283 → 275, 265 → 269, 271 → 258 | 1.5% | Kept |
| A `Signal` with no lock | Only by profile: 3 µs → 1 | under 1% | Kept |
| A keeper's newest 16 records in a list | Only by profile: about 1 µs | under 1% | Reverted: "Put a keeper's newest records into its tree sixteen at a time" |
| Those three together | 255 → 254, 273 → 272 | 0.4% | So even the 1.5% is unsure |
| **The keeper on a gateway's thread** | 256 → 236, 248 → 226; but p99 5.4 → 6.4, 4.9 → 7.8 ms | 8% | Off: `KELPIE_KEEPER_THREAD=shared` |
| One message in flight to each keeper, not two, with one gateway thread | 237 → 232, 256 → 247; with nine, 229 and 257 | none | No |
| **Linking the 1,450 sampled functions side by side** | 269 → 251, 258 → 234, 237 → 209, 287 → 265 | 9% | Left to the package's profile-guided build |
| … by names without their hashes, which a file in the repository could hold | 237 → 215, 287 → 282 | 2 to 9% | No: it would go stale, and that build does it anyway |

Gathering gains nothing here, since the mix's requests come either in one disk's bursts, which share messages already, or too far apart to meet.

**Against c533d1cd,** with stamps, gathered gateway threads and single-buffer blocks too, and an ordinary release build: the mix takes 256 and 248 µs against 286 and 283, which is **0.89**. Recorded guests take 389, 426 and 446 against 426, 471 and 487, which is **0.91**. The target was 0.6, so it is missed.

## What bounds it

A profile with all of these, and with the same release's other changes, has 280 µs:

| | µs |
|---|--:|
| Waking a thread on a halted core, and switching to it. A wake-up costs its sender about 10 µs in this VM | 60 |
| The rest of TCP, epoll and system calls | 52 |
| Files | 25 |
| Copies, cipher and checksums | 20 |
| Everything else in user space, in about 700 functions | 123 |

**The first call of any function after a wake-up costs about 0.3 µs,** even of one that only returns, such as `bytes`'s `static_drop`. The program has 48 MB of code, the sampled functions lay on 1,083 pages, and 383,000 of its calls go through the global offset table.
So the next gain is the build's, and after that only fewer wake-ups would count. An I/O has 3.9: the guest's request, three keepers or two confirmers, and the gateway again for most answers.

**Only thought about:** an executor of our own, since tokio's tasks and scheduler are 8 µs in all; and a keeper that moves between threads with the load, which its `Rc`s and sockets forbid.

## The wait for a commit

On six hosts a typical write waited 3 ms for its commit, with a log device that takes 0.25 ms. A patch that wasn't kept timed each step, for the keeper that answered third.
These are means for each record, in µs, over seeds 1 to 3: one gateway's recorded guests, logs on one loop device in memory, and stores on tmpfs. The machine was short of CPU, which lengthens every step.

| | Two messages in flight | **Eight** |
|---|--:|--:|
| In the gateway's batcher | 304 to 356 | **97 to 124** |
| From there until the keeper has decoded it | 596 to 657 | 593 to 648 |
| Admission, and the file's queue | 22 to 28 | 22 to 23 |
| Behind the frame that is being written | 591 to 672 | 585 to 861 |
| Its own frame | 1,136 to 1,162 | 1,034 to 1,389 |
| Back to the writer | 366 to 418 | 363 to 404 |
| The guests' typical durable write, ms | 4.53, 3.84, 4.22 | **4.24, 3.61, 3.97** |
| … slowest 1% | 104, 52, 33 | 59, 49, 48 |
| CPU for an I/O, µs | 458, 494, 473 | 456, 502, 488 |

The limit of two was meant to gather records. But a keeper gathers them into frames anyway, and a record that waited at the gateway often missed one. Eight cost nothing at depth 128: 31,600 and 31,800 writes a second, against 31,700 and 31,400. It also ended [bug 2202](bugs/2202-appends-wait-behind-blanking.md).

Frames are 57% of the wait, and a third of that is the frame before. The two ways are a third: copying and encrypting bursts for one keeper after another, and waking up.

### Eight were too many for small appends

`following::a_write_costs_no_more_among_600_hosts_than_among_10` then failed: a write may cost 1.8 append calls. Small and large appends have a batcher each, so a scratch build varied their limits separately.

| Small messages in flight, with eight large | 2 | **3** | 4 | 8 |
|---|--:|--:|--:|--:|
| Append calls for a write, among 600 simulated hosts | 1.45 | **1.73** | 1.88 | 2.00 |
| Messages for a write | 2.97 | **3.49** | 3.82 | 4.05 |

Bug 2202 depends only on the large ones. With two or three of those its test waits 10.3 ms, against a limit of 10. With eight it passes, beside two, three or eight small ones.
So the limits are now **three small messages and eight large.** That pair wasn't timed on real nodes, so how much of the 6% above remains is unknown.

## Checking it

- `log/tests/short_path.rs` has replies on each side of the 200 ms, timeouts, lost calls, errors and a barred sender. `os/tests/peers.rs` has full lanes, withdrawn calls and broken connections, over real sockets.
- Five trials of the audit passed, with 1.8 million requests and 60 faults: `limp`, `detour`, `boomerang`, `upgrade` from c533d1cd, and `limp` with the keeper's thread shared. That is all the testing that the switch has had, and its effect on six hosts wasn't measured.

## Wrong guesses

- That tasks, timers and futures were most of a call. They were a few of its hundreds of functions.
- That the allocator's 20 µs were mimalloc's habit of going through a page's cold blocks. A third went, but even the last block freed has left the cache by the next wake-up, and the misses moved to whoever touches it first.
- That `perf record -p` measures what runs. Its timer follows each thread onto its core, which in a VM added about 60 µs to an I/O. `perf record -C` doesn't.
- That bulk on a shared connection or thread held commits up. Admission was 1% of the wait, and busy keepers have connections of their own.
