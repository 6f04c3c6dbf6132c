# Bug 2068: `kelpie libvirt grow` fails on an encrypted disk, after 30 s

Status: fixed.

## How it showed

A second outside test of clients and connectors found it. It exited 3, and the guest kept the old size.

## Cause

That of [bug 2062](2062-grow-shrinks-qcow2.md).

## Fix

It asks QEMU for the header's length, and takes that off.

## Tests

`an_encrypted_disk_grows_and_one_that_holds_qcow2_is_refused` covers it, and without the fixes fails before it gets that far. The script that first showed the bug no longer does.
