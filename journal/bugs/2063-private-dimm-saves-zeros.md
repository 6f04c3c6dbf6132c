# Bug 2063: with a DIMM that isn't shared, vhost-user writes succeed and save zeros

Status: partly fixed.

Harm: data.

Known issue: A relay that can't see QEMU's mappings, as when its node is in a container, or is another user's with no `--relay-service`, still saves zeros for writes from memory that isn't shared. Give every memory backend `share=on`.

## How it showed

A second outside test of clients and connectors found it. A guest was given a `memory-backend-file` with QEMU's default, `share=off`. It wrote and flushed 16 MiB, and the disk had only zeros.

## Cause

QEMU sends every region that has a file, however it has mapped that. The relay read the file, which lacks a private mapping's pages.

## Fix

The relay opens QEMU's list of mappings while it is still root, and leaves out each region that is private there. A request with a buffer in one gets an error. Refusing the whole device would stop VMs whose private memory is never used for I/O.

## Tests

`a_write_from_memory_that_qemu_does_not_share_fails` fails without the fix. The script that first showed the bug no longer does.
`a_node_in_a_container_saves_no_zeros_for_memory_that_qemu_does_not_share` is an expected failure, for what is left. Its node has a PID namespace of its own, and a real guest reads back what it wrote.
