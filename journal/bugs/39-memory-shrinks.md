# Bug 39: a compromised QEMU crashes its node, and the core holds every other guest's memory

Status: fixed.

## How it showed

QEMU truncated the memory that it had shared, and kicked. The node died of SIGBUS, which cost a neighbour its cached writes. The core file had all of every vhost-user guest's memory.

## Cause

The node checked a file's length only when it mapped it. And shared memory is dumped by default.

## Fix

Guest memory, the dirty log and the in-flight records must be memfds with `F_SEAL_SHRINK`, as QEMU's are by default (`vhost/shared.rs`). Huge pages are refused: the seal doesn't stop a hole being punched, and
touching it raises SIGBUS if the pool is empty. So is a table of over 4 TiB, which would use up address space. Every mapping is marked `MADV_DONTDUMP`.

## Cost

A VM with huge pages, `memory-backend-file` or `seal=off` can't use vhost-user any more, and has to use NBD. The node's log says why. The project's own drivers now seal their memory.

## Tests

`memory_that_could_be_taken_from_under_the_node_is_refused` and `a_guests_memory_is_left_out_of_core_files` failed without the fix. In the original case the memory is refused, and the node stays up.

## Attack

A review read the checks, and found no way round them. They refuse VMs that the guide allowed, which is [bug 114](114-huge-pages-refused.md).
