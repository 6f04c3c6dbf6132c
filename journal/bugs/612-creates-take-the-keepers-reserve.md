# Bug 612: creating disks on full drives uses up the room for opening and deleting others

Status: fixed.

## How it showed

A tester of the core found it, with no fault. A guest filled five hosts, and `disk create` went on succeeding, from 800 to 22,831 times. From then on an idle disk couldn't be opened, and every delete failed, so no command could make room.

## Cause

A keeper took a new log as long as it had any room at all, although its reserve of 1 MiB is there for fences and commands.

A first fix made only new logs leave half of the reserve. Any command, trim or pointer to a staged write could still take all of it, since a keeper couldn't tell those from a delete. So could logs that moved in, and marks that grew.

## Fix

Every put has a [claim](../../docs/internals/log.md#full-keepers), which says how much of the reserve it must leave. The node gives its keeper a function that reads the claim from a record's head, so no stored layout changes. [The decision](../room.md) has the options.

A refused command is abandoned like a refused write, in a shard of the catalog too. Its writer then asks for room before it appends another.
A shard of over 16 KiB puts its checkpoints off while they don't fit, and any checkpoint of over 64 KiB waits until there is room for its mark too.

## Cost

On full keepers, commands stop after 512 KiB, which was about 1,000 snapshots with long names. They then exit 3 after their usual wait, and the message now names room as a possible cause. It isn't a refusal, since that would need a record.
The first one to be turned away holds up its disk or shard for about a second. A log doesn't regain a keeper that is below half of its reserve.

Protocol: `AskRoom`, from format 11. Until then, a writer that has been refused waits for guests' room before another command, and tries trims and opens without asking.

## Tests

In `regressions::keepers_reserve`, `snapshots_that_are_taken_on_full_drives_leave_room_to_open_and_delete_disks` was an expected failure. The tests with trims, and with commands on a disk that can't be written back, are new, and weren't run without the fix.
Uneven room, and a large shard's checkpoints, have no test of their own.

On three real nodes with full drives, snapshots and then creates were repeated until they kept failing. Every disk was then opened and read, one was trimmed and one deleted. With room again, every byte was right.

## The attack on the first fix

A tester **broke** the fix in two ways, on real processes and with no fault. The original script passed, in one run, and so did one with clones.

- **Uneven room.** Two of five hosts had no free byte, and three had 3 to 7 MiB. After some 4,200 creates, deletes exited 3 and an idle disk couldn't be opened, in both runs. With 16 creates all worked. Deletes also failed in three of five more runs in which all five had been filled alike.
  The cause was read, and not proved: a create needs only three keepers, and its log is then moved onto those that refused it. That isn't a creation, so it may take all of their reserve. `status` had some 20,000 seats waiting.
- **Snapshots.** Some 5,700 `snapshot create` commands over 64 disks led to the same stop, in a run that went on trying for 260 s, and so did a second of 230 s. One that ended after 130 s passed. Any command may use the whole reserve, and not only one that deletes.

No data read wrong. No existing test was changed.
