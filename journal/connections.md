# Lasting connections

**Problem.** Each lane to each peer had a connection of its own, from each of a node's two threads, which closed after 25 s without a call. A disk has
objects on every host, so among 600 a node held 3,100 sockets and [opened 19 a second](scale.md), often in a guest's path.

## What was chosen

One lasting connection to each peer, which all lanes share (`crates/host/os/src/peer`). A gateway with guests opens them ahead of need, one every 40 ms.
The lanes existed for three reasons, and each is met in another way:

- *A small message waits for little bulk.* Lanes take turns in segments of at most 66 KiB, and `TCP_NOTSENT_LOWAT` keeps the kernel's backlog to 32 KiB.
- *A full lane blocks no other.* The server always reads, and each lane has a window of 256 KiB, as in HTTP/2.
- *Bulk stays off the thread that serves guests, and small calls stay on it.* Worker threads have the shared connections. A lane that sends one call in 21 to
  a peer, for three rounds of 256 calls, gets a dedicated connection, on the same thread as before. Calls move to it once its handshake is over. So a cluster
  of ten works as it did, and among 600 a gateway's appends go straight to its keepers.

Probes keep their own connections, since they exist to find paths that lose large packets.

Only thought about: connections that carry requests both ways, one for control and one for data. They need the same number of sockets, and also a rule
for two nodes that dial each other at once, and a hand-over between threads for every read. HTTP/2 from the `h2` crate has the windows, but wants a stream
for each call, while back-pressure here is by lane.

## Which thread has them

The first version (eaab263) kept the shared connections on the node's own thread. The guess was that in a large cluster most messages are small, and cost less to send
than to hand over. That is true of the process, and beside the point: the node's thread is what runs out. These are `kelpie bench host` on one gateway of 60 nodes on one machine,
with a host frozen half-way, from one build, interleaved. CPU is the gateway's, and includes filling the disks.

| | Its own thread, CPU-seconds | All its threads | Durable-write p99 before the fault, ms |
|---|--:|--:|--:|
| A connection for each lane | 17.4, 22.8 | 32.5, 39.8 | 563, 31 |
| Shared, on the node's thread | 27.2, 33.4 | 30.8, 37.4 | 4,698, 20 |
| **Shared, on workers** | 16.8, 19.0 | 36.0, 37.6 | 500, 8 |

The first runs were at a load average of 57 to 80 on 32 cores, and the second at 24 to 44, so the waits show only who breaks first. In its first run the loser fell 30 s behind.

Among ten nodes the machine was too busy to show whether the main number has moved. At a load average of about 85, in two interleaved pairs, p99 after the fault was 141 and 892 ms with a
connection for each lane, and 1,091 and 125 ms with the workers. I/Os per CPU-second were 2,105 and 2,338, against 1,956 and 2,118. That may be a real loss, or the larger batches
of the runs that waited longer for a core. It needs a quiet machine.

## What it came to

With all of 300 nodes on one machine as gateways (`scripts/crowd --nodes 300 --disks 600 --rate 200 --light`), a node had 611 sockets to peers, and at most 638, and opened none under load.
That is two for each peer and about a dozen more. Going from 168 sockets to 610 took 4 MiB, and no CPU that showed. 600 nodes couldn't be started on that machine, which was busy.

## What it costs

- A lost packet on a shared connection holds up all its lanes until it is sent again.
- A read on a shared connection crosses threads twice at its caller. A control call does so at both ends, since the holder's thread reads such connections.
- Connections last, so a node that has once called everybody keeps their sockets though it is idle.
