# Bug 76: in an outage, 64 writes that QEMU's NBD driver has queued wait up to 100 s

Status: fixed.

## How it showed

Through `qemu-io`, 64 queued writes failed after 25, 50, 75 and 100 s.

## Cause

QEMU sends 16 requests and keeps the rest, where no spool can see them. Each new batch got a fresh 25 s, although the disk had been out of service for that long already.

## Fix

Once a request has timed out and none has succeeded for 25 s, the connection [drains](../request-time.md#what-the-node-cant-see) whatever its client has held back (`nbd/backlog.rs`). Before, only a queue that had overflowed its memory was drained.

What QEMU holds back while an outage lifts and returns was part of [bug 78](78-deep-queue-is-late.md).

## Cost

A client with simple replies gets its last error up to a second later. For up to 3.5 s after a timeout, a request that is new can fail at once. That takes a connection on which nothing has succeeded for 25 s, and another request of its kind,
read or write, that has gone unanswered for half a second. So a read of a good block can fail beside that of a lost one, if the guest has asked for nothing else in that time.

## Tests

`the_writes_that_qemu_holds_back_fail_on_time` failed without the fix. A first fix passed it, but not the original case, since QEMU waits for a whole batch. `the_writes_that_qemu_sends_in_batches_fail_on_time` does so too. `a_guest_that_keeps_reading_an_unreadable_block_can_write_at_any_moment` holds the other side. In the original case all 64 fail after 25 or 26 s.

## Attack

A review saw the test of batches fail when QEMU is treated like any other client. What Cost says of new requests is not allowed by the promise where the disk could have served them, so it is bug [245](245-young-request-fails-with-an-old-one.md). The review also read the drain for ways round the bound on memory, and found none.
