# Bug 2062: `kelpie libvirt grow` shrinks a guest's disk, and destroys its end

Status: fixed.

## How it showed

A second outside test of clients and connectors found it. A disk of 64 MiB held a qcow2 image of 256. Growing the disk to 128 MiB cut the image down to that.

## Cause

The disk's size was given to `virsh blockresize`, which sets the guest's, and shrinks unasked.

## Fix

The command changes nothing unless the guest has the whole disk raw, or all but a LUKS header. It points to `disk resize`.

## Tests

`an_encrypted_disk_grows_and_one_that_holds_qcow2_is_refused` fails without the fix. The script that first showed the bug no longer does.
