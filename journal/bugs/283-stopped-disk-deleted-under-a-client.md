# Bug 283: a stopped disk is deleted under a client whose gateway is silent

Status: fixed.

## How it showed

It was a lead from the review of [bug 115](115-delete-under-a-silent-gateway.md), and showed in the simulator. A client's gateway was paused, and a node that [couldn't replay the log](../../docs/internals/bounds.md#a-log-that-cant-be-replayed) took it, as an older release may.
A delete went ahead there. The gateway could have replayed the log, and when it woke its client's disk was gone.

## Cause

It is the log that says where a disk is attached, so the delete of a stopped disk asked nobody.

## Fix

It asks every member, and is refused if one has a client on the disk or doesn't answer (`Disk::object_to_blind_delete`). The refusal names the nodes, and advises bringing them back or removing them.

## Cost

A stopped disk can't be deleted while any member is silent, even one that is `out`. Protocol: the question whether a node has a client may name no reservation.

## Tests

`a_stopped_disk_is_not_deleted_under_a_client_whose_gateway_is_paused` failed without the fix. `a_stopped_disk_is_deleted_once_a_dead_node_has_been_removed` follows the advice.

## Attack

A review deleted a stopped disk that was reserved for a VM which wasn't connected. That breaks a promise, and is [bug 380](380-reserved-stopped-disk-deleted.md).
