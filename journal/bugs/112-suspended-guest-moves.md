# Bug 112: a guest that is moved while it is suspended has its fsync succeed over a lost write

Status: fixed.

## How it showed

In a review of [bug 28](28-suspend-hides-a-loss.md)'s fix. A real guest lost cached writes, suspended, and was migrated. It woke at the destination, its `fsync` succeeded, and `writes_lost` had been cleared.
A first fix covered only a change of node. A guest that was saved while suspended, and restored at the same node, was still deceived.

## Cause

A suspended guest has reset its device. So it starts unused rings in a new QEMU, exactly as one that boots does, and the node vouched for it. It also marked such a guest's writes as saved, which its next life believed.

## Fix

Nothing that QEMU sends tells the two apart, so there is no guest that is provably new, and the node vouches for none (`vhost/session/history.rs`). It vouches only for a device that the log still names,
and whose mark a successful flush has set. After a loss the reservation gives errors to every QEMU. The log and `disk show` advise: stop the VM, discard any saved state of it, and boot it after `attach --force`.
The special case for a change of node is gone.

A new reservation is the operator's word that the guest boots afresh, as it is over NBD. A suspended guest that is restored into one against that advice can't be told from one that boots.

## Cost

Availability: after a loss, or a crash of the node within about a second of a cached write, a vhost-user VM needs a command before it can boot. That includes a crash of its whole host.
Promise D23 said that a reboot was enough. It gives way to P2, since both can't be kept. Protocol: one refusal fewer.

## Tests

`a_loss_follows_a_guest_that_is_saved_while_it_is_suspended` and `a_restart_does_not_hide_a_loss_from_a_guest_that_has_just_woken_in_a_new_qemu` fail without the fix.
With real guests: `migrating_does_not_hide_a_loss_from_a_vhost_guest_that_is_suspended`, and `a_reserved_vhost_guest_that_has_lost_writes_gets_errors_until_it_boots_in_a_new_reservation`, which checks the refusal, the advice, and the data once that is followed.

The audit counted errors for a booting vhost-user guest as a refusal of its own disk. It now excuses them just where it excuses errors over NBD: on a `writeback` disk whose node has been harmed.
