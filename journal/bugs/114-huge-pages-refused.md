# Bug 114: a VM with huge pages, or with its memory in a file, can't use vhost-user

Status: fixed.

A page fault holds up only [the relay](../relay.md), so any shared file is taken. The handler for SIGBUS has gone: the relay dies of it, and is reported.
Tests: `memory_in_a_shared_file_is_served_even_on_a_drive`.

The rest of this page describes the code before that, in which the node itself served vhost-user.

## How it showed

A review of [bug 39](39-memory-shrinks.md)'s fix against the guide, which asked only for "guest memory that is shared". Its examples all had a memfd of ordinary pages, and they still work.

## Cause

QEMU can take such memory away, and the node would die of SIGBUS when it touched it.

## Fix

The node takes any regular file on tmpfs or hugetlbfs, sealed or not, and catches SIGBUS (`vhost/mapping.rs`). The handler puts blank memory in the place of the whole mapping, and marks it as lost.
Nothing that is read from it then counts, no request is answered, and the node hangs up. So a write never stores zeros in place of its data, and a read that went nowhere is never called a success. Any other SIGBUS still kills the node.

The limit on address space was for each memory table, so a VM with 32 disks could take it all. Now the QEMUs of one user may together map a quarter of what the others leave of 96 TiB.

## What was tried

A file on a drive stays refused, with FUSE and network file systems. The node's thread would wait for each of its page faults, and QEMU can evict the pages, and aim one turn's requests at 32,000 of them.
Touching 16,384 evicted pages of a file on ext4 took 0.79 s on a fast virtual drive, against 0.04 s on tmpfs. Serving it safely would take a thread for each guest, through which every access to its rings and data went. That wasn't built.

## Cost

One more descriptor for each mapping. VMs that share a user share its 24 TiB, in which each disk counts its guest's memory again.

## Tests

`memory_in_a_shared_file_is_served`, `huge_pages_are_taken_and_the_node_outlives_an_empty_pool`, `a_request_whose_memory_has_gone_is_neither_carried_out_nor_answered`,
`whatever_is_taken_from_under_the_node_ends_only_that_connection` and `a_vm_with_many_disks_gets_only_a_share_of_the_nodes_address_space`.
The first was the expected failure, but its file is now in RAM. The second and fourth die of SIGBUS without the handler, the third finds zeros on the disk without the check after reading, and the last fails without the limit.
The machine had no huge pages in its pool, so no guest has yet run on them. `memory_in_a_file_on_a_drive_is_served` is expected to fail.

## Attack

A review read the handler, and every read of a guest's memory, its log and its records. Headers, data and ranges to zero are all checked after they are copied and before they are used, and each answer is too, so it found no way for a blank page to reach a disk.
Memory that is lost between that check and the move of the used index leaves a request forgotten and unanswered. That takes a ring that QEMU itself frees at that moment, and harms only its own guest.

Memory that is in RAM can block the node all the same, which is [bug 178](178-slow-hole-freezes-node.md). So the refusal of files on drives narrows that hole, and doesn't close it.
