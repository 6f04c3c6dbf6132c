# A gateway on several threads

**The problem.** One thread served all of a host's guests. Giving the gateway eight cores in place of two gave twenty busy disks 1.03 times the rate. On [six hosts](six-hosts.md) that thread was 88% busy
on average, with over half of the cores idle, so every surge made a queue that all disks stood in.

Guests' disks have since learnt to [move between threads](one-thread.md).

## What was built

A node has several *shards*, each with its own `Gateway`, `Logs` and `Peers`. The first is on the node's thread. A disk belongs to one, so nothing in a disk's own code changed, and no protocol did.

| Question | Choice | The others, which were only reasoned about |
|---|---|---|
| Which shard? | Dealt in turn as the node first meets the disk, and kept for the process's life | A hash puts two disks on one of two threads half of the time. Moving by load needs a takeover and a second move of the connection, and a disk's used generations and its limits' ledger would have to follow it |
| How does a request get there? | The socket moves once, at the end of the handshake | Passing each request across costs two wake-ups, which is more than the request itself. Only diffs do that |
| Clean blocks | One cache, in stripes with a lock each | An eighth for each shard would starve a lone disk, and fetch a boot image eight times |
| Dirty data | One atomic count | The same |
| Inode pages, which are `Rc` | A cache for each shard, which may use what the others leave, and is told to shrink when one claims its equal part | `Arc` throughout `inode` |
| How many? | Half of the cores, and 8 at most. A thread starts with its first disk | |

## What it gains by itself

One binary with `--gateway-threads` set, before the keeper had its thread and before the fair queue. Single runs of `scripts/compare --scale 0.4` on tmpfs, on a 32-core VM that ran nothing else.
Its host was busy: its virtual CPUs together waited for 16 to 292 s in runs of about 70 s. So trust the rates, and only the order of magnitude of the tails.

| Threads | 1 | 3 | 8 |
|---|--:|--:|--:|
| `twenty`: I/Os a second | 35,300 | 77,200 | 159,000 |
| `host-4x`: p99 of writes; of reads, ms | 185; 396 | 14; 39 | 45; 140 |
| `neighbour`: p99 alone; beside the busy disk, ms | 1.7; 4.7 | 2.5; 7.3 | 2.6; 6.3 |
| Seconds that the virtual CPUs waited, over those three | 167 | 57 | 16 |
| `six-hosts`: p99 before the freeze; after it, ms | 5,468; 6,095 | 22; 195 | 130; 66 |
| Seconds that they waited | 292 | 69 | 178 |

On a loaded machine, `twenty` went from 18,600 to 84,400. With the keeper on its own thread too, one run of `twenty-cores` there gave 28,900 on two cores and 124,800 on eight; it has eight shards in both.

**`neighbour` gains nothing**, although its two disks are on different threads. So the quiet disk doesn't wait for the gateway's thread.

**What it costs.** Shards don't share messages. With three shards, four of the simulator's tests of counts miss their limits: appends for a write, confirmations for a burst of reads, the calls of a disk that is seldom written, and pings
to a silent holder. They keep one shard. On the recorded host the cost didn't show: `cost` took 781, 717 and 731 µs for an I/O with 1, 4 and 8 threads, and 6.0, 6.2 and 6.1 packets, side by side on a loaded machine.
Each shard has connections of its own, so a node of six that had been busy had 510 descriptors, against 136 before that day's changes. 75 s after their guests had left, seven shards' threads didn't wake once in 20 s.
A minute after a load on twenty disks the node kept 212 MiB, against 143 on two cores with one shard; the peaks were 469 and 435. The shards' heaps are suspected, since only the node's thread asks the allocator to give memory back.

## What went wrong

- **Each thread found a dead node for itself.** The first version shared only memory and permits. A URL's name is looked up on the node's thread, and its log taken over on the shard. With a gateway cut off from its keepers,
  a takeover then took 5.1 and 5.3 s, against the promised 5. Likewise each shard met a slow keeper, and tried it again, on its own. The threads now share silence, detours and estimates (`peers/reachability.rs`).
  Both were found by running the scripted tests, which have one shard, with three. Random seeds found neither.
- **A write could have escaped `overtaking.rs`.** Had the handshake ended before the move, a client could send a write, close, and write the same block over a connection that was open already, all before the first had its lane.
  So the last reply is sent from the shard. This was seen in design, and has a test.
- **A relay's evidence was a bare descriptor,** which the node's thread could close while the shard still polled it. It is now shared.
- **The watchdog and the event loop's delay** looked only at the node's thread, which most guests had left.

## The NBD server's own cost

A Unix socket reports room whenever its client reads a reply, and tokio watches every stream for that. A VM's socket is now watched for room only after a write has had to wait. At 500 reads a second a shard then woke 3.2 times for each, against 3.4 and 3.5.
Its CPU time was no lower, on a loaded machine and with binaries that differed in other ways too, so the gain is small and unproven.

Reading a hot disk's socket on another thread wasn't built. At depth 128, all sends and receives together, the peers' included, are 20% of the shard's time for 4 KiB reads, and no function outside the kernel has over 5%.
So it could gain a fifth at most, less two wake-ups for each batch.

## Had `twenty` got slower since fa0616ac?

Probably, by about a quarter. In five alternate pairs on a loaded machine, 6488df60 had 0.70, 1.02, 0.77, 0.71 and 0.93 times its rate. Profiles of the two gateways' threads have the same shape, and the cause wasn't found.
