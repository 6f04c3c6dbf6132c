# Bug 3041: a QEMU that was handed its socket had writes from private memory saved as other bytes

Status: fixed.

## How it showed

A review of what Kelpie assumes of QEMU found it. A launcher connected to the socket, and gave QEMU the descriptor with `-chardev socket,fd=N`. A write from a DIMM without `share=on` was answered, and the disk had other bytes, in 3 runs of 3. The relay had every right.

## Cause

The relay left out only the regions that its peer's mappings showed as private. The peer is whoever connected, and the launcher's list had no line for that memory at all. So what was unknown passed for shared.

## Fix

[Bug 2063](2063-private-dimm-saves-zeros.md)'s: the list must show a region as shared. If it shows none, the relay hangs up as the guest starts its device, and the node's log says to give QEMU the path.

So a QEMU that is handed its connection is no longer served, even if all its memory is shared. libvirt 9.0 passes a path. Asking Linux who sent each message would find the real QEMU,
but the relay would have to keep root's rights until QEMU first spoke. That was only thought about.

## Tests

`a_write_from_memory_that_the_connecting_process_has_not_mapped_fails`.
