# Bug 360: a vhost-user guest that was migrated while paused hangs at its node's next restart

Status: fixed.

Nothing hangs up on a destination any more: [the relay](../relay.md) leaves its tether in place for good.
Tests: `a_guest_that_was_paused_for_its_migration_outlives_a_restart_after_it_has_been_resumed`.

The rest of this page describes the code before that, in which the node itself served vhost-user.

## How it showed

In a review of [bug 25](25-migration-forgets-reads.md)'s fix, with a real guest. It was paused and migrated, its source was detached, and it was resumed and served. After one clean restart of its node its disk hung.
`disk show` also has `silent_at` from 3 s after that detach until the guest is resumed, though no node has restarted.

The check of the promises found that it needs no restart, with QEMU 7.2 (R9, S6, S10). A guest that was resumed 1.3 or 1.8 s after the detach ran, but its disk never answered, and `disk show` had `silent_at`. One that was resumed after 3 s was served,
but wasn't told of a later resize.

## Cause

Every destination has a tether, and the node frees one whose device is still stopped by hanging up. QEMU 7.2 never notices a restart again after a hang-up that finds its device stopped, which is [bug 54](54-restart-during-a-reboot.md).
A guest that was paused before its destination started used to get no tether, so for it this is new. It needs no fault.

The node hangs up within a second of the detach, and QEMU reconnects a second later. A start of the device in between has no back end, and QEMU 7.2 never repeats it. By reading, that goes too for a guest that is suspended or rebooting at the detach.

## What was tried

Nothing was built. By QEMU 7.2's source, a notice that the config space has changed would make it ask again, and the answer could replace the tether. But it ignores that notice while the device is stopped.
Leaving the tether would lose the VM to a crash of its node. Giving none was bug 25, which is worse: the guest could run with stale memory, while here it waits, is reported, and loses nothing.

## Cost

None.

## Tests

`a_guest_that_was_paused_for_its_migration_outlives_a_restart_after_it_has_been_resumed` is expected to fail, after it has followed the advice and checked every file.
The hang without a restart has no test of its own. Only a real QEMU 7.2 shows it, and only within that second, so a test would depend on timing.
