# Bug 246: after an outage, a deep NBD queue on a slow disk is refused for ever

Status: partly fixed.

Harm: error.

Known issue: **Guests' requests.** If an NBD client has a very long queue, and both its link and its disk are slow, its requests can go on failing for about 10 s after an outage. Use a shorter queue, or `--outage wait`.

In full: if an NBD client keeps more queued than the node can spool, its link takes over a second to bring that, and the disk takes over a second for each request, then its requests can go on failing for some 10 s after an outage has ended.

## How it showed

A review had a client keep its queue full, with no spool. The disk was out for 27 s, and then took 1.1 s over each write. A minute later, when the run ended, writes were still being refused.
At 2 s a write, the same happened with no outage at all, once in about 30 s.

## Cause

While a connection drains a queue that it can't see, it leaves one request running, and fails that after a second in case it is overdue. So no request could succeed. And a client that replaces each request that is answered never shows its queue's end.
The time between a slow disk's successes also counts as an outage of such a queue.

## Fix

- For the first 1.5 s of such a drain, the errors are held back. The client sends nothing in their place, so the queue's end shows, and the drain ends after 3 s like any other (`nbd/backlog.rs`).
- If the end doesn't show, the request that is left running has all its time once the queue has been due for 10 s.
- While a slow disk serves such a queue, replies are held back until its end has been served, or 25 s are up (`nbd/unseen.rs`). A [challenge](../nbd-backlog.md) then sends only its own two bytes of them.

## What is left, and why

The errors are due by 30 s, so they can't be held for long. If the link hasn't brought the queue's end by then, what follows may be the rest of an old queue, each request of which is overdue, or new requests.
They are the same bytes at the same times, and the limit of 30 s comes first. On a fast link, what is left is the 3 s of [bug 245](245-young-request-fails-with-an-old-one.md).

## Cost

A queue that has outgrown the spool gets most of its errors up to a second later. On a disk that takes 1 to 3 s for each request, its answers can come up to 20 s later, though within 25 s of when the node stopped reading.

## Tests

`errors_end_with_an_outage_if_the_disk_is_slow` was expected to fail, and passes. `errors_do_not_go_on_for_ever_if_the_disk_is_slow_after_an_outage` accepts errors until 30 s, where it accepted 40, and failed without the last part of the fix.

`errors_end_with_an_outage_if_the_disk_and_the_link_are_both_slow` is expected to fail.

## Attack

A review only read it, for a request that is counted wrongly or answered twice, and for replies that are held beyond their time. It found nothing.
