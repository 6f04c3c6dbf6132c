# Bug 2547: a host that is stopped for its upgrade blocks migrations from a node of 0.2.0

Status: open.

Harm: error.

Known issue: During the upgrade, `virsh migrate` from a node of 0.2.0 is refused while any node of 0.3.0 is stopped. Migrate between the restarts.

## How it showed

An outside test of operations stopped a node that had no VM, in maintenance. `virsh migrate` from an old node to a new one then failed, saying that the stopped one might be the source.

## Cause

An old source can't be asked, so all the others were, and any silent one was suspected.

## What was tried

Not suspecting a node in maintenance, if the disks are reserved at an old node and the run began under 0.2.0. That was built, and ended the refusal.
A review found that it lets a VM which was replaced during that maintenance have its disk back, as in [bug 1993](1993-migration-beside-an-old-node.md). Right data comes first, so it was taken out.

## Tests

`a_host_in_maintenance_does_not_block_an_arrival_from_an_old_node` is expected to fail.
