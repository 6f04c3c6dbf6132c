# Bug 246: after an outage, a deep NBD queue on a slow disk is refused for ever

Status: partly fixed.

Known issue: If an NBD client keeps more queued than the node can spool, and the disk takes over a second for each request, then its requests can go on failing for some 10 s after an outage has ended.

## How it showed

A review had a client keep its queue full, with no spool. The disk was out for 27 s, and then took 1.1 s over each write. A minute later, when the run ended, writes were still being refused.

## Cause

While a connection drains a queue that it can't see, it leaves one request running, and fails that after a second in case it is overdue. So no request could succeed. And a client that replaces each request that fails is never quiet, which is the only other end of a drain.

## Fix

Once the queue has been due for 10 s, what is left of it is late whatever is done. The request that is left running then has all its time, and a success makes the connection forget the queue's age (`nbd/backlog.rs`).

## What is left

Those 10 s. They let a slow link bring the rest of an old queue, and the node can't tell that from new requests ([bug 78](78-deep-queue-is-late.md)). From the code, a disk that takes over 1.5 s meets the same for 10 s in every 35, with no outage at all; that wasn't run.
Holding the refusals back until the client is quiet would show the queue's end. That was only thought about.

## Cost

On a link that takes over 10 s to bring such a queue, one request at a time may wait up to 25 s longer for its error.

## Tests

`errors_do_not_go_on_for_ever_if_the_disk_is_slow_after_an_outage` failed without the fix. `errors_end_with_an_outage_if_the_disk_is_slow` is expected to fail, and has a control.
