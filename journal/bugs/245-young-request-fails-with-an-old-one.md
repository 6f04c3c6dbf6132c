# Bug 245: a new NBD request can fail because an old one has just timed out

Status: open.

Known issue: If an NBD request times out, as a read of a lost block does, and nothing else has succeeded on its connection for 25 s, then for up to 3.5 s other requests can fail, although they are new and the disk would have served them.

## How it showed

A review ran what [bug 76](76-qemus-own-queue.md) lists as a cost. An idle guest read an unreadable block. After 24.9 s it wrote elsewhere, which the disk would have done in a second. The write failed.
Also, when an outage of 27 s ended and the disk took 100 ms over each write, a client with structured replies got errors for 1.1 s more.

## Cause

The fix of bug 76 takes one timeout, and 25 s without a success, for an outage. It tries each kind of request for half a second, and then fails all that QEMU may have held back, giving each batch 30 to 50 ms.
So a disk that is slower than that, or has only lost a block, seems out of service. Before that fix such requests succeeded.

## What was tried

The same review made the random schedules use structured replies too. They failed, since batches were ended by a clock of their own, and so a request might get no time at all. The time now runs from the request's start (`nbd/backlog.rs`).

The rest was only thought about. A request that QEMU sends at 25 s may be 25 s old, and the node has 5 s for all such batches, so it can't wait long for any. The limit of 30 s comes first, which is why the fix of bug 76 stays.
That excuses only a client that may have held something back. One that has sent fewer than 16 requests since it was last quiet could be spared, except that QEMU also holds a flush back behind another.

## Cost

None.

## Tests

`a_write_that_takes_a_second_survives_the_timeout_of_an_unreadable_block` is expected to fail, and has a control. `schedules::the_same_holds_with_structured_replies` failed before the change above.
