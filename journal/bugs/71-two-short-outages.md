# Bug 71: two outages of 15 s fail a reserved VM's writes after 10 s

Status: open.

Known issue: Over NBD, if a second outage follows the first within a second, a queue of large writes can fail after about 10 s of it.

## How it showed

A client kept 16 writes of 1 MiB in flight. Most keepers were away for 15 s, back for half a second, in which the whole queue succeeded, and away for 15 s more. All 16 new writes failed after 10.5 s.

## Cause

Once a connection's queue overflows its memory, `nbd/backlog.rs` gives it one deadline, from the first outage. That ends only after a second of service, or when nothing is running. A client that refills its queue always has something running.

## What was tried

No fix yet. Bugs 71, 72, 76, 77 and 78 all come from how a queued request's deadline is worked out, and each earlier patch of that has had a hole of its own. They are left for one new rule.

## Cost

None.

## Tests

`qemus_queue_rides_out_two_outages_with_a_short_lift_between` is expected to fail. Its control has a queue of four. It is in `crates/nbd/tests/nbd/deadlines.rs`, on a paused clock.
