# Bug 1821: a hot-unplugged disk stays reserved

Status: fixed.

## How it showed

An outside test of clients and connectors found it. Another domain's start was refused after the first had stopped.

## Cause

The release went by the domain's last XML.

## Fix

It also takes the sockets that the domain started with, and every Kelpie socket in the same folders, and detaches those disks that the domain's UUID owns. One that was attached by hand in another folder, and unplugged, is detached by hand.

## Tests

`a_disk_is_released_although_it_has_left_the_domain_or_is_under_an_overlay` fails without the fix. The script that first showed the bug no longer does.
