# Bug 2640: a save and a restore give a replaced NBD VM its disk back

Status: fixed.

## How it showed

An outside test of VMs took a disk from a guest that had made no request since it migrated, and had a replacement write it. The disk was then attached at the old socket again, and the old domain was saved and restored. Its guest undid the replacement's write.

## Cause

The hook recorded what the socket served at the save, and not what that QEMU had been given. The node knows that, but forgets it when QEMU ends, which is before the hook is called.

## Fix

A node that serves a socket anew while a process is bound to its earlier export leaves a hidden file beside it. The hook then records nothing for that disk, so the restore is refused. The file goes with the socket, or when a client comes and no such process is left.

Remembering the exports at the domain's start would miss disks that are plugged in later.

## Tests

`a_replaced_vm_does_not_get_its_disk_back_by_a_save` fails without the fix. The script that first showed the bug no longer does.
