# Bug 1802: a replaced VM migrates, gets its disk back, and fences the rightful VM

Status: fixed.

## How it showed

An outside test of clients and connectors found it. After a failover the old host recovered, and its VMs were migrated away. The old VM overwrote the disk, and its replacement's writes failed.

## Cause

The hook checked only the owner's UUID, which both VMs have.

## Fix

[The destination asks the source](../arrivals-and-restores.md) for the token that its QEMU has, and gets a part only if that is still good. It costs two calls of `virsh` at the source, and [a manager's command](1997-dead-node-pins-its-vms.md) if its node is down as a migration begins.
A node of 0.2.0 can't be asked, which is [bug 1993](1993-migration-beside-an-old-node.md).

## Tests

`a_replaced_vm_cannot_migrate_to_its_disk` fails without the fix. The script that first showed the bug no longer does. The reservations' model finds a replaced client served without the rule `HeldAtSource`.
