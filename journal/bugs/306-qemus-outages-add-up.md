# Bug 306: outages that follow each other closely add up for a guest that keeps QEMU's 16 requests busy

Status: open.

Known issue: If a guest has 16 or more requests with QEMU's NBD driver in an outage, and the outage returns before that queue has thinned or had 5 s of service, the outages count together. A request can then fail before it or either outage has lasted 25 s. `--outage wait` and vhost-user are not affected.

## How it showed

It is the price of keeping the limit of 30 s for what QEMU holds back through a lift ([bug 78](78-deep-queue-is-late.md)). A client with structured replies keeps exactly 16 writes unanswered. Two outages of 15 s have a second between them, and writes fail some 10 s into the second.

## Cause

While QEMU's window is full, whatever it sends next may have been made when it filled. So `nbd/window.rs` times it from then, less the time for which the disk was serving.

## Why both can't be kept

Say that QEMU's 16 requests are served at 20 s, it sends 16 more, and the outage returns. If the guest made those at the start, they are due by 30 s. If it has just made them, they mustn't fail before 45 s. The node gets the same bytes at the
same times from both, whatever it answers and when. The limit of 30 s comes before service without an error.

## What was tried

The rule is kept as narrow as that proof. It is only for a client with structured replies that has had exactly 16 requests unanswered, or a queue beyond the spool, and has never been seen to have more, so [bug 71](71-two-short-outages.md) stays fixed for all others.
The earlier outage is forgotten once the client has had a free place for 0.3 s, or the disk has served it for 5 s. Successes under 3 s apart count as service, so a disk that is only slow gives no errors.

## Cost

The errors above, where there were late answers.

## Tests

`a_guest_that_keeps_qemus_window_full_rides_out_two_outages_with_a_short_lift_between` is expected to fail. Its controls are `a_client_whose_depth_is_not_qemus_window_rides_out_two_outages_with_a_short_lift_between` and
`a_guest_that_keeps_qemus_window_full_gets_no_error_from_a_slow_disk_or_separate_outages`.
