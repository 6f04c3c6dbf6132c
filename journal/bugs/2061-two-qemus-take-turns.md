# Bug 2061: after a node's restart, two QEMUs take turns on one NBD socket

Status: fixed.

## How it showed

A second outside test of clients and connectors found it. An idle VM's start script was run again. The second QEMU wrote, and when it had left the first overwrote that from its cache.

## Cause

Only an open connection kept others out, and the idle QEMU had none.

## Fix

That of [bug 1727](1727-stale-guest-is-served.md): while a process that the node has cut off is running, no other is let in by its export. That page has what is left over TCP.

## Tests

`an_idle_qemu_keeps_its_disk_and_its_snapshot_after_its_nodes_restart` fails without the fix. The script that first showed the bug no longer does.
