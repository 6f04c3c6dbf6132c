# Bug 72: a stall of 2 s fails a slow reader's requests 27 s later, on a healthy cluster

Status: fixed.

## How it showed

A client queued 256 reads of 1 MiB, and took replies at 6 MB/s. The other nodes paused for 2 s at the start. At 29 s, the last 87 reads failed.

## Cause

One stuck second dates all that is buffered (`nbd/read_ahead.rs`). The time spent waiting for the client then counted, and `turns/outage.rs` failed whatever was 27 s old, though others succeeded.

## Fix

[The rule for a request's time](../request-time.md) measures it by a clock that stops while the client has no room for its replies (`turns/wait_clock.rs`).

The operator's limits had the same hole: a request that they had held back for 25 s failed at any stall of a few seconds. They now stop the clock too, once they have been at work for 10 s.

## Cost

Up to 24 KiB for a connection whose client is slow.

## Tests

`a_slow_reader_gets_no_error_after_a_short_stall` failed without the fix. `a_queue_that_the_limits_built_up_is_served_once_they_are_lifted` now has a stall of 20 s too. In the original case no read fails.

## Attack

A review read the clock and the unit tests that were ported to it, and found nothing. One assertion went with the old rule: a request that the limits hold back no longer fails for an earlier timeout, once another has succeeded.
