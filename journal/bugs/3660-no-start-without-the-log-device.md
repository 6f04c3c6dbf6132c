# Bug 3660: a node can't start while its log device is dead or hung

Status: open.

Harm: stop.

Known issue: **Hosts and drives.** A running node survives the failure of the drive under `--data`, but can't start without it, so its VMs wait if it is restarted. No data is lost. Point `data` at an empty directory on a working drive.

## How it showed

It is what was left of [bug 2482](2482-data-drive-ends-its-node.md).

## Cause

The folder has the node's id, and its reservations go by the name that belongs to that id.

## Why it stays

Two ways were thought about, and neither was built. A start under a new id would replace the member unasked, and so turn a device that only hangs into a loss. A start under the old id, from the anchor's copy of the record, would answer the count of hosts after a power cut with an epoch that nothing proves to be its last, and every message's header would need a way to disown that.

## Tests

`log_devices::a_node_starts_without_its_log_device` is expected to fail.
