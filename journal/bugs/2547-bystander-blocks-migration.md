# Bug 2547: a host that is stopped for its upgrade blocks migrations from a node of 0.2.0

Status: fixed.

## How it showed

An outside test of operations stopped a node that had no VM, in maintenance. `virsh migrate` from an old node to a new one then failed, saying that the stopped one might be the source.

## Cause

An old source can't be asked, so all the others were, and any silent one was suspected.

## Fix

One in maintenance isn't, if the disks are reserved at an old node and the run has no id, and so began under 0.2.0. Any other silent node still is, since a replaced VM is likeliest to be there.
The cost is that [bug 1993](1993-migration-beside-an-old-node.md) now also covers such a VM that was replaced while its node was in maintenance.

## Tests

`a_host_in_maintenance_does_not_block_an_arrival_from_an_old_node`, which wasn't run without the fix. The script that first showed the bug no longer does.
