# Bug 2063: with a DIMM that isn't shared, vhost-user writes succeed and save zeros

Status: fixed.

## How it showed

A second outside test of clients and connectors found it. A guest was given a `memory-backend-file` with QEMU's default, `share=off`. It wrote and flushed 16 MiB, and the disk had only zeros.

## Cause

QEMU sends every region that has a file, however it has mapped that. The relay read the file, which lacks a private mapping's pages.

## Fix

The relay opens QEMU's list of mappings while it still may. It uses a region only if that list shows it as shared, from end to end, at that offset of that inode. A request with a buffer in any other gets an error.
Refusing the whole device would stop VMs whose private memory is never used for I/O.

A relay that can't open the list exits, so QEMU fails at its start, and the node's log names `--relay-service`. That refuses a node in a container, or of another user than root or QEMU's, whose guests mostly worked.

Kelpie's own stand-ins for QEMU, in the benchmark, the audit and the tests, named made-up addresses. They now name their real ones. Relays of 0.3.0 keep their old rule until their VMs stop or move.

## What failed

0.3.0 tried to serve without the list. Such a relay has only the file and the request, and in each row those are the same.

| Must be served | Must fail | It was |
|---|---|---|
| A read into a shared DIMM that has only zeros | A read into a private one, whose guest wouldn't see the data | failed |
| A write from a shared memfd in use | A write from a private one that another back end has written | served |

| Way | |
|---|---|
| Leave out what the list shows as private | The list may be [a launcher's](3041-private-dimm-by-descriptor.md), which shows nothing. |
| Trust the lowest memory, since the rings are there | [They needn't be](3042-private-first-numa-node.md). |
| Any byte that isn't zero proves a file shared | The first fix. It saved a private file's old contents. |
| Only of a file that QEMU made blank | The second. A guest with two NUMA nodes in named files no longer booted, since SeaBIOS puts its rings in the last. |
| Wait for the guest to write | The third. A shared DIMM was plugged in while an otherwise idle guest read its disk, and that read failed in 3 runs of 3, after 25 s. |
| A named file is proven by changing | Only thought about. After a migration the rings may be in it, and are placed before the guest runs. |
| The file's time, which a shared write moves | Only thought about. A balloon's holes would move it for a private file too. |

## Tests

`a_write_from_memory_that_qemu_does_not_share_fails`, `a_qemu_whose_mappings_cannot_be_seen_is_refused_at_its_start`, and the vhost crate's `sharing.rs`, which has a test for each row of the first table.
The tests of a node in a container take the way out. DAX devices weren't tried.
