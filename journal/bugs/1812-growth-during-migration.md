# Bug 1812: an NBD disk that grows during a migration gives I/O errors afterwards

Status: fixed.

## How it showed

An outside test of clients and connectors found it. The guest used its new room at the source. At the destination, requests there failed.

## Cause

The destination's QEMU had been told the old size. Hanging up on it wouldn't help: it notices that only at its guest's first request, and needs a `block_resize` even then.

## Fix

`--reconnect` is refused while an NBD guest may be on its way, so the source's guest isn't told. The disk still grows, and a repeat after the source's `detach` tells the guest.

## Tests

`an_nbd_guest_is_told_of_growth_only_after_its_migration_even_if_it_is_idle` fails without the fix. The script that first showed the bug no longer does.
