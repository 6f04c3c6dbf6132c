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

## Attack

A tester ran the fix on five real nodes, with real guests under QEMU 7.2. Verdict: **keep, and raise the formats before a release**. Most variants ran once.

The guest's node was stopped, killed, paused or cut off. In the last three cases the rollback needed a forced `attach` and a `detach` first.
The guest got only errors: running or paused, after two rollbacks, after a tool had written, and after another VM had booted elsewhere. They outlasted a pause, and for the running guests a restart. After a clean stop, all but the last of these read the wrong data before the fix.
A reboot was served, except where the other VM had displaced it. A Linux guest under load on ext4 went through six restarts with no error, and changed no byte of the disk once that had been rolled back.

With a reservation and either cache mode, VMs were restored after a rollback at the same node and at another, and were booted, rebooted, migrated and carried through restarts. None was held. A stale saved state still was, and an old QEMU wasn't served.

**An upgrade to the fix can stop a disk.** A boot's record names the last device, and the two builds disagree on that after a rollback, though their formats are the same. So one can't replay the other's tail, if that has both the rollback and the boot.
A rollback asks for a checkpoint at once, and three plain upgrades passed. But with full drives, and a snapshot that waited for room, the tail stayed. After the node's upgrade the disk was stopped, "because its record can't follow those before it", and its guest got errors.
That happened in both of two runs, and neither without the rollback nor without the upgrade. Room didn't help. With the old build back the disk read correctly.
By reading, the same goes for a downgrade, and for an old node that takes the log over from a new one.

By reading, a saved VM's hand-over that reaches the log only after a forced detach and a rollback is now ignored, so that VM couldn't be restored. The rollback between admission and opening wasn't tried.
