# The inner bounds, at 6fad4a4a

An inventory of the queues and messages that a user never meets. [The manual](../docs/internals/bounds.md) has the others, and [another entry](bounds.md) the reasons.

## Memory

| Beyond the cache | MiB | |
|---|--:|---|
| Guests' requests under way, and their replies | 64 | vhost-user guests' relays are NBD clients |
| Other nodes' requests that are running | 112 | the five lanes of guests' data, for shared connections and again for dedicated ones; the other lanes' requests are small |
| Long requests partly received | 48 | |
| Long replies, from the drive to the socket | 32 | |
| The stores' leaves, edits and extents | 64 | |
| Inode pages that checkpoints are rewriting | 96 | added later, and not in the 512: only a node that stores many large inodes at once reaches it |
| Recovery's 16 fetches | 32 | |
| The keeper's list of records, its cleaner, and spare buffers for files | 32 | an allowance; a reread briefly adds one segment, of up to 32 MiB |
| The program, its threads and its connections | 48 | an allowance |
| Freed, but not yet given back to the kernel | 80 | an allowance: beyond the cache plus 160 MiB, all is given back after each 32 MiB of growth |

These and the cache are for the whole node, however many `--gateway-threads` it has.
Where a bound is shared, everybody may have one request beyond it, so that nobody waits for another's. What a node sends shares its buffers with the cache, except for NBD replies that have to wait for their client.

## Disks and front ends

| What | Bound | At it |
|---|---|---|
| The same, in its checkpoint and not in objects (twice `snapshots_per_object`) | 128 | the older half are stored |
| Patches to its inode, in its checkpoint; the pages that they cover | about 640 KiB; 16 MiB | the pages are stored |
| The wait for write-back of a disk that has made three small checkpoints in a row (`write_back_round`, `small_checkpoints`) | 60 s, or 1 MiB | it is written back |
| Trims beyond that while the cluster is full | 16 MiB of charges a disk | wait |
| Clean blocks and inode pages | the other half, and 4 MiB of pages at least | dropped |
| A log record of data; a staged object | 256 KiB; 1 MiB | cut |
| Staged writes on their way from one node | 2 to 32 MiB, and as much again of quiet disks' | wait, [by turns](../docs/internals/objects.md#turns) |
| A disk's records sent and not committed | 8 MiB | wait |
| NBD requests and replies in memory | 64 MiB, and [8 to 64 KiB](bugs/1884-many-guests-outgrow-memory.md) for each connection. Of what the others leave, a connection has an eighth, and all those of one URL a quarter | the socket isn't read, until the connection has been stuck, [slow](deep-queues.md#a-queue-that-crawls), or full of reads or short requests for a second |
| A stuck or slow NBD connection's further requests, in a file without a name in `--data` | an eighth of what the others leave of 4 GiB, so 512 MiB at most, while the drive has 2 GiB free; 256 KiB of memory | the socket isn't read, and [outages add up](bugs/77-outages-add-up.md) until the end of that queue has been served |
| A long read's simple reply, in such a file | the same 4 GiB, by the same rule; 4 pieces of 1 MiB on their way to or from the drive | it is streamed, and a failure midway [ends the connection](bugs/142-long-read-hangs-up.md) |
| Times when an NBD client's requests were [not being timed](request-time.md) | 300, in 24 KiB | the oldest, which no longer matter, are forgotten |
| Pieces of 1 MiB running on an NBD connection | 256, and 64 refusals in an outage | the same |
| Runs of the dirty map that one request for extents looks at | 1,024 | the answer is cut short |
| Threads that close what a Unix socket's clients have left | one for each socket | it accepts nobody meanwhile |

Any trim is charged 8 bytes for each slot that it spans, holes too, since a successor must look at them all. Likewise a 4 KiB write to a part of the disk that no other has touched is charged for the inode page
that may have to be copied. The first 1 MiB of pages in each checkpoint is free. For the pages that were patched earlier, a checkpoint that stores the inode [takes a loan](bugs/4246-group-takes-the-guests-memory.md).

## Calls

A dedicated connection belongs to the thread that uses it, and the shared ones to one or two workers. A saturated thread offloads long sends and copies to a pool, which has a thread for every two cores, up to eight, for each [class](../docs/installing.md#priority-on-the-network). Heartbeats have a thread and a socket to themselves.
A node has one lasting connection to each peer, which all lanes share. So that a small message waits for little bulk there, lanes take
turns in segments of at most 66 KiB, the kernel holds 32 KiB unsent, and each lane has its own flow control. A lane that sends
one call in 21 to the same peer gets a dedicated connection too, as a gateway's appends to its keepers do, and every busy lane in a small cluster.
A lane that has only ever called eight peers or fewer has one to each, after its first 48 calls.

A lane that is full isn't read, which pushes back on callers. For the control lane that would be a disaster: the node
would go on sending heartbeats, and answer no question about its disks. So every kind of call has a `Handling`:

- **Short** calls wait for the node's own drive, or for seconds at most. They are never cancelled, because the drive's work
  can't be: a call keeps its place until that is done, so no queue grows behind a slow drive.
- **Long** calls wait for other nodes. Each kind has `long_calls` places on a lane, and all kinds together can't fill it.
  `Disk`, `ReadSnapshot`, `Catalog` and `Salvage` may be taking a log over, so they run to their end, as do `CheckSocket` and `UpdateSocket`.
  The voters' calls that a node relays have as many places for each address, so that those for a silent one hold up no others.
- **Cancellable** calls are long ones that end when their caller times out, drops them or loses its connection: `Fetch`,
  `FindLeaks`, `CheckRegion`, `Survey`, `Examine`, `ForwardedRead`, `HandOver`, and each of those kinds that is being relayed.

| What | Bound | At it |
|---|---|---|
| A request or reply (`message_bytes`) | 16 MiB | that call fails with `TooLarge`; a frame that claims more ends its connection |
| Bytes queued for one peer on one lane | as above | quick calls fail, and long ones wait |
| A lane's requests on their way over a shared connection, or unread at its end | 256 KiB | they wait in that queue; a caller that sends more is cut off |
| Bytes that have left those queues, but not reached the socket | 1.25 MiB on each connection, of which 272 KiB are a copy | the rest stay queued |
| Dedicated connections that a thread makes for one lane | 16 | other peers' calls stay on the shared ones |
| Requests on their way to the thread that sends them | 256 MiB of bulk, mostly shared with the dirty map, and as much of the rest | the same |
| Running requests from all peers, at 2 KiB each plus their bytes | as above, for shared connections and again for dedicated ones | the lane isn't read |
| Running requests from one peer on one lane (`requests_per_peer`) | 1,024 on each connection | that lane of it isn't read |
| Long calls of one kind on one lane (`long_calls`) | 128 | refused as `Busy` |
| Replies unsent on a connection's lane | 4 MiB, and those of its running requests | it isn't read, and after 5 s is closed |
| Replies of 32 KiB or more to reads, until they are sent | 32 MiB; a caller has a quarter of what the others leave, and one reply at least | that caller's reads wait |
| Long requests partly received, on a lane | 8 MiB, and one request | wait; one that stalls is cut off |
| Unfinished handshakes | 512, or an eighth of the limit on open files | the busiest host's oldest is dropped. A caller has 5 s to begin one, and 60 s to end it |
| Searches of the whole cluster; for a way round a link | 4; 16 at once, or 2 in [congestion](../docs/internals/bounds.md#short-of-cpu) | skipped; wait |

| Message | Its size is bounded by |
|---|---|
| `Merge`, `Free`, `Offer`, `Recall` | cutting at 256 KiB (`batch_bytes`). One item may be larger: an object, the pins of one object (2.3 MB), or a checkpoint |
| `Append` | cutting at 512 KiB, plus one record. A record's head may have 8 KiB |
| `Brief`, `ReadMark`, `Disk`, `Catalog` | `checkpoint_bytes`, 10 MiB. A `Brief` with over 256 KiB leaves the control lane. A command may have 2 KiB |
| `Ask` | about 40 bytes for each record in the tail, which the disk's memory bound and `pending_commands` limit to about 250,000 |
| `Read`; `Stage`, `Resend`, `ForwardedRead`, `ReadSnapshot`; `Export` | one object, or 32 blocks of several short reads; 1 MiB; 128 KiB |
| `Inspect`, `Confirm`; `Compare`; `FindLeaks`; `Verify` | 1,024; 4,096; 512; 256 items |
| `Outrun`, `Missed`, `Unwritten`; `Doubt` | the pins of one object; the partitions of one checkpoint, or of one node |
| `Report`, `Holdings`, `FindNameless` | the logs that one node keeps |
| An epoch; a heartbeat | the members, whom only the secret admits; 1,200 bytes |

## Background work

| What | Bound | At it |
|---|---|---|
| Appends waiting to share a message to one keeper | 30 KiB of small ones and 512 KiB of large; 1 ms | sent |
| Logs that are moving to their gateway's keepers | 2 a node, for 10 s each | the others wait |
| A keeper's pointers to logs elsewhere | one for each disk that it is a home of, or has lately kept | one is looked at every 5 s, and [dropped if needless](../docs/internals/log.md#where-a-log-lives) |
| One log's large appends in a keeper's queue, while other logs have small ones. All copies of committed records count as one log's | 1.25 MiB | they wait, for 250 ms at most |
| Records that a node's takeovers are fetching | 32 batches, 16 for one log | they wait |
| A keeper's queue for its drive | 64 MiB, and 1 MiB for small records | refused, and the writer tries other keepers |
| A keeper's files | about seven times the peak of live records in the last 2 minutes (30 s on a drive that is nearly full), plus 16 MiB | records wait for the cleaner |
| Write-back on the network | 1 to 24 MiB a node, as much again if it is urgent, and 8 messages a holder for each disk | waits, by turns |
| A store's queued changes | the lanes that bring them, and the 24 fetches | callers wait |
| A node's [drives](../docs/drives.md) | 64 | refused |
| Copies being moved between them; objects that wait to be united | 4, by 512 KiB; 65,536 | wait; left to the next pass |
| The [stores](../docs/internals/store.md)' cached leaves, edits, extents and spare pages | 64 MiB for a node, and 200 MB for each TB that it holds | leaves are dropped, edits flushed, fewer extents listed, holes punched |
| Fetches that a node runs; asks for; asks of one node | 8, 8 more while it fills quickly, and 8 for guests; 24 in each of three passes; 8 in each | wait |
| Copies listed for recovery at a time; doubted partitions | 4,096; one entry for each of 262,144 | cut |
| Block masks worked out at a time, to free snapshots (`pins`) | 131,072 | cut |
| Objects waiting to be freed, for a disk (`sweep_backlog`) | 262,144 | dropped, and found later by the holders' audits |
| Hints about where logs are; past epochs | 4,096 of each kind; 32 | dropped |
| What a node checks at once | 4 regions of 256 GiB, each with calls to 64 holders | dealt out to other nodes, or waits |
| Shared copies that a holder remembers having read for a check | 262,144, for 10 minutes after its last call | read again |
| Takeovers of disks' logs | 256 at once, or 4 in [congestion](../docs/internals/bounds.md#short-of-cpu) | wait, in order |
| Adoptions; catalog chores; disks surveyed | 32, or 1 in congestion; 16; 256 at once | wait |
| Nodes that a pass of recovery compares with | 8 at once, besides those that are overdue | wait |

## Congestion

When hosts lack CPU every node is late, and whatever is done about a late node makes the others later. So each node keeps the median of its peers' latest round trips, for calls that wait for no drive.
Its **slack** is 8 times what that has over 20 ms, and 5 s at most. It is **congested** from a median of 50 ms. One slow or dead node doesn't move the median, so a healthy cluster has no slack.

| With slack | |
|---|---|
| Pauses between tries, and hedges | are longer by the slack, and by a quarter of it |
| A node counts as silent, or a call as lost | later by the slack. Once eight peers bear the median out it is four times that, since voters and shards' owners have the longest queues, unless heartbeats have had the node marked down |
| Takeovers, adoptions and searches for a way round a link | queue, as in the tables above. Adoptions and passes of recovery pause first, and no connection is made ahead of need |
| A guest's 25 s, and the 2 s of `status` | don't change |

These hold at any load:

- Calls that wait for one node share their pings, and their questions about whether they are still running.
- A drive has stalled only if it holds an operation itself. A write that is late for want of CPU marks nobody down.
- After an epoch with new hosts, further ones wait to share the next: 50 ms for each member beyond 20, and 10 s at most.
- `status` advises giving up no host whose heartbeats any node hears, nor, in congestion, one whose heartbeats nobody misses.
