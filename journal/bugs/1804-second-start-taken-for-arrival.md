# Bug 1804: a second start is taken for an arrival, and takes a running VM's disk

Status: fixed.

## How it showed

An outside test of clients and connectors found it. A definition was copied by `virsh migrate --offline`, dumped, undefined, and given to `virsh create` while the VM ran. The second VM overwrote the disk.

## Cause

The note of the offline migration never expired, and only the definition's file showed that it was no arrival.

## Fix

[The destination asks the source](../arrivals-and-restores.md), which agrees only while its libvirt is migrating that domain away. The refusal uses the note up. So if the VM has stopped meanwhile, the first such `create` fails needlessly, and the second boots.

## Tests

`a_start_from_the_xml_of_an_offline_migration_is_no_arrival` fails without the fix. The script that first showed the bug no longer does.
