# Bug 166: after thousands of connections or commands on full drives, a disk can't be opened

Status: partly fixed.

Harm: stop.

Known issue: **Full drives.** While drives are too full for a disk's write-back, each connection adds records to the disk's log, and after 65,536 of them the disk can't be opened. If its keepers' drives are full too, that takes only some thousands, and their other disks can't be opened either. Make room. Deletes have a reserve of their own for that.

## How it showed

In the swarm, once its drives stayed full, on a seed that allows two commands since a checkpoint. The second connection to a disk failed after 25 s, again and again. The disk can still be deleted.

## Cause

Only a checkpoint trims the log, and it must first store every earlier write. So ATTACH, DETACH and commands pile up behind writes that have no room, and `admit_command` stops them at `pending_commands`.

By reading, keepers whose own drives are full run out sooner, since those records and each takeover's START come out of a reserve of 1 MiB. Deletes would then stop too, for every disk on those keepers. That hasn't been run.

## Fix

Commands can no longer take what connections need. Those have 32,768 records beyond the commands' bound, and a part of the keepers' reserve that commands and trims must leave. They in turn leave 128 KiB to deletes and takeovers ([bug 612](612-creates-take-the-keepers-reserve.md)).

## What is left

Connections themselves still add up, and so does the START of each takeover, which could at last use up the deletes' part too. Three ways to end that were thought through, and none was built.

| Way | Why not |
|---|---|
| Let a connection read without a record | The record is what ends the last client and its URL. And each takeover would still leave a START. |
| Have a takeover replace a run of such records by one | Paxos allows it, but committed positions would be used again. Staged objects are named by those, and proofs of garbage are dated by them, so a late message could free live data. |
| A checkpoint that covers commands and leaves earlier writes | It is sound. But marks, fences' answers, moves and the model would all need logs with gaps, in a new format. |

## Tests

`a_disk_can_be_opened_after_any_number_of_commands_while_the_drives_are_full` is new, and wasn't run without the fix. The swarm no longer makes room before it reads on seeds with a small bound on commands; where drives stay full, its bound on connections is 1,024.
`a_disk_can_be_opened_any_number_of_times_while_the_drives_are_full`, with a bound of 16 in all, is expected to fail.
