# Bug 75: at a migration's destination, a wait for the disk's limits ends in errors

Status: open.

Known issue: With a very low `disk limit`, the first requests at a migration's destination can fail after 25 s, though they only waited for the limit.

## How it showed

At 200 KiB/s, 4 of the first 16 writes of 400 KiB got I/O errors. The same writes at the source succeeded after 31 s.

## Cause

A request that must first find the writer runs under a deadline that includes the throttle (`reserved/connection.rs`), and so does a forwarded read (`reserved/migration.rs`).

## What was tried

Nothing yet. It belongs with one rule for a request's time, as bugs 71, 72 and 76 to 78 do.

## Tests

`a_wait_for_the_limits_fails_no_write_at_a_migrations_destination` is expected to fail. Its control, at the source, passes.
