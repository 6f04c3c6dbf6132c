# Bug 1803: after a rename, a VM migrates onto different data

Status: fixed.

## How it showed

An outside test of clients and connectors found it. A VM's two disks exchanged names, or its image's name went to a new one. After `virsh migrate` its guest read the other data.

## Cause

The destination's hook looked up the names in the sockets' paths afresh.

## Fix

[The destination asks the source](../arrivals-and-restores.md) which disk or snapshot it has at each device, and goes by those ids. `kelpie libvirt grow` and the release find a socket's disk by id too.

## Tests

`a_vm_keeps_its_disks_and_its_snapshot_whatever_becomes_of_their_names` fails without the fix. The script that first showed the bug no longer does.
