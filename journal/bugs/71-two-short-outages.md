# Bug 71: two outages of 15 s fail a reserved VM's writes after 10 s

Status: fixed.

## How it showed

A client kept 16 writes of 1 MiB in flight. Most keepers were away for 15 s, back for half a second, in which the whole queue succeeded, and away for 15 s more. All 16 new writes failed after 10.5 s.

## Cause

Once a connection's queue overflowed its memory, `nbd/backlog.rs` gave it one deadline, from the first outage. That ended only after a second of service, or when nothing was running. A client that refills its queue always has something running.

## Fix

There is now [one rule for a request's time](../request-time.md). A queue that is in memory or the spool has no deadline of its own. Each request goes by its own time, unless nothing at all has succeeded for 25 s.

A client that may be QEMU with its window full is an exception, since it may have held its requests back: [bug 306](306-qemus-outages-add-up.md).

## Cost

None.

## Tests

`qemus_queue_rides_out_two_outages_with_a_short_lift_between` failed without the fix, and so did `a_request_fails_only_when_it_may_and_is_answered_in_time`, which plays random schedules. In the original case no write fails.

## Attack

A review ran the random schedules with structured replies too, which found part of bug [245](245-young-request-fails-with-an-old-one.md). It also tightened their judge, which had excused any error beyond the spool once outages had added up: the request must now have met one.
