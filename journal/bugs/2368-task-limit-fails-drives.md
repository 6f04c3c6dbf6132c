# Bug 2368: at the limit on tasks, a node takes sound drives for failed

Status: partly fixed.

Harm: report.

Known issue: A node that is started with room for only about a dozen more tasks can panic, where it should say that it lacks threads. Raise the limit. No test repeats it.

## How it showed

An outside check of recorded requests saw it twice under random faults: once a node gave up both its drives, and once it halted, with "Operation canceled". It could repeat that only at a node's start.

## Cause

Inferred: io_uring cancels an operation if it has no worker thread, and can start none.

## Fix

Such an operation is repeated every 20 ms, and the log says once that the limit is too low. A node that is started with very few tasks still panics, where it should refuse.

## Tests

`a_write_that_the_kernel_has_no_thread_for_is_repeated`, which wasn't run without the fix. In the outside test's script, no drive is blamed any more, and the panics remain.
