# Bug 2368: at the limit on tasks, a node takes sound drives for failed

Status: fixed.

## How it showed

An outside check of recorded requests saw it twice under random faults: once a node gave up both its drives, and once it halted, with "Operation canceled". It could repeat that only at a node's start.

## Cause

Inferred: io_uring cancels an operation if it has no worker thread, and can start none.

## Fix

Such an operation is repeated every 20 ms, and the log says once that the limit is too low. A node that is started with very few tasks exits with "can't start a thread". Tokio reports that only by a panic, so the panic hook knows its words (`os/log.rs`).
The test then found two more panics, where the threads of the API and of the shared connections are started.

## Tests

`a_write_that_the_kernel_has_no_thread_for_is_repeated`, which wasn't run without the fix. In the outside test's script, no drive is blamed any more. `a_node_that_lacks_threads_as_it_starts_says_so` fails on the earlier program.
