# Bug 2067: growing two NBD disks of one VM at once gives it I/O errors

Status: fixed.

## How it showed

A second outside test of clients and connectors found it. Both commands exited 0.

## Cause

The second found the guest paused, and relied on that. The first then resumed it.

## Fix

The commands for one domain take turns, by a lock in `/run/kelpie-libvirt`.

## Tests

`each_of_two_commands_pauses_the_guest_for_itself` fails without the fix. The script that first showed the bug no longer does.
