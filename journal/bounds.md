# Nothing grows without bound

**The problem.** Outside testing broke the cluster three ways with ordinary use. Among 600 nodes, one that was being filled collected abandoned `Fetch` calls until its
control lane was full. With 1,000 snapshots, a `Free` passed 16 MiB and met an assertion. And 768 trims that were charged 0.3 MB cost 157 MiB. The simulator had found none of it:
its network had no limit on running requests, and its disks had four snapshots. [docs/bounds.md](../docs/internals/bounds.md) has the rules that came of this.

## Cancelling, and why that isn't enough

The first thought was to cancel every handler whose caller has gone. Reading the handlers showed three reasons not to; none of these was built and raced.

- A cancellation arrives on the connection that a full lane has stopped reading. So it can't be what keeps the lane from filling, and long calls have a fixed number of places as well.
- A merge or an append that is dropped has already queued its work for the drive. Its place in the lane was the only thing that bounded that queue.
- A takeover or a copy that takes longer than its caller waits would be cancelled every time, and never finish.

A source whose fetch is refused pauses and asks again. Failing the partition instead was rejected by reckoning: 600 sources would each list up to 4,096 copies to the newcomer every second.

| | Result |
|---|---|
| Real processes, 10,000 fetches sent to one node, before | it is `up` and doesn't answer `status` |
| The same, after | over 9,000 refused; it answers, and keeps its idle client's disk |
| Simulated, 24 nodes with lanes of 64 requests, `Fetch` put back as it was | the newcomer doesn't answer |
| Simulated once: 600 nodes, real limits, 120,000 objects, a newcomer slowed to 2 or 3 copies a second | answered every `status` and refused every second attach for a minute, while refusing about 440 fetches a second |

The last took four and a half minutes of CPU, so the test that is kept is the one with 24 nodes.

## Trims

Two ways were considered, and one built. A checkpoint could stop folding once it has used so much memory, which needs no estimate. But on a full cluster the trims that make room
may lie beyond that point, behind writes that can't be stored, and every partial checkpoint leaves a copy of the whole state in the log. So records are charged as they are appended, from
the inode pages that happen to be cached, and at the worst case otherwise. On real processes, 128 trims that each spare one block grew the gateway by 19.6 MB before, and 1.8 MB after.

The first version of that test passed on the old code: the peak that it compared against already included the node's start.
Since the gateway lost its huge pages there, the test has been run again with `Surcharges::charge` disabled. It fails then, with a growth of 18.6 MB.

## What the scaled-down seeds found

Of 570 such seeds, all passing, these many met each limit:

| Batches cut | Long calls | Cancelled | Pins | Lane full | Pending commands | One peer's requests | Queue full | Sweep backlog | Disks | Snapshots | Clones |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 570 | 558 | 544 | 542 | 408 | 374 | 337 | 325 | 268 | 249 | 156 | 58 |

Getting there changed four things in the system, and one in the scaling.

- A refused create or clone wasn't final: an earlier try of the same command could still publish its disk. The swarm had been written to tolerate that. The catalog now records the refusal.
- On a shard whose commits were sometimes slow, a half-made disk never lapsed, since each slow commit restarted its clock. With a limit of one disk, nothing could be created again.
- A delete that had already destroyed its disk's log was refused on repeat, as if the log had been lost.
- A relay that was full of long calls refused pings too. That is the likely reason why one seed took a working way round a broken link for dead; only long calls count now.
- Probes wait for a call back on their own lane. Scaled down while the number of neighbours wasn't, the lane deadlocked and every node called itself sick. The real lane has room for a hundred times the
  probes that can be under way, so it is left unscaled.

The test of absurd requests once passed for nothing, after another change moved a field that it read its target's id from. It now sends a sane request too, which must take effect.
