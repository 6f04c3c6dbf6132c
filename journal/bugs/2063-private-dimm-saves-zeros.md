# Bug 2063: with a DIMM that isn't shared, vhost-user writes succeed and save zeros

Status: partly fixed.

Harm: data.

Known issue: A relay that can't see QEMU's mappings, as when its node is in a container or is another user's with no `--relay-service`, saves wrong bytes from unshared memory whose file has old contents, and fails requests in a shared DIMM that is still all zeros. Give every memory backend `share=on`, and use the package's units.

## How it showed

A second outside test of clients and connectors found it. A guest was given a `memory-backend-file` with QEMU's default, `share=off`. It wrote and flushed 16 MiB, and the disk had only zeros.

## Cause

QEMU sends every region that has a file, however it has mapped that. The relay read the file, which lacks a private mapping's pages.

## Fix

The relay opens QEMU's list of mappings while it is still root, and leaves out each region that is private there. A request with a buffer in one gets an error. Refusing the whole device would stop VMs whose private memory is never used for I/O.

A relay that may not see that list uses only the boot memory at first. When the guest names another address, it adds each file that has any byte that isn't zero, since a private mapping leaves its file blank. The cost is reading a blank file through at each such request.

**What is left** can't be told by such a relay. A private file with old contents looks like a shared one in use, and a shared one that nothing has written yet looks like a private one. Using no second file at all would end the wrong bytes, and stop every guest that has two NUMA nodes.
An outside test met the second case in 7 runs of 8, by plugging in a shared DIMM while the guest read its disk. That worked before the fix, which stays: serving a read into a blank file would give a guest with a private DIMM wrong bytes, and no error.

## Tests

`a_write_from_memory_that_qemu_does_not_share_fails` fails without the fix. The script that first showed the bug no longer does. `a_node_in_a_container_fails_a_write_from_a_private_dimm` has the case that was the expected failure, and `a_node_in_a_container_serves_a_shared_dimm` is its control.
`a_node_in_a_container_saves_no_zeros_for_a_private_dimm_whose_file_has_old_contents` is expected to fail.
