# Bug 306: outages that follow each other closely add up for a guest that keeps QEMU's 16 requests busy

Status: partly fixed.

Harm: error.

Known issue: **Guests' requests.** If a guest keeps 16 or more requests in QEMU's NBD driver, up to four outages in quick succession count as one, and a request can fail before it has waited 25 s. Use `--outage wait` or vhost-user.

In full: if a guest has 16 or more requests with QEMU's NBD driver in an outage, and the outage returns before that queue has thinned, had 256 answers or had 5 s of service, up to four outages count together. A request can then fail before it or any of them has lasted 25 s. A disk that answers only every 6.3 s or more counts as such outages. `--outage wait` and vhost-user are not affected.

## How it showed

It is the price of keeping the limit of 30 s for what QEMU holds back through a lift ([bug 78](78-deep-queue-is-late.md)). A client with structured replies keeps exactly 16 writes unanswered. Two outages of 15 s have a second between them, and writes fail some 10 s into the second.

## Cause

While QEMU's window is full, whatever it sends next may have been made when it filled. So `nbd/window.rs` adds up the stalls since then, which are the gaps of 3 s or more between successes.

## Why both can't be kept

Say that QEMU's 16 requests are served at 20 s, it sends 16 more, and the outage returns. If the guest made those at the start, they are due by 30 s. If it has just made them, they mustn't fail before 45 s. The node gets the same bytes at the
same times from both, whatever it answers and when. The limit of 30 s comes before service without an error.

## What was tried

The rule is kept as narrow as that proof. It is only for a client with structured replies that has had exactly 16 requests unanswered, or a queue beyond the spool, and has never been seen to have more, so [bug 71](71-two-short-outages.md) stays fixed for all others.
A stall is forgotten once the client has had a free place for 0.3 s, or after it has come one of these:

- 256 answers, which is all that one of a guest's queues holds by default;
- 5 s of service;
- three more stalls, which is how many lifts the rest of a queue of 64 needs.

Those numbers are a judgement. Deeper queues are left to [bug 78](78-deep-queue-is-late.md).

## Cost

The errors above, where there were late answers.

## Tests

`a_guest_that_keeps_qemus_window_full_rides_out_two_outages_with_a_short_lift_between` is expected to fail. Its controls are `a_client_whose_depth_is_not_qemus_window_rides_out_two_outages_with_a_short_lift_between` and
`a_guest_that_keeps_qemus_window_full_gets_no_error_from_a_slow_disk_or_separate_outages`.

## Attack

A review ran the rule as it was first written, with a client that acts as QEMU does. It forgot a stall only after 5 s of service, and gave errors to two guests that had had every answer within 30 s before. One had a disk that took 3.1 s over
each request, with no outage at all. The other had 320 requests served in each lift. So the rule was narrowed as above. It wasn't undone, since for a queue of 64 and a short lift the two promises do conflict.

`a_guest_that_keeps_qemus_window_full_gets_no_error_from_a_disk_that_takes_seconds` and `a_guest_that_keeps_qemus_window_full_rides_out_outages_if_each_lift_serves_a_whole_queue` failed before that.

What `schedules.rs` excused was wider than the bug: any number of outages, with lifts of any length, if 16 requests had merely overlapped each. It now needs 16 unanswered at once, under 256 answers since, and at most three earlier outages. Unless its writes are long, the window also [mustn't have thinned](../loosened-tests.md).
