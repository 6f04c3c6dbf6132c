# Bug 78: a deep NBD queue waits over 30 s

Status: partly fixed.

Harm: stop.

Known issue: **Overload.** If a request is held where the node can't see it (inside QEMU, in a very long queue, or on a slow link), it can be answered more than 30 s after the guest queued it. Allow for that in the guest's timeouts.

In full: an NBD request can be answered more than 30 s after it was queued, if the node couldn't see it for part of that time: its link took 30 s to bring it, or over 10 s with no room to spool; or it was in a queue that kept moving, beyond the spool or inside QEMU; or QEMU held it back through lifts that served 256 others, or through four lifts; or QEMU held it back behind some 10,000 others.

## How it showed

128 writes of 1 MiB, on a link that takes 10 s to bring them and with no spool, waited up to 37 s in an outage. The test of that accepted 40. With no fault, over half of 4 million queued requests were unanswered after 45 s.
Reviews added QEMU's own queue: 4,096 writes waited 110 s, and what it held back through a lift got a fresh 25 s.

## Cause

The node stopped reading when its memory was full, and started to refuse the queue only after 25 s. While a queue flowed, it didn't look down it. And it gave each of QEMU's batches 40 ms, and forgot their age at any success.

## Fix

- **A slow link.** If a queue outgrows the spool on a link that has been bringing under 128 MiB a second, the node starts to throw it away after 17 s of outage, and holds the errors until 25 s (`nbd/backlog.rs`).
- **A queue that keeps moving** is read ahead and timed once the connection has been full for a second, unless it is of long writes (`nbd/read_ahead.rs`).
- **A lift.** What QEMU sends is timed through the [latest stalls](306-qemus-outages-add-up.md) since its window filled (`nbd/window.rs`). The limit of 30 s used to give way here, against the order of the promises.
- **QEMU's batches.** After one has had its moment, up to 256 requests are refused at once.

## What is left, and why

A reply needs its request's cookie, which comes only after all the bytes in front of it. And QEMU sends a request only when another has been answered. So if a link takes over 30 s to bring a queue, or a client queues more than any server can
refuse in the time, no server is on time. That holds however soon it starts.

Short of that there is a choice, since the node doesn't know how much is out of its sight. To be in time for the longest queue that it could still refuse, it would have to start at once, whenever its spool or QEMU's window is full,
and even on a healthy cluster. Nearly every such error would be for a request that was young and would have been served. So it starts at 17 s on a slow link, and at 25 s of outage otherwise, and counts at most 2 s of service towards that.
That is a judgement and not a proof: for these queues, the limit of 30 s still gives way.

## Cost

Two new kinds of early error: [bug 306](306-qemus-outages-add-up.md), and the slow link of [bug 77](77-outages-add-up.md). A queue with over 25 s of work gets errors on a healthy cluster, where it got late answers.
A connection that stays full of reads or short requests has what follows them copied once more, and spooled if that is over 8 MiB. Each request's header is decoded twice. Neither was measured.

## Tests

These were expected failures, and pass: `a_queue_too_deep_to_spool_that_takes_long_to_transmit_fails_on_time`, `a_queue_of_40_seconds_of_work_is_answered_on_time`, `what_qemu_holds_back_through_a_late_lift_fails_on_time` and
`four_thousand_writes_that_qemu_holds_back_fail_on_time`. The first takes the place of the test that accepted 40 s, and later 35. It has the same load, and accepts only 25 to 30 s.

`a_queue_that_takes_40_seconds_to_transmit_fails_on_time` and `what_qemu_holds_back_through_a_lift_that_serves_256_requests_fails_on_time` are expected to fail.

The original case, with 4 million requests, still shows the bug on a machine with a load of over 100. In 45 s, 3.87 million were answered, 2.6 million of them with errors; before, under half were.

## Attack

A review found that service from *before* an outage counted towards the 5 s after which it is forgotten. So if the guest had been busy for nearly that long, a short lift gave QEMU's queue a fresh 25 s, and it waited 45 s.
Each stall now counts only what came after it. `what_qemu_holds_back_through_a_lift_fails_on_time_however_long_its_guest_had_been_busy` failed without that. The review also narrowed the rule, for the sake of [bug 306](306-qemus-outages-add-up.md).

The rest was only read. A crowded queue fails only requests that have themselves waited 25 s, which the promises allow, and time for the client or the limits is left out. The head start needs a queue beyond the spool that comes at under 128 MiB a second.
The merged test of a slow link has the old load and three more, and accepts less than either test that it replaced.

On a machine with a load of 140 to 170 on 32 cores, the audit's `desertion` had requests of its floods wait 32 and 40 s, in two trials of four. The code from before this fix did too (38 s). The disk was crawling, and the
node's log suggests that it came to read those requests seconds after they were sent, as with a slow link. That wasn't traced further.
