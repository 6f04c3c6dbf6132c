# Bug 763: a suspended vhost-user guest wakes to other data under its bare name

Status: open.

Known issue: if a vhost-user guest has a snapshot, or a disk by its bare name, and is suspended or has made no request since it woke when its node restarts, it carries on with whatever has that name by then: a later snapshot or disk, or a disk that was rolled back. Give every VM a disk or a clone with a reservation.

## How it showed

A review of the fixes for [bug 760](760-later-snapshot-of-the-same-name.md) and [bug 761](761-guest-resumes-over-a-rollback.md) found it. The test driver shows it for a snapshot. The cases of a disk were only read.

## Cause

Linux resets the device to suspend, and QEMU then drops the mark. The node's next process sees a blank mark and unused rings, just as after a reboot, when the guest should get whatever has the name.

## What was tried

Nothing was built. QEMU keeps nothing else for the node. Refusing every such start would also refuse each guest that reboots while its node restarts, and each that has yet to run, as in [bug 732](732-first-start-after-a-restart.md).
A reservation is the guard: its export names one disk, which can't be rolled back or deleted meanwhile.

## Cost

None.

## Tests

`a_guest_that_is_suspended_across_a_restart_gets_no_later_snapshot` is expected to fail.
