# Bug 37: one NBD client takes gigabytes of memory, by unread replies or by block status

Status: fixed.

## How it showed

A client wrote 1 MiB, read one byte of it, and never took the reply. After 2,000 rounds the node had 2 GiB. Another made 60,000 small trims, and then asked for block status 256 times at once, which took 1 GiB and froze the node for 1.8 s.

## Cause

A reply was charged for its own length, but was a slice that kept the whole write alive. And each request for extents copied all of the dirty map in its range.

## Fix

Replies that the socket doesn't take at once are copied (`nbd/outbox.rs`). A request for extents looks at no more than 1,024 runs of the dirty map, and answers for only that part, as the protocol allows (`gateway/disk/read.rs`).

## Cost

One more copy of read data whenever a client's socket is full, which is usual for deep queues of large reads. It wasn't measured. Mapping a disk that has many recent small writes takes more requests.

## Tests

`replies_that_wait_for_their_client_keep_none_of_the_disks_buffers_alive` and `a_request_for_extents_looks_at_a_bounded_part_of_the_dirty_map` both failed without the fix. Neither original case shows the growth now.

## Attack

A review read the copying of replies and the bound on extents, and found nothing. Nothing was run.
