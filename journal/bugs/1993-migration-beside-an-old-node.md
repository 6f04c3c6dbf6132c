# Bug 1993: a migration to or from a node of 0.2.0 still goes by names

Status: fixed.

## How it showed

It is what the fixes of [bug 1802](1802-replaced-vm-migrates.md), [1803](1803-migrates-onto-other-data.md) and [1804](1804-second-start-taken-for-arrival.md) leave.

## Cause

A node of 0.2.0 can neither ask a source nor answer as one.

## Fix

Since 0.4.0 no node talks to one of 0.2.0, so the hook's way of going by names is deleted. Every destination now asks the source.

Release 0.3.0 could do nothing. Take two hosts of 0.2.0, with a VM on one and its replacement on the other. Whichever is migrated, the destination's hook gets the same XML, with no word of its source, and the cluster has the same reservation.
Refusing both would have stopped the upgrade, since NBD guests under libvirt 9.0 must be moved off a host before its node restarts.

## Tests

`a_replaced_vm_cannot_migrate_to_its_disk`. The expected failure needed a stub that played a node of 0.2.0, and went with the code that it showed.
