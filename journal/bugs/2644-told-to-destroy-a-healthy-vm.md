# Bug 2644: a refused migration says to destroy a healthy VM

Status: fixed.

## How it showed

An outside test of VMs plugged in a disk whose `--owner` wasn't the domain's UUID. The migration's refusal said that the VM had lost the disk, and should be destroyed.

## Cause

One message stood for three things: a part that has ended, another owner, and a place at which the source has no Kelpie disk.

## Fix

Each has its own. The last can't be told from a disk that was detached, so it gives both causes.

## Tests

`a_vm_whose_disk_has_another_owner_is_told_so_and_migrates_once_that_is_mended` fails without the fix. The script that first showed the bug no longer does.
