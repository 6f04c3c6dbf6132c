# Bug 245: a new NBD request can fail because an old one has just timed out

Status: partly fixed.

Harm: error.

Known issue: **Guests' requests.** For up to 3.5 s after a request times out on a stalled NBD connection, new requests can fail too, although a slow disk would have served them. Repeat them, or use `--outage wait`.

In full: if an NBD request times out, nothing else has succeeded on its connection for 25 s, and the client has sent 16 requests, or a flush that hasn't succeeded, since it last had all its answers, then for up to 3.5 s other requests can fail, although they are new and a slow disk would have served them.

## How it showed

A review ran what [bug 76](76-qemus-own-queue.md) lists as a cost. An idle guest read an unreadable block. After 24.9 s it wrote elsewhere, which the disk would have done in a second. The write failed.
Also, when an outage of 27 s ended and the disk took 100 ms over each write, a client with structured replies got errors for 1.1 s more.

## Cause

The fix of bug 76 took one timeout, and 25 s without a success, as a reason to fail all that QEMU might have held back, giving each batch 30 to 50 ms. It did so even when QEMU could have held nothing back.

## Fix

Requests are counted as they come (`nbd/window.rs`). A connection drains only if some may be out of its sight: the client has sent 16, or a flush, since it last had all its answers, or its queue has outgrown memory.
Otherwise each request has its own 25 s. QEMU holds a flush back behind another, however few requests it has. A flush that has succeeded holds none back, so it no longer counts.

## What is left, and why

Once QEMU's window has been full, a request that it sends at 25 s may be 25 s old, with hundreds more behind it. Or it may be new, and the last. The node gets the same bytes from both until it answers.
If it gave each batch the second that a slow disk needs, the sixth would be late. The limit of 30 s comes first.
That proves nothing for reads and writes beside a lone flush that has timed out, which fail too. A gateway seldom keeps a flush waiting, since it has nothing to save.

## Cost

None.

## Tests

`a_write_that_takes_a_second_survives_the_timeout_of_an_unreadable_block` is the original case, and failed without the fix. `the_flush_that_qemu_holds_back_behind_another_fails_on_time` holds the other side. `a_flush_that_has_succeeded_does_not_make_a_young_write_fail_with_an_old_read` failed while any flush counted.

`a_write_that_takes_a_second_survives_timeouts_that_filled_qemus_window` is expected to fail, and has a control.

## Attack

A review only read it, for a request that is counted wrongly or answered twice, and for replies that are held beyond their time. It found nothing.
