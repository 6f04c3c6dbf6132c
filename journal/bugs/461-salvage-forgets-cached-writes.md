# Bug 461: a salvage forgets that a vhost-user guest may have lost cached writes

Status: fixed.

## How it showed

A review of the fix for [bug 112](112-suspended-guest-moves.md) suspected it, and a developer showed it in the simulator. Only the three hosts that were lost had the `Unflushed` record of a guest's cached write.
After `accept-loss` a plain `attach` succeeded, so a guest that had been saved while suspended could have been restored with no warning.

## Cause

A salvage noted a loss only if the records that were left showed one.

## Fix

It now notes one whenever it ends a `writeback` reservation that has served a vhost-user device (`inode/meta.rs`).

A salvage that loses the very record of the device's first start still can't know of that guest. `accept-loss` then gives up that guest's saved writes too.

## Cost

After a salvage, such a disk needs `attach --force` even if its guest had nothing cached.

## Tests

`reservations::a_vhost_guests_loss_outlasts_a_salvage_that_loses_every_sign_of_it` failed without the fix. It checks the refusal, and the data once its advice is followed.
