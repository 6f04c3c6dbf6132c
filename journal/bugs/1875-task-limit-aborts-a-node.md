# Bug 1875: a node that could start no more threads aborted when another disk was opened

Status: fixed.

## How it showed

An outside test of the data path set `RLIMIT_NPROC` on a running node. A review of the code found the same in the pools.

## Cause

Gateway threads, those of the shared connections, the pools' and tokio's blocking threads all started on demand, and a failure was a panic.

## Fix

Every event loop's thread starts with the node, and keeps one blocking thread for good. A pool that has no thread, and can start none, has its caller do the job.

Retrying was considered, but a node's reports and its shutdown wait for every shard. The cost is up to about 20 more sleeping threads, and their event loops' descriptors. Blocking threads that a burst has started now stay, up to 32 for each event loop. The kernel's workers for io_uring count as tasks too, and what happens without those wasn't tested.

## Tests

`a_node_that_can_start_no_more_threads_opens_more_disks`, which failed before. The script that first showed it no longer does.
