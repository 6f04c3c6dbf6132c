# Bug 78: a deep NBD queue waits over 30 s

Status: open.

Known issue: An NBD request can be answered more than 30 s after it was queued, if the node couldn't see it for part of that time: it was beyond the spool on a slow link, or in a very deep queue that kept moving, or QEMU held it back behind some 600 others, or while an outage lifted and returned.

## How it showed

128 writes of 1 MiB, on a link that takes 10 s to bring them and with no spool, waited up to 37 s in an outage. The test of that accepted 40. With no fault, over half of 4 million queued requests were unanswered after 45 s.

## Cause

The node stops reading when its memory is full, and starts to refuse the queue only after 25 s. The rest then has to cross the link. And while a queue flows, the node doesn't look down it.

## What was tried

[The new rule](../request-time.md) answers all that a client has held back in one outage, and begins to refuse a queue about a second sooner. The slow link's last write now waits 34 s.

QEMU's own queue is drained for 3 s, at a batch of 16 in 40 to 60 ms. So what a guest has queued beyond some 600 requests may get another 25 s.

## Why the rest can't be kept

A reply needs its request's cookie, which comes only after all the bytes in front of it.

- **A slow link.** If it takes over 30 s to bring a queue, no server is on time. If it takes T, a server that can't store the queue has to start throwing it away by 30 s less T. It doesn't know T, so it would have to start at once,
  and every short stall would fail writes. Even that leaves the first case.
- **A queue that keeps moving.** Any server gets through only so many requests in 30 s, even by refusing them, and a client can queue one more. Short of that, the node could spool every queue that flows, to learn its age, and fail what is
  25 s old. That would write all the data of a deep queue twice, in order to give errors on a healthy cluster. It wasn't built.
- **A lift.** Say that QEMU's 16 requests are served at 20 s, it sends 16 more, and the outage returns. If the guest made those at the start, they are due by 30 s. If it has just made them, they mustn't fail before 45 s
  ([bug 71](71-two-short-outages.md)). The node gets the same bytes at the same times. This is the one place where the limit of 30 s gives way, since otherwise any two stalls could break any busy guest.

## Cost

None.

## Tests

`a_queue_too_deep_to_spool_that_takes_long_to_transmit_fails_on_time` and `a_queue_of_40_seconds_of_work_is_answered_on_time` are expected to fail, and each has a control. They are in `crates/nbd/tests/nbd/deadlines.rs`, on a paused clock.

`a_queue_too_deep_to_spool_is_refused_as_fast_as_its_link_brings_it` no longer accepts 40 s. Each write is answered within 30 s, or as soon as the link has brought it, and the link never stands idle after 25 s.

The original case, with 4 million requests, still shows the bug.

## Attack

A review added two expected failures with controls: `four_thousand_writes_that_qemu_holds_back_fail_on_time`, whose last write waits about 110 s, and `what_qemu_holds_back_through_a_late_lift_fails_on_time`. The first has no proof that it can't be kept: shorter batches would get through more, at the price of more of bug [245](245-young-request-fails-with-an-old-one.md).
