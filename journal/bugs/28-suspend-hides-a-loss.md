# Bug 28: a guest's suspend is taken for a reboot, and its fsync succeeds over a lost write

Status: fixed.

## How it showed

A node died with an answered `writeback` write. The guest suspended to RAM and woke, its `fsync` succeeded, and the block had its old contents.

## Cause

Linux resets the device to suspend. The node took a blank mark with unused rings for a reboot, and cleared the loss.

## Fix

A reset clears nothing. Only a guest that boots in a new QEMU is vouched for (`vhost/session/history.rs`). The node knows one by its asking for the disk's size before it starts a ring, which QEMU does only when it makes the device.
A guest whose mark says that its writes are saved still reconnects as before. A hand-over records a loss, so it also follows a saved guest into a new reservation.

A guest that is moved to a new QEMU *while it is suspended* looks like one that boots there. That was [bug 112](112-suspended-guest-moves.md), since whose fix not even a new QEMU is vouched for.

## Cost

After a loss, a reboot is no longer enough: the VM's QEMU must be stopped and started (`virsh destroy`, `virsh start`). Since bug 112's fix it also needs a new reservation.

## Tests

`a_loss_is_forgiven_neither_for_a_reset_of_the_device_nor_to_a_new_qemu` and `a_loss_follows_a_guest_that_is_saved_even_into_a_new_reservation` fail without the fix.
`a_reserved_vhost_guest_that_has_lost_writes_gets_errors_until_it_boots_in_a_new_reservation` has a real guest. In the original case, `fsync` and reads now fail after the guest wakes. Since a node with no keepers now answers no cached write, that case loses its write by a kill under load instead; without the fix, that shows the bug too.

## Attack

A review ran these, and each test failed before its fix.

- A guest with a loss was saved, and restored into a new reservation. It got errors, but only until it reset its device. A reset is now refused after a hand-over that records a loss (`a_loss_follows_a_guest_that_is_saved_even_into_a_new_reservation`).
- A new QEMU stopped counting as new if its node restarted before its first request, or if that request failed in an outage. After the kernel's reset of the device it then got only errors, given a loss or a move to another node.
  The mark now carries that over (`a_qemu_is_still_new_after_a_restart_of_its_node_before_its_first_request`, `a_qemu_is_still_new_if_its_guest_has_only_had_errors_in_an_outage`).
- Bug 112.

The check for a bare name's lost writes was dead, since those are no longer cached, and is gone. Its two tests now use a reservation, which assumes a loss at every restart.
