# Bug 1805: a saved, suspended PC is served over newer data once its disk has been renamed

Status: fixed.

## How it showed

An outside test of clients and connectors found it. The guest read and wrote, with no `relay_fault`.

## Cause

Its stamp was filed under the disk's id and serial number, which is its name. So none was found, and the wake looked like a boot.

## Fix

A second table goes by a hash of the cluster's, the disk's and any snapshot's ids, which the node adds to the end of its verdict. The id alone wouldn't do, since a VM may have disks of two clusters.
The old table is still written and read, for relays of 0.2.0. A guest that one of those saved has only the old entry. Two more pages behind the VGA window are used.

## Tests

`a_suspended_guest_is_checked_although_its_disk_has_been_renamed` fails without the fix. The script that first showed the bug no longer does.
