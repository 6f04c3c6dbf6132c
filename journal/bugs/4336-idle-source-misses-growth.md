# Bug 4336: after a migration is called off, `disk resize --reconnect` succeeds, and QEMU keeps the old size

Status: fixed.

## How it showed

An outside test of clients, by a model, paused a source's node while the destination read, and called the migration off. The resize then dropped no connection, and `block_resize` failed.

## Cause

The source's connection was told the new size, and overwrote that with the size that its ended attachment had.

## Fix

It keeps the larger of the two, since a reserved disk only grows.

## Tests

`an_idle_source_learns_of_growth_after_a_migration_that_took_its_log_was_called_off`, in the simulator.

No test here was run without the fix. The outside test's own script showed the bug on 0.4.0, and no longer does.
