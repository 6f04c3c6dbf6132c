# Writes that a dead NBD client left queued

**The problem.** A connection that has used its allowance stops reading, so it can't see its client hang up. If the client came
back through the same node, its new writes started at once and the old ones after them, on top. Found by reading the code, and
shown by `a_vanished_clients_backlog_never_lands_on_its_successors_writes`. On three real nodes over TCP, with two
paused while one client queued 540 writes and closed and another wrote one of those blocks, the answered write was lost in 3 trials of 3.
With the wait below it was kept in 3 of 3.

**Options.**

- *Ask the socket whether its peer has gone* (thought about only). Over TCP the FIN waits behind the unread data, and a polite
  client closes its half while it still wants answers.
- *Close older connections when a new one comes* (thought about only). Multi-conn forbids it.
- *Have the newcomer wait* (built). It starts nothing while a connection to the same disk that was out of room may be dead. The doubt
  ends when that one closes, catches up, is waiting to write, or has sent two replies 250 ms apart: the first would have drawn a reset.

**The price.** A connection opened beside a saturated one waits about that long, once, or for as long as the disk is stalled.

**A connection that was open already** doesn't wait. For its sake, one that has been stuck for a second [reads ahead](queued-requests.md), and drops its
queue if the stream ends without a goodbye. That is when a multi-conn client would give up on one socket and retry on another.

That was not enough. In an outside check of 3d0779b, a queue longer than the read-ahead (2,500 writes of 4 KiB, or 16 of 1 MiB) overwrote answered writes in 7 cases of 8.
So a stuck connection that can't see the end of its stream now **challenges** its client before it starts anything more: it sends one byte of the next reply, waits 250 ms, and sends another,
which fails if the first drew a reset. Only thought about: making every other connection wait, which deadlocks when two are stuck; and sending the byte before there is a reply,
which could stop a client that is in the middle of sending.

A review of that found that under TLS both bytes stayed in a buffer, that one finished piece of a long write called the challenge off, and that a client
which didn't read could hold newcomers up for ever. Each has a test in `nbd/tests/nbd/vanishing.rs`.

**What none of these covers,** for a connection that was open already: a queue that never stood still for a second, and the rest of one long write that has begun. An outside check of 0e18636 lost answered writes in both ways:
behind one write of 32 MiB in 7 cases, and in outages of half a second in 2. Nor does anything cover a client's
host that goes silent and sends no reset, if its packets arrive later. NBD gives a server no way to tell such a write from a new one.

**A wrong guess.** The first test passed on the old code: the end of the stream came straight after the queued write, and was
read before that write had begun. It takes a backlog that fills the connection a second time.
