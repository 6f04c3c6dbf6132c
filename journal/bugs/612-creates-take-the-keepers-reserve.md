# Bug 612: creating disks on full drives uses up the room for opening and deleting others

Status: partly fixed.

Harm: stop.

Known issue: Some thousands of `snapshot create` or `disk create` on full `--data` drives use up the keepers' reserve. No disk can then be opened or deleted until room is made on those file systems.

In full: while the drives of `--data` are full, some thousands of `snapshot create`, or of `disk create` if a few hosts still have room, use up what the keepers reserve. Then no disk can be opened or deleted until room is made on those file systems. Nothing is lost.

## How it showed

A tester of the core found it, with no fault. A guest filled five hosts, and `disk create` went on succeeding, from 800 to 22,831 times. From then on an idle disk couldn't be opened, and every delete failed, so no command could make room.

## Cause

A keeper took a new log as long as it had any room at all, although its reserve of 1 MiB is there for fences and commands.

## Fix

A new log must leave half of the reserve, as inherited writes must.

## Cost

Creates are refused sooner on full drives, and the error still blames nodes that don't answer. They share their half with inherited writes, so [bug 165](165-no-room-for-inherited-tail.md) can come sooner after many of them.

## What is left

The attack below found two more ways. Snapshots may use all of the reserve, since a keeper can't tell their records from a delete's; no fix for that was built.
Making a log that moves leave half too was tried, but its test needed thousands of moves, and didn't end in 280 s with or without that. So it wasn't kept.

That change was built a second time, and run against a simulation of uneven room: five full hosts, of which three were then given more, and creates until they failed.
With 256 to 768 KiB more, some 500 creates went through, and a disk could still be opened and another deleted 40 s later, with the change or without it.
With 1 to 2 MiB more, both got past 1,750 creates, and hadn't ended after 500 s on a busy machine. So nothing shows that the change helps, and it would keep logs from regaining keepers on full drives. It was dropped again.

## Tests

In `regressions::keepers_reserve`, `disks_that_are_created_on_full_drives_leave_room_to_open_and_delete_others` failed without the fix, in an earlier form that had fewer disks and failures.
`snapshots_that_are_taken_on_full_drives_leave_room_to_open_and_delete_disks` is expected to fail. The way by uneven room has no test.

## Attack

A tester **broke** the fix in two ways, on real processes and with no fault. The original script passed, in one run, and so did one with clones.

- **Uneven room.** Two of five hosts had no free byte, and three had 3 to 7 MiB. After some 4,200 creates, deletes exited 3 and an idle disk couldn't be opened, in both runs. With 16 creates all worked. Deletes also failed in three of five more runs in which all five had been filled alike.
  The cause was read, and not proved: a create needs only three keepers, and its log is then moved onto those that refused it. That isn't a creation, so it may take all of their reserve. `status` had some 20,000 seats waiting.
- **Snapshots.** Some 5,700 `snapshot create` commands over 64 disks led to the same stop, in a run that went on trying for 260 s, and so did a second of 230 s. One that ended after 130 s passed. Any command may use the whole reserve, and not only one that deletes.

No data read wrong. No existing test was changed.
