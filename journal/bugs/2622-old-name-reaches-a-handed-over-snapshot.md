# Bug 2622: after a hand-over, the first customer could close a VM's snapshot by its old name

Status: fixed.

## How it showed

An outside test of VMs. A VM ran on `a-img@s`, and the disk was renamed `b-img`. A token with the prefix `a-` ran `disk detach a-img@s --force`, and the guest's reads failed. That broke X1.

## Cause

A socket can be detached by the name that it was attached under, and the prefix was tested only against that.

## Fix

For a token with a prefix, the old name counts only while the disk's present name is within it, or the snapshot has gone. The command then succeeds and closes nothing, as for any name that has no socket.

## Cost

One look in the catalog. In format 10 the socket's node isn't told who asks, so this holds only after `cluster upgrade`.

## Tests

`tenants::a_customer_cannot_close_a_snapshots_socket_by_its_name_from_before_a_hand_over` failed without the fix.
