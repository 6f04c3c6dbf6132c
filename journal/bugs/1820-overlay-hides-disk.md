# Bug 1820: the hook misses a disk under a qcow2 overlay

Status: fixed.

## How it showed

An outside test of clients and connectors found it. After `snapshot-create-as --disk-only` the disk stayed reserved, and once it was detached the domain couldn't start.

## Cause

Only a disk's own `<source>` was read.

## Fix

Every `<source>` within a disk or `<nvram>` is.

## Tests

`a_disk_is_released_although_it_has_left_the_domain_or_is_under_an_overlay` fails without the fix. The script that first showed the bug no longer does.
