# Bug 612: creating disks on full drives uses up the room for opening and deleting others

Status: fixed.

## How it showed

A tester of the core found it, with no fault. A guest filled five hosts, and `disk create` went on succeeding, from 800 to 22,831 times. From then on an idle disk couldn't be opened, and every delete failed, so no command could make room.

## Cause

A keeper took a new log as long as it had any room at all, although its reserve of 1 MiB is there for fences and commands.

## Fix

A new log must leave half of the reserve, as inherited writes must.

## Cost

Creates are refused sooner on full drives, and the error still blames nodes that don't answer. They share their half with inherited writes, so [bug 165](165-no-room-for-inherited-tail.md) can come sooner after many of them.

## Tests

`regressions::full::disks_that_are_created_on_full_drives_leave_room_to_open_and_delete_others` failed without the fix.
