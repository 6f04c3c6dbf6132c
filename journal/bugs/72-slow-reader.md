# Bug 72: a stall of 2 s fails a slow reader's requests 27 s later, on a healthy cluster

Status: open.

Known issue: An NBD client that needs over 27 s to take the replies that it has asked for gets errors if its disk stalled for a second or more on the way.

## How it showed

A client queued 256 reads of 1 MiB, and took replies at 6 MB/s. The other nodes paused for 2 s at the start. At 29 s, the last 87 reads failed.

## Cause

One stuck second dates all that is buffered (`nbd/read_ahead.rs`). The time spent waiting for the client then counts, and `turns/outage.rs` fails whatever is 27 s old, though others succeed.

## What was tried

No fix yet. Bugs 71, 72, 76, 77 and 78 all come from how a queued request's deadline is worked out, and each earlier patch of that has had a hole of its own. They are left for one new rule.

## Cost

None.

## Tests

`a_slow_reader_gets_no_error_after_a_short_stall` is expected to fail. Its control has no stall. It is in `crates/nbd/tests/nbd/deadlines.rs`, on a paused clock.
