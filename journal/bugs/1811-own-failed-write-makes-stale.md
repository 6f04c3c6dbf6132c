# Bug 1811: a guest's own failed write makes it "stale" after a save or a migration

Status: partly fixed.

Harm: error.

Known issue: **Running, saving and migrating VMs.** If the first write of a vhost-user guest that isn't a PC fails in an outage, and the guest is saved or migrated before the outage ends, it gets only errors afterwards. Boot it again.

## How it showed

An outside test of clients and connectors found it. A guest's first write failed in an outage, and it was saved before that ended. Once restored, it got only errors.

## Cause

The stamp named the earlier writer, and the failed write landed later under the new one.

## Fix

A writer none of whose writes is known to have landed now goes with the stamp, and a disk that it wrote last fits too. That is kept in the page that only a PC has. Waiting at the stop for the node's word would make a pause hang in an outage.
Another machine has only the rings' 48 bits. Dividing those between two writers would let more stale guests through, so its error stays.

## Tests

`a_pc_whose_failed_write_has_landed_is_restored` fails without the fix. The script that first showed the bug no longer does. `another_machine_whose_failed_write_has_landed_is_restored` is expected to fail.
