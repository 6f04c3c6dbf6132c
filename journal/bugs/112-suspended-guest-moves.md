# Bug 112: a guest that is moved while it is suspended has its fsync succeed over a lost write

Status: partly fixed.

Known issue: a vhost-user guest that has lost `writeback` writes is no longer told so if it is saved while suspended to RAM and then restored at the same node, or moved while suspended into a new reservation. After a loss, boot the guest again.

## How it showed

In a review of [bug 28](28-suspend-hides-a-loss.md)'s fix. A real guest lost cached writes, suspended, and was migrated. It woke at the destination, its `fsync` succeeded, and `writes_lost` had been cleared.

## Cause

A suspended guest has reset its device. So it starts unused rings in a new QEMU, exactly as one that boots does, and the node vouched for it.

## Fix

A node vouches for nobody if the disk's last device was at another node (`gateway/disk/reserved/mod.rs`). If the reservation has a loss on record, the guest is refused, and the log advises `attach --force`. A live migration always changes the node.

At the same node, nothing that QEMU sends tells a restored guest from a new one. Only a command from the operator after every loss, as over NBD, would close that, and it would end the promise that a guest is served again once it has rebooted.
By reading, there is one more gap. If the loss isn't on record yet, the guest is let in and gets errors; a restart of the destination's node before the first of them would clear it.

## Cost

After a loss, a VM that is booted at another node needs a new reservation.

## Tests

`migrating_does_not_hide_a_loss_from_a_vhost_guest_that_is_suspended` has a real guest, and fails without the fix. `a_loss_follows_a_guest_that_is_saved_while_it_is_suspended` is expected to fail.
