# Bug 461: a salvage forgets that a vhost-user guest may have lost cached writes

Status: fixed.

## How it showed

A review of the fix for [bug 112](112-suspended-guest-moves.md) suspected it, and a developer showed it in the simulator. Only the three hosts that were lost had the `Unflushed` record of a guest's cached write.
After `accept-loss` a plain `attach` succeeded, so a guest that had been saved while suspended could have been restored with no warning.

## Cause

A salvage noted a loss only if the records that were left showed one.

## Fix

Every salvage of a `writeback` disk now notes one (`inode/meta.rs`). A disk's cache mode never changes, so no lost record bears on that.

At first it did so only on ending a reservation that had served a vhost-user device. But the records of the device's first start, and of the reservation itself, can be lost too.

## Cost

After a salvage, a `writeback` disk needs `--force` for its next `attach`, even if it never had a vhost-user guest or a reservation. So do the clones of snapshots that are taken before that `attach` ([bug 462](462-clone-forgets-a-loss.md)).

## Tests

`reservations::a_vhost_guests_loss_outlasts_a_salvage_that_loses_every_sign_of_it` failed without the fix, and `..._every_sign_of_the_guest` with its first form. They check the refusal, and the data once its advice is followed.

## Attack

A review lost three of five real hosts, with the gateway, under a Linux guest that had cached writes. A plain `attach` was refused afterwards in all four runs that tried one, and so it was for a clone in the one whose inode survived.
Those runs didn't keep the `Unflushed` record from the survivors, so that case was only read. Nothing was found.
