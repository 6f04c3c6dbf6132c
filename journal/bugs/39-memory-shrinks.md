# Bug 39: a compromised QEMU crashes its node, and the core holds every other guest's memory

Status: fixed.

## How it showed

QEMU truncated the memory that it had shared, and kicked. The node died of SIGBUS, which cost a neighbour its cached writes. The core file had all of every vhost-user guest's memory.

## Cause

The node checked a file's length only when it mapped it. And shared memory is dumped by default.

## Fix

Every mapping is marked `MADV_DONTDUMP`, and a table of over 4 TiB is refused. At first the node took only sealed memfds of ordinary pages, which was [bug 114](114-huge-pages-refused.md).
Now it outlives SIGBUS, and hangs up on that QEMU (`vhost/mapping.rs`).

## Cost

See bug 114.

## Tests

`whatever_is_taken_from_under_the_node_ends_only_that_connection` and `a_guests_memory_is_left_out_of_core_files` failed without the fix. In the original case the node stays up.

## Attack

A review read the checks, and found no way round them. They refused VMs that the guide allowed, which is [bug 114](114-huge-pages-refused.md).
