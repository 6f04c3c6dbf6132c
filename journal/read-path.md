# Making reads cheaper

One disk's 4 KiB reads were limited by its gateway's thread, and the aim was three times as many. We got about twice. The rules that came of
this are in [docs/objects.md](../docs/internals/objects.md#how-a-gateway-reads).

All figures are from fio over NBD to six nodes on one 32-core VM, with a 1 GiB disk and `--cache-size 64M`, so that 98% of reads missed the cache. Other work
kept every core busy throughout. Most runs were therefore made in the real-time scheduling class, and one binary still varied from 60,000 to 83,000 reads a second.
Trust the ratios and the counts more than the rates, and no difference of under 20%.

## Where the time went

| Step | Gateway's thread, µs a read | Calls to holders for 100 reads | Reads a second |
|---|--:|--:|--:|
| f926cf4 | 22-33 | 48 | 30,000-44,000 |
| Shared messages, smaller futures, fewer copies into the cache | 12-16 | 14 | 60,000-83,000 |
| The same, with large messages on worker threads | 17-19 | 22 | 53,000-59,000 |
| And a deep queue's reads begun together | 11-16 | 9 | 61,000-88,000 |

- **Shared messages alone gained nothing that we could measure,** though they cut the calls to a quarter. The profile then showed a seventh of the thread copying each request's
  future, and missing the processor's cache in it. An `async fn` keeps room for a future both as its argument and where it is awaited, and five such wrappers were nested.
  With `env/racing.rs` a request's state is 3 KB.
- **Filling the cache** took about 5% of the thread, for blocks that were never read again. Hence the rule of the second miss. We didn't measure what that costs in hits on skewed loads.
- **Worker threads made it slower at first.** Replies came back in smaller groups, so new reads left in smaller groups, and each message wakes a thread. Waking was a
  third of the profile. We tried waiting a few turns in the holders' client (64,000-70,000, and a confirmation round for every 29 reads), and before a read begins
  at all (72,000-88,000, and a round for every 39). The second stayed, also because it leaves a quiet disk alone. The first was only a switch in a scratch build.
- **A timer wheel of our own** was the first guess, and wasn't built. Timers were 2 to 3% of the profile, and setting one caused almost no system calls.

What is left is flat: waking other threads and processes (15 to 30%), the kernel's copy to the client, checksums (4%), and a dozen small allocations.

## Which thread gets a large shared reply

d83ad9b keeps them on the node's thread, and 0088668 takes that back. There, it made 53,000-78,000 reads a second for 55-66 µs of all the nodes' CPU each. By the
worker threads it made 72,000-88,000, for 68-79 µs. We took the rate, and the rule that appends never queue behind a long reply. Only a deep queue pays the difference.

## Against f926cf4

Ranges of two to four runs of 2 s, taking turns.

| | f926cf4 | d924209 |
|---|--:|--:|
| Uncached 4 KiB at depth 128, a second: tmpfs | 30,000-42,000 | 61,000-75,000 |
| The same on the drive | 27,000-28,000 | 60,000-64,000 |
| Uncached at depth 1, median µs: tmpfs | 140-220 | 214-236 |
| The same on the drive | 244 | 276-292 |
| Cached at depth 1, median µs | 34-49 | 154-158 |
| Cached at depth 128, a second (fio is near its own limit) | 93,000-144,000 | 109,000-112,000 |
| 1 MiB in order, MiB/s | 625-719 | 968-1,062 |

A lone read is slower than it was, because of the [confirmation round](reads-without-leases.md). Asking the holder before the keepers hides some of that, but the thread still has two more messages to send.

## A boot storm

67 clones read the same 256 MiB through one gateway with a cold cache, 128 KiB at a time and four deep, in the ordinary scheduling class.

| | f926cf4 | d924209 |
|---|--:|--:|
| Seconds | 38.4 | 18.5 |
| p99, ms | 558 | 66 |
| Calls to holders | 62,000 | 1,400 |
| CPU-seconds of all nodes | 38 | 14 |

Two thirds of the gateway's time is now the kernel's, mostly copying to the clients' sockets. Clones that miss a block wait for the fetch under way and then look in the cache again. That needs no way to hand
blocks or errors from one read to another, and a fetch that fails or is given up only sends the others off to fetch for themselves.

## A slow holder

The estimates in `peers` halve every 2 s while a node is avoided, and a call that lost a hedge used to be dropped at once, so it counted as 2 ms however slow the holder was. Some guest
therefore met a slow drive again every few seconds. Now the losing call runs on for 250 ms, and the holder goes on probation. In the simulator, with a drive that takes 20 ms, one read of 6,000 in a minute is delayed.

On real processes, with 1,000 reads a second and a holder frozen, the longest read of three runs took 4, 5 and 50 ms. We didn't find the cause of the 50. Runs with no fault had waits of 20 to 40 ms too.
