# Bug 55: a VM that is saved during its node's restart can't be restored

Status: fixed.

With [the relay](../relay.md), QEMU never reconnects. A pause waits for the request that is under way, and the rings then stay stopped.
Tests: `a_vm_that_is_saved_during_its_nodes_restart_is_restored`.

The rest of this page describes the code before that, in which the node itself served vhost-user.

## How it showed

The VM was paused while its node was away, and saved once that was back. The restore failed with `VQ 0 size 0x80 < last_avail_idx 0x9 - used_idx 0xa`.

## Cause

QEMU starts a paused VM's rings when it reconnects, and doesn't stop them to save it. The node answers a waiting request, and QEMU saves the index from before that. The node can't see that the VM is paused.

## What was tried

Nothing that cures it. Since [bug 23](23-migration-repeats-a-write.md)'s fix such a VM has no hand-over, so even with no request waiting it is kept from running after a restore, and `disk show` says why.

Debian's QEMU 7.2.22 and 10.0.2 (from bookworm-backports) were each run with Kelpie, and with their own `qemu-storage-daemon`. All four restores failed; with the daemon, on `VQ 0 size 0x80 < last_avail_idx 0x1 - used_idx 0x2`.

By QEMU's source, a paused VM's reconnection is message for message a running one's, and its save begins and ends logging just as a cancelled migration does. Holding back waiting requests until the guest shows a sign of life
would hang a running guest that is waiting for them. So the node has nothing to go by.

## Cost

None.

## Tests

`a_vm_that_is_saved_during_its_nodes_restart_is_restored` is expected to fail. Its control, `a_vm_that_is_saved_after_its_nodes_restart_is_restored`, passes.
