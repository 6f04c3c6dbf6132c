# Bug 860: a guest that was saved while suspended can be restored over newer data

Status: fixed.

## How it showed

It is what was left of [bug 112](112-suspended-guest-moves.md) once no answered write could be lost. The node let such a guest in before [the relay](../relay.md) too, and no page said so.

## Cause

A saved guest was known only by the stamp in its used rings. Linux resets the device to suspend, and makes new, blank rings when it wakes. Its QEMU then sends message for message what one that boots a guest does.

## The fix

This page used to say that a relay has no other place in the guest's memory. That was wrong. QEMU saves the memory's whole file, and on a PC the 128 KiB behind the VGA window are never RAM to the guest.
Each stop now also leaves the stamp in the page at 0xB7000, in an entry for its disk, and the next start takes it out (`vhost/src/stamp_page.rs`). So does QEMU's leaving, since a disk that is unplugged may come back after others have written it.

Whatever tells a restore from a boot must be in the saved state. So we read what the sources of QEMU 7.2 and 10.0 save, and built only the last:

| Where | Verdict |
|---|---|
| State of the back end's own, or the in-flight buffer | `vhost-user-blk` saves neither. |
| The config space | It is saved, but overwritten from the new back end's before the guest reads it. |
| Rings' indexes, status and features | A reset clears them. The guest asks for its old features again, but chose those at its boot. |
| The old rings' pages | The guest has freed them. Searching its memory would also fill every hole. |
| Firmware starts the device first at a boot | Not with a disk that is plugged in later. And it wouldn't tell a stale guest from one that fits. |
| Memory that the guest doesn't use | Chosen. |

It rests on two things that no specification promises, so its tests must be run with each new QEMU:

- **That nothing else uses the page.** It belongs to the monochrome adapter's window. A relay takes only an entry whose key is zero, and only on what is surely a PC, by QEMU's program name or by the gap in its memory table.
- **That QEMU logs it.** With a display, the page isn't in the memory table. But QEMU reads its log 64 pages at a time, and the last word of low memory covers it.

## What it leaves

- Other kinds of machine, NBD, and a restore with a different disk: [bug 1040](1040-saved-guests-that-carry-no-stamp.md).
- It errs towards refusing. A guest that was saved in mid-reboot, or without its driver, has no caches, and is refused all the same.

## Tests

`a_guest_that_was_saved_while_it_was_suspended_is_refused_once_another_has_written` and `a_disk_that_was_unplugged_is_served_again_after_another_has_written`.
With Linux, suspending after the page has been copied: `a_guest_that_was_saved_while_suspended_wakes_to_errors_once_its_disk_has_been_written`, and its twin with a display.
