# Bug 1814: `kelpie libvirt grow` is refused over vhost-user

Status: fixed.

## How it showed

An outside test of clients and connectors found it. It said that the domain wasn't running.

## Cause

It took the `index` of the disk's source for the sign of that, and a vhost-user disk has none.

## Fix

It goes by the domain's `id`.

## Tests

`an_nbd_disk_grows_under_its_guest_and_is_released_after_a_rename` fails without the fix. The script that first showed the bug no longer does.
