# Bug 175: a compromised QEMU has its node allocate memory without limit

Status: open.

Known issue: A compromised QEMU that uses vhost-user can have its node allocate up to 4 TiB of shared memory for it, which escapes that VM's own memory limit and can exhaust the host. NBD has no such hole.

## How it showed

In checking docs/security.md. A client shared a sparse memfd that it never touched, and asked for its disk to be read into it. The node allocated all 560 MiB, which is more than its own bound.

## Cause

A page of a shared file is allocated by whoever touches it first, and Linux charges that process's control group. QEMU says how much memory its guest has, and the node has nothing to check that against.

## What was tried

No fix was built. Refusing to fill holes would break honest guests, which read into pages that they have never used. Unmapping pages would shrink the node's size, but free nothing.
The node would need to be told each VM's size, with its reservation.

## Cost

None.

## Tests

`a_qemu_cannot_have_its_node_allocate_memory_for_it` is expected to fail. It measures what was allocated; the charge to a control group wasn't tried.
