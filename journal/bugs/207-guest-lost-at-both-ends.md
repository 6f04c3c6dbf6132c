# Bug 207: a crash of the destination's node leaves a vhost-user guest that can run at neither end

Status: fixed.

## How it showed

In a review of [bug 25](25-migration-forgets-reads.md)'s fix. A real guest arrived, and the destination's node was killed. The migration was called off as the guide advises, and the guest got only errors at the source.

## Cause

The arrival is committed first, and from then on the log refuses the source's device. Only then does the node finish the answer that lets QEMU run the guest.
Since bug 25's fix, a QEMU whose node dies in between waits for ever. Before it, that QEMU ran the guest.

## Fix

The log remembers the device that an arrival displaced, until the disk is next written (`front/device.rs`). If the destination is detached before that, and has made no hand-over of its own, the log names the source's device again.
The disk is then exactly as that guest left it. Nothing is cached during a migration, so no answered write can be missing from the log. The old hand-over is void, so a late copy of the arrival is refused.

## Cost

Format: a new field in checkpoints. The destination must be detached before the guest is resumed at the source, which the guide already advised.

## Tests

`a_guest_that_has_arrived_and_written_nothing_carries_on_at_the_source_if_the_migration_is_called_off` fails without the fix. It kills the node just after the moment in question, when the log is the same.
`a_guest_that_has_written_at_the_destination_gets_only_errors_at_the_source` is its control, and `the_source_is_let_in_again_only_once_a_destination_that_wrote_nothing_is_detached` checks each condition.

## Attack

A review read the conditions on which the source's device is let in again, and found no way for that to follow a write. It ran nothing new. A VM with two disks may still be unable to go back, which is [bug 297](297-held-guest-writes-another-disk.md).
