# Lasting connections

**Problem.** Each lane to each peer had a connection of its own, from each of a node's two threads, which closed after 25 s without a call. A disk has
objects on every host, so among 600 a node held 3,100 sockets and [opened 19 a second](scale.md), often in a guest's path.

## What was chosen

One lasting connection to each peer, which all lanes share (`crates/os/src/peer`). A gateway with guests opens them ahead of need, one every 40 ms.
The lanes existed for three reasons, and each is met in another way:

- *A small message waits for little bulk.* Lanes take turns in segments of at most 66 KiB, and `TCP_NOTSENT_LOWAT` keeps the kernel's backlog to 32 KiB.
- *A full lane blocks no other.* The server always reads, and each lane has a window of 256 KiB, as in HTTP/2.
- *Bulk stays off the thread that serves guests.* Only in part. A lane that sends one call in 21 to a peer, for three rounds of 256 calls, gets a dedicated
  connection, on the same threads as before. Calls move to it once its handshake is over. So a cluster of ten works as it did, and among 600 a gateway
  has dedicated connections to its keepers. The rest of its write-back is encrypted on its own thread, one segment for each look at the sockets.

Probes keep their own connections, since they exist to find paths that lose large packets.

Only thought about: connections that carry requests both ways, one for control and one for data. They need the same number of sockets, and also a rule
for two nodes that dial each other at once, and a hand-over between threads for every read. HTTP/2 from the `h2` crate has the windows, but wants a stream
for each call, while back-pressure here is by lane.

## What it costs

- A lost packet on a shared connection holds up all its lanes until it is sent again.
- The holder's thread reads shared connections, so a control call on one crosses threads twice.
- In a large cluster, one thread encrypts all of a streaming disk's writes, since no holder gets enough of them to earn a connection.
