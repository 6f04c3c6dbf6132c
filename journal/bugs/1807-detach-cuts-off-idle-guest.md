# Bug 1807: after a node's restart, a plain `detach` cuts off idle NBD guests for good

Status: fixed.

## How it showed

An outside test of clients and connectors found it. A running QEMU hadn't used its snapshot since the restart. `disk detach image@v1` closed its socket, and its reads hung. A disk was likewise detached without `--force`.

## Cause

Only open connections counted as clients, and QEMU reconnects only for its next request.

## Fix

A process that the node has cut off from a socket, by a restart or for growth, counts as a client until it comes back or exits. A QEMU whose disk was unplugged in that state now needs `--force`. The node can't know this of a client over TCP, or of one that it can't identify, and it isn't asked during a migration.

## Tests

`an_idle_qemu_keeps_its_disk_and_its_snapshot_after_its_nodes_restart` fails without the fix. The script that first showed the bug no longer does.
