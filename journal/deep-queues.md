# Requests that are queued too deep to be seen

The drain has since been [rebuilt around one rule](request-time.md). The spool is as described here.

**The problem.** No request may wait more than 30 s in an outage. An NBD connection holds about 8 MiB of running requests, and
[reads 8 MiB more ahead](queued-requests.md) to learn when they came. The rest stay in the socket or with the client, and each
16 MiB or so waited 25 s more. An outside test saw 64 writes of 1 MiB wait up to 126 s. With many connections each has less memory. On
five real nodes with four frozen, and 43 connections flooding one gateway, the last of 64 such writes failed after 350 s.

**What makes it possible.** A request may also fail when *its disk* has been out of service for 25 s, whatever its own age. And all that
a connection hasn't seen was sent after it stopped reading. So 25 s after that moment, the oldest unseen request may be due, and every one may fail.

**The rule** (`nbd/src/backlog.rs`). At that moment, if nothing is succeeding, the connection reads on and refuses each request,
throwing its payload away. It leaves a few requests running meanwhile. If one succeeds, the refusals stop. If none has after
2.5 s, they fail too, and whatever comes next has its own 25 s. In the same test every request now fails between 25 and 30 s.

**Other options,** all only thought about.

- *Fail everything at once for as long as the outage lasts.* Simplest, but something has to notice the end, and until it does a request
  that is sent to a healthy cluster fails. A flush is no probe for that: it succeeds while one object's holders are all gone.
- *Fail fast in the gateway.* The front ends would need no clocks at all. But then one unreadable block would fail a guest's journal writes.
- *Refuse until the client falls silent.* A client that replaces each failed request never does. And one that has had all its errors, and
  tries again as the cluster returns, would be refused. Leaving a request running cures both: the client can't have all its answers before the refusals end.
- *Spool the queue to a drive.* Its size would be the client's to choose. We built it later all the same, with a bound: see below.

**That left two holes.** On a paused clock, 128 MiB sent over a link that takes 10 s for them waited up to 84 s, since the refusals stopped after 2.5 s. And after two seconds of service
the count started again, so what was still unseen then waited through the next outage too. It had to start again: otherwise a client that always has a deep queue, such as `qemu-img convert`,
would get errors from short stalls that merely add up to 25 s.

**No rule about the socket closes the second.** Say that an outage lasts 20 s, lifts for 2, and returns. One client queued 80 MiB at the start; another keeps 32 MiB queued, and refilled during the lift.
The node reads the same bytes at the same times from both. The first must have its errors by 30 s, and the second none before 45 s. Only reading the whole queue, while it waits, tells them apart.

**So the queue is spooled** (`nbd/src/spool.rs`). What a stuck connection has no memory for goes to a file without a name, and each request is then timed from when it came. A connection gets up to 512 MiB,
the most that QEMU can have in flight. Nothing is spooled until a connection has been stuck or [slow](#a-queue-that-crawls) for a second, so it costs nothing while requests flow. Both tests now fail every request between 25 and 30 s.

**The same test on real nodes found a third hole.** It used a limit on the disk's rate to make the queue outlast the lift, and its requests failed after 41 s. Three seconds without a success showed an outage
only on a disk that had no limits at all. Now they do unless the limits have held a request back in that time. That covers vhost-user too.

**Beyond the spool,** or when the drive has under 2 GiB free, the node is as blind as before. It then takes the side of the time limit: the disk's times out of service add up while that queue lasts, and at 25 s
it is refused. The refusals go on until the link has brought the last request, since none can be answered before it has come.

**Also only thought about.**

- *Add outages up for every deep queue,* with no spool. Ten lines, but two stalls of 13 s would then break a guest none of whose requests had waited longer.
- *Hold replies back after an outage,* so that a client stops refilling and the end of its queue shows. It delays answers that are ready, and fails for a queue that outlasts the lift.

**Found on the way.** Over vhost-user, where the whole queue can be seen, a request of more than 1 MiB goes a piece at a time, and each piece had
its own 25 s. In a test on a paused clock, one of 2 MiB waited 45 s. It is now timed from its start.

## A queue that crawls

A fault can slow a disk without stopping it. Each success then excused the overdue requests behind it, and kept an NBD connection from reading ahead. On a paused clock, 128 writes of 1 MiB
served 300 ms apart succeeded after up to 38 s. A vhost-user ring went past 30 s too.

**Successes now buy 2 s, and no more** (`turns/src/outage.rs`), unless the operator's limits are at work. The time that those cost doesn't count once they are lifted, either.

**A full connection reads ahead when it is slow** (`nbd/src/pace.rs`): when, for a second, it has taken over 250 ms to finish as many requests as it runs at once. Any quicker, and QEMU's deepest queue is
served in 16 s. We count against what is running, and not in bytes a second, because a client that is slow to take its replies would look like a slow disk.

**The price.** The node can't tell a fault from overload. So a client that queues more than 27 s of work on a disk without limits gets errors, and a deep queue served at under about 30 MB/s is spooled.

**A wrong guess.** Successes 2 s apart mustn't add up to an outage, or new requests would be refused with the old. We first stopped refusing any queue that is all in sight, but a slow link needs that:
its requests then failed after up to 36 s. Now such gaps count as service, while the queue is in sight.
