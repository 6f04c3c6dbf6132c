# Bug 860: a guest that was saved while suspended can be restored over newer data

Status: open.

Known issue: a vhost-user VM that is saved while it is suspended, or has unloaded its disk's driver, is served when it is restored even if its disk has been written since, and its caches are then stale. So is any saved VM over NBD. Discard a VM's saved state before anything else uses its disk.

## How it showed

It is what is left of [bug 112](112-suspended-guest-moves.md) now that no answered write can be lost. The node let such a guest in before [the relay](../relay.md) too, and no page said so.

## Cause

A saved guest is known by the stamp in its used rings. Linux resets the device to suspend, and makes new, blank rings when it wakes. Its QEMU then sends message for message what one that boots a guest does.

## What was tried

Nothing was built. A relay has no other place in the guest's memory that is its own, and QEMU saves no state for a block device's back end. Refusing blank rings would refuse every boot.

## Cost

None.

## Tests

`a_guest_that_was_saved_while_it_was_suspended_is_refused_once_another_has_written` is expected to fail.
