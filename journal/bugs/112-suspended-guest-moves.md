# Bug 112: a guest that is moved while it is suspended has its fsync succeed over a lost write

Status: fixed.

## How it ended

[Every answered write is now saved](../no-writeback.md), and `writeback` has gone. So no guest can believe in a write that is lost. A disk on which fa0616ac left such a loss still needs `attach --force`, which is still the operator's word that the guest boots afresh.

`however_a_vm_ends_its_answered_writes_are_kept_and_its_disk_needs_no_force` has the old schedules, and `a_vm_that_may_believe_in_lost_writes_is_refused_until_it_is_replaced` has the disks of fa0616ac.

The rest of this page is from before that. The code that it describes has gone, with all that it says is left, and none of its tests is still expected to fail.

## How it showed

In a review of [bug 28](28-suspend-hides-a-loss.md)'s fix. A real guest lost cached writes, suspended, and was migrated. It woke at the destination, its `fsync` succeeded, and `writes_lost` had been cleared.
A first fix covered only a change of node. A guest that was saved while suspended, and restored at the same node, was still deceived.

## Cause

A suspended guest has reset its device. So it starts unused rings in a new QEMU, exactly as one that boots does, and the node vouched for it. It also marked such a guest's writes as saved, which its next life believed.

## Fix

Nothing that QEMU sends tells the two apart, so there is no guest that is provably new, and the node vouches for none (`vhost/session/history.rs`). It vouches only for a device that the log still names,
and whose mark a successful flush has set. After a loss the reservation gives errors to every QEMU. The log and `disk show` advise: stop the VM, discard any saved state of it, and boot it after `attach --force`.
The special case for a change of node is gone.

A `detach` used to end the loss too, so a scheduler that detaches at a save and attaches at a restore never saw that advice. Now the disk's log remembers that its last reservation served a vhost-user device,
and ended with writes lost or still cached (`inode/meta.rs`). Until an `attach --force`, any other `attach` is refused, with the advice.

## What is left

`--force` is taken as the operator's word that the guest boots afresh. A suspended guest that is restored in spite of that, or under the disk's bare name, can't be told from one that boots, and that breaks promise R6.

No node can close this. Take two histories that are the same up to the forced `attach`: a guest loses a write, suspends and is saved. In one the saved state is then discarded and a guest boots, and in the other it is restored.

- The node can't prevent the save, or learn of it, since QEMU sends nothing for a device that is stopped.
- Afterwards it hears [the same messages](205-reboot-does-not-end-a-loss.md#cause) in both. Nothing that it gave the first guest need come back: a reset clears the rings, the features and the in-flight records.
- So it answers the flush in both, or in neither. In neither, the disk could never be used again.

Refusing all restored state after a forced `attach` is no way out. A guest with used rings is refused already, and `-incoming` itself is never shown to a back end. Refusing unused rings is the second branch above.

Offering a new feature bit after each loss was thought through, since Linux on waking asks for the features that it had before. But the specification lets a driver that wakes read them afresh, and one that boots ignore any, so that would prove nothing.

## Cost

Availability: after a loss, or a crash of the node within about a second of a cached write, a vhost-user VM needs a command before it can boot. That includes a crash of its whole host.
Promise D23 said that a reboot was enough. It gives way to P2, which is [bug 205](205-reboot-does-not-end-a-loss.md). A plain `attach` is also refused after a forced `detach` of such a VM within a second of a cached write.
Protocol: one refusal fewer, and one more. Format: two flags in checkpoints.

## Tests

`a_loss_follows_a_guest_that_is_saved_while_it_is_suspended` and `a_restart_does_not_hide_a_loss_from_a_guest_that_has_just_woken_in_a_new_qemu` fail without the fix.
With real guests: `migrating_does_not_hide_a_loss_from_a_vhost_guest_that_is_suspended`, and `a_reserved_vhost_guest_that_has_lost_writes_gets_errors_until_it_boots_in_a_new_reservation`, which checks the refusal, the advice, and the data once that is followed.

The audit counted errors for a booting vhost-user guest as a refusal of its own disk. It now excuses them on a `writeback` disk whose node was harmed after its VM had sent a write that could be cached.
The audit's scheduler then replaces that VM with `attach --force`, and its successor's reads are checked as any others are.

`after_a_vhost_guest_has_lost_writes_only_a_forced_attach_reserves_its_disk` checks the refusal in the simulator, with a clean end and NBD as controls. The second real-guest test above now ends with it too, and fails there without the fix.
The audit allows that refusal only with its advice, after a vhost-user VM that had sent a write that could be cached, and whose node was then harmed or whose `detach` was forced (`an_attach_needs_force_only_if_a_vhost_guest_may_have_lost_cached_writes`).

`a_loss_follows_a_guest_that_is_saved_while_it_is_suspended_even_into_a_new_reservation` is expected to fail.

## Attack

A review ran the case that is left, and read every way in which a mark comes to say that its writes are saved, which gave nothing more. It narrowed the audit's excuse, which had held even for a VM that never wrote.

The test of a suspended guest's migration hung in 6 of 12 runs on a busy machine, by a race in QEMU 7.2: it asks its main loop to wake the guest, and saves the CPU without waiting for that.
The stuck guests were polling ACPI's wake bit. The test now has QEMU pause before the switchover, asserts what it did before, and passed 60 of 60 runs on a busier machine.

The real-guest tests could freeze the keepers just after the node's own flush, and so lose nothing. `lose_writes` now kills the node only if its counters show a write answered since the last flush.

A second review attacked the refusal in the simulator, whose test and the audit's both fail without their rules. A salvage got round it, by ending the reservation and forgetting its loss. It now keeps that (`a_vhost_guests_loss_outlasts_a_salvage`, which failed before).
A migration, a rollback, a checkpoint and a restart of every node don't (`a_vhost_guests_loss_outlasts_a_migration_...`), and a disk whose writes were saved isn't refused (`a_forced_detach_of_a_vhost_guest_whose_writes_are_saved_leaves_its_disk_free`).
It read that a clone knew of no loss ([bug 462](462-clone-forgets-a-loss.md)), and nor did a disk whose salvage had lost the very record of its cached writes ([bug 461](461-salvage-forgets-cached-writes.md)).
It checked the pause before the switchover against QEMU 7.2.9's source: the main loop must go round, and so wake the machine, before it can take the command to continue.

A third review read the change to the salvage, and ran nothing. The loss is noted before the reservation ends, and outlasts the fold past the leap and a second salvage. A detach with no reservation is not appended, so only a forced attach clears it.
