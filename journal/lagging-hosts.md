# Hosts that answer, but slowly

**The problem.** Among 600 nodes, a tenth of the hosts were short of CPU. They [delayed other hosts' guests](bugs/3702-slow-hosts-delay-other-gateways-writes.md) by seconds, and [failed some of their own](bugs/3703-a-starved-gateway-fails-its-guests.md).
Every rule for going round a late node had been tested with a frozen host or a slow drive. These hosts were neither: they answered everything, after 200 ms to 5 s.

**The rig** is `lagging_hosts` in the simulator, so times are virtual, and hosts are slow only by their round trips. No real node has run any of this. One healthy gateway has eight disks, each writing 16 KiB every 40 ms, and 8 MiB for dirty data.
Each slow host draws a new round trip every 5 s. Each rule was behind a temporary switch, and each figure is one run.

| Scene | Nodes | Slow holders; slow keepers | Their round trips | The others' | Reads | Length |
|---|--:|--:|--:|--:|---|--:|
| Calm | 16 | 3; 0 | 0.2 to 2 s | under 1 ms | no | 30 s |
| Busy | 20 | 4; 0 | 0.2 to 5 s | 30 ms | yes | 30 s |
| Fleet, seeds 0 and 1 | 60 | 8; 0 | 0.2 to 2 s | 30 ms | yes | 20 s |
| Two keepers | 20 | 4; 2 | 0.2 to 2 s | 30 ms | no | 20 s |
| Three keepers, with 16 MiB | 16 | 0; 3 | 0.2 to 2 s | under 1 ms | no | 30 s |

## Holders

The rules for a late holder were sound, but **the slow hosts set the standards that they were judged by.** A holder is overdue after four usual round trips, or eight usual writes.

- **R.** Only holders that keep a write waiting are pinged, so the "usual" round trip was the slow hosts' own. A ping now counts only if it took under 40 ms and the slack.
- **W.** Their writes drew out the usual time of a write. Those of a host that **lags** no longer count: one whose pings keep taking over 150 ms, and longer than the slack.
- **S.** The slack comes of the median round trip, and heartbeats don't feed that. So the same pings could make a calm cluster seem congested. While there is slack, nine members are now pinged at random, and overrule a median that is over twice theirs.
- **L, not kept.** A holder that stores anything counts as busy, and not as late. This made an exception of one that lags.

These are the p99 of writes in ms, and in brackets the MiB that repair copied until health was `ok`.

| Rules | Calm | Busy | Fleet, seed 0 | Fleet, seed 1 |
|---|--:|--:|--:|--:|
| None | 1,223 (38) | 3,301 (18) | 1,717 (8) | 1,449 (8) |
| S | 1,192 (37) | 3,428 (18) | | |
| W | 1,223 (38) | 3,423 (17) | | |
| L | 1,223 (38) | 5,522 (20) | | |
| S, W and L | 1,192 (37) | 3,571 (18) | | |
| R | 1 (23) | 142 (18) | 1,528 (12) | 1,110 (31) |
| R and S | 1 (23) | 109 (17) | 1,575 (11) | 740 (25) |
| R and W | | | | 336 (20) |
| R, S and L | 1 (23) | 185 (18) | 144 (19) | 709 (19) |
| R, W and L | 1 (23) | 157 (16) | 72 (12) | 293 (20) |
| **R, S and W** | 1 (23) | 178 (19) | 121 (12) | 167 (18) |
| All four | 1 (23) | 140 (17) | 112 (14) | 188 (19) |

So R is the root cause, and W matters once a fleet's disks have many slow holders. L adds nothing to those. S shows only in one seed, and may be noise there. It stays because [the window](#a-starved-gateway) needs a round trip that no late host has chosen.

**The cost in repair.** Where guests had waited, repair has between 0.6 and 2.3 times the work that it had. The fleet's 12 to 18 MiB are a fifth to a quarter of what its guests wrote.
With twice the memory, the old code had just got through the calm scene, and repaired nothing. The new goes round the slow hosts there too, and repairs 32 MiB of the 94 written, for no gain. Once memory is short, all disks pass a holder over until it is prompt again.

**Wrong guesses.** The bug's page suspected that a slow holder is never passed over because it isn't silent, which is L. From reading, we expected S to matter most.

## Keepers

**Two slow keepers passed for an overload.** A writer doesn't hedge while two keepers have long queues, since that would add to the others'. A slow keeper's estimate fades, so it is tried again every few seconds, and was then waited for in full.
Hosts that lag now count as having no queue. To know which do, a writer in a cluster of 12 or more pings its slow keepers.

| Two keepers | Writes over 250 ms, of 4,000 | p99, ms | All writes' seconds for commits; for memory |
|---|--:|--:|--:|
| As it was | 1,215 | 1,210 | 155; 757 |
| R, S and W | 478 | 1,236 | 480; 0 |
| And this | 28 | 200 | 136; 13 |

The holders' fix had uncovered it, since writes that wait for memory have little in flight, and a writer with under 30 KiB in flight always hedges.

**Three slow keepers leave no quick quorum.** The log then goes to its homes, if three of those answer a ping promptly, and looks about every 30 s whether it can come back. That is the move that it makes when its client leaves, so no rule of the log changed.

| Three keepers | Writes over 250 ms, of about 6,000 | Median, ms | Longest from the tenth second on |
|---|--:|--:|--:|
| As it was | 4,871 | 727 | 1,826 |
| R, S and W | 4,966 | 619 | 1,826 |
| And going home | 256 | 1 | 4 |

At home its appends share no messages with the gateway's other disks. That cost in CPU wasn't measured. Choosing five other keepers for all of a gateway's disks was only thought about: every node would have to agree that such a log is in place.

## A starved gateway

Here the gateway is the slow one, for 90 s, among 12 nodes and with 32 MiB for dirty data. One disk keeps 32 writes of 28 KiB going, and seven write five times a second. That gives what the fleet saw: a median of one round trip, and errors.

Write-back's window [never widened beyond 1 MiB](bugs/2057-gateways-crowd-each-other-out.md) once a transfer took 250 ms. At a round trip of 1 s that stores a third of a MiB a second, so memory fills. The disk with the longest tail is then over its share until its whole checkpoint ends, while the others go on.

- **The ceiling** is now twice the sampled round trip, if that is more. Pings wait in no drive's queue, so others' queues there still don't widen a window.
- **A trickle, not kept.** A disk that was over its share could write an eighth of what its checkpoint had stored, while any memory was free.

| Round trip; link | Rule | Errors | Median, ms | p99 | Longest |
|---|---|--:|--:|--:|--:|
| 1 s | as it was | 64 | 1,002 | 25,000 | 25,000 |
| | the trickle | 76 | 1,002 | 25,000 | 25,000 |
| | **the ceiling** | 0 | 1,002 | 1,002 | 12,085 |
| 600 ms; 4 MiB/s | the old window | 61 | 674 | 25,000 | 25,000 |
| | **the ceiling** | 0 | 1,045 | 10,847 | 14,928 |
| | both | 0 | 954 | 6,900 | 11,592 |
| 2 s | **the ceiling** | 31 | 2,002 | 22,137 | 25,000 |

On the narrow link the wider window costs the typical write half as long again. The trickle helps a little there, but not by itself, and spends the memory that is left for quiet disks.
Taking the round trip off each transfer's time was tried first. It came from the slack, which stops at 625 ms, so it helped at 600 ms and not at 1 s.
