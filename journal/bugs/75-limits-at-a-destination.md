# Bug 75: at a migration's destination, a wait for the disk's limits ends in errors

Status: fixed.

## How it showed

At 200 KiB/s, 4 of the first 16 writes of 400 KiB got I/O errors. The same writes at the source succeeded after 31 s.

## Cause

A request that must first find the writer ran under a deadline that included the throttle (`reserved/connection.rs`). A forwarded read had two more, one at each end of its call (`reserved/migration.rs`).

## Fix

One limit is left, `Router::in_time`, and it doesn't count the time for which the disk's limits are at work. For a forwarded read those are the writer's, which may answer nothing for minutes, so the destination asks it once a second.

## Cost

A new call, `IsThrottled`. A disk counts as throttled for 3 s after its limits last held anything back, so in an outage such a request may fail that much later.

## Tests

`a_wait_for_the_limits_fails_no_write_at_a_migrations_destination` failed without the fix. `a_wait_for_the_limits_fails_no_read_at_a_migrations_destination` has forwarded reads.
`a_disk_with_limits_fails_requests_on_time_at_a_migrations_destination_in_an_outage` holds the other side. In the original case all 16 succeed, as writes and as reads.

## Attack

A review saw the test of reads fail without the fix, and without the question to the writer alone. It tried to make a forwarded read late in an outage by keeping the limits at work with later ones, and could not (`a_forwarded_read_fails_on_time_in_an_outage_though_later_ones_wait_for_the_limits`).
