# Bug 1815: a vhost-user guest isn't told of growth while it was saved

Status: partly fixed.

Harm: error.

Known issue: **Running, saving and migrating VMs.** If a disk grows while its vhost-user guest is saved, and the guest isn't a PC, it keeps seeing the old size. Grow the disk a little more.

## How it showed

An outside test of clients and connectors found it. After `managedsave`, a resize and a start, the guest kept the old size.

## Cause

The relay compared the size with what the new QEMU had been told, and not with what the guest knew.

## Fix

The size that the guest knows goes with its stamp. QEMU 7.2 passes on only a size that is new to itself, so it is given that one first, and then the true one. The size is kept in the page that only a PC has. Any other guest, or one that a relay of 0.2.0 saved, learns at the next growth.
Without the old size, the relay could only show the guest a false one first, by which it might lose or gain an end.

## Tests

`a_restored_guests_qemu_sees_the_size_change_if_the_disk_grew_meanwhile` fails without the fix. The script that first showed the bug no longer does.
`a_restored_guest_that_is_no_pc_is_told_that_its_disk_grew_meanwhile` is an expected failure, for what is left.
