# Bug 1993: a migration to or from a node of 0.2.0 still goes by names

Status: open.

Harm: data.

Known issue: Until every node runs 0.3.0, `virsh migrate` can give a replaced VM its disk back, or give a VM a later snapshot of the same name. Don't migrate such VMs during the upgrade.

## How it showed

It is what the fixes of [bug 1802](1802-replaced-vm-migrates.md), [1803](1803-migrates-onto-other-data.md) and [1804](1804-second-start-taken-for-arrival.md) leave.

## Cause

A node of 0.2.0 can neither ask a source nor answer as one.

## Fix

None is possible while the source's node can't be asked. Take two hosts of 0.2.0, with a VM on one and its replacement on the other. Whichever is migrated, the destination's hook gets the same XML, with no word of its source, and the cluster has the same reservation.
So it is for a snapshot: 0.2.0 put no id in the XML, and no log says which one a socket serves. And a destination of 0.2.0 has no call by which to ask.

Refusing both would stop the upgrade, since NBD guests under libvirt 9.0 must be moved off a host before its node restarts. The hook does refuse a disk that isn't served under the same file name at its source.

## Tests

`a_replaced_vm_cannot_migrate_to_its_disk_at_an_old_node` is an expected failure. CI has no binary of 0.2.0, so a stub node tells the real hook that the source can't be asked, and the hook takes the disk anyway. To the hook that looks just like a rightful migration, so a fix that tells them apart needs more of the stub. The snapshot's case has no test.
