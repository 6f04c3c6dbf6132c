# From a guest's socket to the log's writer

**The problem.** At 3,300 I/Os a second the gateway took over a third of the CPU, on a long path that runs cold. The plan was to take the tasks, timers and allocations out of it.
The machine and the method are those of [one thread](one-thread.md), which was the large gain here. The rest gained little.

## What was changed

Each log's writer had three tasks, to send, to hedge records and to hedge confirmations. Nearly every append set a timer, and tokio writes to an eventfd for a timer that is earlier than all its others.
A writer is now a state machine, and a thread has one task and one timer for them all (`log/dispatcher.rs`). The timer is cancelled only when no writer waits.
A request on a Unix socket took three system calls to read: a peek for descriptors, the read, and a peek that found nothing. The third has gone.

| Both together, side by side, one thread: the gateway's µs for an I/O | Before | After |
|---|--:|--:|
| The `4k` mix | 154, 158, 152 | 152, 156, 152 |
| Recorded guests | 166, 160, 161 | 159, 155, 165 |

That is about 1% of the gateway, and within the noise. It is kept because it leaves three tasks fewer for each disk. The two weren't timed apart, and allocations weren't counted.

## What bounds the gateway now

One profile of recorded guests on one thread, at 183 µs for an I/O.

| | % |
|---|--:|
| Waking other threads: keepers, its own node's keeper, and guests. That is some three wake-ups for an I/O, by estimate, and so 15 µs for each | 23 |
| The rest of the kernel: sockets' copies and pages, and being scheduled | 25 |
| tokio, futures and the clock | 11 |
| Copies, the cipher and checksums | 8 |
| The allocator, and buffers' counts of references | 7 |
| `nbd` and `event-loop` | 3.5 |
| `gateway`'s requests and state | 4 |
| `log` | 2 |
| `peers` and the transport | 4.5 |

No function of ours has over 1%. So a request that crossed `nbd`, `gateway` and `log` for nothing would save about a tenth of the gateway, or 4% of an I/O, with perhaps as much again in the runtime.
**That rewrite wasn't made.** A small request still has a boxed future, an entry in its connection's deadlines and about ten looks at the clock. What is left to gain is in fewer messages, and in laying the code out by a profile.

## The commit's wait

With cores to spare, recorded guests' typical durable write takes 0.7 to 0.8 ms on one gateway. The same run takes 2 to 4 ms when its threads compete for cores, so most of [the 4.3 ms on six hosts](where-the-time-goes.md) is probably queueing, for cores and for frames.
Nothing on this side holds a record back: it is handed on in the turn that brought it, and the window is 8 MiB. There were 124 hedges for 23,000 writes, and polling is idle at that load.
A flush over NBD still costs a round trip of its own. Not offering flushes would remove it, but clients that send them anyway would be refused by their own libraries, so that wasn't tried. A relay answers them itself.

## Wrong guesses

- **Huge pages for the code.** Misses of the TLB seemed a likely part of running cold. With the binary's text and constants remapped, an I/O took 455, 443 and 459 µs, against 478, 423 and 454.
- **Timers in the kernel.** A fifth of the profile is in `_raw_spin_unlock_irq*`, and we suspected the timer that each `epoll_wait` sets. Its callers showed 0.1% for that. The rest is wake-ups.
- **The scheduler.** `finish_task_switch` had 9% when only the node's process was sampled, and 1 to 3% when its cores were. The difference is probably the profiler's own timer.
