# Bug 175: a compromised QEMU has its node allocate memory without limit

Status: fixed.

The node maps no guest's memory. Pages are touched by [the relay](../relay.md), which joins its QEMU's control groups. That takes root, which the package's unit has; a node that runs as another user and starts its own relays logs that it can't. `scripts/under-systemd` checks the move between groups, though not the memory that is then charged. Socket buffers that an NBD client leaves unread are as they were.
Tests: `a_qemu_cannot_have_its_node_allocate_memory_for_it`.

The rest of this page describes the code before that, in which the node itself served vhost-user.

## How it showed

In checking docs/security.md. A client shared a sparse memfd that it never touched, and asked for its disk to be read into it. The node allocated all 560 MiB, which is more than its own bound.

## Cause

A page of a shared file is allocated by whoever touches it first, and Linux charges that process's control group. QEMU says how much memory its guest has, and the node has nothing to check that against.

## What was tried

A budget for filling holes was built: before it wrote to a guest's memory, the node asked `mincore` which pages were missing, and refused to add more than 8 MiB, which is its bound shared among 67 guests.
A real guest of 256 MiB then read 64 MiB of its disk, and got I/O errors after 9 MiB. Without the refusal, it had the node add over 48 MiB. That was with `init_on_alloc=0`; Debian's kernel clears pages first, and stayed within the budget.
So an honest guest can do just what the test's client does, up to the size of its memory, and no budget below that is safe. It was taken out again.

These were only thought through:

- A cap on the size of a guest's memory bounds nothing. QEMU can keep a file that has been filled, and share another.
- A budget of that size for each reservation fails a guest whose balloon frees pages that are then read into again.
- `MemoryMax` in the unit would have the kernel kill the node, which frees none of it.

The node would need to be told each VM's size with its reservation, and to learn when a file that it has filled is gone. Or the pages would have to be touched from the VM's own control group.

## Cost

None.

## Tests

`a_qemu_cannot_have_its_node_allocate_memory_for_it` is expected to fail. It measures what was allocated; the charge to a control group wasn't tried.

## Attack

A review found a smaller way over NBD. A client that leaves a reply unread, and keeps its socket after the node has hung up, keeps the buffer that the node filled: 300 connections held 37 MiB.
[Bug 177](177-descriptors-left-unread.md)'s rule would bound that. It wasn't applied, since a frozen QEMU often has replies unread, and would keep its successor out.
