# Bug 4126: one volume's twin keeps Cinder from bringing other devices back

Status: fixed.

## How it showed

In [an outside test](../outside-drivers.md), a second disk had an attached volume's label, as after a restore of its backup. After a reboot, which the test plays by a reservation with no device, another volume got no device either. No release had it.

## Cause

The error for two disks with one label ended the whole round of `restore_devices`, at the same place each time.

## Fix

It is a refusal, which is logged for that volume, and the round goes on.

## Tests

`test_a_volumes_twin_keeps_no_other_device_from_coming_back`, with real devices in a guest.
