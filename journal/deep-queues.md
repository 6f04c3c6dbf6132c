# Requests that are queued too deep to be seen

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
- *Spool the queue to a drive.* Its size would be the client's to choose.

**An outage that lifts for a moment** is still one outage, if it gave less than a second of service in all. With more, the count starts again.
Otherwise a client that always has a deep queue, such as `qemu-img convert`, would get errors from short stalls that merely add up to 25 s.

**What is left to physics.** The refusals can't go faster than the client's link delivers the requests. A queue that takes more than 2.5 s
to transmit is not all answered in time, and what remains of it is timed afresh.

**Found on the way.** Over vhost-user, where the whole queue can be seen, a request of more than 1 MiB goes a piece at a time, and each piece had
its own 25 s. In a test on a paused clock, one of 2 MiB waited 45 s. It is now timed from its start.
