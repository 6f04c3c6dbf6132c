# Bug 761: a vhost-user guest with a bare name carries on over a rollback

Status: fixed.

## How it showed

A tester gave a real guest a disk by its bare name under QEMU 7.2, stopped its node cleanly, and rolled the disk back. Once the node was back, the guest read the older data in place of what it had saved, with no error.

## Cause

With the node stopped, the disk has no client, so the rollback is allowed. The log still named the guest's device afterwards, and so let it resume (`front/device.rs`).

## Fix

A rollback makes the log forget that device's id, so it gets only errors until its guest resets it. The log keeps the device's node and its hand-over, which keep other stale guests out.
A device that resumes is let in before it opens the disk, and a rollback could come in between. So under a bare name it asks again once it has the disk (`vhost/attachment.rs`).

A guest that has reset its device is [bug 763](763-suspended-guest-under-a-bare-name.md). A saved VM's hand-over still fits after a rollback, as it does after a tool has written to the disk: the log can't tell whether the snapshot is the one that goes with that saved state.

## Cost

One more question to the log when a device with a bare name resumes after a restart. No record changes its form, but a rollback's has one more effect. The node's log gives the reason as another QEMU having been served.

## Tests

`a_device_does_not_resume_after_a_rollback` and `a_guest_does_not_resume_over_a_rollback_between_its_admission_and_the_opening_of_its_disk` each fail without their half of the fix. In the original case the guest now gets an error.
