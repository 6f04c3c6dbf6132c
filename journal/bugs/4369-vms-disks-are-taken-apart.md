# Bug 4369: a Proxmox VM's TPM state is outside its run, and so are disks with another `vm` label

Status: fixed.

## How it showed

An outside test of backups, by a model, reserved a disk and TPM state as the plugin does. No run had both (E2). It also read that two disks with one owner and different `vm` labels were taken apart, though the manual says that either is enough. An outside test of the operator's tools then showed that.

## Cause

A socket's owner is `proxmox-100`, and a device's is recorded as `device:proxmox-100`. And a label was looked at instead of the owner, and not as well.

## Fix

Disks are first grouped as before. Groups that have an owner in common, with or without `device:`, are then joined. They aren't if that would give over 64 disks, since those would be taken one by one. So no disks that were taken together are taken apart.

At first a VM's share went by its new key. An outside test of that fix, by a model, ran one runner of each release with `--share`, and 3 of 24 disks, or 5 of 12 of Cinder's, got no backup. Now each disk has the share that 0.4.0 gave it, and a runner takes every VM of which it has a disk (`a_disk_is_in_the_share_that_release_0_4_0_gave_it`).

## Cost

Such a VM may be taken by two runners, which is safe, and is then counted by both.

By reading: the runs that a joined VM's parts had before aren't of the whole VM, so most of them stay for as long as the schedule's longest rule.

## Tests

`a_label_or_an_owner_in_common_is_enough` and `an_owner_of_too_many_disks_takes_no_labelled_vm_apart`.

The fix's first tests were seen to fail without it.
