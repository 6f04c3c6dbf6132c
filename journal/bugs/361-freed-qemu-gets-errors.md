# Bug 361: a guest that migrates while its vhost-user device is reset gets only errors afterwards

Status: fixed.

## How it showed

In a review of [bug 25](25-migration-forgets-reads.md)'s fix, with no fault at all. A real guest unloaded its driver and was migrated, and its source was detached. When it loaded the driver again, every read failed.
A guest that is suspended or rebooting until that detach has reset its device in the same way.

## Cause

Such a destination now has a tether, and the node frees it by hanging up. A QEMU counted as new only on the connection on which it had made its device. On the next it was taken for a migration's old QEMU whose guest had reset the device, and refused.

## Fix

The socket remembers which process it has freed, and that process's next connection is as new as its last (`vhost/session/history.rs`). No other is let in that wasn't before.

If the node restarts before the device is started, or can't identify its clients, the guest still gets errors until its QEMU is restarted. That is part of [bug 54](54-restart-during-a-reboot.md#what-is-left).

## Cost

None.

## Tests

`a_guest_that_migrates_without_its_driver_is_served_after_its_source_is_detached` is the original case, and fails without the fix.

## Attack

A review read it, and ran nothing. Only a process that had never started its device is remembered, and only for one connection. It then meets the same check for lost writes as on its last. Another process with its id is a new QEMU anyway.
The errors had also, by chance, stopped a guest of [bug 362](362-suspended-guest-lacks-pages.md) whose device stayed reset until its source was detached. That bug's own fix now holds such a guest.
