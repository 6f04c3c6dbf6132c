# Bug 1809: `member remove` stops a VM that uses a snapshot, without `--yes`

Status: fixed.

## How it showed

An outside test of clients and connectors found it. A drained node served a VM only a snapshot. It was removed, and the guest's reads hung.

## Cause

A node listed only its attached disks as in use.

## Fix

It also lists each snapshot whose socket has a client.

## Tests

`a_snapshot_that_a_vm_has_is_at_stake_in_its_nodes_removal` fails without the fix. The script that first showed the bug no longer does.
