# Bug 4329: a vm-host is told a mapped device's export name

Status: fixed.

## How it showed

It was a lead from an outside test of tokens, by a model: `disk attach --owner device` gave a vm-host the export of a disk that was mapped at its node. Writing behind the kernel's cache with it wasn't tried.

## Cause

A map is an attach with that owner, so this was taken for its repeat. A `migrate` to the node that has the part was too.

## Fix

A vm-host may not attach or follow for a device's owner, and a device's part doesn't count as an agreed migration. A disk manager still may, since it can take any disk by force.

## Tests

`a_vm_host_is_not_told_the_export_of_a_device_at_its_node`, on real nodes.

The first test on real nodes was seen to fail against the program of 0.4.0.
