# Bug 2063: with a DIMM that isn't shared, vhost-user writes succeed and save zeros

Status: partly fixed.

Harm: data.

Known issue: A relay that can't see QEMU's mappings, as in a container with no `--relay-service`, saves wrong bytes from unshared memory whose file another back end has written, and can't use a shared DIMM or second NUMA node that is a named file, or stays blank for 25 s. Use `--relay-service`, as the package does.

## How it showed

A second outside test of clients and connectors found it. A guest was given a `memory-backend-file` with QEMU's default, `share=off`. It wrote and flushed 16 MiB, and the disk had only zeros.

## Cause

QEMU sends every region that has a file, however it has mapped that. The relay read the file, which lacks a private mapping's pages.

## Fix

The relay opens QEMU's list of mappings while it is still root, and leaves out each region that is private there. A request with a buffer in one gets an error. Refusing the whole device would stop VMs whose private memory is never used for I/O.

A relay that may not see that list uses only the boot memory at first. It adds another file on proof: QEMU made it blank, as a memfd or a temporary file, and it has a byte that isn't zero. A private mapping leaves its file as it was.
A request in a file that is still blank waits for up to 25 s for that proof, with its queue behind it, and the file is read again five times a second. After a failure the node's log names `--relay-service`.

The cost is that such a relay never uses a second file that has a name, since its contents may be old. A guest with one that is shared worked under 0.2.0. An outside test found that one with two NUMA nodes in such files no longer boots, since SeaBIOS puts its rings in the last, and that the log blamed QEMU. The log now names `--relay-service`. We kept the rule, since the old fault saved wrong bytes.

## What is left

Such a relay has only the file and the request, and in each row those are the same.

| Must be served | Must fail | It is |
|---|---|---|
| A read into a shared DIMM that has only zeros | A read into a private one, whose guest wouldn't see the data | failed |
| A write from a shared memfd in use | A write from a private one that another back end has written | served |

Using no second file at all would end the second, and stop every guest that has two NUMA nodes. The second takes a guest whose other device is already broken.

| Other ways | |
|---|---|
| Any byte that isn't zero proves any file | The first fix. It saved a private file's old contents. |
| Waiting for the guest to write | Built, and kept. But an outside test plugged in a shared DIMM while an otherwise idle guest read its disk, and that read still failed in 3 runs of 3, after 25 s. |
| A named file is proven by changing | Only thought about. After a migration the rings may be in it, and are placed before the guest runs. |
| The file's time, which a shared write moves | Only thought about. A balloon's holes would move it for a private file too. |

## Tests

`a_write_from_memory_that_qemu_does_not_share_fails`, `a_node_in_a_container_saves_no_zeros_for_a_private_dimm_whose_file_has_old_contents` and `a_read_into_a_blank_dimm_waits_until_the_guest_has_written_some_of_it` fail without their fixes. The script that first showed the bug no longer does.
`a_node_in_a_container_serves_a_shared_dimm_in_a_named_file_through_a_relay_service` takes the way out. Huge pages and DAX devices weren't tried. The vhost crate's `sharing.rs` has an expected failure for each row.
