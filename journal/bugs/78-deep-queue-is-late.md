# Bug 78: a deep NBD queue waits over 30 s

Status: open.

Known issue: An NBD request can be answered more than 30 s after it was queued, if it is beyond what the node can spool and its link is slow, or if its queue is very deep and keeps moving.

## How it showed

128 writes of 1 MiB, on a link that takes 10 s to bring them and with no spool, waited up to 37 s in an outage. The test of that accepted 40. With no fault, over half of 4 million queued requests were unanswered after 45 s.

## Cause

The node stops reading when its memory is full, and starts to refuse the queue only after 25 s. The rest then has to cross the link. No server can answer a request that hasn't reached it, so part of this may have no fix.

## What was tried

No fix yet. Bugs 71, 72, 76, 77 and 78 all come from how a queued request's deadline is worked out, and each earlier patch of that has had a hole of its own. They are left for one new rule.

## Cost

None.

## Tests

`a_queue_too_deep_to_spool_that_takes_long_to_transmit_fails_on_time` holds the slow link to 30 s, and is expected to fail. The test that accepts 40 s stays, to keep it from getting worse. The moving queue has no test. It is in `crates/nbd/tests/nbd/deadlines.rs`, on a paused clock.
