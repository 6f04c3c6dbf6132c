# Bug 4336: after a migration is called off, `disk resize --reconnect` succeeds, and QEMU keeps the old size

Status: open.

Harm: report.

Known issue: If a migration is called off after its source's node was paused, and the guest has made no request since, `disk resize --reconnect` succeeds, but QEMU keeps the old size. Repeat the command once the guest has used the disk.

## How it showed

An outside test of clients, by a model, paused a source's node while the destination read, and called the migration off. The resize then dropped no connection, and `block_resize` failed.

## Cause

The source's connection was told the new size, and overwrote that with the size that its ended attachment had.

## A fix that was undone

10a670ed kept the larger of the two sizes, since a reserved disk only grows. The outside test's script passed. But in the sweep, seed 139 with `--chores` then had a write to the new part fail with `OutOfRange`, just after a migration and a resize, and so did seed 2650. Both pass without it. By reading, the ended attachment still checks requests against its own size. An I/O error is worse than this bug, so the change was taken out.

A fix must also have such a request wait for the next attachment.

## Tests

`an_idle_source_learns_of_growth_after_a_migration_that_took_its_log_was_called_off`, in the simulator, is expected to fail.
