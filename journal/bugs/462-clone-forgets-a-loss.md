# Bug 462: a clone forgets that its disk's vhost-user guest lost writes

Status: fixed.

## How it showed

A review of the fix for [bug 112](112-suspended-guest-moves.md) suspected it, and a developer showed it in the simulator. A guest lost a cached write, and its disk was then snapshotted and cloned.
The disk refused a plain `attach`, and the clone didn't. So a guest that had been saved while suspended could have been restored on the clone with no warning.

## Cause

Only the disk's own state had the loss.

## Fix

A snapshot notes whether such a loss was unconfirmed when it was taken, and its clones begin with that (`inode/meta.rs`). The log may not show the loss yet, if the guest hasn't come back since its gateway died.
So a snapshot first ends an attachment that has died with cached writes (`Disk::record_lost_writes`).

## Cost

Format: a flag in each snapshot. Every clone of such a snapshot needs `--force` for its first `attach`, even after its parent has had that.

## Tests

`reservations::a_clone_needs_force_only_if_its_snapshot_was_taken_while_a_vhost_guests_loss_was_unconfirmed` failed without the fix, and without its second part. Snapshots from before the loss and after the forced `attach` are its controls.

## Attack

A review ran a Linux guest with cached writes on real processes, and took snapshots through every node, and while its gateway was paused for up to 9 s. The guest saw no error, and a clone from before any loss needed no force.
With the gateway killed a snapshot was refused. After its return, a clone, a clone of that, and a flattened one all needed `--force`. Nothing was found.

Only read: a rollback to a snapshot that has the flag doesn't bring the loss back, once a forced `attach` has confirmed it.
