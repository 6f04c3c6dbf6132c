# Bug 77: with under 2 GiB free for the spool, short outages add up and fail writes early

Status: open.

Known issue: If a node's `--data` has under 2 GiB free, or an NBD queue is over 512 MiB, separate outages count together, and a write can fail before it or any one outage has lasted 25 s.

## How it showed

On a drive of 1.5 GB, thousands of writes failed after 0 to 12.4 s, in the second of two short outages.

## Cause

Without a spool the node can't see when the rest of a deep queue was sent. `nbd/backlog.rs` assumes that it all came before the first outage, and so adds the outages up.

## What was tried

No fix yet. Bugs 71, 72, 76, 77 and 78 all come from how a queued request's deadline is worked out, and each earlier patch of that has had a hole of its own. They are left for one new rule.

## Cost

None.

## Tests

`a_deep_queue_survives_short_outages_on_a_drive_too_full_to_spool` is expected to fail. Its control is the same schedule with a spool. It is in `crates/nbd/tests/nbd/deadlines.rs`, on a paused clock.
