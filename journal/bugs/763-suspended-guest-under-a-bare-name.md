# Bug 763: a suspended vhost-user guest wakes to other data under its bare name

Status: fixed.

Bare names have gone. A guest's socket serves one export, which names its disk or snapshot by id, and [the relay](../relay.md) keeps that through a suspend and any restart.
Tests: `a_snapshots_socket_outlasts_restarts_and_never_serves_a_later_snapshot_of_its_name`, `a_guest_migrates_with_its_snapshot_and_never_to_a_later_one_of_that_name`.

The rest of this page describes the code before that, in which the node itself served vhost-user.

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
