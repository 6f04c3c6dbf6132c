# One rule for a request's time

**The problem.** A request may fail only when it has waited 25 s, or its disk has been out of service for that long, and must be answered within 30 s. [Two](queued-requests.md) [earlier](deep-queues.md) entries tell how that was patched, case
by case. Each patch left a hole: bugs 71, 72, 76 and 77.

**The rule** (`turns/src/outage.rs`, for both front ends). A request fails once it has waited 25 s, not counting time spent waiting for its client or for the operator's limits, or once its disk is out of service.
That means that a request has timed out, and none has succeeded for 25 s. The volume times a request that never had to queue.

- The rule is applied as late as it can be. While others succeed, a request gets 2 s more. In an outage, one whose age is known keeps its own 25 s.
- Limits stop the clock only once they have been at work for 10 s, and then from when they began. No request fails by its age during a shorter spell, but that spell counts afterwards. A volume says that it is throttled for 3 s after
  each request that was held back, so short spells would otherwise add seconds of an outage to the 30.

## What the node can't see

QEMU keeps all but 16 requests to itself, and a queue may outgrow the spool. So when its disk is out of service, an NBD connection that [may have such requests](bugs/245-young-request-fails-with-an-old-one.md) **drains** (`nbd/src/backlog.rs`): it tries new requests for half a second, then refuses what it reads, with one request
left running to notice the disk's return. It keeps the client's last answer back until that has been quiet for 0.3 s. So a client that has had all its errors, and tries again, has a fresh 25 s.

**That passed every test, and failed a real QEMU.** Version 7.2 completes no request while an earlier one's coroutine is waiting on the socket. So with one answer kept back it sent nothing, and 64 writes still took 103 s. A client with
structured replies, which QEMU always asks for, now has all its requests failed, the one that is left running gets 30 to 50 ms, and what it sends within 0.3 s of its last answer is drained too. After each such batch, up to 256 requests are refused at once, which gets through at least 4,096. It drains too once its window has been full through [25 s of outages](bugs/306-qemus-outages-add-up.md) with short lifts between.

A queue beyond the spool may all be as old as the moment when the node stopped reading. It is drained once the disk has spent 25 s out of service since then, or 17 s on a slow link, unless [its end has been seen](bugs/77-outages-add-up.md). Draining can fail new requests on a disk that is slow: bugs [245](bugs/245-young-request-fails-with-an-old-one.md) and [246](bugs/246-slow-disk-is-refused.md).

**Thought about only:** deleting the spool, and giving each request 25 s from its start. A queue that outlasts a lift would then wait 45 s, which several tests forbid.

## The check

`crates/host/nbd/tests/nbd/schedules.rs` plays random outages, lifts, depths, windows and speeds of reading on a paused clock, and judges each answer by the promise's words. It fails the code from before this rule. It excuses three things,
and 0.4 s for the node to notice that an outage of over 25 s has ended:

- an early error for a queue beyond the node's sight, once outages have added up ([bug 77](bugs/77-outages-add-up.md));
- the same for QEMU, if its window was full in each of up to three earlier outages, and it has had under 256 answers since ([bug 306](bugs/306-qemus-outages-add-up.md)). In return, what QEMU holds back must be answered within 30 s of when it was made, lifts or not;
- up to a second more for a queue beyond the node's sight that has flowed for over 2 s ([bug 78](bugs/78-deep-queue-is-late.md)).

It has no limits, no slow link, no slow disk and only one connection.

It found three faults in our first draft. In a drain that went on, the request that was left running could be an old one, and waited its own 25 s. A write could be stuck behind the read that was left running. And a drain that a lift had put off came too late.
A test on real nodes found a fourth: overdue requests are charged to the disk's limits as they start, which then seemed to excuse those behind them.
