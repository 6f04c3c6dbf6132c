# Bug 46: a `writeback` disk that fills the cluster can't be opened, trimmed or deleted

Status: open.

Known issue: A `writeback` disk that has filled the cluster can't be detached without `--force`, or opened again, until room is made elsewhere.

## How it showed

The guest got ENOSPC, and left. `status` said to delete data, and `disk delete`, `disk show` and a new connection each failed after 25 s.

## Cause

Answered writes that full keepers refuse are never abandoned (`give_up_refused_writes`), and every command waits behind them in the log.

## What was tried

Nothing yet. Either a delete must pass those records, or the gateway must answer from memory only what the keepers have room for.

## Tests

`a_writeback_disk_that_fills_the_cluster_can_be_deleted` is expected to fail. Its control, on a `writethrough` disk, passes.
