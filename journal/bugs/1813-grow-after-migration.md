# Bug 1813: after a migration, growing an idle disk freezes the guest for 30 s and fails

Status: fixed.

## How it showed

An outside test of clients and connectors found it. `kelpie libvirt grow` exited 3. Over vhost-user the guest didn't see the growth.

## Cause

A destination has no attachment until its first request, and only the writer's node heard of growth.

## Fix

The writer tells each other part's node, by a new call that goes only to releases that have it.

## Tests

`an_nbd_guest_is_told_of_growth_only_after_its_migration_even_if_it_is_idle` fails without the fix. The script that first showed the bug no longer does.
