# Bug 2842: a restore that is refused after a rename names no way out

Status: fixed.

## How it showed

A tester's reading said that a domain whose disk has been renamed can be saved, but isn't restored until the name is put back. A test showed the refusal, which only said that there is no such disk.

## Cause

A restore goes by the sockets' names, as a boot does and as 0.2.0 documents. But a saved image has its own XML, which `virsh edit` doesn't change, and nothing said how to change it.

## Fix

The name needn't be put back. The record of a save goes by ids, so the image is restored once its XML has the new name. The refusal and the guide now say how.

Following the id with no edit was only thought about. The domain would run with a socket that is named for a disk which it doesn't have.

## Tests

`a_domain_whose_disks_were_renamed_is_restored_as_its_refusal_advises` fails without the advice. It follows that for a vhost-user disk, an NBD disk and a snapshot of a managed save, and the guest then reads and writes.
